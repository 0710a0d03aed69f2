package io.driftwood.client.typed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.Deferred;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One attempt's writes over what a newer program may have stored. They keep whatever this program's records have no place for.
 *
 * <ol>
 *   <li>An object that takes another's place gets the other's fields beyond those that its record has, unless that record was read
 *       {@link Placing elsewhere}. Then it must have its own.
 *   <li>A field that can hold more than this program sees is merged with what it held, by the rules of its {@link Structure}.
 *   <li>That needs the old value, whose reading the commit validates. To set a field never blocks. So if the attempt has yet to read the
 *       object, the write keeps its place, and gets its merged value when that has come. Reads of the object wait for it.
 * </ol>
 */
final class Rewrites implements Deferred {
    final Placing.Pending displacements = new Placing.Pending();

    private final Transaction tx;
    private final Driftwood heap;
    private final Function<View, @Nullable RecordLayout> layouts;

    /** For each field, what its latest write that had to wait has stored. Guarded by the transaction, as its own writes are. */
    private final Map<Target, CompletableFuture<@Nullable Object>> waiting = new LinkedHashMap<>();

    private record Target(long object, int position) {}

    /** @param layouts gives an object's, or null if this program has none for its type */
    Rewrites(Transaction tx, Driftwood heap, Function<View, @Nullable RecordLayout> layouts) {
        this.heap = heap;
        this.tx = tx;
        this.layouts = layouts;
    }

    void set(Handle<?> handle, Class<?> type, Slot slot, @Nullable Object value) {
        Ref object = handle.ref();
        Placing placing = new Placing(displacements, ObjectPlace.of(heap, object, handle.entry()), true);
        // This runs the application's code, which may wait for the loop, and the loop needs the monitor.
        Object written = placing.place(slot, slot.flatten(value));
        if (object.isPending()) {
            // It has to wait only if an untyped call gave the new object another's list.
            CompletableFuture<@Nullable Object> stored = storedIn(object, type, slot);
            Object old = hasCome(stored) ? stored.join() : tx.await(stored);
            slot.storePlain(slot.merge(old, written), new Writes(tx, object));
        } else {
            synchronized (tx.monitor()) {
                setPlain(object, type, slot, written);
            }
        }
        placing.accept();
    }

    private void setPlain(Ref object, Class<?> type, Slot slot, @Nullable Object written) {
        CompletableFuture<@Nullable Object> earlier =
                waiting.get(new Target(object.id(), slot.member().position()));
        CompletableFuture<@Nullable Object> stored =
                earlier == null || hasCome(earlier) ? storedIn(object, type, slot) : earlier;
        if (hasCome(stored)) {
            slot.storePlain(slot.merge(stored.join(), written), new Writes(tx, object));
            return;
        }
        Writes writes = new Writes(tx, tx.keep(object));
        // The body may go on to change an array that it has written.
        Object copy = PlainValues.copyOf(written);
        CompletableFuture<@Nullable Object> merged = stored.<@Nullable Object>thenApply(old -> slot.merge(old, copy));
        CompletableFuture<?> isSet =
                tx.setLater(object, () -> slot.storePlain(written, writes), merged.thenApply(value -> () -> {
                    if (value != copy) slot.storePlain(value, writes);
                }));
        waiting.put(
                new Target(object.id(), slot.member().position()),
                isSet.<@Nullable Object>thenApply(done -> merged.join()));
    }

    private static boolean isOf(@Nullable RecordLayout layout, Class<?> type) {
        return layout != null && layout.type == type;
    }

    private static boolean hasCome(CompletableFuture<?> value) {
        return value.isDone() && !value.isCompletedExceptionally();
    }

    private CompletableFuture<@Nullable Object> storedIn(Ref object, Class<?> type, Slot slot) {
        // The commit fails if the object is of another type.
        return tx.recall(object)
                .<@Nullable Object>thenCompose(
                        view -> isOf(layouts.apply(view), type) ? storedIn(view, slot) : completedFuture(null));
    }

    /** Gives null if there is nothing to keep, and so seldom has to read the value's handles. */
    private CompletableFuture<@Nullable Object> storedIn(View object, Slot slot) {
        return slot.hasMoreIn(object, Structure.Nulls.COUNT) ? plainIn(object, slot) : completedFuture(null);
    }

    private CompletableFuture<@Nullable Object> plainIn(View object, Slot slot) {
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

    @Override
    public void committed() {
        displacements.commit();
    }

    /** The fields of an object that is to take another's place, or null if it inherits nothing. */
    CompletableFuture<@Nullable Draft> replacing(
            View old, @Nullable EntryName entry, RecordLayout layout, Object value) {
        RecordLayout oldLayout = layouts.apply(old);
        boolean isSameType = isOf(oldLayout, layout.type);
        Structure.Nulls nulls = isSameType ? Structure.Nulls.COUNT : Structure.Nulls.IGNORE;
        boolean hasMore =
                old.type() >= TypeRegistry.FIRST_NUMBER && (oldLayout == null || oldLayout.hasMoreIn(old, nulls));
        if (!hasMore && !ObjectReading.hasAnyBegun()) return completedFuture(null);
        if (hasMore && !isSameType)
            throw Structure.wouldLose("a " + RecordShape.nameOf(layout.type) + " cannot replace " + old
                    + ", which has more than this program knows of");
        Placing placing = new Placing(displacements, ObjectPlace.of(heap, old, entry), false);
        ObjectReading.At source = layout.shape.read.sourceOf(value);
        Arrival arrival = placing.arrivalOf(source, InnerPath.TOP);
        CompletableFuture<@Nullable Draft> draft = completedFuture(null);
        if (isSameType && arrival.isPutBack()) {
            // Whether it can be stored should not depend on what others have written.
            var unused = layout.originOf(value, heap);
            draft = inheriting(old, layout, value, placing);
        } else if (hasMore && !layout.shape.read.has(value)) {
            draft = inheriting(old, layout, value, placing);
        } else {
            if (hasMore) draft = checkCovers(old, layout, value);
            // It inherits nothing, but may hold records that are being moved.
            if (source == null) for (Slot slot : layout.mergedSlots) placing.place(slot, layout.plainOf(slot, value));
        }
        CompletableFuture<?> checked =
                isSameType ? checkDoubt(old, entry, layout, value, arrival) : completedFuture(null);
        return draft.<@Nullable Object, @Nullable Draft>thenCombine(checked, (made, none) -> {
            placing.accept();
            return made;
        });
    }

    private CompletableFuture<@Nullable Draft> inheriting(
            View old, RecordLayout layout, Object value, Placing placing) {
        Draft draft = layout.draftOver(old, value);
        boolean hasOrigin = layout.shape.origins.of(value) != null;
        CompletableFuture<@Nullable Draft> merged = completedFuture(draft);
        for (Slot slot : layout.mergedSlots) {
            // This runs the application's code, so it does not wait to be run on the loop.
            Object written = placing.place(slot, slot.flatten(slot.member().valueIn(value)));
            Object asRead = hasOrigin ? layout.plainOf(slot, value) : null;
            merged = merged.<@Nullable Object, @Nullable Draft>thenCombine(storedIn(old, slot), (same, stored) -> {
                Slot.Sink sink = new RecordLayout.DraftSink(draft);
                if (stored != null) slot.storePlain(slot.merge(stored, written), sink);
                else if (hasOrigin) slot.storePlain(asRead, sink);
                return draft;
            });
        }
        return merged;
    }

    /** Refuses an {@link Arrival} that is in doubt, if the doubt matters. */
    private CompletableFuture<?> checkDoubt(
            View old, @Nullable EntryName entry, RecordLayout layout, Object read, Arrival arrival) {
        if (arrival == Arrival.MOVED || arrival == Arrival.PUT_BACK) return completedFuture(null);
        boolean areFieldsAlike = layout.slots.stream()
                .allMatch(slot ->
                        slot.isMerged() || slot.mayBeIn(old, slot.member().valueIn(read)));
        var likeness = completedFuture(new Likeness(areFieldsAlike, layout.hasOtherAddedFields(read, old)));
        for (Slot slot : layout.mergedSlots) {
            Object written = layout.plainOf(slot, read);
            likeness = likeness.<@Nullable Object, Likeness>thenCombine(
                    plainIn(old, slot), (soFar, stored) -> soFar.and(slot.structure(), stored, written));
        }
        return likeness.thenAccept(found -> {
            // Outside a collection only createInPlaceOf comes here, and whoever moves a record has no need of that.
            boolean isInDoubt = arrival != Arrival.UNSURE || found.looksSame || entry == null;
            if (found.hasOtherData && isInDoubt) throw Structure.mayBeStale(layout.type.getSimpleName());
        });
    }

    /** @param hasOtherData in what this program has no place for */
    private record Likeness(boolean looksSame, boolean hasOtherData) {
        Likeness and(Structure structure, @Nullable Object stored, @Nullable Object written) {
            if (!structure.looksSame(stored, written, Structure.Sight.KNOWN)) return new Likeness(false, hasOtherData);
            boolean differs = structure.hasMore(stored, Structure.Nulls.COUNT)
                    && !structure.looksSame(stored, written, Structure.Sight.WHOLE);
            return new Likeness(looksSame, hasOtherData || differs);
        }
    }

    private CompletableFuture<@Nullable Draft> checkCovers(View old, RecordLayout layout, Object read) {
        if (!layout.coversAddedFields(read, old)) throw Structure.wasReadWithLess(layout.type.getSimpleName());
        CompletableFuture<@Nullable Draft> checked = completedFuture(null);
        for (Slot slot : layout.mergedSlots) {
            Object written = layout.plainOf(slot, read);
            checked = checked.<@Nullable Object, @Nullable Draft>thenCombine(storedIn(old, slot), (none, stored) -> {
                if (Structure.hasInherited(slot.merge(stored, written), written))
                    throw Structure.wasReadWithLess(layout.type.getSimpleName());
                return none;
            });
        }
        return checked;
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
