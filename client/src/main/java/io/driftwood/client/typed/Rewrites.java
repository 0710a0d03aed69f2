package io.driftwood.client.typed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.Deferred;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One attempt's writes over what a newer program may have stored. They keep whatever this program's records have no place for.
 *
 * <ol>
 *   <li>An object that takes another's place gets the other's fields beyond those that its record has.
 *   <li>A field that can hold more than this program sees is merged with what it held, by the rules of its {@link Structure}.
 *   <li>That needs the old value, whose reading the commit validates. To set a field never blocks. So if the attempt has yet to read the
 *       object, the field is written as it is given, and again, merged, when the body has returned.
 * </ol>
 */
final class Rewrites implements Deferred {
    private final Transaction tx;
    private final Function<View, @Nullable RecordLayout> layouts;

    /** The writes that wait for their old values. Guarded by the transaction, as its own writes are. */
    private final Map<Target, Waiting> waiting = new LinkedHashMap<>();

    private record Target(Ref object, Slot slot) {}

    /**
     * @param stored null if it has nothing to keep
     * @param written each in turn, since to remove one element and then add another is not to change one
     */
    private record Waiting(CompletableFuture<@Nullable Object> stored, List<@Nullable Object> written) {}

    /** @param layouts gives an object's, or null if this program has none for its type */
    Rewrites(Transaction tx, Function<View, @Nullable RecordLayout> layouts) {
        this.tx = tx;
        this.layouts = layouts;
    }

    void set(Ref object, Field<?, ?> field, @Nullable Object value) {
        // This runs the application's code, which may wait for the loop, and the loop needs the monitor.
        Object written = field.slot.flatten(value);
        synchronized (tx) {
            setPlain(object, field, written);
        }
    }

    private void setPlain(Ref object, Field<?, ?> field, @Nullable Object written) {
        Slot slot = field.slot;
        Waiting earlier = object.isPending() ? null : waiting.get(new Target(object, slot));
        CompletableFuture<@Nullable Object> stored = earlier != null ? earlier.stored : storedIn(object, field);
        if (earlier == null && stored.isDone() && !stored.isCompletedExceptionally()) {
            slot.storePlain(slot.merge(stored.join(), written), new Writes(tx, object));
            return;
        }
        slot.storePlain(written, new Writes(tx, object));
        // The body may go on to change an array that it has written.
        waiting.computeIfAbsent(new Target(tx.keep(object), slot), target -> new Waiting(stored, new ArrayList<>()))
                .written
                .add(PlainValues.copyOf(written));
    }

    private CompletableFuture<@Nullable Object> storedIn(Ref object, Field<?, ?> field) {
        // The commit fails if the object is of another type.
        return tx.recall(object)
                .<@Nullable Object>thenCompose(view ->
                        layouts.apply(view) == field.layout ? storedIn(view, field.slot) : completedFuture(null));
    }

    /** Gives null if there is nothing to keep, and so seldom has to read the value's handles. */
    private CompletableFuture<@Nullable Object> storedIn(View object, Slot slot) {
        if (!slot.hasMoreIn(object, Structure.Nulls.COUNT)) return completedFuture(null);
        Ref list = slot.listIn(object);
        if (list == null) return completedFuture(slot.plainIn(object, index -> index));
        return tx.readAsync(list, Lists.ALONE)
                .thenApply(handles -> slot.plainIn(object, index -> Lists.element(handles, index)));
    }

    @Override
    public CompletableFuture<?> flush() {
        List<CompletableFuture<?>> merges = new ArrayList<>();
        synchronized (tx) {
            for (Target target : List.copyOf(waiting.keySet())) merges.add(mergeSoon(target));
        }
        return CompletableFuture.allOf(merges.toArray(CompletableFuture[]::new));
    }

    private CompletableFuture<?> mergeSoon(Target target) {
        Waiting writes = waiting.get(target);
        if (writes == null) return completedFuture(target);
        return writes.stored.thenAccept(stored -> {
            synchronized (tx) {
                if (waiting.get(target) != writes) return;
                Object merged = stored;
                for (Object written : writes.written) merged = target.slot.merge(merged, written);
                // An earlier write may have brought more along than the last has.
                if (stored != null || target.slot.hasMore(merged))
                    target.slot.storePlain(merged, new Writes(tx, target.object));
                // Only now, so that a refusal which the body catches is met again at its end.
                waiting.remove(target);
            }
        });
    }

    /** The fields of an object that is to take another's place, or null at once if there is nothing to keep. */
    CompletableFuture<@Nullable Draft> replacing(View read, Object value, Driftwood heap) {
        if (!isWaitingFor(read.ref())) return over(read, value, heap);
        return flush().thenCompose(merged -> tx.recall(read.ref()))
                .<@Nullable Draft>thenCompose(old -> over(old, value, heap));
    }

    private CompletableFuture<@Nullable Draft> over(View old, Object value, Driftwood heap) {
        RecordLayout layout = RecordLayout.of(value.getClass());
        RecordLayout oldLayout = layouts.apply(old);
        boolean isRecord = old.type() >= TypeRegistry.FIRST_NUMBER;
        Structure.Nulls nulls = oldLayout == layout ? Structure.Nulls.COUNT : Structure.Nulls.IGNORE;
        if (!isRecord || (oldLayout != null && !oldLayout.hasMoreIn(old, nulls))) return completedFuture(null);
        if (oldLayout != layout)
            throw Structure.wouldLose("a " + RecordShape.nameOf(layout.type) + " cannot replace " + old
                    + ", which has more than this program knows of");

        Draft draft = layout.draftOver(old, value, heap);
        CompletableFuture<@Nullable Draft> merged = completedFuture(draft);
        for (Slot slot : layout.mergedSlots) {
            // This runs the application's code, so it does not wait to be run on the loop.
            Object written = layout.plainOf(slot, value);
            merged = merged.<@Nullable Object, @Nullable Draft>thenCombine(storedIn(old, slot), (same, stored) -> {
                if (stored != null) slot.storePlain(slot.merge(stored, written), new RecordLayout.DraftSink(draft));
                return draft;
            });
        }
        return merged;
    }

    private boolean isWaitingFor(Ref object) {
        synchronized (tx) {
            return waiting.keySet().stream().anyMatch(target -> target.object.equals(object));
        }
    }

    /** A record's fields, as writes of a transaction. */
    record Writes(Transaction tx, Ref object) implements Slot.Sink {
        @Override
        public void setRef(int field, @Nullable Ref value) {
            tx.setRef(object, field, value);
        }

        @Override
        public void setList(int field, Draft list) {
            tx.setRef(object, field, tx.create(Place.near(object), list));
        }

        @Override
        public void setBytesAndList(int bytesField, byte[] bytes, int refField, @Nullable Draft list) {
            // All that can be refused comes before the first change, since a body may catch that and go on.
            Ref made = list == null ? null : tx.create(Place.near(object), list);
            // Another thread's call must not come between the two writes.
            synchronized (tx) {
                tx.setBytes(object, bytesField, bytes);
                tx.setRef(object, refField, made);
            }
        }

        @Override
        public void setLong(int field, long value) {
            tx.setLong(object, field, value);
        }

        @Override
        public void setBytes(int field, byte[] value) {
            tx.setBytes(object, field, value);
        }
    }
}
