package io.driftwood.client.typed;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.ImageBuilder;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * How a record class lies in an object. Each direction is one tree of method handles, which the JIT compiles as a whole,
 * much as if it were hand-written.
 */
final class RecordLayout {
    private static final AtomicInteger COUNT = new AtomicInteger();
    private static final ClassValue<RecordLayout> OF_CLASS = new ClassValue<>() {
        @Override
        protected RecordLayout computeValue(Class<?> type) {
            return new RecordLayout(type, COUNT.getAndIncrement(), List.of(), position -> StoredForms.NONE);
        }
    };

    /** Dense in this JVM, so that a schema can keep what it knows of each layout in an array. */
    final int index;

    final Class<?> type;
    final boolean isImmutable;
    final RecordShape shape;
    final List<Slot> slots;
    /** The reference fields that hold lists. */
    final int[] listFields;

    /** Those that are {@link Slot#isMerged merged}. */
    final List<Slot> mergedSlots;

    private final AddedFields.Known known;
    /** A new object's fields. Programs count on it to have all those of its type's first declaration, which may be a newer one. */
    private final AddedFields.Known made;

    final List<Component> places;
    private final MethodHandle decoder;
    private final MethodHandle encoder;
    private final MethodHandle fromComponents;
    private final boolean mayChangeInPlace;

    static RecordLayout of(Class<?> type) {
        return OF_CLASS.get(type);
    }

    /** The same record, for a heap whose declaration of it came from another version. */
    RecordLayout inHeap(List<String> originalFields, IntFunction<StoredForms.Conversion> forms) {
        return new RecordLayout(type, index, originalFields, forms);
    }

    private RecordLayout(
            Class<?> type, int index, List<String> originalFields, IntFunction<StoredForms.Conversion> forms) {
        this.index = index;
        this.type = type;
        shape = RecordShape.of(type);
        isImmutable = type.isAnnotationPresent(Immutable.class);
        places = Component.layOut(shape.declarations);
        slots = shape.members.stream()
                .map(member -> Slot.of(member, places.get(member.position()), forms.apply(member.position())))
                .toList();
        listFields = slots.stream()
                .filter(slot -> slot.kind().takesList())
                .mapToInt(Slot::refField)
                .toArray();
        mergedSlots = slots.stream().filter(Slot::isMerged).toList();
        known = countsOf(places);
        List<Component> originalPlaces = Component.layOut(originalFields);
        made = originalPlaces.size() > places.size() ? countsOf(originalPlaces) : known;
        try {
            decoder = buildDecoder();
            encoder = buildEncoder();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("a slot lacks a method", e);
        }
        fromComponents = shape.constructor
                .asFixedArity()
                .asType(shape.constructor.type().generic())
                .asSpreader(Object[].class, slots.size());
        mayChangeInPlace = slots.stream().anyMatch(Slot::mayChangeInPlace);
    }

    private static AddedFields.Known countsOf(List<Component> places) {
        return new AddedFields.Known(
                rowLength(places, Component::refField),
                rowLength(places, Component::longField),
                rowLength(places, Component::bytesField));
    }

    /** See {@link Schema#isFlat}. */
    boolean isFlat(Object value) {
        return mergedSlots.isEmpty() && made.equals(known) && shape.origins.of(value) == null;
    }

    private static int rowLength(List<Component> places, ToIntFunction<Component> field) {
        return places.stream().mapToInt(field).max().orElse(Component.NONE) + 1;
    }

    /** {@code (view, lists) -> add(new T(read(view, lists), read(view, lists)...))} */
    private MethodHandle buildDecoder() throws ReflectiveOperationException {
        MethodHandle create = shape.constructor;
        for (int i = slots.size() - 1; i >= 0; i--) {
            create = MethodHandles.collectArguments(create, i, slots.get(i).reader());
            if (i < slots.size() - 1) create = share(create, i);
        }
        if (slots.isEmpty()) create = MethodHandles.dropArguments(create, 0, View.class, Lists.class);
        return MethodHandles.filterReturnValue(
                create.asType(MethodType.methodType(Object.class, View.class, Lists.class)), shape.read.addingObject());
    }

    /** {@code (a..., view, lists, view, lists)} becomes {@code (a..., view, lists)}, where there are so many of {@code a}. */
    private static MethodHandle share(MethodHandle target, int before) {
        int[] order = new int[target.type().parameterCount()];
        Arrays.setAll(order, i -> i < before + 2 ? i : i - 2);
        return MethodHandles.permuteArguments(
                target, target.type().dropParameterTypes(before + 2, order.length), order);
    }

    /** {@code (record, sink) -> { store(record.a(), sink); store(record.b(), sink)... }} */
    private MethodHandle buildEncoder() throws ReflectiveOperationException {
        MethodHandle all = MethodHandles.empty(MethodType.methodType(void.class, Object.class, Slot.Sink.class));
        for (int i = slots.size() - 1; i >= 0; i--)
            all = MethodHandles.foldArguments(all, slots.get(i).storer());
        return all;
    }

    /** If the object has more than the record has a place for, the record's {@link Origin} is remembered. */
    Object decode(View view, Lists lists, Driftwood heap) {
        long stamp = Origins.stamp();
        Object record;
        try {
            record = decoder.invokeExact(view, lists);
        } catch (Throwable e) {
            throw RecordShape.unchecked(e);
        }
        boolean isLonger = known.isExceededBy(view);
        shape.origins.sweep();
        boolean hasAdded = isLonger && hasAddedFields(view);
        if (hasAdded || (shape.mayHaveMoreInside(stamp) && hasMoreIn(view, Structure.Nulls.COUNT))) {
            AddedFields added = hasAdded ? AddedFields.of(view, known) : null;
            shape.origins.remember(
                    record,
                    new Origin(
                            type, componentsWithMore(view, lists), added, new WeakReference<>(heap), Origins.stamp()));
        }
        return record;
    }

    private List<?> componentsWithMore(View view, Lists lists) {
        @Nullable Object[] components = new Object[shape.declarations.size()];
        for (Slot slot : mergedSlots)
            if (slot.hasMoreIn(view, Structure.Nulls.COUNT))
                components[slot.member().position()] =
                        slot.plainIn(view, index -> lists.element(view, slot.refField(), index));
        return Arrays.asList(components);
    }

    /** The record as a new object of this type number, with its lists as parts, and whatever more it was read with. */
    Draft draft(Object value, int number, Driftwood heap) {
        return draft(value, number, heap, made);
    }

    /** The same, with at least the fields of the object that it replaces. An empty one shows that a newer program may have cleared it. */
    Draft draftInPlaceOf(View old, Object value, int number, Driftwood heap) {
        return draft(value, number, heap, made.orMore(AddedFields.Known.in(old)));
    }

    private Draft draft(Object value, int number, Driftwood heap, AddedFields.Known least) {
        Origin origin = originOf(value, heap);
        AddedFields added = origin == null ? null : origin.added();
        return fill(
                added == null
                        ? Draft.of(number, least.refCount(), least.longCount(), least.bytesCount())
                        : added.draft(known, least),
                value,
                origin);
    }

    /** A record that the program constructed, with the fields that a newer program has added to an object of this type. */
    Draft draftOver(View old, Object value) {
        return fill(AddedFields.of(old, known).draft(known, known), value, null);
    }

    /** Whether the object has added fields, even empty ones. */
    boolean isExceededBy(View object) {
        return known.isExceededBy(object);
    }

    AddedFields addedIn(View object) {
        return AddedFields.of(object, known);
    }

    AddedFields addedTo(Object read, int number) {
        Origin origin = shape.origins.of(read);
        return origin == null || origin.added() == null ? AddedFields.none(number) : origin.added();
    }

    /** See {@link Schema#copyOf}. */
    Object copyOf(Object value) {
        if (!mayChangeInPlace) return value;
        @Nullable Object[] components = new Object[slots.size()];
        for (int i = 0; i < components.length; i++)
            components[i] = slots.get(i).copyOf(slots.get(i).member().valueIn(value));
        Object copy;
        try {
            copy = fromComponents.invokeExact(components);
        } catch (Throwable e) {
            throw RecordShape.unchecked(e);
        }
        Origin origin = shape.origins.of(value);
        if (origin != null) shape.origins.remember(copy, origin);
        shape.read.addCopy(value, copy);
        return copy;
    }

    private @Nullable Origin originOf(Object value, Driftwood heap) {
        Origin origin = shape.origins.of(value);
        if (origin != null) origin.checkFitsObject(heap, shape.declarations.size());
        return origin;
    }

    private Draft fill(Draft draft, Object value, @Nullable Origin origin) {
        DraftSink sink = new DraftSink(draft);
        store(value, sink);
        if (origin != null) for (Slot slot : mergedSlots) slot.storePlain(plainOf(slot, value), sink);
        return isImmutable ? draft.immutable() : draft;
    }

    /** A merged component of a record, with whatever more it was read with. */
    @Nullable
    Object plainOf(Slot slot, Object value) {
        Object flattened = slot.flatten(slot.member().valueIn(value));
        Origin origin = shape.origins.of(value);
        int at = slot.member().position();
        if (origin == null || at >= origin.components().size()) return flattened;
        return slot.merge(origin.components().get(at), flattened, new ArrayList<>());
    }

    /** Whether an object of this type has anything that its record would not show. */
    boolean hasMoreIn(View object, Structure.Nulls nulls) {
        if (hasAddedFields(object)) return true;
        for (Slot slot : mergedSlots) if (slot.hasMoreIn(object, nulls)) return true;
        return false;
    }

    /** An empty field is the same as none. */
    private boolean hasAddedFields(View object) {
        for (int field = known.refCount(); field < object.refCount(); field++) if (!object.isNull(field)) return true;
        for (int field = known.longCount(); field < object.longCount(); field++)
            if (object.getLong(field) != 0) return true;
        for (int field = known.bytesCount(); field < object.bytesCount(); field++)
            if (object.getBuffer(field).hasRemaining()) return true;
        return false;
    }

    void store(Object value, Slot.Sink sink) {
        try {
            encoder.invokeExact(value, sink);
        } catch (Throwable e) {
            throw RecordShape.unchecked(e);
        }
    }

    /** Null if the record was read with more than it has a place for, and so needs a {@link #draft}. */
    @Nullable
    ImageBuilder imageOf(Object value, int number) {
        return shape.origins.of(value) == null ? new RecordImage(value, number) : null;
    }

    private final class RecordImage extends ImageBuilder implements Slot.Sink {
        private final Object value;

        RecordImage(Object value, int number) {
            super(number, made.refCount(), made.longCount(), made.bytesCount(), isImmutable);
            this.value = value;
        }

        @Override
        protected void fill() {
            store(value, this);
        }

        @Override
        public void setList(int field, Draft list) {
            setPart(field, list);
        }
    }

    record DraftSink(Draft draft) implements Slot.Sink {
        @Override
        public void setRef(int field, @Nullable Ref value) {
            draft.setRef(field, value);
        }

        @Override
        public void setList(int field, Draft list) {
            draft.setPart(field, list);
        }

        @Override
        public void setLong(int field, long value) {
            draft.setLong(field, value);
        }

        @Override
        public void setBytes(int field, byte[] value) {
            draft.setBytes(field, value);
        }
    }
}
