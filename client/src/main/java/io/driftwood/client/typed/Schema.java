package io.driftwood.client.typed;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapView;
import io.driftwood.client.ImageBuilder;
import io.driftwood.client.Message;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.UnreadableMessageException;
import io.driftwood.client.View;
import io.driftwood.client.Watch;
import io.driftwood.client.WrongTypeException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The types that a program has declared to its heap. It never changes, and all threads share it.
 *
 * <pre>{@code
 * record Port(String name) {}
 * record Leg(Handle<Port> from, Handle<Port> to, long hours) {}
 *
 * Schema schema = Schema.declare(heap, Leg.class);
 * try (TypedScope scope = schema.scope()) {
 *     Leg leg = scope.get(scope.getRoot("next-leg", Leg.class));
 *     System.out.println(scope.get(leg.to()).name());
 * }
 * }</pre>
 *
 * A later version of a program may add components at the end of a record. Older objects give null, zero or empty for
 * them, and older programs don't see them, but keep them when they write. It may also widen a number, rename a component with {@link HeapName}, or take
 * one out with {@link Retired}. The versions may declare in any order, but a {@code float} must come before its {@code double}.
 * Any other change is a {@link DeclarationException}.
 */
public final class Schema {
    private static final int[] NO_FIELDS = {};

    private final Driftwood heap;
    private final Class<?>[] types;
    private final Redeclaring numbers;
    private final Snapshot.Decoder plainDecoder = decoderWith(Lists.NONE);

    private Schema(Driftwood heap, Class<?>[] types, Redeclaring numbers) {
        this.heap = heap;
        this.types = types;
        this.numbers = numbers;
    }

    /** Declares these records, sealed interfaces or enums, and every type that they hold or point to. */
    public static Schema declare(Driftwood heap, Class<?>... types) {
        return declareAfterRecovery(heap, 0, types);
    }

    /**
     * The same, with your word that these records have every field that any program has added to any record, and these sealed
     * interfaces every record. A salvage that may have lost declarations makes {@link #declare} refuse to add either until some program has called this.
     *
     * @param recoveries the number that the refusal gives. With any other this is only {@code declare}, so it does not vouch for a later loss
     */
    public static Schema declareAfterRecovery(Driftwood heap, int recoveries, Class<?>... types) {
        Set<Class<?>> closure = new LinkedHashSet<>();
        for (Class<?> type : types) RecordShape.gather(type, closure);
        List<RecordLayout> declared =
                closure.stream().filter(Class::isRecord).map(RecordLayout::of).toList();
        List<Class<?>> enums = closure.stream()
                .filter(type -> type.isEnum() || type.isSealed())
                .toList();
        Set<String> names = new LinkedHashSet<>();
        for (RecordLayout layout : declared) {
            String name = RecordShape.nameOf(layout.type);
            if (!names.add(name)) throw new DeclarationException("two classes are both called " + name);
        }
        return new Schema(heap, types.clone(), new Redeclaring(heap, declared, () -> {
            List<TypeRegistry.Entry> all = TypeRegistry.declare(heap, recoveries, declared, enums);
            heap.nameTypes(new DeclaredNames(Declaration.byNumber(all)));
            return all;
        }));
    }

    /** For tools: a schema with no classes, for the view that these declarations are of. */
    public static Schema ofView(Driftwood view, HeapTypes types) {
        List<TypeRegistry.Entry> lines = types.entries;
        view.nameTypes(new DeclaredNames(Declaration.byNumber(lines)));
        return new Schema(view, new Class<?>[0], new Redeclaring(view, List.of(), () -> lines));
    }

    public Driftwood heap() {
        return heap;
    }

    /** The same types in a view, even if that is from before some of them, or of their components, were declared. */
    public Schema asOf(HeapView view) {
        view.checkIsOf(heap);
        return view.heap() == heap ? this : view.counterpartOf(this, () -> declare(view.heap(), types));
    }

    /** Opens a scope. */
    public TypedScope scope() {
        return in(heap.scope());
    }

    /** The typed calls of a scope that is already open, such as the automatic one. Closing either closes both. */
    public TypedScope in(Scope scope) {
        numbers.prepare();
        return new TypedScope(this, scope);
    }

    /** Watches an object's own fields. The watch keeps it alive, so the handle's scope may close. */
    public <T> Watch<T> watch(Handle<T> object) {
        return heap.watch(object.ref(), (tx, own) -> new TypedTransaction(this, tx).get(Handle.of(object.type(), own)));
    }

    /** Watches what a query gives. It is the body of a transaction that only reads, and runs again when what it read has changed. */
    public <T extends @Nullable Object> Watch<T> watch(Function<TypedTransaction, T> query) {
        return heap.watch(tx -> query.apply(new TypedTransaction(this, tx)));
    }

    /** A record as the untyped calls take it. If it was read with more than it has a place for, the draft has that too. */
    public Draft encode(Object value) {
        if (value instanceof PlainRecord plain) return plain.draft();
        RecordLayout layout = layoutFor(value);
        return layout.draft(value, number(layout), heap);
    }

    /**
     * A record that is stored as this one would be now, whatever becomes of this one's arrays and collections. For a call that stores it
     * after it has returned to its caller.
     */
    public static <T> T copyOf(Class<T> type, T record) {
        if (record instanceof PlainRecord) return record;
        return type.cast(RecordLayout.of(record.getClass()).copyOf(record));
    }

    /** A shorter way to a new object's bytes. Null if the record was read with more than it has a place for. */
    @Nullable
    ImageBuilder imageOf(Record value) {
        TypeNumbers known = numbers.current();
        RecordLayout layout = known.inHeap(value.getClass());
        return layout.imageOf(value, known.numberOf(layout));
    }

    /** See {@link RecordLayout#draftInPlaceOf}. */
    Draft encodeInPlaceOf(View old, Object value) {
        RecordLayout layout = layoutFor(value);
        return layout.draftInPlaceOf(old, value, number(layout), heap);
    }

    /**
     * For collections: whether all that a newer program can add to such a record shows in its object's number of fields. It does not if the
     * record holds another, or a number that reads rounded once it has been widened, or if a newer program declared it first. Nor
     * does it if the record was read with more.
     */
    public boolean isFlat(Object value) {
        return value instanceof PlainRecord plain
                ? plain.isFlat()
                : layoutFor(value).isFlat(value);
    }

    /** A record from what an untyped call read. If it has lists, the call must have followed them. */
    public <T> T decode(View view, Class<T> expected) {
        return decode(view, Lists.NONE, expected);
    }

    <T> T decode(View view, Lists lists, Class<T> expected) {
        if (expected == Classless.class) return expected.cast(new Classless.Found(view));
        TypeNumbers known = numbers.currentFor(view.type());
        RecordLayout layout = known.layoutOf(view.type());
        if (layout != null && expected.isAssignableFrom(layout.type))
            return expected.cast(layout.decode(view, lists, heap));
        checkIsNotShort(known, view);
        TypeRegistry.Entry entry = known.entryOf(view.type());
        boolean isLost = entry == null
                ? heap.typesEra() > 0
                        && view.type() >= TypeRegistry.FIRST_NUMBER
                        && view.type() < TypeRegistry.FIRST_NUMBER + heap.reservedTypes()
                : entry.isSkipped();
        String found = isLost
                ? "of a type whose declaration was lost. The untyped calls can read it"
                : "of an undeclared type";
        if (entry != null && !entry.isSkipped())
            found = "a " + entry.name() + (layout == null ? ", which this schema does not declare" : "");
        throw new WrongTypeException("expected a " + RecordShape.nameOf(expected) + ", but " + view + " is " + found);
    }

    private void checkIsNotShort(TypeNumbers known, View object) {
        TypeRegistry.Entry entry = known.entryOf(object.type());
        if (entry != null && known.isShort(object.type())) throw TypeLines.notVouchedFor(entry, heap.typesEra());
    }

    /** A read that ends only when the client's loop can tell the types of what it found. */
    CompletableFuture<View> withTypes(CompletableFuture<View> read) {
        if (!numbers.mayNeedLookUp()) return read;
        return read.thenCompose(view -> view == null ? read : numbers.lookUp(view));
    }

    /** The lists that a read missed, for a caller that may be the client's loop. */
    CompletableFuture<Lists> listsAsync(View view, BiFunction<Ref, ReadPath, CompletableFuture<View>> read) {
        if (!numbers.mayNeedLookUp()) return Lists.missingFrom(view, this::listFields, read);
        return numbers.lookUp(view).thenCompose(known -> Lists.missingFrom(view, this::listFields, read));
    }

    <T> T decode(Message message, Lists lists, Class<T> expected) {
        try {
            return decode(message.view(), lists, expected);
        } catch (RuntimeException | Error e) {
            throw new UnreadableMessageException(message, e, false);
        }
    }

    <T> Snapshot<T> snapshot(Handle<T> object, View view, Lists missed) {
        return new Snapshot<>(missed == Lists.NONE ? plainDecoder : decoderWith(missed), object, view);
    }

    private Snapshot.Decoder decoderWith(Lists missed) {
        return new Snapshot.Decoder() {
            @Override
            public <V> V decode(View found, Class<V> expected) {
                return Schema.this.decode(found, missed, expected);
            }
        };
    }

    /** None, for an object of a type that is not declared here. */
    int[] listFields(View view) {
        RecordLayout layout = layoutOf(view);
        return layout == null ? NO_FIELDS : layout.listFields;
    }

    @Nullable
    RecordLayout layoutOf(View view) {
        return layoutOfType(view.type());
    }

    @Nullable
    RecordLayout layoutOfType(int number) {
        return numbers.currentFor(number).layoutOf(number);
    }

    /** The registry, as it last read it. */
    List<TypeRegistry.Entry> registry() {
        return numbers.current().entries;
    }

    /** Reads an object, what the fetch leads to, and the lists of them all. */
    <T> CompletableFuture<Snapshot<T>> read(
            Handle<T> object, Fetch<T> fetch, BiFunction<Ref, ReadPath, CompletableFuture<View>> read) {
        CompletableFuture<View> tree = withTypes(read.apply(object.ref(), fetch.path(object.type())));
        if (!fetch.mayMissLists(object.type())) return tree.thenApply(view -> snapshot(object, view, Lists.NONE));
        return tree.thenCompose(view ->
                Lists.missingFrom(view, this::listFields, read).thenApply(lists -> snapshot(object, view, lists)));
    }

    RecordLayout layoutFor(Object record) {
        return numbers.current().inHeap(record.getClass());
    }

    /** The slot that reads and writes the field's values in this heap. */
    Slot slotOf(Field<?, ?> field) {
        return numbers.current().inHeap(field.layout).slots.get(field.position);
    }

    int number(RecordLayout layout) {
        return numbers.current().numberOf(layout);
    }

    /** Whether some objects of the field's type may have a number that a lost declaration gave it. */
    boolean mayHaveOtherNumbers(Field<?, ?> field) {
        return numbers.current().hasSeveralLines(field.layout);
    }

    /** The object's own number, which must be one of those of the field's type. */
    int numberOf(View object, Field<?, ?> field) {
        TypeNumbers known = numbers.currentFor(object.type());
        if (known.layoutOf(object.type()) == known.inHeap(field.layout)) return object.type();
        checkIsNotShort(known, object);
        throw new WrongTypeException("expected a " + RecordShape.nameOf(field.layout.type) + ", but found " + object);
    }

    /** Whether some objects of the field's type may have been made without it. */
    boolean wasAddedLater(Field<?, ?> field) {
        if (mayHaveOtherNumbers(field)) return true;
        TypeNumbers known = numbers.current();
        TypeRegistry.Entry entry = known.entries.get(known.numberOf(field.layout) - TypeRegistry.FIRST_NUMBER);
        return field.slot.member().position() >= entry.original();
    }
}
