package io.driftwood.client.internal.channels;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.rpc.Dispatcher;
import io.driftwood.wire.Invariants;
import io.driftwood.wire.Limit;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Keeps the program's sends to one channel in order (T2). A session runs writes in order, so they are pipelined freely
 * until one is turned down. Then the rest wait, and it goes again only when nothing is in flight, and only if no later
 * message has got in ahead of it.
 *
 * <p>A commit that sends has its place in the order too. It begins when the earlier sends have ended, and before the later ones leave.
 */
final class ChannelSender {
    private static final int MAX_BACKLOG = Limit.WAITING_SENDS.max();
    private static final long POLL_NS = 50 * MS;

    private final ProgramLoop loop;
    private final Dispatcher dispatcher;

    private final PriorityQueue<OrderedSend> backlog = new PriorityQueue<>(Comparator.comparingLong(r -> r.sequence));

    /** In order, from the oldest that has not ended. */
    private final ArrayDeque<OrderedSend> unfinished = new ArrayDeque<>();

    private final ArrayDeque<HeldUp> heldUp = new ArrayDeque<>();
    private CallFailure stall = CallFailure.refused("earlier messages to the channel are held up");
    private long lastSequence;
    private long lastDelivered;
    private int inFlight;
    private int window = 1;
    private long resumeNs;
    private boolean polling;
    private boolean resuming;

    /** @param behind the last send that it waits for */
    private record HeldUp(LaterSend commit, long behind) {}

    ChannelSender(ProgramLoop loop, Dispatcher dispatcher) {
        this.loop = loop;
        this.dispatcher = dispatcher;
        resumeNs = loop.now();
    }

    boolean isIdle() {
        return inFlight == 0 && backlog.isEmpty();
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
        if (unfinished.isEmpty()) return;
        commit.awaitOneMore();
        heldUp.add(new HeldUp(commit, lastSequence));
    }

    void failLaterSends(CallFailure why) {
        for (HeldUp each : heldUp) each.commit.fail(why);
    }

    private void finished(OrderedSend send) {
        send.isOver = true;
        while (!unfinished.isEmpty() && unfinished.element().isOver) unfinished.remove();
        while (!heldUp.isEmpty() && (unfinished.isEmpty() || unfinished.element().sequence > heldUp.element().behind))
            heldUp.remove().commit.oneFewer();
    }

    private void launch(OrderedSend send) {
        inFlight++;
        send.launched = true;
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
        if (!polling) loop.after(POLL_NS, this::poll);
        polling = true;
    }

    void ended(OrderedSend send, boolean ran) {
        finished(send);
        if (!send.launched) return;
        Invariants.check(inFlight > 0, "T2: a send that ends was in flight");
        inFlight--;
        if (ran) {
            lastDelivered = Math.max(lastDelivered, send.sequence);
            window = Math.min(window + 1, MAX_BACKLOG);
        }
        resume();
    }

    private void resume() {
        if (inFlight > 0 || resuming || backlog.isEmpty() || loop.now() - resumeNs < 0) return;
        resuming = true;
        while (!backlog.isEmpty() && inFlight < window && !isBehindCommit(backlog.element())) {
            OrderedSend next = backlog.remove();
            if (next.sequence < lastDelivered || isLate(next)) dispatcher.fail(next.request, stall);
            else launch(next);
        }
        resuming = false;
    }

    private void poll() {
        List<OrderedSend> late = backlog.stream().filter(this::isLate).toList();
        if (!late.isEmpty()) backlog.removeIf(this::isLate);
        for (OrderedSend send : late) dispatcher.fail(send.request, stall);
        resume();
        polling = !backlog.isEmpty();
        if (polling) loop.after(POLL_NS, this::poll);
    }

    private boolean isBehindCommit(OrderedSend send) {
        return !heldUp.isEmpty() && send.sequence > heldUp.element().behind;
    }

    private boolean isLate(OrderedSend send) {
        return loop.now() - send.request.deadlineNs() >= 0;
    }
}
