package io.driftwood.shard.access;

import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * A hash table of rows of ints, that last a few milliseconds and are then used again. A row's key is a long and an int. It is known by a
 * number that stays the same while it lasts, so whoever has opened a row need not search for it again. Most searches are for a key that the
 * table lacks, and end at an empty bucket. It holds no references, whose stores would each pass a barrier of the JVM's collector.
 *
 * <p>M4: a program chooses the keys, so the hash has a seed. That differs between members, and must show in no result.
 */
final class RowTable {
    /** What a search gives for a key that has no row. It can be read, and all its fields are 0. */
    static final int NONE = 0;

    private static final int FIRST_ROWS = 4;
    private static final int BUCKETS_PER_ROW = 4;

    // What comes before a row's fields. The next is in its bucket, or among the spare rows.
    private static final int KEY = 0;
    private static final int PART = 2;
    private static final int NEXT = 3;
    private static final int HEAD = 4;

    private final long seed;
    private final int width;
    private int[] buckets = {};
    private int[] cells = {};
    private int end;
    private int spare;
    private int size;

    RowTable(long seed, int fields) {
        this.seed = seed;
        this.width = HEAD + fields;
        clear();
    }

    int size() {
        return size;
    }

    int find(long key, int part) {
        return findIn(bucket(key, part), key, part);
    }

    private int findIn(int bucket, long key, int part) {
        int row = buckets[bucket];
        while (row != NONE && (longAt(width * row + KEY) != key || cells[width * row + PART] != part))
            row = cells[width * row + NEXT];
        return row;
    }

    /** The key's row. If it had none, all its fields are 0. */
    int open(long key, int part) {
        int bucket = bucket(key, part);
        int row = findIn(bucket, key, part);
        if (row != NONE) return row;
        if (spare == NONE && width * end == cells.length) {
            grow();
            bucket = bucket(key, part);
        }
        row = spare != NONE ? spare : end++;
        spare = cells[width * row + NEXT];
        putLong(width * row + KEY, key);
        cells[width * row + PART] = part;
        link(row, bucket);
        size++;
        return row;
    }

    private void link(int row, int bucket) {
        cells[width * row + NEXT] = buckets[bucket];
        buckets[bucket] = row;
    }

    /** Every row is in use. */
    private void grow() {
        cells = Arrays.copyOf(cells, 2 * cells.length);
        buckets = new int[2 * buckets.length];
        for (int row = 1; row < end; row++) link(row, bucketOf(row));
    }

    /** Removes a row if all its fields are 0. */
    void closeIfEmpty(int row) {
        int any = 0;
        for (int at = width * row + HEAD; at < width * (row + 1); at++) any |= cells[at];
        if (any != 0) return;
        int bucket = bucketOf(row);
        int next = cells[width * row + NEXT];
        int before = buckets[bucket];
        if (before == row) {
            buckets[bucket] = next;
        } else {
            while (cells[width * before + NEXT] != row) before = cells[width * before + NEXT];
            cells[width * before + NEXT] = next;
        }
        cells[width * row + NEXT] = spare;
        spare = row;
        size--;
    }

    int get(int row, int field) {
        return cells[width * row + HEAD + field];
    }

    void set(int row, int field, int value) {
        cells[width * row + HEAD + field] = value;
    }

    /** A long takes two fields. */
    long getLong(int row, int field) {
        return longAt(width * row + HEAD + field);
    }

    void addLong(int row, int field, long delta) {
        putLong(width * row + HEAD + field, getLong(row, field) + delta);
    }

    /** For a field that is a heap. */
    void push(int row, int field, LongHeaps heaps, int node, long value) {
        set(row, field, heaps.add(get(row, field), node, value));
    }

    void pull(int row, int field, LongHeaps heaps, int node) {
        set(row, field, heaps.remove(get(row, field), node));
    }

    /** In no fixed order. */
    void forEach(IntConsumer action) {
        for (int bucket = 0, left = size; left > 0; bucket++)
            for (int row = buckets[bucket]; row != NONE; row = cells[width * row + NEXT], left--) action.accept(row);
    }

    /** Forgets every row, and gives the memory back. */
    void clear() {
        buckets = new int[BUCKETS_PER_ROW * FIRST_ROWS];
        cells = new int[width * FIRST_ROWS];
        end = 1;
        spare = NONE;
        size = 0;
    }

    private long longAt(int at) {
        return ((long) cells[at + 1] << Integer.SIZE) | Integer.toUnsignedLong(cells[at]);
    }

    private void putLong(int at, long value) {
        cells[at] = (int) value;
        cells[at + 1] = (int) (value >>> Integer.SIZE);
    }

    private int bucketOf(int row) {
        return bucket(longAt(width * row + KEY), cells[width * row + PART]);
    }

    private int bucket(long key, int part) {
        long mixed = (key ^ seed) * 0x9E3779B97F4A7C15L;
        mixed = ((mixed ^ (mixed >>> 32)) + part) * (seed | 1);
        mixed = (mixed ^ (mixed >>> 32)) * 0xBF58476D1CE4E5B9L;
        return (int) (mixed >>> 40) & (buckets.length - 1);
    }
}
