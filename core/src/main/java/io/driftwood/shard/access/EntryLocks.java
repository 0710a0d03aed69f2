package io.driftwood.shard.access;

import static io.driftwood.shard.access.LongHeaps.EMPTY;

import io.driftwood.wire.TableLayout;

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

    /** A longer list is not searched for locks that others of its own cover. */
    private static final int MAX_COMPARED_LOCKS = 48;

    // Of one key, or of all the keys of a table: heaps of their ranks. The writers are users too.
    private static final int USERS = 0;
    private static final int WRITERS = 1;

    /** A count, which only a table has. */
    private static final int INSERTIONS = 2;

    static final int FIELDS = 3;

    private final LongHeaps heaps;

    /** Its rows are shared with the {@link ObjectLocks}, since whoever asks of one asks of the other. */
    private final RowTable tables;

    private final RowTable keys;

    EntryLocks(LongHeaps heaps, RowTable tables, long seed) {
        this.heaps = heaps;
        this.tables = tables;
        this.keys = new RowTable(seed, INSERTIONS);
    }

    /** Whether a write of such a key may go by that key's lock. If not, it needs the table to itself. */
    public static boolean suffice(int tableBytes, int keyBytes) {
        return tableBytes <= MAX_TABLE_BYTES && keyBytes <= MAX_KEY_BYTES;
    }

    private int on(long table, int field) {
        return tables.get(tables.find(table, 0), field);
    }

    private int on(long table, byte[] key, int at, int length, int field) {
        return keys.get(keys.find(table, TableLayout.hash(key, at, length)), field);
    }

    public void checkReadable(long table, byte[] key, int at, int length) {
        if (hasWriters(table)) ObjectLocks.checkNone(heaps, on(table, key, at, length, WRITERS), table);
    }

    public void checkWritable(long table, byte[] key, int at, int length) {
        if (on(table, USERS) != EMPTY) ObjectLocks.checkNone(heaps, on(table, key, at, length, USERS), table);
    }

    /** How many entries a table may have and still take a value. A decision can't fail, so each pending insertion keeps a place. */
    public int capacity(long table, int asked) {
        return Math.min(asked, TableLayout.MAX_ENTRIES - on(table, INSERTIONS));
    }

    void checkNoWriters(long table) {
        ObjectLocks.checkNone(heaps, on(table, WRITERS), table);
    }

    void checkNoUsers(long table) {
        ObjectLocks.checkNone(heaps, on(table, USERS), table);
    }

    boolean hasWriters(long table) {
        return on(table, WRITERS) != EMPTY;
    }

    void add(LockList locks, int lock, long rank) {
        Lock.KeyUse use = locks.keyUse(lock);
        // An edit of a key comes with a guard on it and one on the tag, whose locks would keep out nobody else.
        if (!use.writes() && locks.count() <= MAX_COMPARED_LOCKS && locks.isCoveredByAWrite(lock)) {
            locks.setPlace(lock, EMPTY, RowTable.NONE, RowTable.NONE);
            return;
        }
        int node = heaps.takeNodes();
        int row = tables.open(locks.object(lock), 0);
        int keyRow = use == Lock.KeyUse.READ_TAG ? RowTable.NONE : keys.open(locks.object(lock), locks.part(lock));
        add(tables, row, use, node, rank);
        if (keyRow != RowTable.NONE) add(keys, keyRow, use, node + 2, rank);
        if (use == Lock.KeyUse.INSERT) tables.set(row, INSERTIONS, tables.get(row, INSERTIONS) + 1);
        locks.setPlace(lock, node, row, keyRow);
    }

    private void add(RowTable rows, int row, Lock.KeyUse use, int node, long rank) {
        rows.push(row, USERS, heaps, node, rank);
        if (use.writes()) rows.push(row, WRITERS, heaps, node + 1, rank);
    }

    void remove(LockList locks, int lock) {
        Lock.KeyUse use = locks.keyUse(lock);
        int node = locks.nodes(lock);
        int row = locks.objectRow(lock);
        if (use == Lock.KeyUse.INSERT) tables.set(row, INSERTIONS, tables.get(row, INSERTIONS) - 1);
        remove(tables, row, use, node);
        if (use != Lock.KeyUse.READ_TAG) remove(keys, locks.partRow(lock), use, node + 2);
    }

    private void remove(RowTable rows, int row, Lock.KeyUse use, int node) {
        rows.pull(row, USERS, heaps, node);
        if (use.writes()) rows.pull(row, WRITERS, heaps, node + 1);
        rows.closeIfEmpty(row);
    }

    int fetch(int keyRow) {
        return keys.get(keyRow, USERS);
    }

    void clear() {
        keys.clear();
    }
}
