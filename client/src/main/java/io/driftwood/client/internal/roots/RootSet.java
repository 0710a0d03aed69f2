package io.driftwood.client.internal.roots;

import io.driftwood.client.internal.common.RefFilter;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import org.jspecify.annotations.Nullable;

/** What one scope holds. Any thread may make one, and only the scope's loop touches it after that, but for {@link #borrowers}. */
public final class RootSet extends RootHolder {
    private static final long[] EMPTY = {};

    /** A large set grows by chunks, so that no turn copies a million references. */
    private static final int CHUNK = 4096;

    private static final int FILTER_FROM = 256;
    private static final int MIN_ROOM = 4;
    private static final int MAX_EXPECTED = 48;

    private static final int CLOSING = 1 << 31;
    private static final AtomicIntegerFieldUpdater<RootSet> BORROWERS =
            AtomicIntegerFieldUpdater.newUpdater(RootSet.class, "borrowers");

    /** A bit for each other loop that may be given its references. Once it is closing, no more are added ({@link LentSets}). */
    private volatile int borrowers;

    private long[] last = EMPTY;
    private List<long[]> full = List.of();
    private int size;

    /** A scope that polls the same few objects for a long time should not grow. */
    private @Nullable RefFilter recent;

    /** On its loop: about so many references are coming. */
    public void expect(int count) {
        if (last == EMPTY && count > MIN_ROOM) last = new long[Math.min(count, MAX_EXPECTED)];
    }

    public boolean isReleased() {
        return released;
    }

    /** From any thread, before it posts work with one of these references to another loop. It does nothing once the set is closing. */
    public void lendTo(int loop) {
        if (!isLentTo(loop))
            BORROWERS.accumulateAndGet(this, 1 << loop, (now, bit) -> (now & CLOSING) == 0 ? now | bit : now);
    }

    /** On that loop: whether it may still take these references. */
    public boolean isLentTo(int loop) {
        return (borrowers & (1 << loop)) != 0;
    }

    boolean isClosing() {
        return (borrowers & CLOSING) != 0;
    }

    /** Returns the loops that it has been lent to, as bits. */
    int beginClosing() {
        return BORROWERS.getAndAdd(this, CLOSING);
    }

    /** On a loop that has borrowed it. True if no other still has it. */
    boolean giveBack(int loop) {
        return BORROWERS.addAndGet(this, -(1 << loop)) == CLOSING;
    }

    /** False if it is known to be here already. */
    boolean add(long ref) {
        if (!hasRoomFor(1)) return addSlowly(ref);
        last[size++] = ref;
        return true;
    }

    private boolean addSlowly(long ref) {
        if (size >= FILTER_FROM) {
            if (recent == null) recent = new RefFilter(10);
            if (!recent.add(ref)) return false;
        }
        int at = size - CHUNK * full.size();
        if (at == CHUNK) {
            if (full.isEmpty()) full = new ArrayList<>();
            full.add(last);
            last = new long[CHUNK];
            at = 0;
        } else if (at == last.length) {
            last = Arrays.copyOf(last, at == 0 ? MIN_ROOM : Math.min(CHUNK, Math.max(32, 2 * at)));
        }
        last[at] = ref;
        size++;
        return true;
    }

    /** Whether so many more need no growth, and no filter. */
    boolean hasRoomFor(int count) {
        return size + count <= Math.min(last.length, FILTER_FROM);
    }

    /** Adds the references in these bytes, for which it has room, and returns how many were not null. */
    int addAll(byte[] bytes, int from, int to) {
        int end = size;
        for (int at = from; at < to; at += Long.BYTES) {
            long ref = Bytes.i64(bytes, at);
            if (ref != Refs.NULL) last[end++] = ref;
        }
        int added = end - size;
        size = end;
        return added;
    }

    @Override
    int size() {
        return size;
    }

    @Override
    long get(int index) {
        return chunk(index)[index % CHUNK];
    }

    private long[] chunk(int index) {
        return index / CHUNK < full.size() ? full.get(index / CHUNK) : last;
    }
}
