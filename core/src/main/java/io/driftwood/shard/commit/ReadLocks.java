package io.driftwood.shard.commit;

import io.driftwood.shard.access.Lock;
import io.driftwood.shard.access.LockTable;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** X5: the locks that keep one prepare's guards true. Each long that it has read has its own, so adds to the others go on. */
final class ReadLocks {
    /** One that reads more longs of an object than this locks them all. */
    private static final int MAX_FOR_AN_OBJECT = 4;

    private final SortedMap<Long, List<Lock>> byObject = new TreeMap<>();

    void add(Lock lock) {
        List<Lock> locks = byObject.computeIfAbsent(lock.object(), _ -> new ArrayList<>(2));
        Lock whole = new Lock.Shared(lock.object(), LockTable.ALL_LONGS);
        if (locks.contains(lock) || locks.contains(whole)) return;
        boolean isWhole = lock.equals(whole) || locks.size() == MAX_FOR_AN_OBJECT;
        if (isWhole) locks.clear();
        locks.add(isWhole ? whole : lock);
    }

    /** For an object that it locks exclusively. */
    void remove(long object) {
        byObject.remove(object);
    }

    /** In ascending order of their objects. */
    List<Lock> all() {
        List<Lock> all = new ArrayList<>(byObject.size());
        for (List<Lock> locks : byObject.values()) all.addAll(locks);
        return all;
    }
}
