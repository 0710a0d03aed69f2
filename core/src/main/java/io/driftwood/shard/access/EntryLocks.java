package io.driftwood.shard.access;

import static io.driftwood.shard.access.LongHeaps.EMPTY;
import static java.util.Objects.requireNonNull;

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

    private final LongHeaps heaps;
    private final RowTable<Holders> tables;
    private final RowTable<Holders> keys;
    private final Holders nobody = new Holders();

    /** Of one key, or of all the keys of a table. */
    private static final class Holders extends RowTable.Row<Holders> {
        // Heaps of their ranks. The writers are users too.
        int users;
        int writers;

        int insertions;
    }

    EntryLocks(LongHeaps heaps, long seed) {
        this.heaps = heaps;
        this.tables = new RowTable<>(seed, Holders::new);
        this.keys = new RowTable<>(seed, Holders::new);
    }

    /** Whether a write of such a key may go by that key's lock. If not, it needs the table to itself. */
    public static boolean suffice(int tableBytes, int keyBytes) {
        return tableBytes <= MAX_TABLE_BYTES && keyBytes <= MAX_KEY_BYTES;
    }

    private Holders on(long table) {
        Holders holders = tables.find(table, 0);
        return holders == null ? nobody : holders;
    }

    private Holders on(long table, byte[] key, int at, int length) {
        Holders holders = keys.find(table, TableLayout.hash(key, at, length));
        return holders == null ? nobody : holders;
    }

    public void checkReadable(long table, byte[] key, int at, int length) {
        if (hasWriters(table)) ObjectLocks.checkNone(heaps, on(table, key, at, length).writers, table);
    }

    public void checkWritable(long table, byte[] key, int at, int length) {
        if (on(table).users != EMPTY) ObjectLocks.checkNone(heaps, on(table, key, at, length).users, table);
    }

    /** How many entries a table may have and still take a value. A decision can't fail, so each pending insertion keeps a place. */
    public int capacity(long table, int asked) {
        return Math.min(asked, TableLayout.MAX_ENTRIES - on(table).insertions);
    }

    void checkNoWriters(long table) {
        ObjectLocks.checkNone(heaps, on(table).writers, table);
    }

    void checkNoUsers(long table) {
        ObjectLocks.checkNone(heaps, on(table).users, table);
    }

    boolean hasWriters(long table) {
        return on(table).writers != EMPTY;
    }

    void add(LockList locks, int lock, long rank) {
        Lock.KeyUse use = locks.keyUse(lock);
        int node = locks.nodes(lock);
        add(tables.open(locks.object(lock), 0), use, node, rank);
        if (use != Lock.KeyUse.READ_TAG) add(keys.open(locks.object(lock), locks.part(lock)), use, node + 2, rank);
    }

    private void add(Holders holders, Lock.KeyUse use, int node, long rank) {
        holders.users = heaps.add(holders.users, node, rank);
        if (use.writes()) holders.writers = heaps.add(holders.writers, node + 1, rank);
        if (use == Lock.KeyUse.INSERT) holders.insertions++;
    }

    void remove(LockList locks, int lock) {
        Lock.KeyUse use = locks.keyUse(lock);
        int node = locks.nodes(lock);
        remove(tables, locks.object(lock), 0, use, node);
        if (use != Lock.KeyUse.READ_TAG) remove(keys, locks.object(lock), locks.part(lock), use, node + 2);
    }

    private void remove(RowTable<Holders> rows, long table, int hash, Lock.KeyUse use, int node) {
        Holders holders = requireNonNull(rows.find(table, hash));
        holders.users = heaps.remove(holders.users, node);
        if (use.writes()) holders.writers = heaps.remove(holders.writers, node + 1);
        if (use == Lock.KeyUse.INSERT) holders.insertions--;
        if (holders.users == EMPTY) rows.recycle(holders);
    }

    void clear() {
        tables.clear();
        keys.clear();
    }
}
