package io.driftwood.shard.access;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.wire.BoundedAdd;
import io.driftwood.wire.Outcome;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * X5, X10: the locks on one object, as the ranks of their holders. Most objects have one lock for a few milliseconds, so each part is
 * made only when it is needed.
 */
final class ObjectLocks {
    private static final Escrow NOTHING_PENDING = new Escrow();

    private final long object;
    private int count;
    private boolean hasWriter;
    private long writer;
    private final SortedLongs readers = new SortedLongs();

    /** Those who have read every long. */
    private final SortedLongs wholeReaders = new SortedLongs();

    private final SortedLongs adders = new SortedLongs();

    /** M4: a program chooses the fields, so they are not hashed. */
    private @Nullable Map<Integer, OfLong> longs;

    private static final class OfLong {
        final SortedLongs readers = new SortedLongs();
        final SortedLongs adders = new SortedLongs();
        final Escrow escrow = new Escrow();
    }

    ObjectLocks(long object) {
        this.object = object;
    }

    boolean isEmpty() {
        return count == 0;
    }

    boolean hasWriter() {
        return hasWriter;
    }

    boolean hasAdders() {
        return !adders.isEmpty();
    }

    void checkNoWriter() {
        if (hasWriter) throw locked(writer);
    }

    void checkUnread() {
        checkNone(readers);
    }

    void checkUnread(int field) {
        checkNone(wholeReaders);
        OfLong locks = find(field);
        if (locks != null) checkNone(locks.readers);
    }

    void checkNoAdds(int field) {
        OfLong locks = find(field);
        if (field == LockTable.ALL_LONGS) checkNone(adders);
        else if (locks != null) checkNone(locks.adders);
    }

    boolean isWithinBounds(int field, long value, BoundedAdd add) {
        OfLong locks = find(field);
        Escrow.Verdict verdict = (locks == null ? NOTHING_PENDING : locks.escrow).judge(value, add);
        if (verdict == Escrow.Verdict.WAIT) checkNoAdds(field);
        check(verdict != Escrow.Verdict.WAIT, "X10: an add waits only for pending ones");
        return verdict == Escrow.Verdict.ADMIT;
    }

    private @Nullable OfLong find(int field) {
        return longs == null ? null : longs.get(field);
    }

    private void checkNone(SortedLongs holders) {
        if (!holders.isEmpty()) throw locked(holders.last());
    }

    private RequestFailure locked(long rank) {
        return new RequestFailure(Outcome.LOCKED, rank, object);
    }

    /** Takes a lock, or lets go of it. */
    void change(Lock lock, long rank, boolean takes) {
        count += takes ? 1 : -1;
        switch (lock) {
            case Lock.Exclusive _ -> {
                check(hasWriter != takes, "X5: an object has one writer");
                hasWriter = takes;
                writer = rank;
            }
            case Lock.Shared(long _, int field) -> {
                change(readers, rank, takes);
                if (field == LockTable.ALL_LONGS) change(wholeReaders, rank, takes);
                else if (field != LockTable.NO_LONG) changeLong(field, null, rank, takes);
            }
            case Lock.Add(long _, int field, BoundedAdd add) -> {
                change(adders, rank, takes);
                changeLong(field, add, rank, takes);
            }
            case Lock.OnKey key -> throw new AssertionError(key);
        }
    }

    private static void change(SortedLongs holders, long rank, boolean takes) {
        if (takes) holders.add(rank);
        else holders.remove(rank);
    }

    /** @param add null for a reader */
    private void changeLong(int field, @Nullable BoundedAdd add, long rank, boolean takes) {
        if (longs == null) longs = new TreeMap<>();
        OfLong locks = longs.computeIfAbsent(field, _ -> new OfLong());
        change(add == null ? locks.readers : locks.adders, rank, takes);
        if (add != null && takes) locks.escrow.add(add);
        else if (add != null) locks.escrow.remove(add);
        if (locks.readers.isEmpty() && locks.adders.isEmpty()) longs.remove(field);
    }
}
