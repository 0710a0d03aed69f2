package io.driftwood.client.typed;

import io.driftwood.client.typed.Displacements.Latest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides the {@link Arrival} of each record of one write. By their values alone, half of a swap is just like a stale record that is put
 * back, so this goes by places.
 *
 * <ol>
 *   <li>A record is put back if it goes to the object or the entry that it was read from, at the same {@link InnerPath}.
 *   <li>That ends when this program puts something else there, which the record may then replace. It holds again once the
 *       record has returned. Only what has been committed counts, and what the writer's own attempt has done.
 *   <li>It is moved if it goes to another path, or from one entry to another, or came in a message.
 *   <li>Otherwise it went by a bare handle, whose object may have been replaced by the one that it now goes to.
 * </ol>
 */
final class Placing {
    private final Pending pending;
    private final ObjectPlace target;
    private final boolean changesObject;
    private final List<Map.Entry<InnerPath, Latest>> displaced = new ArrayList<>();

    /** Lookalikes in a list have one path, and one that joins another has not displaced it. */
    private final Set<InnerPath> putBack = new HashSet<>();

    /** The displacements of one attempt, or of one call in a scope. */
    static final class Pending {
        private final Map<ObjectPlace, Displacements> byHalf = new HashMap<>();

        synchronized void add(ObjectPlace half, InnerPath path, Latest latest) {
            if (Displacements.ifWatched(half) != null)
                byHalf.computeIfAbsent(half, none -> new Displacements()).add(path, latest);
        }

        synchronized Latest latestAt(ObjectPlace half, InnerPath path) {
            Displacements own = byHalf.get(half);
            return own == null ? Latest.NEVER : own.latestAt(path);
        }

        synchronized void commit() {
            byHalf.forEach((half, own) -> {
                Displacements shared = Displacements.ifWatched(half);
                if (shared != null) shared.addAll(own);
            });
        }
    }

    /** @param changesObject false if the target's object stays as it is, and a new one takes its place */
    Placing(Pending pending, ObjectPlace target, boolean changesObject) {
        this.pending = pending;
        this.target = target;
        this.changesObject = changesObject;
    }

    /** See {@code Context.noteReplaced}. A copy that was just made in place of the entry's value is the same thing, but for what was moved into it. */
    static void noteReplaced(Pending pending, ObjectPlace place, @Nullable Object next) {
        EntryName entry = place.entry();
        if (entry == null) return;
        EntryName from = next instanceof Handle<?> handle && handle.ref().isPending() ? handle.entry() : null;
        if (from != null && from.ofCopy != null && from.equals(entry)) {
            // They keep their order, and come after whatever has been read meanwhile.
            from.ofCopy.all().entrySet().stream()
                    .sorted(Comparator.comparingLong(each -> each.getValue().time()))
                    .forEach(each -> pending.add(
                            place.entryAlone(), each.getKey(), each.getValue().at(ObjectReading.tick())));
            return;
        }
        Placing placing = new Placing(pending, place.entryAlone(), false);
        placing.displace(
                next instanceof Record ? RecordShape.of(next.getClass()).read.sourceOf(next) : null, InnerPath.TOP);
        placing.accept();
    }

    /** A call in a scope has set a component to null or empty. */
    static void noteEmptied(ObjectPlace object, Slot slot) {
        Placing placing = new Placing(new Pending(), object, true);
        placing.displace(null, slot.path());
        placing.accept();
        placing.pending.commit();
    }

    /** For a record that has no place, having been read with nothing more, give null. */
    Arrival arrivalOf(ObjectReading.@Nullable At source, InnerPath path) {
        if (source == null) return Arrival.MOVED;
        ObjectReading reading = source.reading();
        Arrival arrival = Arrival.MOVED;
        if (isAt(source, path)) {
            Latest latest = latestAt(reading, path);
            boolean hasReturned = latest.isReturn() && latest.byReading() == reading.time();
            if (hasReturned || latest.time() < reading.time()) {
                putBack.add(path);
                return Arrival.PUT_BACK;
            }
            if (latest.byReading() == Latest.BY_OTHER) arrival = Arrival.UNSURE;
        } else if (source.path().equals(path) && reading.place.mayHaveBecome(target)) {
            arrival = Arrival.UNSURE;
        }
        displace(source, path);
        return arrival;
    }

    private boolean isAt(ObjectReading.At source, InnerPath path) {
        ObjectPlace place = source.reading().place;
        return source.path().equals(path) && (place.isSameObject(target) || place.isSameEntry(target));
    }

    private Latest latestAt(ObjectReading reading, InnerPath path) {
        // If the very object is there, it does not matter what its entry has had meanwhile.
        List<ObjectPlace> halves =
                reading.place.isSameObject(target) ? List.of(reading.place.objectAlone()) : reading.place.halves();
        Displacements ofCopy = target.ofCopy();
        Latest latest = ofCopy == null ? Latest.NEVER : ofCopy.latestAt(path);
        for (ObjectPlace half : halves)
            latest =
                    latest.orLater(reading.displacementsOf(half).latestAt(path)).orLater(pending.latestAt(half, path));
        return latest;
    }

    /** What was at the path is followed by a record from this source, or for null by something that owes it nothing. */
    private void displace(ObjectReading.@Nullable At source, InnerPath path) {
        long by = source == null ? Latest.BY_OTHER : source.reading().time();
        displaced.add(Map.entry(path, new Latest(ObjectReading.tick(), by, source != null && isAt(source, path))));
    }

    /** A component's plain value, in which each record knows its arrival. */
    @Nullable
    Object place(Slot slot, @Nullable Object written) {
        if (!ObjectReading.hasAnyBegun()) return written;
        if (written == null) {
            displace(null, slot.path());
            return null;
        }
        return slot.structure().withRecords(written, slot.path(), this::placeRecord);
    }

    private List<?> placeRecord(List<?> components, InnerPath path, UnaryOperator<List<?>> inside) {
        if (!(components instanceof Flattened record)) return components;
        ObjectReading.At source = record.source();
        if (source == null) return record.with(inside.apply(record));
        Arrival arrival = arrivalOf(source, path);
        return record.arriving(arrival, arrival == Arrival.PUT_BACK ? inside.apply(record) : record);
    }

    /** The write has not been refused. */
    void accept() {
        displaced.removeIf(each -> putBack.contains(each.getKey()));
        Displacements ofCopy = target.ofCopy();
        if (ofCopy != null && !changesObject) {
            for (var each : displaced) ofCopy.add(each.getKey(), each.getValue());
            return;
        }
        for (ObjectPlace half : (changesObject ? target : target.entryAlone()).halves())
            for (var each : displaced) pending.add(half, each.getKey(), each.getValue());
    }
}
