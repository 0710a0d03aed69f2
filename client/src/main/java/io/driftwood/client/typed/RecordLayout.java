package io.driftwood.client.typed;

import io.driftwood.client.Draft;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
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
            try {
                return new RecordLayout(type);
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("a slot lacks a method", e);
            }
        }
    };

    /** Dense in this JVM, so that a schema can keep what it knows of each layout in an array. */
    final int index = COUNT.getAndIncrement();

    final Class<?> type;
    final boolean isImmutable;
    final RecordShape shape;
    final List<Slot> slots;
    /** The reference fields that hold lists. */
    final int[] listFields;

    /** Those that are {@link Slot#isMerged merged}. */
    final List<Slot> mergedSlots;

    private final int refCount;
    private final int longCount;
    private final int bytesCount;
    private final MethodHandle decoder;
    private final MethodHandle encoder;

    static RecordLayout of(Class<?> type) {
        return OF_CLASS.get(type);
    }

    private RecordLayout(Class<?> type) throws ReflectiveOperationException {
        this.type = type;
        shape = RecordShape.of(type);
        isImmutable = type.isAnnotationPresent(Immutable.class);
        List<Component> places = Component.layOut(shape.declarations);
        slots = shape.members.stream()
                .map(member -> Slot.of(member, places.get(member.position())))
                .toList();
        listFields = slots.stream()
                .filter(slot -> slot.kind().takesList())
                .mapToInt(Slot::refField)
                .toArray();
        mergedSlots = slots.stream().filter(Slot::isMerged).toList();
        refCount = rowLength(places, Component::refField);
        longCount = rowLength(places, Component::longField);
        bytesCount = rowLength(places, Component::bytesField);
        decoder = buildDecoder();
        encoder = buildEncoder();
    }

    private static int rowLength(List<Component> places, ToIntFunction<Component> field) {
        return places.stream().mapToInt(field).max().orElse(Component.NONE) + 1;
    }

    /** {@code (view, lists) -> new T(read(view, lists), read(view, lists)...)} */
    private MethodHandle buildDecoder() throws ReflectiveOperationException {
        MethodHandle create = shape.constructor;
        for (int i = slots.size() - 1; i >= 0; i--) {
            create = MethodHandles.collectArguments(create, i, slots.get(i).reader());
            if (i < slots.size() - 1) create = share(create, i);
        }
        if (slots.isEmpty()) create = MethodHandles.dropArguments(create, 0, View.class, Lists.class);
        return create.asType(MethodType.methodType(Object.class, View.class, Lists.class));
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

    Object decode(View view, Lists lists) {
        try {
            return decoder.invokeExact(view, lists);
        } catch (Throwable e) {
            throw RecordShape.unchecked(e);
        }
    }

    /** The record as a new object of this type number, with its lists as parts. */
    Draft draft(Object value, int number) {
        Draft draft = Draft.of(number, refCount, longCount, bytesCount);
        store(value, new DraftSink(draft));
        return isImmutable ? draft.immutable() : draft;
    }

    /** The same, with the fields that a newer program has added to an object of this type. */
    Draft draftOver(View old, Object value) {
        Draft draft = Draft.of(
                old.type(),
                Math.max(refCount, old.refCount()),
                Math.max(longCount, old.longCount()),
                Math.max(bytesCount, old.bytesCount()));
        for (int field = refCount; field < old.refCount(); field++) draft.setRef(field, old.getRef(field));
        for (int field = longCount; field < old.longCount(); field++) draft.setLong(field, old.getLong(field));
        for (int field = bytesCount; field < old.bytesCount(); field++) draft.setBytes(field, old.getBytes(field));
        store(value, new DraftSink(draft));
        return isImmutable ? draft.immutable() : draft;
    }

    /** Whether an object of this type has anything that its record would not show. An empty field is the same as none. */
    boolean hasMoreIn(View object, Structure.Nulls nulls) {
        for (int field = refCount; field < object.refCount(); field++) if (!object.isNull(field)) return true;
        for (int field = longCount; field < object.longCount(); field++) if (object.getLong(field) != 0) return true;
        for (int field = bytesCount; field < object.bytesCount(); field++)
            if (object.getBuffer(field).hasRemaining()) return true;
        for (Slot slot : mergedSlots) if (slot.hasMoreIn(object, nulls)) return true;
        return false;
    }

    void store(Object value, Slot.Sink sink) {
        try {
            encoder.invokeExact(value, sink);
        } catch (Throwable e) {
            throw RecordShape.unchecked(e);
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
