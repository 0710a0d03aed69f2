package io.driftwood.raft.log;

import io.driftwood.wire.LongQueue;
import java.util.TreeMap;

/** What is known of each entry of a log without reading it, in 16 bytes: its term, tag, length and handle. */
final class EntryIndex {
    private final LongQueue handles = LongQueue.reusing();

    /** The bytes of all entries up to and including this one, above its tag. */
    private final LongQueue sizesAndTags = LongQueue.reusing();

    private final TreeMap<Long, Integer> termsFrom = new TreeMap<>();
    private long lastTermFrom;
    private int lastTerm;

    /** Empties the index. The next entry follows the one named. */
    void reset(long index, int term) {
        handles.restartAt(index);
        handles.add(0);
        sizesAndTags.restartAt(index);
        sizesAndTags.add(0);
        termsFrom.clear();
        beginTerm(index, term);
    }

    /** The entry before the first. Only its term is known. */
    long base() {
        return handles.start();
    }

    long last() {
        return handles.end() - 1;
    }

    void add(int term, int tag, long handle, int length) {
        sizesAndTags.add(bytesThrough(last()) + length << 8 | tag);
        handles.add(handle);
        if (term != lastTerm) beginTerm(last(), term);
    }

    private void beginTerm(long index, int term) {
        termsFrom.put(index, term);
        lastTermFrom = index;
        lastTerm = term;
    }

    void truncateFrom(long index) {
        handles.dropFrom(index);
        sizesAndTags.dropFrom(index);
        termsFrom.tailMap(index).clear();
        beginTerm(termsFrom.lastKey(), termsFrom.lastEntry().getValue());
    }

    void forgetThrough(long index) {
        handles.dropBefore(index);
        sizesAndTags.dropBefore(index);
        termsFrom.headMap(termsFrom.floorKey(index)).clear();
    }

    int term(long index) {
        return index >= lastTermFrom ? lastTerm : termsFrom.floorEntry(index).getValue();
    }

    int tag(long index) {
        return (int) sizesAndTags.get(index) & 0xFF;
    }

    long handle(long index) {
        return handles.get(index);
    }

    void handle(long index, long handle) {
        handles.set(index, handle);
    }

    /** The bytes of the entries after {@code from}, up to and including {@code to}, as far as they are still here. */
    long bytes(long from, long to) {
        return bytesThrough(Math.clamp(to, base(), last())) - bytesThrough(Math.clamp(from, base(), last()));
    }

    private long bytesThrough(long index) {
        return sizesAndTags.get(index) >>> 8;
    }
}
