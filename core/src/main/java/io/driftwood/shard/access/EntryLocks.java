package io.driftwood.shard.access;

import io.driftwood.wire.TableLayout;
import java.util.HashMap;
import java.util.Map;

/**
 * X12: the locks on single keys of {@link TableLayout tables}, which let transactions on different keys share one. A lock on a key
 * is also an intention lock on its table, as in Gray's hierarchy: it keeps out whoever would write the table in any other way, and
 * if it is for writing, whoever would read the table whole.
 *
 * <p>A key is known by its hash. Two that share one only wait for each other needlessly.
 */
public final class EntryLocks {
    /** A prepare that has more guards on keys than this, or more edits of them, locks whole tables for the rest. */
    public static final int MAX_KEYS_PER_REQUEST = 256;

    // These bound the work of a decision, and keep a table below the size of an object however many insertions are
    // pending.
    private static final int MAX_KEY_BYTES = 256;
    private static final int MAX_TABLE_BYTES = 32 << 10;

    private final LockTable.Holders<Long> tableUsers = new LockTable.Holders<>();
    private final LockTable.Holders<Long> tableWriters = new LockTable.Holders<>();
    private final LockTable.Holders<TableKey> keyUsers = new LockTable.Holders<>();
    private final LockTable.Holders<TableKey> keyWriters = new LockTable.Holders<>();
    private final Map<Long, Integer> insertions = new HashMap<>();

    /** M4: a program chooses the key. Those that have an order are kept in a tree if they share a bucket. */
    private record TableKey(long table, int hash) implements Comparable<TableKey> {
        @Override
        public int compareTo(TableKey other) {
            return table != other.table ? Long.compare(table, other.table) : Integer.compare(hash, other.hash);
        }
    }

    /** Whether a write of such a key may go by that key's lock. If not, it needs the table to itself. */
    public static boolean suffice(int tableBytes, int keyBytes) {
        return tableBytes <= MAX_TABLE_BYTES && keyBytes <= MAX_KEY_BYTES;
    }

    public void checkReadable(long table, byte[] key, int at, int length) {
        if (tableWriters.has(table))
            keyWriters.checkNone(new TableKey(table, TableLayout.hash(key, at, length)), table);
    }

    public void checkWritable(long table, byte[] key, int at, int length) {
        if (tableUsers.has(table)) keyUsers.checkNone(new TableKey(table, TableLayout.hash(key, at, length)), table);
    }

    /** How many entries a table may have and still take a value. A decision can't fail, so each pending insertion keeps a place. */
    public int capacity(long table, int asked) {
        return insertions.isEmpty()
                ? asked
                : Math.min(asked, TableLayout.MAX_ENTRIES - insertions.getOrDefault(table, 0));
    }

    void checkNoWriters(long table) {
        tableWriters.checkNone(table, table);
    }

    void checkNoUsers(long table) {
        tableUsers.checkNone(table, table);
    }

    void add(Lock.OnKey lock, long rank) {
        TableKey key = new TableKey(lock.object(), lock.keyHash());
        tableUsers.add(lock.object(), rank);
        if (lock.use() != Lock.KeyUse.READ_TAG) keyUsers.add(key, rank);
        if (!lock.writes()) return;
        tableWriters.add(lock.object(), rank);
        keyWriters.add(key, rank);
        if (lock.use() == Lock.KeyUse.INSERT) insertions.merge(lock.object(), 1, Integer::sum);
    }

    void remove(Lock.OnKey lock, long rank) {
        TableKey key = new TableKey(lock.object(), lock.keyHash());
        tableUsers.remove(lock.object(), rank);
        if (lock.use() != Lock.KeyUse.READ_TAG) keyUsers.remove(key, rank);
        if (!lock.writes()) return;
        tableWriters.remove(lock.object(), rank);
        keyWriters.remove(key, rank);
        if (lock.use() == Lock.KeyUse.INSERT)
            insertions.computeIfPresent(lock.object(), (_, count) -> count == 1 ? null : count - 1);
    }

    boolean hasWriters(long table) {
        return tableWriters.has(table);
    }
}
