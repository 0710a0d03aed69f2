package io.driftwood.client.collections;

import io.driftwood.client.View;
import io.driftwood.client.typed.Declaration;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Tells {@link HeapMap#restore} where a value ends. Each method gives a changed copy.
 *
 * <pre>{@code
 * Restoration.DEFAULT.owning(Reservation.class).sharing(Voyage.class, (tx, old) -> voyages.handle(tx, old.number()))
 * }</pre>
 *
 * Unless it is told otherwise, a value owns the immutable objects that it leads to. Any other must still be met in the key's live
 * value, and is then left as it is.
 */
public final class Restoration {
    public static final Restoration DEFAULT = new Restoration(Map.of());

    /** By the heap's name of a record. */
    private final Map<String, Rule> rules;

    sealed interface Rule {}

    record Owned() implements Rule {}

    record Shared<T>(Class<T> type, BiFunction<TypedTransaction, T, @Nullable Handle<? extends T>> finder)
            implements Rule {
        @Nullable
        Handle<?> find(TypedTransaction tx, TypedScope then, View old) {
            return finder.apply(tx, then.snapshot(old, type).value());
        }
    }

    private Restoration(Map<String, Rule> rules) {
        this.rules = rules;
    }

    /** Objects of this record, or sealed interface, are parts of the value. One that it still has gets its old fields, and any other is made anew. */
    public Restoration owning(Class<?> type) {
        return with(type, new Owned());
    }

    /**
     * Objects of this type are no parts of the value, and are neither copied nor changed.
     *
     * @param finder gives the live object for one that the key's live value no longer leads to, from a copy of it as it was. If that
     *     is null, the key is not restored, and the call throws
     */
    public <T> Restoration sharing(
            Class<T> type, BiFunction<TypedTransaction, T, @Nullable Handle<? extends T>> finder) {
        return with(type, new Shared<>(type, finder));
    }

    private Restoration with(Class<?> type, Rule rule) {
        Map<String, Rule> more = new HashMap<>(rules);
        add(type, rule, more);
        return new Restoration(more);
    }

    private static void add(Class<?> type, Rule rule, Map<String, Rule> rules) {
        if (type.isRecord()) rules.put(Declaration.nameOf(type), rule);
        else if (type.isInterface() && type.isSealed())
            for (Class<?> each : type.getPermittedSubclasses()) add(each, rule, rules);
        else throw new DeclarationException(type.getTypeName() + " is no record, or sealed interface of records");
    }

    @Nullable
    Rule ruleFor(String record) {
        return rules.get(record);
    }
}
