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
 *   <li>An object that takes another's place gets the other's fields beyond those that its record has, unless that record was read.
 *       Then it must have its own, and the same ones if it is {@link Placing put back}.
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
        if (hasMore && !layout.shape.read.has(value)) {
            draft = inheriting(old, layout, value, placing);
        } else {
            boolean isPutBack = isSameType && arrival == Arrival.PUT_BACK;
            if (isPutBack && layout.hasOtherAddedFields(value, old))
                throw Structure.mayBeStale(layout.type.getSimpleName());
            List<@Nullable Object> written = new ArrayList<>();
            for (Slot slot : layout.mergedSlots) {
                Object plain = layout.plainOf(slot, value);
                // What is within a record that is moved goes with it.
                written.add(isPutBack || source == null ? placing.place(slot, plain) : plain);
            }
            if (hasMore) draft = checkCovers(old, layout, value, written);
        }
        CompletableFuture<?> checked =
                isSameType && arrival == Arrival.UNSURE ? checkDoubt(old, entry, layout, value) : completedFuture(null);
        return draft.<@Nullable Object, @Nullable Draft>thenCombine(checked, (made, none) -> {
            placing.accept();
            return made;
        });
    }

    private CompletableFuture<@Nullable Draft> inheriting(
            View old, RecordLayout layout, Object value, Placing placing) {
        Draft draft = layout.draftOver(old, value);
        CompletableFuture<@Nullable Draft> merged = completedFuture(draft);
        for (Slot slot : layout.mergedSlots) {
            // This runs the application's code, so it does not wait to be run on the loop.
            Object written = placing.place(slot, layout.plainOf(slot, value));
            merged = merged.<@Nullable Object, @Nullable Draft>thenCombine(storedIn(old, slot), (same, stored) -> {
                if (stored != null) slot.storePlain(slot.merge(stored, written), new RecordLayout.DraftSink(draft));
                return draft;
            });
        }
        return merged;
    }

    /** See {@link Arrival#UNSURE}. */
    private CompletableFuture<?> checkDoubt(View old, @Nullable EntryName entry, RecordLayout layout, Object read) {
        boolean areFieldsAlike = layout.slots.stream()
                .allMatch(slot ->
                        slot.isMerged() || slot.mayBeIn(old, slot.member().valueIn(read)));
        var likeness = completedFuture(
                new Likeness(areFieldsAlike, layout.isExceededBy(old) && layout.hasOtherAddedFields(read, old)));
        for (Slot slot : layout.mergedSlots) {
            Object written = layout.plainOf(slot, read);
            likeness = likeness.<@Nullable Object, Likeness>thenCombine(
                    plainIn(old, slot), (soFar, stored) -> soFar.and(slot.structure(), stored, written));
        }
        return likeness.thenAccept(found -> {
            // Outside a collection only createInPlaceOf comes here, and whoever moves a record has no need of that.
            boolean isInDoubt = found.looksSame || entry == null;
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

    private CompletableFuture<@Nullable Draft> checkCovers(
            View old, RecordLayout layout, Object read, List<@Nullable Object> merged) {
        if (!layout.coversAddedFields(read, old)) throw Structure.wasReadWithLess(layout.type.getSimpleName());
        CompletableFuture<@Nullable Draft> checked = completedFuture(null);
        for (int at = 0; at < merged.size(); at++) {
            Slot slot = layout.mergedSlots.get(at);
            Object written = merged.get(at);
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
