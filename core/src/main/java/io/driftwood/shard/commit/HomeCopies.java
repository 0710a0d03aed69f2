package io.driftwood.shard.commit;

import io.driftwood.heap.NativeBlock;
import io.driftwood.platform.MemoryBudget.Account;
import io.driftwood.platform.MemoryBudget.Priority;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.Arrays;

/**
 * X15: a leader's copies of the immutable objects that it has posted to other shards. A read that follows an edge to one is answered
 * here, and so takes one request. See journal/home-copies.md.
 *
 * <p>A copy is no root, and nothing removes it when its object is freed. It is only shown at the end of an edge from an object that
 * has just been read, so its object is live, and no reference is ever given out twice (H1).
 *
 * <p>They lie off the Java heap in a ring, which drops its oldest segment when it may not grow. The node's leaders share the room evenly (M1).
 */
public final class HomeCopies {
    /** A copy is {@code ref:i64 | positionInItsQueue: 54 | size: 10 | image}. */
    private static final int HEAD_BYTES = 2 * Long.BYTES;

    private static final int SIZE_BITS = 10;

    /** Of the index, whose parts are as large as a segment. */
    private static final int SEGMENTS_PER_PART = 8;

    private static final int MAX_SEGMENTS = SEGMENTS_PER_PART * CopyIndex.MAX_PARTS;

    /** The largest post fits. */
    private static final int MIN_SEGMENT_BITS = 10;

    private static final int MAX_SEGMENT_BITS = Integer.numberOfTrailingZeros(NativeBlock.BEST_BYTES);

    /** A ring of no more stays in the cache. */
    private static final int FEW_SEGMENTS = 32;

    /** So the index has an entry for each copy, however small they are. */
    private static final int MIN_COPY_BYTES = 64;

    /** A crowded bucket forgets its oldest. While the ring is small, that one may not have been delivered yet. */
    private static final int FIRST_PARTS = 2;

    /** So much of a copy is fetched ahead. */
    private static final int FETCHED_BYTES = 80;

    private final Account account;
    private final Counts counts;
    private final int segmentBits;
    private final NativeBlock[] segments = new NativeBlock[MAX_SEGMENTS];
    private final CopyIndex index;

    /** Positions, which count all the bytes that the ring has ever had: of its oldest segment, the next copy, and the newest segment's end. */
    private long start;

    private long end;
    private long limit;
    private long clearedAt;

    /** By destination: the place in its queue before which no copy is shown. */
    private long[] shownFrom = new long[0];

    /** Only so that the compiler cannot drop loads that are made to fill the cache. */
    long fetched;

    /** How often a read has come to an edge to another shard, and has found a copy or none. Other threads may ask. */
    public static final class Counts {
        private long hits;
        private long misses;

        private void add(boolean isHit) {
            if (isHit) hits++;
            else misses++;
        }

        public long hits() {
            return hits;
        }

        public long misses() {
            return misses;
        }
    }

    public HomeCopies(Account account, Counts counts) {
        this.account = account;
        this.counts = counts;
        int fittingBits = 63 - Long.numberOfLeadingZeros(account.limitBytes() / MAX_SEGMENTS);
        segmentBits = Math.clamp(fittingBits, MIN_SEGMENT_BITS, MAX_SEGMENT_BITS);
        index = new CopyIndex(segmentBytes());
    }

    private int segmentBytes() {
        return 1 << segmentBits;
    }

    private int segmentOf(long position) {
        return (int) (position >>> segmentBits) & (MAX_SEGMENTS - 1);
    }

    private int offsetOf(long position) {
        return (int) position & (segmentBytes() - 1);
    }

    private int segmentCount() {
        return (int) ((limit - start) >>> segmentBits);
    }

    void add(long blank, long queuePosition, byte[] image, int at, int size) {
        int bytes = Math.max(MIN_COPY_BYTES, HEAD_BYTES + size);
        if (end + bytes > limit && !beginSegment()) return;
        NativeBlock segment = segments[segmentOf(end)];
        int to = offsetOf(end);
        segment.putLong(to, blank);
        segment.putLong(to + Long.BYTES, (queuePosition << SIZE_BITS) | size);
        segment.copyIn(to + HEAD_BYTES, image, at, size);
        index.add(blank, end);
        end += bytes;
    }

    /** False if the node has no room even for one. */
    private boolean beginSegment() {
        int count = segmentCount();
        int newParts =
                Math.max(0, Math.min(FIRST_PARTS + count / SEGMENTS_PER_PART, CopyIndex.MAX_PARTS) - index.parts());
        int bytes = segmentBytes() + newParts * index.partBytes();
        // The last eighth of the share is for new leaders' first segments. Once they hold one, the others make room.
        boolean grows = count == 0
                ? account.hasRoom(bytes, Priority.SYSTEM)
                : count < MAX_SEGMENTS
                        && account.bytes() + bytes <= evenBytes()
                        && account.hasRoom(bytes, Priority.SMALL);
        if (!grows && count == 0) return false;
        if (grows) {
            account.take(bytes);
            for (int i = 0; i < newParts; i++) index.grow();
        }
        NativeBlock next = grows ? new NativeBlock(segmentBytes(), count >= FEW_SEGMENTS) : takeOldest();
        segments[segmentOf(limit)] = next;
        end = limit;
        limit += segmentBytes();
        return true;
    }

    private long evenBytes() {
        return account.evenShareBytes(Priority.SMALL);
    }

    private NativeBlock takeOldest() {
        NativeBlock oldest = segments[segmentOf(start)];
        start += segmentBytes();
        return oldest;
    }

    /** Gives a segment back, if the node has come to lead more shards. */
    public void yieldRoom() {
        if (segmentCount() <= 1 || account.bytes() <= evenBytes()) return;
        takeOldest().free();
        account.giveBack(segmentBytes());
    }

    /** The copies of what lies before this place in the destination's queue may be false, and are shown no more. */
    public void disbelieve(int destination, long queuePosition) {
        if (destination >= shownFrom.length) shownFrom = Arrays.copyOf(shownFrom, 2 * destination);
        shownFrom[destination] = queuePosition;
    }

    /** Forgets them all, and keeps its memory. */
    public void clear() {
        clearedAt = end;
    }

    /**
     * Appends the object's image, and says whether it has a copy. Members differ in what they find, so no logged request may depend
     * on it.
     */
    public boolean show(long ref, Writer out) {
        boolean isShown = end > 0 && showAt(index.find(ref, end), ref, out);
        counts.add(isShown);
        return isShown;
    }

    /** Says where the copies of these would be, and brings those places into the cache. False if there are none at all. */
    boolean locate(long[] refs, long[] positions, int count) {
        if (end == 0) return false;
        index.fetch(refs, count);
        for (int i = 0; i < count; i++) positions[i] = index.find(refs[i], end);
        long sum = 0;
        for (int i = 0; i < count; i++) {
            long position = Math.max(start, positions[i]);
            NativeBlock segment = segments[segmentOf(position)];
            int at = offsetOf(position);
            sum += segment.getLong(at) + segment.getLong(Math.min(at + FETCHED_BYTES, segmentBytes()) - Long.BYTES);
        }
        fetched = sum;
        return true;
    }

    boolean isAt(long position, long ref) {
        return position >= Math.max(start, clearedAt)
                && segments[segmentOf(position)].getLong(offsetOf(position)) == ref;
    }

    long refAt(long position, int field) {
        NativeBlock segment = segments[segmentOf(position)];
        int image = offsetOf(position) + HEAD_BYTES;
        boolean hasField = field >= 0 && field < ObjectLayout.refs(segment.getLong(image));
        return hasField ? segment.getLong(image + ObjectLayout.refOffset(field)) : Refs.NULL;
    }

    private boolean showAt(long position, long ref, Writer out) {
        if (!isAt(position, ref)) return false;
        NativeBlock segment = segments[segmentOf(position)];
        int at = offsetOf(position);
        long placeAndSize = segment.getLong(at + Long.BYTES);
        int destination = Refs.shard(ref);
        if (destination < shownFrom.length && placeAndSize >>> SIZE_BITS < shownFrom[destination]) return false;
        segment.copyOut(at + HEAD_BYTES, (int) placeAndSize & ((1 << SIZE_BITS) - 1), out);
        return true;
    }

    public void close() {
        while (segmentCount() > 0) takeOldest().free();
        index.close();
        account.giveBackAll();
    }
}
