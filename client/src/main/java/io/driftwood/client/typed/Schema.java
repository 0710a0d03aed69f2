package io.driftwood.client.typed;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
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
 * them, and older programs don't see them. It may also widen a number, rename a component with {@link HeapName}, or take
 * one out with {@link Retired}. Any other change is a {@link DeclarationException}.
 */
public final class Schema {
    private static final int[] NO_FIELDS = {};

    private final Driftwood heap;
    private final List<TypeRegistry.Entry> entries;
    private final TypeRestorer restorer;

    /** By {@link RecordLayout#index}. Zero for what is not declared. */
    private final int[] numberOfLayout;

    /** By line of the registry. */
    private final @Nullable RecordLayout[] layouts;

    private Schema(Driftwood heap, List<RecordLayout> declared, List<TypeRegistry.Entry> entries, int epoch) {
        this.heap = heap;
        restorer = new TypeRestorer(heap, entries, epoch);
        this.entries = entries;
        numberOfLayout = new int
                [1 + declared.stream().mapToInt(layout -> layout.index).max().orElse(0)];
        layouts = new RecordLayout[entries.size()];
        for (RecordLayout layout : declared) {
            int line = TypeRegistry.indexOf(entries, layout);
            numberOfLayout[layout.index] = TypeRegistry.FIRST_NUMBER + line;
            TypeRegistry.Entry written = entries.get(line);
            for (int other = 0; other <= line; other++) {
                if (written.extendsOrIs(entries.get(other))
                        || entries.get(other).extendsOrIs(written)) layouts[other] = layout;
            }
        }
    }

    /** Declares these records, sealed interfaces or enums, and every type that they hold or point to. */
    public static Schema declare(Driftwood heap, Class<?>... types) {
        Set<Class<?>> closure = new LinkedHashSet<>();
        for (Class<?> type : types) gather(type, closure);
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
        int epoch = heap.rootEpoch();
        try {
            return new Schema(heap, declared, TypeRegistry.declare(heap, declared, enums), epoch);
        } catch (OutcomeUnknownException e) {
            // Declaring twice does no harm, and that write's outcome is no schema.
            throw new RefusedException("the types could not be declared: " + e.getMessage());
        }
    }

    private static void gather(Class<?> type, Set<Class<?>> closure) {
        if (type == Object.class || !closure.add(type) || type.isEnum()) return;
        if (type.isSealed()) for (Class<?> permitted : type.getPermittedSubclasses()) gather(permitted, closure);
        else
            for (RecordShape.Member member : RecordShape.of(type).members)
                for (Class<?> next : member.type().leadsTo()) gather(next, closure);
    }

    public Driftwood heap() {
        return heap;
    }

    /** Opens a scope. */
    public TypedScope scope() {
        return in(heap.scope());
    }

    /** The typed calls of a scope that is already open, such as the automatic one. Closing either closes both. */
    public TypedScope in(Scope scope) {
        restorer.check();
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

    /** A record as the untyped calls take it. */
    public Draft encode(Object value) {
        RecordLayout layout = RecordLayout.of(value.getClass());
        return layout.draft(value, number(layout));
    }

    /** A record from what an untyped call read. If it has lists, the call must have followed them. */
    public <T> T decode(View view, Class<T> expected) {
        return decode(view, Lists.NONE, expected);
    }

    <T> T decode(View view, Lists lists, Class<T> expected) {
        int line = view.type() - TypeRegistry.FIRST_NUMBER;
        RecordLayout layout = line >= 0 && line < layouts.length ? layouts[line] : null;
        if (layout != null && expected.isAssignableFrom(layout.type)) return expected.cast(layout.decode(view, lists));
        boolean isNamed =
                line >= 0 && line < layouts.length && !entries.get(line).isSkipped();
        String found = isNamed ? "a " + entries.get(line).name() : "of an undeclared type";
        if (layout == null && isNamed) found += ", which this schema does not declare";
        throw new WrongTypeException("expected a " + RecordShape.nameOf(expected) + ", but " + view + " is " + found);
    }

    <T> Snapshot<T> snapshot(Handle<T> object, View view, Lists missed) {
        Snapshot.Decoder decoder = new Snapshot.Decoder() {
            @Override
            public <V> V decode(View found, Class<V> expected) {
                return Schema.this.decode(found, missed, expected);
            }
        };
        return new Snapshot<>(decoder, object, view);
    }

    /** None, for an object of a type that is not declared here. */
    int[] listFields(View view) {
        int line = view.type() - TypeRegistry.FIRST_NUMBER;
        RecordLayout layout = line >= 0 && line < layouts.length ? layouts[line] : null;
        return layout == null ? NO_FIELDS : layout.listFields;
    }

    /** Reads an object, what the fetch leads to, and the lists of them all. */
    <T> CompletableFuture<Snapshot<T>> read(
            Handle<T> object, Fetch<T> fetch, BiFunction<Ref, ReadPath, CompletableFuture<View>> read) {
        CompletableFuture<View> tree = read.apply(object.ref(), fetch.path(object.type()));
        if (!fetch.mayMissLists(object.type())) return tree.thenApply(view -> snapshot(object, view, Lists.NONE));
        return tree.thenCompose(view ->
                Lists.missingFrom(view, this::listFields, read).thenApply(lists -> snapshot(object, view, lists)));
    }

    int number(RecordLayout layout) {
        restorer.check();
        int number = layout.index < numberOfLayout.length ? numberOfLayout[layout.index] : 0;
        if (number == 0) throw new DeclarationException(layout.type.getName() + " is not declared in this schema");
        return number;
    }

    /** Whether some objects of the field's type may have been made without it. */
    boolean wasAddedLater(Field<?, ?> field) {
        return field.slot.member().position()
                >= entries.get(number(field.layout) - TypeRegistry.FIRST_NUMBER).original();
    }
}
