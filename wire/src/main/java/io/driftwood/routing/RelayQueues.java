package io.driftwood.routing;

import static java.util.Objects.requireNonNull;

import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.platform.MemoryBudget.Account;
import io.driftwood.platform.MemoryBudget.Priority;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.MessageBody;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * N7, M1: lets programs' relayed frames, and the answers to those, onto the links between nodes. What finds a link crowded waits here,
 * where it holds up no replication, and the programs take turns. A program can't see that link, so it can't hold back for it.
 */
final class RelayQueues {
    /** Replication holds back at twice this, so a program that could fill the link so far would starve it. */
    private static final int MAX_LINK_BYTES = 512 << 10;

    /** A queue may hold as much as is still free. For one that is alone, that is more than a shard grants as credit. */
    private static final int MAX_HELD_BYTES = 16 << 20;

    private static final int FRAME_OVERHEAD_BYTES = 256;

    /** By then its sender has repeated it. */
    private static final long MAX_WAIT_NS = 2_000_000_000L;

    private static final long POLL_NS = 1_000_000;

    /** Replication can keep a link crowded by itself. Frames up to this size then trickle onto it, at 250 KB a second. */
    private static final int MAX_SMALL_BYTES = 4 << 10;

    /** Larger ones have a trickle of their own, once they have waited so long. */
    private static final long LARGE_WAIT_NS = 250_000_000;

    private static final long TRICKLE_NS_PER_BYTE = 4000;
    private static final long TRICKLE_BURST_NS = 50_000_000;

    private final Loop loop;
    private final Envelopes envelopes;
    private final Account held;

    /** In the order of their turns. None is empty. */
    private final Map<Flow, Waiting> queues = new LinkedHashMap<>();

    private boolean isPolling;

    /** Frames that keep their order. Those of a lease wait behind no request (A4). */
    private record Flow(Neighbor node, Party program, boolean isLease) {}

    private record HeldFrame(byte[] bytes, long sinceNs) {}

    private static final class Waiting {
        final ArrayDeque<HeldFrame> frames = new ArrayDeque<>(1);
        long bytes;
    }

    RelayQueues(Loop loop, Envelopes envelopes, MemoryBudget memory) {
        this.loop = loop;
        this.envelopes = envelopes;
        held = memory.open(MemoryBudget.Use.NODE_OUTPUT);
    }

    /**
     * Returns false if the link is crowded. The frame then waits, or is dropped if there is no room for that either.
     *
     * @param party whose frame it is, or whom it answers. A node's have only the link's own bound, as they would going direct
     * @param inner the frame in the envelope
     */
    boolean send(Neighbor node, Party party, MessageBody envelope, Reader inner) {
        if (party.id() > 0) return envelopes.send(node, envelope);
        var flow = new Flow(node, party, isOfLease(inner.array()[inner.position()]));
        boolean isFirst = queues.isEmpty() || !queues.containsKey(flow);
        if (isFirst && node.queuedBytes() < MAX_LINK_BYTES && held.admits(inner.remaining(), Priority.BULK))
            return envelopes.send(node, envelope);
        hold(flow, envelope, inner.remaining());
        return false;
    }

    private static boolean isOfLease(byte type) {
        return type == MessageType.RENEW.code()
                || type == MessageType.RENEWED.code()
                || type == MessageType.LEAVE.code()
                || type == MessageType.EXPIRED.code();
    }

    private void hold(Flow flow, MessageBody envelope, int innerBytes) {
        Waiting queue = queues.getOrDefault(flow, new Waiting());
        Priority priority = innerBytes <= MAX_SMALL_BYTES ? Priority.SMALL : Priority.BULK;
        // Large frames leave room for small ones.
        long freeBytes = MAX_HELD_BYTES - held.bytes() - 2L * innerBytes;
        if (queue.bytes > Math.min(freeBytes, held.roomBytes(priority) - innerBytes)) {
            held.countRefusal();
            return;
        }
        byte[] frame = envelope.frame(new Writer(innerBytes + FRAME_OVERHEAD_BYTES), Refs.DIRECTORY)
                .toArray();
        queue.frames.add(new HeldFrame(frame, loop.nanoTime()));
        queue.bytes += frame.length + FRAME_OVERHEAD_BYTES;
        held.take(frame.length + FRAME_OVERHEAD_BYTES);
        queues.putIfAbsent(flow, queue);
        pollSoon();
    }

    private void pollSoon() {
        if (isPolling || queues.isEmpty()) return;
        isPolling = true;
        loop.schedule(POLL_NS, this::poll);
    }

    private void poll() {
        isPolling = false;
        long nowNs = loop.nanoTime();
        var turns = new ArrayDeque<>(queues.keySet());
        while (!turns.isEmpty()) {
            Flow flow = turns.remove();
            Waiting queue = requireNonNull(queues.get(flow));
            HeldFrame frame = queue.frames.element();
            int length = frame.bytes.length;
            if (nowNs - frame.sinceNs < MAX_WAIT_NS) {
                if (flow.node.queuedBytes() >= MAX_LINK_BYTES && !takeTrickle(flow.node, frame, nowNs)) continue;
                flow.node.hurry();
                flow.node.send(frame.bytes, 0, length);
            }
            queue.frames.remove();
            queue.bytes -= length + FRAME_OVERHEAD_BYTES;
            held.giveBack(length + FRAME_OVERHEAD_BYTES);
            queues.remove(flow);
            if (queue.frames.isEmpty()) continue;
            queues.put(flow, queue);
            turns.add(flow);
        }
        pollSoon();
    }

    private static boolean takeTrickle(Neighbor node, HeldFrame frame, long nowNs) {
        boolean isLarge = frame.bytes.length > MAX_SMALL_BYTES;
        int lane = isLarge ? 1 : 0;
        long savedNs = Math.min(nowNs - node.trickledUntilNs[lane], TRICKLE_BURST_NS);
        if (savedNs < 0 || (isLarge && nowNs - frame.sinceNs < LARGE_WAIT_NS)) return false;
        node.trickledUntilNs[lane] = nowNs - savedNs + frame.bytes.length * TRICKLE_NS_PER_BYTE;
        return true;
    }
}
