package io.driftwood.shard.access;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.wire.BoundedAdd;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.Arrays;

/** X5: the locks that one transaction wants or holds, in an array that is used again. Each is known by its index. */
public final class LockList {
    private static final int MAX_IDLE_LOCKS = 256;
    private static final long[] NONE = {};

    private static final int OBJECT = 0;

    /** {@code | part: 32 | unused: 16 | use of a key: 8 | kind: 8 |} */
    private static final int WHAT = 1;

    // Zero unless it is an add.
    private static final int DELTA = 2;
    private static final int LEAST = 3;
    private static final int MOST = 4;

    /** Once it is held: its nodes in the {@link LongHeaps}, and the rows of its object and of its long or key. */
    private static final int PLACE = 5;

    private static final int PLACE_BITS = 21;
    private static final int PLACE_MASK = (1 << PLACE_BITS) - 1;

    private static final int LONGS = 6;

    private long[] locks = NONE;
    private int count;

    public int count() {
        return count;
    }

    public Lock kind(int lock) {
        return Lock.CODES.get((int) locks[LONGS * lock + WHAT] & 0xFF);
    }

    /** An object, or the {@link NamedRoots#key key} of a named root. */
    public long object(int lock) {
        return locks[LONGS * lock + OBJECT];
    }

    /** A long field, or the hash of a key. */
    public int part(int lock) {
        return (int) (locks[LONGS * lock + WHAT] >> Integer.SIZE);
    }

    public Lock.KeyUse keyUse(int lock) {
        return Lock.KeyUse.CODES.get(((int) locks[LONGS * lock + WHAT] >>> Byte.SIZE) & 0xFF);
    }

    long delta(int lock) {
        return locks[LONGS * lock + DELTA];
    }

    long least(int lock) {
        return locks[LONGS * lock + LEAST];
    }

    long most(int lock) {
        return locks[LONGS * lock + MOST];
    }

    /** {@link LongHeaps#EMPTY} if another lock of the list does for it. */
    int nodes(int lock) {
        return (int) locks[LONGS * lock + PLACE] & PLACE_MASK;
    }

    int objectRow(int lock) {
        return (int) (locks[LONGS * lock + PLACE] >>> PLACE_BITS) & PLACE_MASK;
    }

    int partRow(int lock) {
        return (int) (locks[LONGS * lock + PLACE] >>> (2 * PLACE_BITS));
    }

    void setPlace(int lock, int nodes, int objectRow, int partRow) {
        check((nodes | objectRow | partRow) <= PLACE_MASK, "X5: the locks are bounded");
        locks[LONGS * lock + PLACE] = nodes | ((long) objectRow << PLACE_BITS) | ((long) partRow << (2 * PLACE_BITS));
    }

    /** For a lock that reads a key or a tag: whether an earlier one writes that key, or for a tag any key of that table. */
    boolean isCoveredByAWrite(int lock) {
        long table = object(lock);
        for (int other = 0; other < lock; other++) {
            if (object(other) != table
                    || kind(other) != Lock.ON_KEY
                    || !keyUse(other).writes()) continue;
            if (keyUse(lock) == Lock.KeyUse.READ_TAG || part(other) == part(lock)) return true;
        }
        return false;
    }

    public void addShared(long object, int longField) {
        add(object, what(Lock.SHARED, longField), 0, 0, 0);
    }

    public void addExclusive(long object) {
        add(object, what(Lock.EXCLUSIVE, 0), 0, 0, 0);
    }

    public void addEscrow(long object, int field, BoundedAdd add) {
        add(object, what(Lock.ADD, field), add.delta(), add.least(), add.most());
    }

    public void addOnKey(long table, int keyHash, Lock.KeyUse use) {
        add(table, what(Lock.ON_KEY, keyHash) | ((long) use.code() << Byte.SIZE), 0, 0, 0);
    }

    public void add(LockList from, int lock) {
        long[] other = from.locks;
        int at = LONGS * lock;
        add(other[at + OBJECT], other[at + WHAT], other[at + DELTA], other[at + LEAST], other[at + MOST]);
    }

    private static long what(Lock kind, int part) {
        return ((long) part << Integer.SIZE) | kind.code();
    }

    private void add(long object, long what, long delta, long least, long most) {
        int at = LONGS * count++;
        if (at == locks.length) locks = Arrays.copyOf(locks, 2 * at + LONGS);
        locks[at + OBJECT] = object;
        locks[at + WHAT] = what;
        locks[at + DELTA] = delta;
        locks[at + LEAST] = least;
        locks[at + MOST] = most;
    }

    /** Takes back the latest lock if the same is there already, from this index on. Says whether it did. */
    public boolean dropIfRepeated(int from) {
        int last = LONGS * (count - 1);
        for (int at = LONGS * from; at < last; at += LONGS) {
            if (locks[at + OBJECT] == locks[last + OBJECT]
                    && locks[at + WHAT] == locks[last + WHAT]
                    && Arrays.equals(locks, at + DELTA, at + PLACE, locks, last + DELTA, last + PLACE)) {
                count--;
                return true;
            }
        }
        return false;
    }

    public void truncate(int newCount) {
        count = newCount;
    }

    /** A node has many shards, so none keeps the buffers of its largest request. */
    public void clear() {
        count = 0;
        if (locks.length > LONGS * MAX_IDLE_LOCKS) locks = NONE;
    }

    void copyFrom(LockList other) {
        count = other.count;
        if (locks.length < LONGS * count) locks = new long[LONGS * count];
        System.arraycopy(other.locks, 0, locks, 0, LONGS * count);
    }

    void write(Writer out) {
        out.i32(count);
        for (int lock = 0; lock < count; lock++) {
            out.code(kind(lock)).i64(object(lock));
            if (kind(lock) != Lock.EXCLUSIVE) out.i32(part(lock));
            if (kind(lock) == Lock.ON_KEY) out.code(keyUse(lock));
            if (kind(lock) == Lock.ADD) out.i64(delta(lock)).i64(least(lock)).i64(most(lock));
        }
    }

    static LockList read(Reader in) {
        LockList list = new LockList();
        for (int left = in.count(1); left > 0; left--) {
            switch (Lock.CODES.read(in)) {
                case SHARED -> list.addShared(in.i64(), in.i32());
                case EXCLUSIVE -> list.addExclusive(in.i64());
                case ADD -> list.addEscrow(in.i64(), in.i32(), BoundedAdd.read(in));
                case ON_KEY -> list.addOnKey(in.i64(), in.i32(), Lock.KeyUse.CODES.read(in));
            }
        }
        return list;
    }
}
