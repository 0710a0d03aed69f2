package io.driftwood.gc;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.heap.Bitmap;
import io.driftwood.heap.ChunkedBuffer;
import io.driftwood.heap.Heap;
import io.driftwood.wire.Limit;
import io.driftwood.wire.LongQueue;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.nio.LongBuffer;
import java.util.BitSet;
import java.util.List;

/**
 * What a mark must not forget, and so is replicated: the same on every member, and changed only by the log. From it a
 * new leader takes up the mark where the last one left it.
 */
public final class CycleState {
    /** As many references as a full outbox has. */
    private static final int MAX_TRANSIT_ROOM = Limit.OUTBOX_BYTES.max() / Long.BYTES;

    /** With the outbox's, as many as eight of the widest objects have. */
    private static final int MAX_PREPARED_ROOM = 2 << 20;

    /** The interpreter takes about a millisecond for so many steps, and a node may not have compiled them yet. */
    private static final int MAX_COMPARISONS = 1024;

    private final Heap heap;
    private final HeldObjects held;
    private int maxRemoteSatb;

    /** That version brought G16, G18 and shorter comparisons. */
    private boolean hasProtocol11;

    private long cycle;
    private Phase phase = Phase.SWEPT;
    private ExpiredPrograms expired = ExpiredPrograms.NONE;

    /** The shards that take part in this cycle. */
    private BitSet present = new BitSet();

    /** Objects that are known to be marked, by the barrier, another shard or a leader. A new leader traces from them. */
    private final Bitmap markRoots = new Bitmap();

    /** G10: objects that have been scanned, and whose targets are all safe in some log. A new leader takes them as black. */
    private final Bitmap finished = new Bitmap();

    /** References to other shards that the barrier has caught. Those before its start have been acknowledged (G9). */
    private final LongQueue remoteSatb = new LongQueue();

    /** G11: references that the barrier caught too many of at once to look at. Some may be null. */
    private final LongQueue unsortedCuts = new LongQueue();

    /**
     * How far past its bound the remote queue may go in this cycle. The outbox's references come all at once, with no time for G9 to
     * drain them, so an outbox that outweighed the bound would have every cycle given up.
     */
    private int transitRoom;

    /** G18: how many batches of marks have been logged in this cycle, since the version that counts them. It may wrap. */
    private int arrivals;

    /** Since BARRIER_ON. The sweep spares these. */
    private final Bitmap allocatedInCycle = new Bitmap();

    /** Since TRACE. These are not scanned either. */
    private final Bitmap allocatedBlack = new Bitmap();

    /** The outage boundary that this shard has taken and not forgotten (Q1, Q3). */
    private OutageBoundary boundary = OutageBoundary.NONE;

    /** Whether this cycle opens an outage boundary, and so frees nothing. */
    private boolean opening;

    /** Whether it goes on under an outage boundary that an earlier one opened. */
    private boolean partial;

    /** Q1: the post-outage generation: what was allocated since the SWEEP of the cycle that opened the outage boundary. */
    private final Bitmap postOutage = new Bitmap();

    public CycleState(Heap heap, int maxRemoteSatb) {
        this.heap = heap;
        this.held = new HeldObjects(heap);
        this.maxRemoteSatb = maxRemoteSatb;
    }

    public void boundRemoteSatb(int most) {
        maxRemoteSatb = most;
    }

    /** U3: only the log may say so. */
    public void switchTo(int protocol) {
        hasProtocol11 = protocol >= 11;
    }

    /** G16: whether the barrier passes over the edges that this object loses. No leader may scan it then (G8). */
    public boolean isSpared(int slot) {
        return (spared(slot >>> 6) & (1L << slot)) != 0;
    }

    public long spared(int word) {
        return hasProtocol11 ? finished.word(word) : 0;
    }

    public void countArrival() {
        if (hasProtocol11) arrivals++;
    }

    /** G18: changes with each batch of marks that is logged. It is 0 if they are not counted. */
    public int arrivalStamp() {
        return hasProtocol11 ? arrivals + 1 : 0;
    }

    /** G16. Before TRACE every edge that ever exists counts, so no one image would do. */
    boolean canFinishByBarrier() {
        return hasProtocol11 && phase == Phase.TRACING;
    }

    /** The shard writes it apart from the rest, since it came with a later version. */
    public HeldObjects held() {
        return held;
    }

    public long cycle() {
        return cycle;
    }

    public Phase phase() {
        return phase;
    }

    public ExpiredPrograms expired() {
        return expired;
    }

    public OutageBoundary boundary() {
        return boundary;
    }

    public boolean isOpening() {
        return opening;
    }

    public boolean isFull() {
        return !opening && !partial;
    }

    public Bitmap markRoots() {
        return markRoots;
    }

    public Bitmap finished() {
        return finished;
    }

    /** G6: the objects of a word that the sweep has yet to free. */
    public long garbage(int word) {
        check(phase == Phase.SWEEPING, "G6: garbage is known only once the whole mark is in the log");
        return heap.live().word(word) & ~markRoots.word(word) & ~allocatedInCycle.word(word);
    }

    public LongQueue remoteSatb() {
        return remoteSatb;
    }

    public LongQueue unsortedCuts() {
        return unsortedCuts;
    }

    /** The share of their bound that the remote SATB queue and the unsorted cuts would reach together, with so many more. */
    public double remoteSatbFullness(long more) {
        return (double) (queued() + more) / (maxRemoteSatb + transitRoom);
    }

    public Bitmap allocatedInCycle() {
        return allocatedInCycle;
    }

    public Bitmap allocatedBlack() {
        return allocatedBlack;
    }

    /** A copy of the shards that take part. */
    public BitSet presentShards() {
        return (BitSet) present.clone();
    }

    public boolean takesPart(int shard) {
        return present.get(shard);
    }

    /** One of the shards that take part, the same on each of them for the same number. */
    public int presentShard(long number) {
        return present.stream().skip(number % present.cardinality()).findFirst().orElseThrow();
    }

    public void fence(ExpiredPrograms more) {
        expired = expired.and(more);
    }

    /**
     * Q9. A shard serves only once it has a fence, so one that has none has had no contact. After that the command is a late copy,
     * and must not bring back a boundary that has been forgotten.
     */
    public void openUnder(OutageBoundary given) {
        if (cycle == 0 && expired.highest() == 0) boundary = given;
    }

    public void forgetBoundary() {
        boundary = OutageBoundary.NONE;
    }

    public void beginTracing() {
        check(phase == Phase.BARRIER_ON, "G3: tracing begins once, behind the barrier");
        phase = Phase.TRACING;
    }

    public void beginSweeping() {
        check(phase == Phase.TRACING && !opening, "G6: only a finished mark is swept");
        phase = Phase.SWEEPING;
        // Nothing drains these any more, and while they were long, writes would be held back (G9).
        remoteSatb.dropBefore(remoteSatb.end());
        unsortedCuts.dropBefore(unsortedCuts.end());
    }

    /** G9: the queue has been acknowledged up to this position. */
    public void trimRemoteSatb(long position) {
        check(position <= remoteSatb.end(), "G9: only what was queued can have been acknowledged");
        remoteSatb.dropBefore(position);
    }

    public void onAllocate(int word, long bits) {
        if (!boundary.isNone() && !(opening && phase != Phase.SWEPT)) postOutage.setAll(word, bits);
        if (phase.isOver()) return;
        allocatedInCycle.setAll(word, bits);
        // G1. A deposed leader may have acknowledged a mark for this object, taking it for stale.
        if (phase == Phase.BARRIER_ON) markRoots.setAll(word, bits);
        else allocatedBlack.setAll(word, bits);
    }

    /** One more of the outbox's references is about to be enqueued. */
    void makeRoomForTransit() {
        if (transitRoom < MAX_TRANSIT_ROOM) transitRoom++;
    }

    /** X5, G11: takes the references of a wide prepared image, nulls and all. Like the outbox's, they bring their own room. */
    public void enqueuePrepared(LongBuffer refs) {
        transitRoom = Math.min(MAX_PREPARED_ROOM, transitRoom + refs.remaining());
        if (hasRoomFor(refs.remaining())) unsortedCuts.addAll(refs);
    }

    void enqueueRemote(long ref) {
        if (takesPart(Refs.shard(ref)) && hasRoomFor(1)) remoteSatb.add(ref);
    }

    void enqueueUnsorted(long ref) {
        if (hasRoomFor(1)) unsortedCuts.add(ref);
    }

    /** Takes the first so many references in the array, nulls and all. */
    void enqueueUnsorted(byte[] refs, int count) {
        if (hasRoomFor(count)) unsortedCuts.addAll(ChunkedBuffer.longs(refs, 0, count));
    }

    /** G7: if it has not, the cycle is given up, rather than the write refused. */
    private boolean hasRoomFor(int refs) {
        if (phase.isMarking() && queued() + refs > maxRemoteSatb + transitRoom) end(Phase.GAVE_UP);
        return phase.isMarking();
    }

    private long queued() {
        return remoteSatb.size() + unsortedCuts.size();
    }

    /** G11: the most steps that are spent on comparing two images, before all the rest of the old one counts as cut. */
    int maxComparisons() {
        return Math.min(maxRemoteSatb / 256, hasProtocol11 ? MAX_COMPARISONS : Integer.MAX_VALUE);
    }

    /** G11: the same for the fields of the new image that are indexed. */
    int maxSamples() {
        return hasProtocol11 ? 2 * MAX_COMPARISONS : Integer.MAX_VALUE;
    }

    public void barrierOn(GcCommand.BarrierOn start) {
        check(start.cycle() > cycle, "G7: cycles only go forward");
        end(Phase.BARRIER_ON);
        cycle = start.cycle();
        held.onBarrierOn();
        present = new BitSet();
        for (int shard : start.shards()) present.set(shard);
        OutageBoundary given = start.boundary();
        opening = given.id() == cycle;
        if (opening || given.id() != boundary.id()) {
            boundary = opening ? given : OutageBoundary.NONE;
            postOutage.clearAll();
        }
        partial = !given.isNone() && !opening;
    }

    /** Q2: more mark roots, of a word. An absent party may hold any pre-outage object, and so all that one leads to. */
    public long preOutage(int word) {
        return partial ? heap.live().word(word) & ~postOutage.word(word) : 0;
    }

    /** Leaves the current cycle, for this phase. */
    public void end(Phase next) {
        phase = next;
        markRoots.clearAll();
        finished.clearAll();
        allocatedInCycle.clearAll();
        allocatedBlack.clearAll();
        remoteSatb.restartAt(0);
        unsortedCuts.restartAt(0);
        transitRoom = 0;
        arrivals = 0;
    }

    /**
     * L5: the objects that a local collection may free. An older one may be the target of a mark that is on its
     * way. Freed, it would turn that mark into no work, and G5 would not wait for the references that it held.
     */
    public Bitmap freeableLocally() {
        return switch (phase) {
            case BARRIER_ON -> allocatedInCycle;
            case TRACING, SWEEPING -> allocatedBlack;
            case SWEPT, GAVE_UP -> heap.live();
        };
    }

    public long residentBytes() {
        return markRoots.sizeBytes()
                + finished.sizeBytes()
                + allocatedInCycle.sizeBytes()
                + allocatedBlack.sizeBytes()
                + postOutage.sizeBytes()
                + 8L * (remoteSatb.size() + unsortedCuts.size());
    }

    /** At most, for a heap whose bitmaps have so many words. */
    public long checkpointBytes(int words) {
        return Long.BYTES * (5L * words + remoteSatb.size() + unsortedCuts.size());
    }

    public void write(ChunkedBuffer out) {
        out.next().i64(cycle).code(phase).u8(partial ? 2 : opening ? 1 : 0).longs(present.toLongArray());
        out.next().i32(transitRoom);
        if (hasProtocol11) out.next().i32(arrivals);
        for (LongQueue queue : List.of(remoteSatb, unsortedCuts)) {
            out.next().i64(queue.start()).i32((int) queue.size());
            // It is only ever added to at its end, so these stay as they are.
            for (LongBuffer chunk : queue.chunks()) out.share(chunk);
        }
        expired.write(out.next());
        boundary.write(out.next());
        for (Bitmap bits : bitmaps()) bits.write(out);
    }

    private List<Bitmap> bitmaps() {
        return List.of(markRoots, finished, allocatedInCycle, allocatedBlack, postOutage);
    }

    public void read(Reader in) {
        cycle = in.i64();
        phase = Phase.read(in);
        int kind = in.u8();
        opening = kind == 1;
        partial = kind == 2;
        present = BitSet.valueOf(in.longs());
        transitRoom = in.i32();
        arrivals = hasProtocol11 ? in.i32() : 0;
        for (LongQueue queue : List.of(remoteSatb, unsortedCuts)) {
            queue.restartAt(in.i64());
            for (int left = in.count(8); left > 0; left--) queue.add(in.i64());
        }
        expired = ExpiredPrograms.read(in);
        boundary = OutageBoundary.read(in);
        for (Bitmap bits : bitmaps()) bits.read(in);
    }
}
