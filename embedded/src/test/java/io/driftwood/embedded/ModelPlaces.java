package io.driftwood.embedded;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * For the {@link VersionModel}: where records with newer data were read, and what has been put there since. A place is an entry, and then the
 * components, keys and elements that lead into its value.
 */
final class ModelPlaces {
    static final List<?> NOWHERE = List.of();

    enum Way {
        MOVED,
        PUT_BACK,
        UNSURE
    }

    private record Read(List<?> place, long time) {}

    /** @param by null for a removal, a handle, or a new entry */
    private record Put(long time, @Nullable Read by, boolean isReturn) {}

    private final IdentityHashMap<Object, Read> reads = new IdentityHashMap<>();
    private Map<List<?>, Put> committed = Map.of();
    private Map<List<?>, Put> puts = new HashMap<>();
    private long time;

    /** How many records have been put back. */
    int putBack;

    static List<?> inside(List<?> place, @Nullable Object step) {
        if (place.isEmpty()) return NOWHERE;
        List<@Nullable Object> longer = new ArrayList<>(place);
        longer.add(step);
        return longer;
    }

    void beginAttempt() {
        puts = new HashMap<>(committed);
    }

    void commit() {
        committed = puts;
    }

    void beginRead() {
        time++;
    }

    void noteRead(Object record, List<?> place) {
        if (!place.isEmpty()) reads.put(record, new Read(place, time));
    }

    boolean knows(Object record) {
        return reads.containsKey(record);
    }

    /** For one of an object's own components. */
    void noteIfEmpty(List<?> place, @Nullable Object value) {
        if (Arrays.asList(null, Optional.empty(), List.of(), Set.of(), Map.of()).contains(value))
            noteReplaced(place, null);
    }

    /** @param record null unless it has gone into an empty entry */
    void noteReplaced(List<?> place, @Nullable Object record) {
        Read read = reads.get(record);
        puts.put(place, new Put(++time, read, read != null && read.place.equals(place)));
    }

    /** For a record that is being stored at the place. */
    Way wayOf(Object record, List<?> place) {
        Read read = reads.get(record);
        if (read == null || place.isEmpty()) return Way.MOVED;
        Put latest = null;
        for (int length = 1; length <= place.size(); length++) {
            Put put = puts.get(place.subList(0, length));
            if (put != null && put.time > (latest == null ? read.time : latest.time)) latest = put;
        }
        boolean isHere = read.place.equals(place);
        if (isHere && (latest == null || (latest.isReturn && latest.by != null && latest.by.time == read.time))) {
            putBack++;
            return Way.PUT_BACK;
        }
        noteReplaced(place, record);
        return isHere && latest != null && latest.by == null ? Way.UNSURE : Way.MOVED;
    }
}
