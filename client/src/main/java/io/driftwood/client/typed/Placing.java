package io.driftwood.client.typed;

import io.driftwood.client.typed.Displacements.Latest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides the {@link Arrival} of each record of one write. By their values alone, half of a swap is just like a stale record that is put
 * back, so this goes by places.
 *
 * <ol>
 *   <li>A record is put back if it goes to the object or the entry that it was read from, at the same {@link InnerPath}.
 *   <li>That ends when this program puts something else there, since the record would take the other's data. It holds again once the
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

    /** See {@code Context.noteReplaced}. A handle from the same entry is of the same thing, as is a changed copy of its object. */
    static void noteReplaced(Pending pending, ObjectPlace place, @Nullable Object next) {
        EntryName entry = place.entry();
        if (entry == null || (next instanceof Handle<?> handle && entry.equals(handle.entry()))) return;
        Placing placing = new Placing(pending, place.entryAlone(), false);
        placing.displace(
                next instanceof Record ? RecordShape.of(next.getClass()).read.sourceOf(next) : null, InnerPath.TOP);
        placing.accept();
    }

    /** For a record that has no place, having been read with nothing more, give null. */
    Arrival arrivalOf(ObjectReading.@Nullable At source, InnerPath path) {
        if (source == null) return Arrival.MOVED;
        ObjectReading reading = source.reading();
        Arrival arrival = Arrival.MOVED;
        if (isAt(source, path)) {
            Latest latest = latestAt(reading, path);
            if (latest.isReturn() && latest.byReading() == reading.time()) return Arrival.PUT_BACK;
            if (latest.time() < reading.time())
                return reading.place.isOfOldHandle() && !reading.place.isSameObject(target)
                        ? Arrival.PUT_BACK_IF_ALIKE
                        : Arrival.PUT_BACK;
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
        Latest latest = Latest.NEVER;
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
        if (written == null || !ObjectReading.hasAnyBegun()) return written;
        return slot.structure().withRecords(written, slot.path(), this::placeRecord);
    }

    private List<?> placeRecord(List<?> components, InnerPath path, UnaryOperator<List<?>> inside) {
        if (!(components instanceof Flattened record)) return components;
        ObjectReading.At source = record.source();
        if (source == null) return record.with(inside.apply(record));
        Arrival arrival = arrivalOf(source, path);
        return record.arriving(arrival, arrival.isPutBack() ? inside.apply(record.own()) : record.own());
    }

    /** The write has not been refused. */
    void accept() {
        for (ObjectPlace half : (changesObject ? target : target.entryAlone()).halves())
            for (var each : displaced) pending.add(half, each.getKey(), each.getValue());
    }
}
