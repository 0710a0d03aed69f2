package io.driftwood.shard.access;

import io.driftwood.wire.Limit;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RootsStatus.Change;
import io.driftwood.wire.Writer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Who last removed or replaced each root. Only a root's latest change is kept, so a busy one does not push out the others'. */
public final class RootHistory {
    private final TreeMap<Long, Change> byNumber = new TreeMap<>();
    private final Map<String, Long> numbers = new HashMap<>();
    private long count;

    /** How many changes there have ever been, which is the number of the latest. */
    public long count() {
        return count;
    }

    public Collection<Change> after(long number) {
        return byNumber.tailMap(number, false).values();
    }

    List<Change> latest() {
        return byNumber.values().stream()
                .skip(Math.max(0, byNumber.size() - Limit.ROOT_CHANGES.max()))
                .toList();
    }

    /** Returns what takes it back. */
    Runnable add(Change change) {
        long earlierNumber = numbers.getOrDefault(change.name(), 0L);
        Change earlier = remove(earlierNumber);
        put(++count, change);
        return () -> {
            remove(count--);
            if (earlier != null) put(earlierNumber, earlier);
        };
    }

    /** Call it between entries, so that a leader sees all the changes of each, and a failed request has pushed none out. */
    void trim() {
        while (byNumber.size() > Limit.ROOT_CHANGES.max()) remove(byNumber.firstKey());
    }

    private void put(long number, Change change) {
        byNumber.put(number, change);
        numbers.put(change.name(), number);
    }

    private @Nullable Change remove(long number) {
        Change change = byNumber.remove(number);
        if (change != null) numbers.remove(change.name());
        return change;
    }

    void write(Writer out) {
        out.i64(count).list(byNumber.entrySet(), (each, to) -> each.getValue().write(to.i64(each.getKey())));
    }

    void read(Reader in) {
        count = in.i64();
        for (int left = in.count(Long.BYTES); left > 0; left--) put(in.i64(), Change.read(in));
    }
}
