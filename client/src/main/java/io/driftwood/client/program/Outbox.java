package io.driftwood.client.program;

import static io.driftwood.client.program.Program.MS;

import io.driftwood.wire.Limit;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Keeps the program's sends to one channel in order (T2). A lane runs writes in order, so they are pipelined freely
 * until one is turned down. Then the rest wait, and it goes again only when nothing is in flight, and only if no later
 * message has got in ahead of it.
 */
final class Outbox {
    private static final int MAX_BACKLOG = Limit.WAITING_SENDS.max();
    private static final long POLL_NS = 50 * MS;

    private final Program program;
    private final PriorityQueue<Request> backlog = new PriorityQueue<>(Comparator.comparingLong(r -> r.sequence));
    private Failure stall = Failure.refused("earlier messages to the channel are held up");
    private long lastSequence;
    private long lastDelivered;
    private int inFlight;
    private int window;
    private long resumeNs;
    private boolean polling;
    private boolean resuming;

    Outbox(Program program) {
        this.program = program;
    }

    boolean isIdle() {
        return inFlight == 0 && backlog.isEmpty();
    }

    void send(Request request) {
        request.sequence = ++lastSequence;
        if (backlog.isEmpty()) launch(request);
        else if (backlog.size() < MAX_BACKLOG) backlog.add(request);
        else
            program.dispatcher.fail(
                    request, new Failure(stall.kind(), stall.message() + ", and " + Limit.WAITING_SENDS.reached()));
    }

    private void launch(Request request) {
        inFlight++;
        request.launched = true;
        program.dispatcher.dispatch(request);
    }

    void sendAgain(Request request, long delayNs, Failure why) {
        inFlight--;
        request.launched = false;
        backlog.add(request);
        stall = why;
        window = 1;
        resumeNs = program.now() + delayNs;
        if (inFlight == 0) program.after(delayNs, this::resume);
        if (!polling) program.after(POLL_NS, this::poll);
        polling = true;
    }

    void ended(Request request, boolean ran) {
        if (!request.launched) return;
        inFlight--;
        if (ran) {
            lastDelivered = Math.max(lastDelivered, request.sequence);
            window = Math.min(window + 1, MAX_BACKLOG);
        }
        resume();
    }

    private void resume() {
        if (inFlight > 0 || resuming || backlog.isEmpty() || program.now() - resumeNs < 0) return;
        resuming = true;
        while (!backlog.isEmpty() && inFlight < window) {
            Request next = backlog.remove();
            if (next.sequence < lastDelivered || isLate(next)) program.dispatcher.fail(next, stall);
            else launch(next);
        }
        resuming = false;
    }

    private void poll() {
        List<Request> late = backlog.stream().filter(this::isLate).toList();
        if (!late.isEmpty()) backlog.removeIf(this::isLate);
        for (Request request : late) program.dispatcher.fail(request, stall);
        resume();
        polling = !backlog.isEmpty();
        if (polling) program.after(POLL_NS, this::poll);
    }

    private boolean isLate(Request request) {
        return program.now() - request.deadlineNs >= 0;
    }
}
