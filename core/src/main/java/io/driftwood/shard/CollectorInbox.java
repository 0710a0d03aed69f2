package io.driftwood.shard;

import io.driftwood.gc.TurnBudget;
import io.driftwood.gc.shard.LeaderCollector;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget.Account;
import io.driftwood.platform.MemoryBudget.Priority;
import io.driftwood.platform.MemoryBudget.Use;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Frames for a leader's collector: marks, shortcuts and root updates. Those that the {@link TurnBudget} has no room for
 * wait here, unread and unanswered. To their senders that is a slow network, so it is as safe as one.
 */
final class CollectorInbox {
    /** Of one shard: all the marks that 120 programs may have in flight. */
    private static final int MAX_BYTES = 4 << 20;
    /** What a waiting frame takes besides its body. */
    private static final int OVERHEAD_BYTES = 96;

    private record Frame(byte[] body, Consumer<Reader> taker) {}

    private final Loop loop;
    private final TurnBudget turn;
    private final TurnBudget.Claimant claimant;
    private final LeaderCollector collector;
    private final Account account;
    private final ArrayDeque<Frame> waiting = new ArrayDeque<>();
    private int waitingBytes;

    CollectorInbox(LeaderCollector collector, ShardContext context) {
        this.loop = context.loop();
        this.turn = context.turn();
        this.claimant = turn.newClaimant();
        this.collector = collector;
        this.account = context.budget().open(Use.PROPOSALS);
    }

    /** Gives the body to the taker now or later, or drops it if too much is waiting. Its sender then sends again. */
    void add(Reader body, Consumer<Reader> taker) {
        if (waiting.isEmpty() && turn.hasRoomForFrames()) {
            take(body, taker);
            return;
        }
        int bytes = OVERHEAD_BYTES + body.remaining();
        if (waitingBytes + bytes > MAX_BYTES || !account.tryTake(bytes, Priority.BULK)) return;
        waitingBytes += bytes;
        int end = body.position() + body.remaining();
        waiting.add(new Frame(Arrays.copyOfRange(body.array(), body.position(), end), taker));
    }

    /** Takes the frames that the turn has room for, and returns whether any was waiting. */
    boolean slice() {
        if (waiting.isEmpty()) return false;
        while (!waiting.isEmpty() && claimant.mayGo()) {
            Frame frame = waiting.remove();
            waitingBytes -= OVERHEAD_BYTES + frame.body.length;
            account.giveBack(OVERHEAD_BYTES + frame.body.length);
            try {
                take(Reader.of(frame.body), frame.taker);
            } catch (MalformedException e) {
                // It is too late to close the sender's connection. The frame is dropped.
            }
        }
        return true;
    }

    private void take(Reader body, Consumer<Reader> taker) {
        long startNs = loop.nanoTime();
        long startCpuNs = loop.cpuTime(startNs);
        taker.accept(body);
        collector.countWork(startNs, startCpuNs);
    }

    void close() {
        account.giveBackAll();
    }
}
