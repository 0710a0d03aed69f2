package io.driftwood.client.internal.roots;

import io.driftwood.client.internal.common.ByShard;
import io.driftwood.client.internal.common.MessageEncoder;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.common.RefFilter;
import io.driftwood.client.internal.rpc.RequestFrame;
import io.driftwood.client.internal.rpc.ShardSession;
import io.driftwood.client.internal.rpc.ShardSessions;
import io.driftwood.platform.Link;
import io.driftwood.wire.Invariants;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Refs;
import io.driftwood.wire.message.BarriersMessage;
import io.driftwood.wire.message.GatherDeclinedMessage;
import io.driftwood.wire.message.MarkAckMessage;
import io.driftwood.wire.message.RootsMessage;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One loop's root scan for a global mark (G2), and the outage boundary that it keeps during an outage (Q1 to Q4).
 *
 * <p>It marks all that it held when it was asked, and all that comes back in replies to frames that were outstanding
 * then. Without the latter, a swap that ran before BARRIER_ON could hand it the only reference to an object after it had
 * reported. A request that was still queued is like one made later: its own references are marked, and that is enough.
 */
public final class RootReport implements RootTable.Scanner {
    /**
     * N8. A report has a few marks for nearly every shard. Sent all at once to hundreds, those packets and their answers would hold up
     * the program's calls for many milliseconds. So where packets are dear, marks ride with writes, and only so often go alone.
     */
    private static final long LONE_BATCH_GAP_NS = 1_000_000;

    /** What a tick of the sessions may send. */
    private static final int LONE_BATCH_BURST = 10;

    final ProgramLoop loop;
    final MarkBacklog backlog = new MarkBacklog();
    private final JointReport joint;
    private final RootTable table;
    private final ShardSessions sessions;
    private final ByShard<ShardReport> parts = new ByShard<>();
    private long cycle;
    private OutageBoundary kept = OutageBoundary.NONE;
    private final BitSet present = new BitSet();

    /** Every mark that passes it is waited for, so dropping a repeat is safe even while the first is pending (G4). */
    private @Nullable RefFilter marked;

    /** The scan, the frames that were outstanding, and the batches of marks that are not acknowledged. */
    private int awaited;

    /** Of those, the scan and the frames, which may yet give more marks. */
    private int sources;

    /** G17: the shards of the cycle, while short batches are kept back to be gathered. Otherwise null. */
    private int @Nullable [] gathering;

    private boolean markingReply;
    private long loneBatchesPaidToNs;

    RootReport(ProgramLoop loop, MessageEncoder encoder, RootTable table, ShardSessions sessions, JointReport joint) {
        this.loop = loop;
        this.joint = joint;
        loneBatchesPaidToNs = loop.now();
        this.table = table;
        this.sessions = sessions;
        sessions.listen(session -> parts.add(session.shard, new ShardReport(loop, encoder, this, session)));
    }

    long cycle() {
        return cycle;
    }

    /** Q1: a program that joins during an outage takes its outage boundary before the first request. */
    public void joined(OutageBoundary latest) {
        kept = latest;
    }

    /** The same for a loop that starts late. */
    void startFrom(RootReport first) {
        cycle = first.cycle;
        kept = first.kept;
    }

    long boundary() {
        return kept.id();
    }

    /** Takes this loop's instant, if the program has been asked for a report since the last. */
    void catchUp() {
        RootsMessage question = joint.question();
        if (question.cycle() > cycle) begin(question.cycle(), question.boundary(), question.shards());
    }

    private void begin(long next, OutageBoundary boundary, int[] shards) {
        cycle = next;
        // Q1: only the opening cycle gives an outage boundary, and only once. One that has been broken stays broken.
        if (boundary.id() == next) kept = boundary;
        present.clear();
        for (int shard : shards) present.set(shard & 0xFFFF);
        marked = new RefFilter(12);
        backlog.clear();
        sources = 1;
        for (ShardReport part : parts.all()) {
            part.clear();
            ShardSession session = part.session;
            session.readQuorum.reportBegan();
            for (RequestFrame frame : session.frames()) {
                // Q2: frames at an absent shard are not waited for. The scan still finds the references in them.
                frame.inReport = present.get(session.shard);
                if (frame.inReport) sources++;
            }
        }
        awaited = sources;
        BarriersMessage barriers = joint.barriersOf(cycle);
        gathering = barriers == null ? null : shards;
        for (int i = 0; barriers != null && i < barriers.shards().length; i++) {
            ShardReport part = parts.find(barriers.shards()[i] & 0xFFFF);
            if (part != null) part.session.readQuorum.ledAtBarrier(barriers.terms()[i]);
        }
        table.beginScan(this);
    }

    @Override
    public void visit(long ref) {
        int shard = Refs.shard(ref);
        if (present.get(shard) && marked != null && marked.add(ref))
            partFor(shard).add(ref);
    }

    /** A program may hold an object of a shard that it has never talked to. Opening the session makes its part. */
    private ShardReport partFor(int shard) {
        return parts.get(sessions.get(shard).shard);
    }

    public void acknowledged(int shard, Link from, MarkAckMessage ack) {
        parts.get(shard).acknowledged(from, ack);
    }

    @Override
    public boolean isBehind() {
        return backlog.isFull();
    }

    @Override
    public void finished() {
        sourceEnded();
    }

    private void sourceEnded() {
        int[] shards = gathering;
        if (--sources == 0 && shards != null) {
            gathering = null;
            int width = (int) Math.ceil(Math.sqrt(shards.length));
            for (int from = 0; from < shards.length; from += width)
                gather(Arrays.copyOfRange(shards, from, Math.min(from + width, shards.length)));
        }
        oneFewer();
    }

    boolean keepsShortBatches() {
        return gathering != null;
    }

    /**
     * G17: gives the short batches for these shards to one of them. All programs look from the same place, so that the fewest shards have
     * marks to pass on. It is one that the program has marks for, so no session is opened for this.
     */
    private void gather(int[] group) {
        ShardReport gatherer = null;
        for (int i = 0; i < group.length; i++) {
            ShardReport part = parts.find(group[Math.floorMod(cycle + i, group.length)] & 0xFFFF);
            LongList few = part == null ? null : part.takeShortBatch();
            if (few == null) continue;
            if (gatherer == null) gatherer = part;
            Objects.requireNonNull(gatherer).addGathered(few);
            oneFewer();
        }
    }

    /** G17: they go to their own shards after all. */
    void scatter(LongList refs) {
        for (long ref : refs.toArray()) partFor(Refs.shard(ref)).add(ref);
    }

    public void declined(int shard, Link from, GatherDeclinedMessage declined) {
        ShardReport part = parts.get(shard);
        if (declined.cycle() == cycle) part.scatterGathered();
        part.session.heard(from);
    }

    void beginReply(int shard, RequestFrame frame) {
        // Q3: the program is about to let go of a write to an absent shard, which may now hold new objects.
        if (frame.writes && kept.lacksShard(shard)) kept = OutageBoundary.NONE;
        markingReply = frame.inReport;
    }

    /** Whether it must be told of each reference that the program comes to hold just now. */
    boolean isMarkingReply() {
        return markingReply;
    }

    /** The program has come to hold a reference. */
    void acquired(long ref) {
        if (markingReply) visit(ref);
    }

    /** The frame has been answered and its references taken, or it has been given up. */
    void resolved(RequestFrame frame) {
        markingReply = false;
        if (frame.inReport) sourceEnded();
    }

    /** Whether a short batch of marks may have a packet to itself now. */
    boolean takeRation() {
        long aheadNs = Math.max(loneBatchesPaidToNs - loop.now(), -LONE_BATCH_BURST * LONE_BATCH_GAP_NS);
        if (aheadNs >= 0) return false;
        loneBatchesPaidToNs = loop.now() + aheadNs + LONE_BATCH_GAP_NS;
        return true;
    }

    /** Otherwise no part has a batch, and need not look. */
    boolean isUnderWay() {
        return awaited > 0;
    }

    void awaitOneMore() {
        awaited++;
    }

    void oneFewer() {
        Invariants.check(awaited > 0, "G2: a report is answered only when all its parts are done");
        if (--awaited == 0) answer();
    }

    private void answer() {
        marked = null;
        backlog.clear();
        joint.reported(loop, cycle, kept.id());
    }

    /** Q3, Q4: closing lets go of every request, and an unanswered write may have reached an absent shard. */
    public long boundaryToLeave() {
        for (ShardReport part : parts.all())
            if (part.session.hasUnansweredWrites() && kept.lacksShard(part.session.shard)) return 0;
        return kept.id();
    }
}
