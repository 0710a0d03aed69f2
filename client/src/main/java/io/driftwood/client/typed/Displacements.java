package io.driftwood.client.typed;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Where this program has put something else, within one object or one entry, since it read there. The newer data that is stored there then
 * belongs to that other thing. Only the readings of the place keep this, so it lasts just while it can be asked about.
 */
final class Displacements {
    private static final int MAX_PATHS = 1024;
    private static final Map<Object, Listed> OF_PLACE = new ConcurrentHashMap<>();
    private static final ReferenceQueue<Displacements> GONE = new ReferenceQueue<>();

    private Map<InnerPath, Latest> byPath = Map.of();

    /**
     * @param time from {@code ObjectReading.tick}
     * @param byReading the time of the reading whose record was stored, or {@link #BY_OTHER} for a handle, a removal or a new entry
     * @param isReturn whether that record had been read at this very place
     */
    record Latest(long time, long byReading, boolean isReturn) {
        static final long BY_OTHER = 0;
        static final Latest NEVER = new Latest(0, BY_OTHER, false);

        Latest at(long later) {
            return new Latest(later, byReading, isReturn);
        }

        Latest orLater(@Nullable Latest other) {
            return other != null && other.time > time ? other : this;
        }
    }

    private static final class Listed extends WeakReference<Displacements> {
        final Object place;

        Listed(Object place, Displacements displacements) {
            super(displacements, GONE);
            this.place = place;
        }
    }

    /** @param place an object or an entry */
    static Displacements watch(Object place) {
        while (GONE.poll() instanceof Listed gone) OF_PLACE.remove(gone.place, gone);
        while (true) {
            Displacements fresh = new Displacements();
            Listed listed = OF_PLACE.putIfAbsent(place, new Listed(place, fresh));
            Displacements found = listed == null ? fresh : listed.get();
            if (found != null) return found;
            OF_PLACE.remove(place, listed);
        }
    }

    static @Nullable Displacements ifWatched(Object place) {
        Listed listed = OF_PLACE.get(place);
        return listed == null ? null : listed.get();
    }

    /** With no limit, for what one attempt has done. */
    synchronized void add(InnerPath path, Latest latest) {
        if (byPath.isEmpty()) byPath = new HashMap<>();
        byPath.merge(path, latest, Latest::orLater);
    }

    synchronized Map<InnerPath, Latest> all() {
        return Map.copyOf(byPath);
    }

    void addAll(Displacements committed) {
        Map<InnerPath, Latest> added = committed.all();
        synchronized (this) {
            added.forEach(this::add);
            // A record that is kept for good must not make this grow for good. To forget can only refuse an undo.
            if (byPath.size() > MAX_PATHS) byPath = Map.of();
        }
    }

    /** Of the record at that path, or any that holds it. */
    synchronized Latest latestAt(InnerPath path) {
        Latest latest = Latest.NEVER;
        for (InnerPath at = path; at != null; at = at.outer()) latest = latest.orLater(byPath.get(at));
        return latest;
    }
}
