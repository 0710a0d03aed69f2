package io.driftwood.client.internal.channels;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.rpc.Dispatcher;
import io.driftwood.client.internal.rpc.Request;
import io.driftwood.wire.Invariants;
import io.driftwood.wire.Limit;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the program's sends to one channel in order (T2). A session runs writes in order, so they are pipelined freely
 * until one is turned down. Then the rest wait, and it goes again only when nothing is in flight. Each names the one before it, so
 * the shard turns down those that were on their way behind it.
 *
 * <p>A commit that sends has its place in the order too. It begins when the earlier sends have left and the window has
 * room, or when they have ended, and before the later ones leave. From then on {@link OrderedCommit} keeps it behind the earlier ones.
 */
final class ChannelSender {
    static final CallFailure HELD_UP = CallFailure.refused("earlier messages to the channel are held up");

    private static final int MAX_BACKLOG = Limit.WAITING_SENDS.max();
    private static final long POLL_NS = 50 * MS;
    private static final long POLL_NS_PER_SEND = 2000;

    private final ProgramLoop loop;
    private final Dispatcher dispatcher;
    private final Consumer<ChannelSender> onIdle;

    private final PriorityQueue<OrderedSend> backlog = new PriorityQueue<>(Comparator.comparingLong(r -> r.sequence));

    /** In order, from the oldest that has not ended. */
    private final ArrayDeque<OrderedSend> unfinished = new ArrayDeque<>();

    private final ArrayDeque<HeldUp> heldUp = new ArrayDeque<>();
    private CallFailure stall = HELD_UP;
    /** Null when a new run begins, after a send has been turned down. */
    private @Nullable Request lastLaunched;

    private long lastSequence;
    private long lastDelivered;
    private int inFlight;
    private int window = 1;
    private long resumeNs;
    /** When the backlog is next looked through, unless it is null. */
    private @Nullable Long pollAtNs;

    private boolean resuming;

    /** @param behind the last send that it waits for */
    private record HeldUp(LaterSend commit, long behind) {}

    ChannelSender(ProgramLoop loop, Dispatcher dispatcher, Consumer<ChannelSender> onIdle) {
        this.loop = loop;
        this.dispatcher = dispatcher;
        this.onIdle = onIdle;
        resumeNs = loop.now();
    }

    long lastSequence() {
        return lastSequence;
    }

    boolean hasEndedThrough(long sequence) {
        return unfinished.isEmpty() || unfinished.element().sequence > sequence;
    }

    boolean hasLaunchedThrough(long sequence) {
        return backlog.isEmpty() || backlog.element().sequence > sequence;
    }

    void send(OrderedSend send) {
        send.sequence = ++lastSequence;
        if (backlog.size() < MAX_BACKLOG) unfinished.add(send);
        if (backlog.isEmpty() && heldUp.isEmpty()) launch(send);
        else if (backlog.size() < MAX_BACKLOG) postpone(send);
        else
            dispatcher.fail(
                    send.request,
                    new CallFailure(stall.kind(), stall.message() + ", and " + Limit.WAITING_SENDS.reached()));
    }

    void holdUp(LaterSend commit) {
        if (unfinished.isEmpty() || backlog.isEmpty() && heldUp.isEmpty() && inFlight < window) return;
        commit.awaitOneMore();
        heldUp.add(new HeldUp(commit, lastSequence));
    }

    private void finished(OrderedSend send) {
        send.isOver = true;
        while (!unfinished.isEmpty() && unfinished.element().isOver) unfinished.remove();
        while (!heldUp.isEmpty() && hasEndedThrough(heldUp.element().behind))
            heldUp.remove().commit.oneFewer();
    }

    private void launch(OrderedSend send) {
        inFlight++;
        send.launched = true;
        send.request.stayBehind(lastLaunched);
        lastLaunched = send.request;
        dispatcher.dispatch(send.request);
    }

    void sendAgain(OrderedSend send, long delayNs, CallFailure why) {
        inFlight--;
        send.launched = false;
        stall = why;
        window = 1;
        resumeNs = loop.now() + delayNs;
        if (inFlight == 0) loop.after(delayNs, this::resume);
        postpone(send);
    }

    private void postpone(OrderedSend send) {
        backlog.add(send);
        pollBy(send.request.deadlineNs());
    }

    /** A long backlog is looked through less often, so that its many deadlines don't take up the loop. */
    private void pollBy(long deadlineNs) {
        long delayNs = Math.min(POLL_NS, Math.max(deadlineNs - loop.now(), backlog.size() * POLL_NS_PER_SEND));
        long atNs = loop.now() + delayNs;
        if (pollAtNs != null && pollAtNs - atNs <= 0) return;
        pollAtNs = atNs;
        loop.after(delayNs, () -> {
            if (pollAtNs != null && pollAtNs == atNs) poll();
        });
    }

    void ended(OrderedSend send, boolean ran) {
        finished(send);
        if (send.launched) answered(send.sequence, ran);
        checkIdle();
    }

    /** Until it is answered, a send that is turned down does not go again, since the commit may have got in ahead of it. */
    void commitLaunched(Request decision) {
        decision.stayBehind(lastLaunched);
        inFlight++;
    }

    void commitAnswered(long behind, boolean ran) {
        if (loop.ended() != null) return;
        answered(behind + 1, ran);
        if (inFlight == 0 && resumeNs - loop.now() > 0) loop.after(resumeNs - loop.now(), this::resume);
        checkIdle();
    }

    /** @param sequence the sends before this one are overtaken, if it ran */
    private void answered(long sequence, boolean ran) {
        Invariants.check(inFlight > 0, "T2: a send that ends was in flight");
        inFlight--;
        if (ran) {
            lastDelivered = Math.max(lastDelivered, sequence);
            window = Math.min(window + 1, MAX_BACKLOG);
        }
        resume();
    }

    private void checkIdle() {
        if (inFlight == 0 && unfinished.isEmpty()) onIdle.accept(this);
    }

    private void resume() {
        if (inFlight > 0 || resuming || backlog.isEmpty() || loop.now() - resumeNs < 0) return;
        resuming = true;
        lastLaunched = null;
        while (inFlight < window) {
            if (!heldUp.isEmpty() && hasLaunchedThrough(heldUp.element().behind)) {
                heldUp.remove().commit.oneFewer();
                continue;
            }
            if (backlog.isEmpty()) break;
            OrderedSend next = backlog.remove();
            if (next.sequence < lastDelivered || isLate(next)) dispatcher.fail(next.request, stall);
            else launch(next);
        }
        resuming = false;
    }

    private void poll() {
        pollAtNs = null;
        List<OrderedSend> late = backlog.stream().filter(this::isLate).toList();
        if (!late.isEmpty()) backlog.removeIf(this::isLate);
        for (OrderedSend send : late) dispatcher.fail(send.request, stall);
        resume();
        long nowNs = loop.now();
        backlog.stream()
                .mapToLong(send -> send.request.deadlineNs() - nowNs)
                .min()
                .ifPresent(leftNs -> pollBy(nowNs + leftNs));
    }

    private boolean isLate(OrderedSend send) {
        return loop.now() - send.request.deadlineNs() >= 0;
    }
}
