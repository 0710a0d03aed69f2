package io.driftwood.shard;

import io.driftwood.platform.Alarm;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget.Priority;
import io.driftwood.shard.access.Mutator;
import io.driftwood.shard.commit.TransactionParticipant;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliverAckMessage;
import io.driftwood.wire.message.DeliverMessage;
import io.driftwood.wire.message.DeliveryKind;
import io.driftwood.wire.message.FilledMessage;
import io.driftwood.wire.message.MessageBody;
import java.util.ArrayDeque;

/**
 * X2: a leader logs the deliveries that other shards send it, and acknowledges each once it is applied. New objects are not worth
 * an entry of their own, since readers can take the sender's copies (X15). So they wait briefly for one to ride in.
 * A decision goes at once, since others are waiting for its locks.
 */
final class DeliveryReceiver {
    private static final long RIDE_NS = 2_000_000;

    /** So much is worth an entry. */
    private static final int MAX_WAITING_BYTES = 16 << 10;

    /** After a call has met a blank, nothing waits for so long. Its object may be in a frame that has yet to be sent. */
    private static final long HURRY_NS = 10_000_000;

    /** For so long after that, it also asks its senders not to defer. Its callers evidently read new objects at once, and by handle. */
    private static final long AWAITED_NS = 5_000_000_000L;

    private final int shard;
    private final Mutator mutator;
    private final TransactionParticipant participant;
    private final ProposalBatcher log;
    private final Loop loop;
    private final Alarm alarm;
    private final Reader peek = new Reader();
    private final Reader all = new Reader();
    private final Reader one = new Reader();
    private final Writer out = new Writer();

    /** The bodies of the frames that wait, each after its length, and the links that they came by. */
    private final Writer waiting = new Writer();

    private final ArrayDeque<Link> senders = new ArrayDeque<>();
    private long waitsUntilNs;
    private long hurriesUntilNs;
    private long awaitedUntilNs;
    private long blanksMet;

    DeliveryReceiver(ShardState state, ProposalBatcher log, ShardContext context) {
        this.shard = state.heap.shard();
        this.mutator = state.mutator;
        this.participant = state.participant;
        this.log = log;
        this.loop = context.loop();
        this.alarm = new Alarm(loop);
        this.hurriesUntilNs = loop.nanoTime();
        this.awaitedUntilNs = hurriesUntilNs;
    }

    /** Takes the body of a DELIVER frame. */
    void receive(Link from, Reader body) {
        DeliverMessage.read(peek.wrap(body.array(), body.position(), body.remaining()));
        boolean hasDecision = false;
        while (peek.hasMore()) hasDecision |= DeliveryKind.skip(peek) != DeliveryKind.OBJECT;
        if (hasDecision || !log.isEmpty() || waiting.length() + body.remaining() > MAX_WAITING_BYTES) {
            // X3: a sender ignores an acknowledgement that has overtaken another.
            logWaiting();
            log(from, body);
        } else {
            if (senders.isEmpty()) waitsUntilNs = loop.nanoTime() + RIDE_NS;
            senders.add(from);
            waiting.i32(body.remaining()).raw(body.array(), body.position(), body.remaining());
        }
    }

    /** After the turn's reads have been served, and before its entry is proposed. */
    void endTurn() {
        if (mutator.blanksMet() != blanksMet) {
            blanksMet = mutator.blanksMet();
            hurriesUntilNs = loop.nanoTime() + HURRY_NS;
            awaitedUntilNs = loop.nanoTime() + AWAITED_NS;
        }
        if (senders.isEmpty()) return;
        long nowNs = loop.nanoTime();
        if (!log.isEmpty() || nowNs - waitsUntilNs >= 0 || nowNs - hurriesUntilNs < 0) logWaiting();
        else alarm.ringWithin(waitsUntilNs - nowNs, nowNs);
    }

    private void logWaiting() {
        all.wrap(waiting.array(), 0, waiting.length());
        while (!senders.isEmpty()) log(senders.remove(), one.slice(all, all.i32()));
        waiting.truncate(0);
    }

    /** Locks and outboxes wait for this, so it goes ahead of programs' requests. If it is dropped even so, it is sent again. */
    private void log(Link from, Reader body) {
        DeliverMessage head = DeliverMessage.read(peek.wrap(body.array(), body.position(), body.remaining()));
        boolean isAwaited = loop.nanoTime() - awaitedUntilNs < 0;
        var ack = new DeliverAckMessage(shard, head.term(), head.position(), peek.remaining(), isAwaited);
        int source = head.source();
        long falseBefore = participant.falsePosts();
        if (log.admitsWaiter(Priority.SYSTEM) && log.add(RecordKind.DELIVER, body, Priority.SYSTEM))
            log.afterApply(() -> from.defer(inItsForm(ack, falseBefore).frame(out, source)));
    }

    /** X15. Another frame's false post may be counted against this one, which costs its home only some copies. */
    private MessageBody inItsForm(DeliverAckMessage ack, long falseBefore) {
        return participant.falsePosts() == falseBefore ? new FilledMessage(ack) : ack;
    }
}
