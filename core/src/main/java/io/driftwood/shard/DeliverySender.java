package io.driftwood.shard;

import io.driftwood.platform.Alarm;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget.Priority;
import io.driftwood.shard.commit.HomeCopies;
import io.driftwood.shard.commit.Outbox;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Routes;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliverAckMessage;
import io.driftwood.wire.message.DeliverMessage;
import io.driftwood.wire.message.DeliveryKind;
import io.driftwood.wire.message.FilledMessage;
import io.driftwood.wire.message.WhoLeadsMessage;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * X2: a leader sends its {@link Outbox} on, with go-back-N for each destination. A few new objects wait for the last frame's
 * acknowledgement, and so batch: a reader can take their copies meanwhile (X15). A decision leaves at once,
 * since others are waiting for its locks.
 *
 * <p>N9. Where packets are dear or scarce, immutable objects are deferred, and do not wait for acknowledgements as well. Anything else
 * overtakes them, and so takes along all that is unacknowledged. So does a repeat.
 */
final class DeliverySender implements Outbox.Listener {
    private static final int FRAME_BYTES = 64 << 10;
    /** So much is worth a frame of its own. One frame for each round trip would let the outbox fill whenever the destination was slow. */
    private static final int PIPELINED_BYTES = 8 << 10;

    private static final int MAX_DEFERRED_BYTES = Link.MAX_DEFERRED_BYTES - 64;
    /** An acknowledgement is not worth an entry of its own, so it waits this long for one to ride in. */
    private static final long RIDE_NS = 20_000_000;

    /** N10. If many acknowledgements are late at once, the network is more likely overloaded than their leaders gone. */
    private static final int MAX_ASKS_PER_CHECK = 2;

    private final int shard;
    private final HomeCopies copies;
    private final ProposalBatcher log;
    private final Routes routes;
    private final Loop loop;
    private final Alarm alarm;
    private final long resendNs;
    private final Int2ObjectHashMap<Stream> streams = new Int2ObjectHashMap<>();
    /** Those with anything that the log does not show as delivered. */
    private final List<Stream> active = new ArrayList<>();

    /** Those that have grown since they were last looked at, or have more to send or to log. The rest can only become late. */
    private final List<Stream> changed = new ArrayList<>();

    private final Reader in = new Reader();
    private final Writer out = new Writer();
    private boolean hasNews;
    private long nextCheckNs;
    private int asksLeft;

    /** How long an acknowledgement has lately taken, from any destination. */
    private long usualNs;

    /** Positions in one queue, each at most the next: logged, acknowledged, sent. */
    private static final class Stream {
        final Outbox.Queue queue;
        long logged;
        long acknowledged;
        long sent;
        long lastDecisionEnd;

        /** The end of the latest frame that was deferred. */
        long deferredEnd;

        /** As the destination's latest acknowledgement said. */
        boolean isAwaited;

        boolean isActive;
        boolean isChanged;
        final Recipient recipient = new Recipient();
        /** When the oldest frame in flight left, or the one before it was acknowledged. */
        long waitingSinceNs;

        /** Since when it has had an acknowledgement to log. */
        long loggedAtNs;

        /** When the destination's members were last asked who leads, or that frame left. */
        long askedNs;

        int resends;

        Stream(Outbox.Queue queue) {
            this.queue = queue;
            logged = queue.start();
            acknowledged = logged;
            sent = logged;
        }

        /** A founding empties the queue of a shard that no longer exists. */
        void passDropped() {
            logged = Math.max(logged, queue.start());
            acknowledged = Math.max(acknowledged, logged);
            sent = Math.max(sent, acknowledged);
        }
    }

    DeliverySender(int shard, Outbox outbox, HomeCopies copies, ProposalBatcher log, ShardContext context) {
        this.shard = shard;
        this.copies = copies;
        this.log = log;
        this.routes = context.routes();
        this.loop = context.loop();
        this.alarm = new Alarm(loop);
        this.resendNs = context.settings().resendNs();
        this.nextCheckNs = loop.nanoTime();
        for (Outbox.Queue queue : outbox.queues()) added(queue, true);
    }

    @Override
    public void added(Outbox.Queue queue, boolean isDecision) {
        Stream stream = streams.get(queue.destination);
        if (stream == null) {
            stream = new Stream(queue);
            streams.put(queue.destination, stream);
        }
        if (isDecision) stream.lastDecisionEnd = queue.end();
        if (!stream.isActive) active.add(stream);
        stream.isActive = true;
        noteChange(stream);
        hasNews |= isDecision
                || isWorthAFrame(stream)
                || stream.sent == stream.acknowledged
                || stream.sent == stream.deferredEnd;
    }

    private void noteChange(Stream stream) {
        if (!stream.isChanged) changed.add(stream);
        stream.isChanged = true;
    }

    /** @param isFilled whether it came as a {@link FilledMessage} */
    void acknowledged(DeliverAckMessage ack, boolean isFilled) {
        Stream stream = streams.get(ack.destination());
        long end = ack.position() + ack.bytes();
        // X3. One that has overtaken another says nothing of the gap, which may have been lost.
        if (stream == null || ack.term() != log.term() || ack.position() > stream.acknowledged) return;
        if (end <= stream.acknowledged || end > stream.queue.end()) return;
        // X15. A home can't check a blank, so any program could post an image for any object.
        if (!isFilled) copies.disbelieve(ack.destination(), end);
        long nowNs = loop.nanoTime();
        usualNs += (Math.min(nowNs - stream.waitingSinceNs, resendNs) - usualNs) / 16;
        if (stream.logged == stream.acknowledged) stream.loggedAtNs = nowNs;
        stream.acknowledged = end;
        stream.sent = Math.max(stream.sent, end);
        stream.waitingSinceNs = nowNs;
        stream.resends = 0;
        stream.isAwaited = ack.isAwaited();
        stream.recipient.answered();
        noteChange(stream);
        hasNews = true;
    }

    /** Before the turn's entry is proposed. */
    void endTurn() {
        if (active.isEmpty()) return;
        long nowNs = loop.nanoTime();
        boolean isCheckDue = nowNs - nextCheckNs >= 0;
        if (isCheckDue) checkAll(nowNs);
        else if (hasNews) advanceChanged(nowNs);
        hasNews = false;
        alarm.ringWithin(nextCheckNs - nowNs, nowNs);
    }

    private void checkAll(long nowNs) {
        nextCheckNs = nowNs + Math.min(RIDE_NS, resendNs / 8);
        asksLeft = routes.savesPackets() ? MAX_ASKS_PER_CHECK : Integer.MAX_VALUE;
        int kept = 0;
        for (int i = 0; i < active.size(); i++) {
            Stream stream = active.get(i);
            stream.passDropped();
            resendIfLate(stream, nowNs);
            send(stream, nowNs);
            logAcknowledged(stream, nowNs);
            stream.isActive = stream.logged < stream.queue.end();
            if (stream.isActive) active.set(kept++, stream);
        }
        while (active.size() > kept) active.removeLast();
    }

    private void advanceChanged(long nowNs) {
        int kept = 0;
        for (int i = 0; i < changed.size(); i++) {
            Stream stream = changed.get(i);
            stream.passDropped();
            send(stream, nowNs);
            logAcknowledged(stream, nowNs);
            stream.isChanged = stream.logged < stream.acknowledged || isWorthAFrame(stream);
            if (stream.isChanged) changed.set(kept++, stream);
        }
        while (changed.size() > kept) changed.removeLast();
    }

    /** A repeat goes into the destination's log, so it is seldom sent. Asking who leads there costs less. */
    private void resendIfLate(Stream stream, long nowNs) {
        if (stream.sent == stream.acknowledged) return;
        int destination = stream.queue.destination;
        long lateNs = nowNs - stream.waitingSinceNs;
        // N10. Where packets are scarce, hundreds of acknowledgements are under way for longer than the usual timer.
        long slowNs = routes.arePacketsScarce() ? usualNs : 0;
        long patienceNs = Math.max(resendNs, 4 * slowNs);
        if (stream.recipient.hasMissed(routes, destination)) {
            stream.sent = stream.acknowledged;
        } else if (lateNs >= patienceNs << Math.min(stream.resends, 2)) {
            stream.resends++;
            stream.sent = stream.acknowledged;
            routes.sendToOthers(destination, new WhoLeadsMessage().frame(out, destination));
        } else if (lateNs >= patienceNs / 2 && stream.resends < 3 && nowNs - stream.askedNs >= slowNs) {
            if (asksLeft-- <= 0) return;
            stream.askedNs = nowNs;
            routes.sendToOthers(destination, new WhoLeadsMessage().frame(out, destination));
        }
    }

    /** Whether nobody is waiting for anything that is yet to be sent, and none of it has been deferred before. */
    private boolean canDefer(Stream stream) {
        // Where packets are scarce, a frame that is not deferred waits about as long in the lines on its way.
        if (!routes.savesPackets() || (stream.isAwaited && !routes.arePacketsScarce())) return false;
        if (stream.resends > 0 || stream.sent < stream.deferredEnd) return false;
        if (stream.queue.end() - stream.sent > MAX_DEFERRED_BYTES) return false;
        return stream.queue.hasOnlyImmutableFrom(stream.sent, in);
    }

    private static boolean isWorthAFrame(Stream stream) {
        return stream.queue.end() - stream.sent >= PIPELINED_BYTES;
    }

    private void send(Stream stream, long nowNs) {
        if (stream.sent == stream.queue.end()) return;
        boolean defers = canDefer(stream);
        // X3: the acknowledgement of a frame that has overtaken another would be ignored.
        if (!defers && stream.sent == stream.deferredEnd) stream.sent = stream.acknowledged;
        boolean isIdle = stream.sent == stream.acknowledged;
        if (!defers && !isIdle && stream.sent >= stream.lastDecisionEnd && !isWorthAFrame(stream)) return;
        // Until the oldest frame is acknowledged, there is no knowing that a resend has found anybody.
        if (!isIdle && stream.resends > 0) return;
        int destination = stream.queue.destination;
        int from = stream.queue.from(stream.sent, in).position();
        if (in.remaining() <= FRAME_BYTES) in.skip(in.remaining());
        else while (in.position() - from < FRAME_BYTES) DeliveryKind.skip(in);
        new DeliverMessage(shard, log.term(), stream.sent).frame(out, destination);
        Link link = routes.toLeader(destination);
        out.raw(in.array(), from, in.position() - from);
        if (link != null && defers) link.defer(out);
        else if (link != null) link.send(out);
        stream.sent += in.position() - from;
        if (defers) stream.deferredEnd = stream.sent;
        if (!isIdle) return;
        stream.waitingSinceNs = nowNs;
        stream.askedNs = nowNs;
        stream.recipient.sent(routes, destination);
    }

    private void logAcknowledged(Stream stream, long nowNs) {
        long position = stream.acknowledged;
        if (stream.logged == position || log.isEmpty() && nowNs - stream.loggedAtNs < RIDE_NS) return;
        Writer record = log.beginRecord(RecordKind.DELIVERED, 10, Priority.SYSTEM);
        if (record == null) return;
        record.u16(stream.queue.destination).i64(position);
        log.endRecord();
        stream.logged = position;
    }
}
