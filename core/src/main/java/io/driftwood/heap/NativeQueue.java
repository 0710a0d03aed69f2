package io.driftwood.heap;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.wire.Writer;

/**
 * Records under rising keys, off the Java heap. Each is a block that never changes and counts its owners, so a
 * checkpoint can {@link #share} a queue without copying it. A queue and its shares belong to one thread at a time.
 *
 * <pre>
 * next:i64 owners:i64 key:i64 length:i64 bytes
 * </pre>
 */
public final class NativeQueue {
    private static final int NEXT = 0;
    private static final int OWNERS = 8;
    private static final int KEY = 16;
    private static final int LENGTH = 24;
    private static final int BODY = 32;

    /** What a record takes besides its bytes: the header above, and the allocator's own. */
    private static final int OVERHEAD_BYTES = BODY + 16;

    private long first;
    private long last;

    /** Walks go by this, since the last block of a share may have been given a successor since. */
    private int count;

    private long bytes;
    private boolean isShare;

    public boolean isEmpty() {
        return count == 0;
    }

    /** The same wherever the same records are kept. */
    public long bytes() {
        return bytes;
    }

    public void add(long key, byte[] from, int offset, int length) {
        check(!isShare && (count == 0 || key > key(last)), "records are added to the original, in order");
        long block = Blocks.allocate((long) BODY + length);
        Memory.putLong(block + NEXT, 0);
        Memory.putLong(block + OWNERS, 1);
        Memory.putLong(block + KEY, key);
        Memory.putLong(block + LENGTH, length);
        Memory.copyIn(from, offset, block + BODY, length);
        if (count++ == 0) first = block;
        else Memory.putLong(last + NEXT, block);
        last = block;
        bytes += OVERHEAD_BYTES + length;
    }

    public long firstKey() {
        return key(firstBlock());
    }

    public int firstLength() {
        return length(firstBlock());
    }

    /** Appends the record with this key, and says whether there is one. */
    public boolean copy(long key, Writer out) {
        long block = first;
        for (int left = count; left > 0; left--, block = next(block)) {
            if (key(block) != key) continue;
            int at = out.reserve(length(block));
            Memory.copyOut(block + BODY, out.array(), at, length(block));
            return true;
        }
        return false;
    }

    /** How many records have a higher key. */
    public int countAfter(long key) {
        int left = count;
        for (long block = first; left > 0 && key(block) <= key; block = next(block)) left--;
        return left;
    }

    /** What {@link #dropThrough} would take off {@link #bytes}. */
    public long bytesThrough(long key) {
        long sum = 0;
        long block = first;
        for (int left = count; left > 0 && key(block) <= key; left--, block = next(block))
            sum += OVERHEAD_BYTES + length(block);
        return sum;
    }

    public void dropThrough(long key) {
        for (; count > 0 && key(first) <= key; count--) {
            long block = first;
            first = next(block);
            bytes -= OVERHEAD_BYTES + length(block);
            if (addOwners(block, -1) == 0) Blocks.free(block);
        }
    }

    public void clear() {
        dropThrough(Long.MAX_VALUE);
    }

    /** The records as they are now, until they are dropped from that queue too. Nothing may be added to it. */
    public NativeQueue share() {
        NativeQueue share = new NativeQueue();
        share.isShare = true;
        share.first = first;
        share.count = count;
        share.bytes = bytes;
        long block = first;
        for (int left = count; left > 0; left--, block = next(block)) addOwners(block, 1);
        return share;
    }

    private long firstBlock() {
        check(count > 0, "the queue has a record");
        return first;
    }

    private static long addOwners(long block, int change) {
        long owners = Memory.getLong(block + OWNERS) + change;
        Memory.putLong(block + OWNERS, owners);
        return owners;
    }

    private static long next(long block) {
        return Memory.getLong(block + NEXT);
    }

    private static long key(long block) {
        return Memory.getLong(block + KEY);
    }

    private static int length(long block) {
        return (int) Memory.getLong(block + LENGTH);
    }
}
