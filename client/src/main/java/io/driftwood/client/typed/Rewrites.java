package io.driftwood.client.typed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.Deferred;
import io.driftwood.client.Draft;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt's writes over what a newer program may have stored. They keep whatever this program's records have no place for.
 *
 * <ol>
 *   <li>An object that takes another's place gets the other's fields beyond those that its record has, unless that record was read.
 *       Then it must have its own, and is a {@link Replacement}.
 *   <li>A field that can hold more than this program sees is merged with what it held, by the rules of its {@link Structure}.
 *   <li>That needs the old value, whose reading the commit validates. To set a field never blocks. So if the attempt has yet to read the
 *       object, the write keeps its place, and gets its merged value when that has come. Reads of the object wait for it.
 * </ol>
 */
final class Rewrites implements Deferred {
    private final Transaction tx;
    private final Exchanges exchanges;
    private final ObjectReplacements objects;
    private final Function<View, @Nullable RecordLayout> layouts;

    /** For each field, what its latest write that had to wait has stored. Guarded by the transaction, as its own writes are. */
    private final Map<Target, CompletableFuture<@Nullable Object>> waiting = new LinkedHashMap<>();

    private record Target(long object, int position) {}

    /** @param layouts gives an object's, or null if this program has none for its type */
    Rewrites(Transaction tx, Exchanges exchanges, Function<View, @Nullable RecordLayout> layouts) {
        this.tx = tx;
        this.exchanges = exchanges;
        objects = new ObjectReplacements(tx);
        this.layouts = layouts;
    }

    void set(Ref object, Class<?> type, Slot slot, @Nullable Object value) {
        // This runs the application's code, which may wait for the loop, and the loop needs the monitor.
        Object written = slot.flatten(value);
        if (object.isPending()) {
            // It has to wait only if an untyped call gave the new object another's list.
            CompletableFuture<@Nullable Object> stored = storedIn(object, type, slot, written);
            Object old = hasCome(stored) ? stored.join() : tx.await(stored);
            store(object, slot, old, written);
            return;
        }
        synchronized (tx.monitor()) {
            setPlain(object, type, slot, written);
        }
    }

    private void setPlain(Ref object, Class<?> type, Slot slot, @Nullable Object written) {
        CompletableFuture<@Nullable Object> earlier =
                waiting.get(new Target(object.id(), slot.member().position()));
        CompletableFuture<@Nullable Object> stored =
                earlier == null || hasCome(earlier) ? storedIn(object, type, slot, written) : earlier;
        if (hasCome(stored)) {
            store(object, slot, stored.join(), written);
            return;
        }
        Writes writes = new Writes(tx, tx.keep(object));
        // The body may go on to change an array that it has written.
        Object copy = PlainValues.copyOf(written);
        CompletableFuture<@Nullable Object> merged = stored.<@Nullable Object>thenApply(old -> {
            List<Replacement> found = new ArrayList<>();
            Object value = slot.merge(old, copy, found);
            exchanges.adding(found).run();
            return value;
        });
        exchanges.waitFor(merged);
        CompletableFuture<?> isSet =
                tx.setLater(object, () -> slot.storePlain(written, writes), merged.thenApply(value -> () -> {
                    if (value != copy) slot.storePlain(value, writes);
                }));
        waiting.put(
                new Target(object.id(), slot.member().position()),
                isSet.<@Nullable Object>thenApply(done -> merged.join()));
    }

    private void store(Ref object, Slot slot, @Nullable Object old, @Nullable Object written) {
        List<Replacement> found = new ArrayList<>();
        Object merged = slot.merge(old, written, found);
        Runnable exchange = exchanges.adding(found);
        slot.storePlain(merged, new Writes(tx, object));
        exchange.run();
    }

    private static boolean isOf(@Nullable RecordLayout layout, Class<?> type) {
        return layout != null && layout.type == type;
    }

    private static boolean hasCome(CompletableFuture<?> value) {
        return value.isDone() && !value.isCompletedExceptionally();
    }

    private CompletableFuture<@Nullable Object> storedIn(
            Ref object, Class<?> type, Slot slot, @Nullable Object written) {
        // The commit fails if the object is of another type.
        return tx.recall(object)
                .<@Nullable Object>thenCompose(view ->
                        isOf(layouts.apply(view), type) ? storedIn(view, slot, written) : completedFuture(null));
    }

    /** Gives null if neither has anything more, and so seldom has to read the value's handles. */
    private CompletableFuture<@Nullable Object> storedIn(View object, Slot slot, @Nullable Object written) {
        if (!slot.hasMoreIn(object, Structure.Nulls.COUNT) && !slot.structure().hasMore(written, Structure.Nulls.COUNT))
            return completedFuture(null);
        Ref list = slot.listIn(object);
        if (list == null) return completedFuture(slot.plainIn(object, index -> index));
        return tx.readAsync(list, Lists.ALONE)
                .thenApply(handles -> slot.plainIn(object, index -> Lists.element(handles, index)));
    }

    /** A refusal that the body has met in a read, and caught, is met again here. */
    @Override
    public CompletableFuture<?> flush() {
        synchronized (tx.monitor()) {
            return CompletableFuture.allOf(waiting.values().toArray(CompletableFuture[]::new));
        }
    }

    /**
     * The fields of an object that is to take another's place, or null if there is nothing more to them.
     *
     * @param alone gives them if the record inherits nothing
     */
    CompletableFuture<@Nullable Successor> replacing(
            View old, RecordLayout layout, Object value, Supplier<Draft> alone) {
        if (old.type() < TypeRegistry.FIRST_NUMBER) return completedFuture(null);
        RecordLayout oldLayout = layouts.apply(old);
        if (!isOf(oldLayout, layout.type)) {
            if (oldLayout != null && !oldLayout.hasMoreIn(old, Structure.Nulls.IGNORE)) return completedFuture(null);
            throw Structure.wouldLose("a " + RecordShape.nameOf(layout.type) + " cannot replace " + old
                    + ", which has more than this program knows of");
        }
        boolean hasMore = layout.isExceededBy(old) || layout.hasMoreIn(old, Structure.Nulls.COUNT);
        if (!hasMore && !Origins.areAny()) return completedFuture(null);

        boolean wasRead = layout.shape.read.has(value);
        if (wasRead && !hasMore && layout.shape.origins.of(value) == null) return completedFuture(null);
        Draft draft = wasRead || !hasMore ? alone.get() : layout.draftOver(old, value);
        List<Replacement> within = new ArrayList<>();
        CompletableFuture<List<Replacement>> found = completedFuture(within);
        for (Slot slot : layout.mergedSlots) {
            // This runs the application's code, so it does not wait to be run on the loop.
            Object written = layout.plainOf(slot, value);
            found = found.<@Nullable Object, List<Replacement>>thenCombine(
                    storedIn(old, slot, written), (same, stored) -> {
                        if (stored == null) return within;
                        if (!wasRead)
                            slot.storePlain(slot.merge(stored, written, within), new RecordLayout.DraftSink(draft));
                        else if (Replacement.partsOverwrite(
                                own -> Structure.hasInherited(slot.merge(stored, written, own), written)))
                            within.add(Replacement.ofPart(slot.member().label()));
                        return within;
                    });
        }
        if (wasRead) found = found.thenCompose(parts -> objects.of(old, layout, value, draft, !parts.isEmpty()));
        return found.<@Nullable Successor>thenApply(all -> new Successor(draft, exchanges.adding(all)));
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
            synchronized (tx.monitor()) {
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
