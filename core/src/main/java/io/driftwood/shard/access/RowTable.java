package io.driftwood.shard.access;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of rows that last a few milliseconds, and are then used again, so it makes no garbage. A row's key is a long and an int.
 * Most searches are for a key that it lacks, and end at an empty bucket.
 *
 * <p>M4: a program chooses the keys, so the hash has a seed. That differs between members, and must show in no result.
 */
final class RowTable<R extends RowTable.Row<R>> {
    private static final int FIRST_BUCKETS = 16;
    private static final int BUCKETS_PER_ROW = 4;

    abstract static class Row<R> {
        long key;
        int part;

        /** In its bucket, or among the spare rows. */
        @Nullable
        R next;
    }

    private final long seed;
    private final Supplier<R> newRow;
    private final ArrayList<@Nullable R> buckets = new ArrayList<>(0);
    private @Nullable R spare;
    private int size;

    RowTable(long seed, Supplier<R> newRow) {
        this.seed = seed;
        this.newRow = newRow;
        clear();
    }

    int size() {
        return size;
    }

    @Nullable
    R find(long key, int part) {
        return size == 0 ? null : findIn(bucket(key, part), key, part);
    }

    private @Nullable R findIn(int bucket, long key, int part) {
        R row = buckets.get(bucket);
        while (row != null && (row.key != key || row.part != part)) row = row.next;
        return row;
    }

    /** The key's row. If it had none, the other fields are as they were when a row was last {@link #recycle recycled}, or as new. */
    R open(long key, int part) {
        R row = findIn(bucket(key, part), key, part);
        return row != null ? row : insert(key, part);
    }

    private R insert(long key, int part) {
        if (BUCKETS_PER_ROW * size == buckets.size()) resize(2 * buckets.size());
        R row = spare != null ? spare : newRow.get();
        spare = row.next;
        row.key = key;
        row.part = part;
        link(row);
        size++;
        return row;
    }

    private void link(R row) {
        row.next = buckets.set(bucket(row.key, row.part), row);
    }

    void remove(R row) {
        int bucket = bucket(row.key, row.part);
        R before = requireNonNull(buckets.get(bucket));
        if (before == row) {
            buckets.set(bucket, row.next);
        } else {
            while (before.next != row) before = requireNonNull(before.next);
            before.next = row.next;
        }
        size--;
    }

    /** Removes a row, and keeps it for the next key. */
    void recycle(R row) {
        remove(row);
        row.next = spare;
        spare = row;
    }

    /** In no fixed order. */
    List<R> rows() {
        List<R> rows = new ArrayList<>(size);
        for (int bucket = 0; rows.size() < size; bucket++)
            for (R row = buckets.get(bucket); row != null; row = row.next) rows.add(row);
        return rows;
    }

    /** Forgets every row, and gives the memory back. */
    void clear() {
        size = 0;
        trim();
    }

    /** Gives back the memory that its present rows don't need. */
    void trim() {
        spare = null;
        resize(Math.max(FIRST_BUCKETS, 2 * BUCKETS_PER_ROW * Integer.highestOneBit(size)));
    }

    private void resize(int bucketCount) {
        List<R> rows = rows();
        buckets.clear();
        while (buckets.size() < bucketCount) buckets.add(null);
        buckets.trimToSize();
        for (R row : rows) link(row);
    }

    private int bucket(long key, int part) {
        long mixed = (key ^ seed) * 0x9E3779B97F4A7C15L;
        mixed = ((mixed ^ (mixed >>> 32)) + part) * (seed | 1);
        mixed = (mixed ^ (mixed >>> 32)) * 0xBF58476D1CE4E5B9L;
        return (int) (mixed >>> 40) & (buckets.size() - 1);
    }
}
