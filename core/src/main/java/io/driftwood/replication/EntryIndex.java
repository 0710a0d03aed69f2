package io.driftwood.replication;

import java.util.TreeMap;

/** What is known of each entry of a log without reading it, in 16 bytes: its term, tag, length and handle. */
final class EntryIndex {
    /** A ring of pairs: the handle; then the bytes of all entries up to and including this one, above the tag. */
    private long[] pairs = new long[64];

    private final TreeMap<Long, Integer> termsFrom = new TreeMap<>();
    private long lastTermFrom;
    private int lastTerm;
    private long base;
    private long last;

    /** Empties the index. The next entry follows the one named. */
    void reset(long index, int term) {
        base = index;
        last = index;
        pairs[slot(index) + 1] = 0;
        termsFrom.clear();
        beginTerm(index, term);
    }

    /** The entry before the first. Only its term is known. */
    long base() {
        return base;
    }

    long last() {
        return last;
    }

    void add(int term, int tag, long handle, int length) {
        if (2 * (last - base + 2) > pairs.length) grow();
        long bytes = bytesThrough(last) + length;
        last++;
        pairs[slot(last)] = handle;
        pairs[slot(last) + 1] = bytes << 8 | tag;
        if (term != lastTerm) beginTerm(last, term);
    }

    private void beginTerm(long index, int term) {
        termsFrom.put(index, term);
        lastTermFrom = index;
        lastTerm = term;
    }

    private void grow() {
        long[] old = pairs;
        pairs = new long[2 * old.length];
        for (long index = base; index <= last; index++)
            System.arraycopy(old, (int) (2 * index & old.length - 1), pairs, slot(index), 2);
    }

    void truncateFrom(long index) {
        last = index - 1;
        termsFrom.tailMap(index).clear();
        beginTerm(termsFrom.lastKey(), termsFrom.lastEntry().getValue());
    }

    void forgetThrough(long index) {
        base = index;
        termsFrom.headMap(termsFrom.floorKey(index)).clear();
    }

    int term(long index) {
        return index >= lastTermFrom ? lastTerm : termsFrom.floorEntry(index).getValue();
    }

    int tag(long index) {
        return (int) pairs[slot(index) + 1] & 0xFF;
    }

    long handle(long index) {
        return pairs[slot(index)];
    }

    void handle(long index, long handle) {
        pairs[slot(index)] = handle;
    }

    /** The bytes of the entries after {@code from}, up to and including {@code to}, as far as they are still here. */
    long bytes(long from, long to) {
        return bytesThrough(Math.clamp(to, base, last)) - bytesThrough(Math.clamp(from, base, last));
    }

    private long bytesThrough(long index) {
        return pairs[slot(index) + 1] >>> 8;
    }

    private int slot(long index) {
        return (int) (2 * index & pairs.length - 1);
    }
}
