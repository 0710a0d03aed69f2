package io.driftwood.client.typed;

import io.driftwood.client.Deferred;
import io.driftwood.client.Transaction;
import io.driftwood.client.WrongTypeException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * A record that was read never replaces other newer data, unless the values only change places within one attempt. By itself half of a
 * swap is just like a stale put, so this goes by the attempt's whole effect, and needs to know nothing of where a record was read.
 *
 * <ol>
 *   <li>Each {@link Replacement} leads from the value that goes to the one that comes, with all their newer data.
 *   <li>If one overwrites newer data, every value that it leads to must have come as often as it has gone. They then form rings, as in a
 *       swap or an undo, and nothing is lost. That is checked once the body has returned.
 *   <li>If the writer can see no difference between the two, it is refused at once. A newer program may have exchanged just what the
 *       writer can't see, and two stale records would then form a ring too.
 * </ol>
 */
final class Exchanges implements Deferred {
    private final Map<Object, Value> values = new HashMap<>();
    private final List<Overwritten> overwritten = new ArrayList<>();
    private final List<CompletableFuture<?>> unfinished = new ArrayList<>();

    private static final class Value {
        final List<Value> successors = new ArrayList<>();
        int arrivals;
        boolean isChecked;
    }

    private record Overwritten(Value value, Replacement by) {}

    static Exchanges of(Transaction tx) {
        return tx.deferred(null, Exchanges.class, Exchanges::new);
    }

    /** The same as {@link #adding(List)}, at no cost to a write that has none. */
    static Runnable adding(Transaction tx, List<Replacement> replacements) {
        return replacements.isEmpty() ? () -> {} : of(tx).adding(replacements);
    }

    /**
     * Checks those of one write.
     *
     * @return what makes them count, if the write is made
     * @throws WrongTypeException if one can't be part of an exchange
     */
    Runnable adding(List<Replacement> replacements) {
        List<Runnable> steps = new ArrayList<>();
        for (Replacement each : replacements) {
            if (each.overwrites() && each.looksSame().getAsBoolean()) throw each.refusal();
            Object gone = each.gone().get();
            Object come = each.come().get();
            if (!gone.equals(come)) steps.add(() -> add(gone, come, each));
        }
        return () -> steps.forEach(Runnable::run);
    }

    private synchronized void add(Object gone, Object come, Replacement replacement) {
        Value from = values.computeIfAbsent(gone, first -> new Value());
        Value to = values.computeIfAbsent(come, first -> new Value());
        from.successors.add(to);
        to.arrivals++;
        if (replacement.overwrites()) overwritten.add(new Overwritten(from, replacement));
    }

    /** A write that waits for its old value may add some after the body has returned. */
    synchronized void waitFor(CompletableFuture<?> merge) {
        unfinished.add(merge);
    }

    @Override
    public synchronized CompletableFuture<?> flush() {
        return CompletableFuture.allOf(unfinished.toArray(CompletableFuture[]::new))
                .thenRun(this::checkRings);
    }

    private synchronized void checkRings() {
        for (Overwritten each : overwritten) {
            Queue<Value> reached = new ArrayDeque<>(List.of(each.value));
            for (Value value; (value = reached.poll()) != null; ) {
                if (value.isChecked) continue;
                if (value.arrivals != value.successors.size()) throw each.by.refusal();
                value.isChecked = true;
                reached.addAll(value.successors);
            }
        }
    }
}
