package io.driftwood.client.internal.roots;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.MessageEncoder;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.rpc.RequestFrame;
import io.driftwood.client.internal.rpc.SessionListener;
import io.driftwood.client.internal.rpc.ShardSession;
import io.driftwood.platform.Link;
import io.driftwood.wire.message.GatherMessage;
import io.driftwood.wire.message.MarkAckMessage;
import io.driftwood.wire.message.MarkMessage;
import io.driftwood.wire.message.MessageBody;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link RootReport} that concerns one shard: its replies, and the marks that are bound for it. Those are
 * sent in batches, a few at a time, until acknowledged (G4). In a large cluster some have other shards' marks too (G17).
 */
final class ShardReport implements SessionListener {
    private static final int WINDOW = 2;

    /** G17. More marks than this are worth their own packet, and would fill a gatherer's queue. */
    private static final int MAX_GATHERED = 256;

    private static final long GATHER_CHECK_NS = 100 * MS;

    private final ProgramLoop loop;
    private final MessageEncoder encoder;
    private final RootReport report;

    final ShardSession session;
    private final ArrayDeque<MarkBatch> waiting = new ArrayDeque<>();
    private final List<MarkBatch> inFlight = new ArrayList<>();

    /** G17: batches with other shards' marks, until they are acknowledged. They need no window, since they are few. */
    private final List<MarkBatch> gathered = new ArrayList<>(0);

    private long lastToken;

    private static final class MarkBatch {
        final LongList refs;
        long token;
        long sentNs;
        int sendings;

        @Nullable
        Link sentTo;

        MarkBatch(LongList refs) {
            this.refs = refs;
        }

        boolean isFull() {
            return refs.size() == MarkBacklog.BATCH;
        }
    }

    ShardReport(ProgramLoop loop, MessageEncoder encoder, RootReport report, ShardSession session) {
        this.loop = loop;
        this.encoder = encoder;
        this.report = report;

        this.session = session;
    }

    void add(long ref) {
        if (waiting.isEmpty() || waiting.getLast().isFull()) {
            waiting.add(new MarkBatch(report.backlog.emptyList(!waiting.isEmpty())));
            report.awaitOneMore();
            if (!report.keepsShortBatches()) session.wake();
        }
        MarkBatch last = waiting.getLast();
        last.refs.add(ref);
        if (!last.isFull()) return;
        report.backlog.filled();
        session.wake();
    }

    /** Null if it has none, or had better send it itself. */
    @Nullable
    LongList takeShortBatch() {
        if (waiting.isEmpty()) return null;
        if (waiting.getLast().refs.size() <= MAX_GATHERED) return waiting.removeLast().refs;
        session.wake();
        return null;
    }

    void addGathered(LongList refs) {
        if (gathered.isEmpty()) scatterWhenLost(report.cycle(), loop.now());
        if (gathered.isEmpty() || gathered.get(gathered.size() - 1).refs.size() + refs.size() > MarkBacklog.BATCH) {
            MarkBatch batch = new MarkBatch(new LongList(0));
            batch.token = ++lastToken;
            gathered.add(batch);
            report.awaitOneMore();
            session.wake();
        }
        for (long ref : refs.toArray()) gathered.get(gathered.size() - 1).refs.add(ref);
    }

    /** It does not count on the session's ticks, which pass a silent shard over. */
    private void scatterWhenLost(long cycle, long sinceNs) {
        loop.after(GATHER_CHECK_NS, () -> {
            if (cycle != report.cycle() || gathered.isEmpty() || loop.ended() != null) return;
            if (session.locator.isLost(sinceNs, 2)) scatterGathered();
            else scatterWhenLost(cycle, sinceNs);
        });
    }

    void scatterGathered() {
        while (!gathered.isEmpty()) {
            report.scatter(gathered.remove(0).refs);
            report.oneFewer();
        }
    }

    @Override
    public boolean hasWork() {
        return report.isUnderWay() && (hasDueBatch() || awaitsAnswer());
    }

    private boolean hasDueBatch() {
        return !waiting.isEmpty() && (waiting.getFirst().isFull() || !report.keepsShortBatches());
    }

    @Override
    public boolean awaitsAnswer() {
        return report.isUnderWay() && (!inFlight.isEmpty() || !gathered.isEmpty());
    }

    void clear() {
        waiting.clear();
        inFlight.clear();
        gathered.clear();
    }

    @Override
    public void flush(Link leader) {
        if (!report.isUnderWay()) return;
        for (int i = 0; i < gathered.size(); i++) {
            MarkBatch batch = gathered.get(i);
            if (batch.sentTo != leader)
                send(batch, new GatherMessage(report.cycle(), batch.token, batch.refs.toArray()), leader);
        }
        if (!canSend()) return;
        boolean isRationed =
                session.locator.arePacketsDear() && !waiting.getFirst().isFull();
        if (!isRationed || report.takeRation()) sendWaiting(leader);
    }

    /** Marks that go with a write cost nothing: they share its packet, its entry in the log, and the packet of its reply. */
    @Override
    public void framesSent(Link leader) {
        if (report.isUnderWay() && !waiting.isEmpty() && session.hasUnansweredWrites()) sendWaiting(leader);
    }

    private boolean canSend() {
        if (!hasDueBatch()) return false;
        return inFlight.size() < WINDOW || (waiting.getFirst().isFull() && report.backlog.hasRoomInFlight());
    }

    private void sendWaiting(Link leader) {
        while (canSend()) {
            MarkBatch batch = waiting.remove();
            if (batch.isFull()) report.backlog.sent();
            batch.token = ++lastToken;
            inFlight.add(batch);
            send(batch, leader);
        }
    }

    @Override
    public void resend(Link leader) {
        if (!report.isUnderWay()) return;
        for (MarkBatch batch : inFlight)
            if (batch.sentTo != leader || session.locator.isLost(batch.sentNs, batch.sendings)) send(batch, leader);
        flush(leader);
    }

    @Override
    public void forget(Predicate<Link> gone) {
        for (MarkBatch batch : inFlight) if (batch.sentTo != null && gone.test(batch.sentTo)) batch.sentTo = null;
        for (MarkBatch batch : gathered) if (batch.sentTo != null && gone.test(batch.sentTo)) batch.sentTo = null;
    }

    private void send(MarkBatch batch, Link to) {
        send(batch, new MarkMessage(report.cycle(), batch.token, batch.refs.toArray()), to);
    }

    private void send(MarkBatch batch, MessageBody marks, Link to) {
        to.send(encoder.frame(session.shard, marks));
        batch.sentTo = to;
        batch.sentNs = loop.now();
        batch.sendings++;
        session.locator.expect();
    }

    @Override
    public void beginReply(RequestFrame frame) {
        report.beginReply(session.shard, frame);
    }

    @Override
    public void resolved(RequestFrame frame) {
        report.resolved(frame);
    }

    void acknowledged(Link from, MarkAckMessage ack) {
        // G7: an acknowledgement from another cycle says nothing about this one's mark roots.
        if (ack.cycle() == report.cycle()) end(ack.token());
        session.heard(from);
    }

    private void end(long token) {
        if (gathered.removeIf(batch -> batch.token == token)) report.oneFewer();
        for (int i = 0; i < inFlight.size(); i++) {
            if (inFlight.get(i).token != token) continue;
            MarkBatch batch = inFlight.remove(i);
            if (batch.isFull()) report.backlog.acknowledged(batch.refs);
            report.oneFewer();
            return;
        }
    }
}
