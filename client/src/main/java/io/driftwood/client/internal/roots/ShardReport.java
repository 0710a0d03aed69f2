package io.driftwood.client.internal.roots;

import io.driftwood.client.internal.common.MessageEncoder;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.rpc.RequestFrame;
import io.driftwood.client.internal.rpc.SessionListener;
import io.driftwood.client.internal.rpc.ShardSession;
import io.driftwood.platform.Link;
import io.driftwood.wire.message.MarkAckMessage;
import io.driftwood.wire.message.MarkMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link RootReport} that concerns one shard: its replies, and the marks that are bound for it. Those are
 * sent in batches, a few at a time, until acknowledged (G4).
 */
final class ShardReport implements SessionListener {
    private static final int WINDOW = 2;

    private final ProgramLoop loop;
    private final MessageEncoder encoder;
    private final RootReport report;

    final ShardSession session;
    private final ArrayDeque<MarkBatch> waiting = new ArrayDeque<>();
    private final List<MarkBatch> inFlight = new ArrayList<>();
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
            session.wake();
        }
        MarkBatch last = waiting.getLast();
        last.refs.add(ref);
        if (!last.isFull()) return;
        report.backlog.filled();
        session.wake();
    }

    @Override
    public boolean hasWork() {
        return !waiting.isEmpty() || !inFlight.isEmpty();
    }

    @Override
    public boolean awaitsAnswer() {
        return !inFlight.isEmpty();
    }

    void clear() {
        waiting.clear();
        inFlight.clear();
    }

    @Override
    public void flush(Link leader) {
        if (!canSend()) return;
        boolean isRationed = session.locator.arePacketsDear() && !waiting.getFirst().isFull();
        if (!isRationed || report.takeRation()) sendWaiting(leader);
    }

    /** Marks that go with a write cost nothing: they share its packet, its entry in the log, and the packet of its reply. */
    @Override
    public void framesSent(Link leader) {
        if (!waiting.isEmpty() && session.hasUnansweredWrites()) sendWaiting(leader);
    }

    private boolean canSend() {
        if (waiting.isEmpty()) return false;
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
        for (MarkBatch batch : inFlight)
            if (batch.sentTo != leader || session.locator.isLost(batch.sentNs, batch.sendings)) send(batch, leader);
        flush(leader);
    }

    @Override
    public void forget(Predicate<Link> gone) {
        for (MarkBatch batch : inFlight) if (batch.sentTo != null && gone.test(batch.sentTo)) batch.sentTo = null;
    }

    private void send(MarkBatch batch, Link to) {
        to.send(encoder.frame(session.shard, new MarkMessage(report.cycle(), batch.token, batch.refs.toArray())));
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
        for (int i = 0; i < inFlight.size(); i++) {
            if (inFlight.get(i).token != token) continue;
            MarkBatch batch = inFlight.remove(i);
            if (batch.isFull()) report.backlog.acknowledged(batch.refs);
            report.oneFewer();
            return;
        }
    }
}
