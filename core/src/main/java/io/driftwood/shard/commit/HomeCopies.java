package io.driftwood.shard.commit;

import io.driftwood.heap.NativeBlock;
import io.driftwood.platform.MemoryBudget.Account;
import io.driftwood.platform.MemoryBudget.Priority;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.Arrays;

/**
 * X15: a leader's copies of the immutable objects that its commits have made. A read that follows an edge to one is answered here, and
 * so takes one request, though the object may be on another shard. See journal/home-copies.md and journal/bundles.md.
 *
 * <p>A copy is no root, and nothing removes it when its object is freed. It is only shown at the end of an edge from an object that
 * has just been read, so its object is live, and no reference is ever given out twice (H1).
 *
 * <p>They are kept in <em>bundles</em>, each of which is some puts of one commit, side by side. The index finds a bundle by one of
 * those, its <em>head</em>, and a read looks for the others only in the bundle that it has come through. {@link Bundler} says what
 * goes together.
 *
 * <p>Bundles lie off the Java heap in a ring, which drops its oldest segment when it may not grow. The node's leaders share the room
 * evenly (M1).
 */
public final class HomeCopies {
    /** In place of a bundle, which is known by its position in the ring. */
    public static final long NONE = -1;

    // A bundle is head:i64 | isExported: 1 | count: 16 | room: 16 |, then | placeInItsQueue: 52 | end: 12 | for each
    // put, and then the
    // puts.
    private static final int SIZES = Long.BYTES;
    private static final int TABLE = 2 * Long.BYTES;
    private static final long EXPORTED = 1L << Integer.SIZE;
    private static final int END_BITS = 12;
    static final int MAX_END = (1 << END_BITS) - 1;
    /** They are searched one by one. */
    static final int MAX_PUTS = 16;

    private static final int LINE_BYTES = 64;
    /** Of the index, whose parts are as large as a segment. */
    private static final int SEGMENTS_PER_PART = 8;

    private static final int MAX_SEGMENTS = SEGMENTS_PER_PART * CopyIndex.MAX_PARTS;

    /** The largest post fits. */
    private static final int MIN_SEGMENT_BITS = 10;

    private static final int MAX_SEGMENT_BITS = Integer.numberOfTrailingZeros(NativeBlock.BEST_BYTES);

    /** A ring of no more stays in the cache. */
    private static final int FEW_SEGMENTS = 32;

    /** So the index has an entry for each bundle, however small they are. */
    private static final int MIN_BUNDLE_BYTES = 64;

    /** A crowded bucket forgets its oldest. While the ring is small, that one may not have been delivered yet. */
    private static final int FIRST_PARTS = 2;

    private final Account account;
    public final Counts counts;
    private final int segmentBits;
    private final NativeBlock[] segments = new NativeBlock[MAX_SEGMENTS];
    private final CopyIndex index;

    /** Positions, which count all the bytes that the ring has ever had: of its oldest segment, the next bundle, and the newest segment's end. */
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

        public void add(int hitCount, int missCount) {
            hits += hitCount;
            misses += missCount;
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

    private static int bytesOf(int count, int putBytes) {
        return TABLE + Long.BYTES * count + putBytes;
    }

    /** Whether so many puts, of so many bytes in all, can be one bundle. */
    boolean canBundle(int count, int putBytes) {
        return count <= MAX_PUTS && bytesOf(count, putBytes) <= Math.min(MAX_END, segmentBytes());
    }

    /** Whether they could take this bundle's place. */
    boolean fitIn(long bundle, int count, int putBytes) {
        return bytesOf(count, putBytes) <= roomOf(segments[segmentOf(bundle)], offsetOf(bundle));
    }

    private static int roomOf(NativeBlock segment, int at) {
        return (char) segment.getLong(at + SIZES);
    }

    private static int countOf(NativeBlock segment, int at) {
        return (int) segment.getLong(at + SIZES) >>> Character.SIZE;
    }

    /** Keeps some puts, from the first that is named, as a new bundle. All that they point to has been exported. */
    void add(long head, PutList puts, int first, int count) {
        int room = Math.max(MIN_BUNDLE_BYTES, bytesOf(count, puts.start(first + count) - puts.start(first)));
        if (end + room > limit && !beginSegment()) return;
        write(end, EXPORTED | room, head, puts, first, count);
        end += room;
    }

    /** Keeps all the puts in place of a bundle that they {@link #fitIn}. */
    void replace(long bundle, long head, PutList puts, boolean isExported) {
        NativeBlock segment = segments[segmentOf(bundle)];
        index.remove(segment.getLong(offsetOf(bundle)), bundle);
        write(bundle, (isExported ? EXPORTED : 0) | roomOf(segment, offsetOf(bundle)), head, puts, 0, puts.count());
    }

    private void write(long bundle, long flagAndRoom, long head, PutList puts, int first, int count) {
        NativeBlock segment = segments[segmentOf(bundle)];
        int at = offsetOf(bundle);
        int putsAt = bytesOf(count, 0);
        int from = puts.start(first);
        segment.putLong(at, head);
        segment.putLong(at + SIZES, ((long) count << Character.SIZE) | flagAndRoom);
        for (int i = 0; i < count; i++) {
            int putEnd = putsAt + puts.start(first + i + 1) - from;
            segment.putLong(at + TABLE + Long.BYTES * i, (puts.place(first + i) << END_BITS) | putEnd);
        }
        segment.copyIn(at + putsAt, puts.request(), from, puts.start(first + count) - from);
        index.add(head, bundle, end);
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

    public boolean isEmpty() {
        return end == clearedAt;
    }

    /** The bundle that has this head, or {@link #NONE}. Members differ in what they find, so no logged request may depend on it. */
    public long find(long head) {
        index.enterWaiting();
        return findIfIndexed(head);
    }

    /** The same, but it may miss those that were added since the last read. */
    long findIfIndexed(long head) {
        return isEmpty() ? NONE : checked(index.find(head, end), head);
    }

    private long checked(long position, long head) {
        boolean isThere = position >= Math.max(start, clearedAt)
                && segments[segmentOf(position)].getLong(offsetOf(position)) == head;
        return isThere ? position : NONE;
    }

    /** As {@link #find} for each of the heads, and brings the bundles into the cache. It must not be {@link #isEmpty}. */
    void fetch(long[] heads, long[] bundles, int count) {
        index.enterWaiting();
        index.fetch(heads, count);
        for (int i = 0; i < count; i++) bundles[i] = index.find(heads[i], end);
        long sum = 0;
        for (int i = 0; i < count; i++) {
            long position = Math.max(start, bundles[i]);
            sum += segments[segmentOf(position)].getLong(offsetOf(position));
        }
        for (int i = 0; i < count; i++) {
            long bundle = checked(bundles[i], heads[i]);
            bundles[i] = bundle;
            if (bundle == NONE) continue;
            NativeBlock segment = segments[segmentOf(bundle)];
            int at = offsetOf(bundle);
            for (int line = at + roomOf(segment, at) - Long.BYTES; line > at; line -= LINE_BYTES)
                sum += segment.getLong(line);
        }
        fetched = sum;
    }

    /** L1: whether all that its copies point to has been exported. If not, whoever is shown one must be given roots (L2). */
    public boolean isExported(long bundle) {
        return (segments[segmentOf(bundle)].getLong(offsetOf(bundle) + SIZES) & EXPORTED) != 0;
    }

    boolean hasOnlyItsHead(long bundle) {
        return countOf(segments[segmentOf(bundle)], offsetOf(bundle)) == 1;
    }

    /** A field of a bundle that {@link #hasOnlyItsHead}, or null. */
    long refOfHead(long bundle, int field) {
        NativeBlock segment = segments[segmentOf(bundle)];
        int image = offsetOf(bundle) + bytesOf(1, Long.BYTES);
        boolean hasField = field >= 0 && field < ObjectLayout.refs(segment.getLong(image));
        return hasField ? segment.getLong(image + ObjectLayout.refOffset(field)) : Refs.NULL;
    }

    /** If the bundle has a copy of the object, appends true and the image. It must have been found since the shard last applied. */
    public boolean show(long bundle, long ref, Writer out) {
        NativeBlock segment = segments[segmentOf(bundle)];
        int at = offsetOf(bundle);
        int count = countOf(segment, at);
        for (int i = 0, put = bytesOf(count, 0); i < count; i++) {
            long placeAndEnd = segment.getLong(at + TABLE + Long.BYTES * i);
            int putEnd = (int) placeAndEnd & MAX_END;
            if (segment.getLong(at + put) == ref) {
                if (mayBeFalse(Refs.shard(ref), placeAndEnd >>> END_BITS)) return false;
                segment.copyOut(at + put + Long.BYTES, putEnd - put - Long.BYTES, out.bool(true));
                return true;
            }
            put = putEnd;
        }
        return false;
    }

    /**
     * Copies a bundle out, and says what each of its puts is of and where that begins, with the last one's end after those. Returns how many
     * they are, or 0 if any may be false.
     */
    int copyOut(long bundle, Writer out, long[] refs, int[] starts) {
        NativeBlock segment = segments[segmentOf(bundle)];
        int at = offsetOf(bundle);
        int count = countOf(segment, at);
        segment.copyOut(at, roomOf(segment, at), out.truncate(0));
        byte[] bytes = out.array();
        starts[0] = bytesOf(count, 0);
        for (int i = 0; i < count; i++) {
            long placeAndEnd = Bytes.i64(bytes, TABLE + Long.BYTES * i);
            refs[i] = Bytes.i64(bytes, starts[i]);
            starts[i + 1] = (int) placeAndEnd & MAX_END;
            if (mayBeFalse(Refs.shard(refs[i]), placeAndEnd >>> END_BITS)) return 0;
        }
        return count;
    }

    private boolean mayBeFalse(int destination, long place) {
        return destination < shownFrom.length && place < shownFrom[destination];
    }

    public void close() {
        while (segmentCount() > 0) takeOldest().free();
        index.close();
        account.giveBackAll();
    }
}
