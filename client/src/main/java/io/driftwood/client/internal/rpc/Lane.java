package io.driftwood.client.internal.rpc;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.wire.Bottleneck;
import io.driftwood.wire.Demand;
import io.driftwood.wire.Invariants;
import io.driftwood.wire.message.ReplyHeader;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A session's reads, or its writes: those that have not left yet, and the credit that the shard has granted for them (A1).
 *
 * <p>Credit is a window and not a running total, so a lost or repeated reply does no harm. It is spent before a frame is numbered,
 * since a numbered write can't be held back or refused any more (R5). A request may go while any credit is left, and so one
 * always may when nothing is in flight.
 */
final class Lane {
    /** A queue has stalled if nothing is answered for so long. That is known before a shedder's patience ends. */
    static final long STALL_NS = 300 * MS;

    static final int FRAME_REQUESTS = 512;

    private static final int FRAME_BYTES = 64 << 10;
    private static final int MAX_READ_FRAMES = 24;
    private static final int MAX_WRITE_FRAMES = 32;
    private static final int FRAMES_IN_A_WINDOW = 8;

    /** A leader runs a frame in one turn. So one with more requests than this never has more than its part of the window. */
    private static final int FEW_REQUESTS = 16;

    /** What a session has before its first reply, and at most after a rest. Otherwise a crowd could all spend old grants at once. */
    private static final int FIRST_CREDIT_BYTES = 16 << 10;

    private static final long REST_NS = 1000 * MS;

    /** New work gets one place for so many that go to other requests, so that a stream of those can't keep it out. */
    private static final int PLACES_FOR_BEGUN = 4;

    /** Those that go next, in the order that they came. */
    final ArrayDeque<Request> ready = new ArrayDeque<>();

    /** Those that go in frames of their own. Of reads, the immutable. Of writes, those that pass the queue, as they need no credit. */
    final ArrayDeque<Request> apart = new ArrayDeque<>();

    /** New work for which there is no credit, or no time in this turn. */
    private final ArrayDeque<Request> waiting = new ArrayDeque<>();

    private final boolean writes;

    /** In the three queues. Among hundreds of shards they are out of the processor's cache, so none is asked. */
    private int queued;

    private long queuedBytes;
    private long waitingBytes;
    private int begunPlaces;

    /** T2: the latest send in {@link #ready} that holds no locks, until it leaves. A decision that sends must not pass it. */
    private @Nullable Request lastSend;

    private int frames;
    private int requestsInFlight;
    private long spentBytes;
    private int meanResultBytes;

    private int creditBytes = FIRST_CREDIT_BYTES;
    private Bottleneck bottleneck = Bottleneck.NONE;
    private long grantNumber;
    private long answeredNs;

    // Whether it has ever been answered after a stall, and when last.
    private boolean hasStalled;
    private long resumedNs;

    private long stalledNs;
    private long roundTripNs;
    private long untoldRoundTripNs;

    Lane(boolean writes, long nowNs) {
        this.writes = writes;
        answeredNs = nowNs;
        stalledNs = nowNs;
    }

    /** Whether new work would have credit, and pass no other. */
    boolean isOpen() {
        return !hasWaiting() && hasCreditToSpare();
    }

    private boolean hasWaiting() {
        return queued > 0 && !waiting.isEmpty();
    }

    boolean hasCreditToSpare() {
        return spentBytes + cost(queuedBytes - waitingBytes, queued == 0 ? 0 : queued - waiting.size()) < creditBytes;
    }

    void add(Request request) {
        boolean isApart = writes ? passesQueue(request) : request.expectsImmutable;
        (isApart ? apart : ready).add(request);
        queued++;
        queuedBytes += request.ops.length();
        if (request.keepsPlace() && !request.endsLocks()) lastSend = request;
    }

    private boolean passesQueue(Request write) {
        if (!write.needsNoCredit() || hasCreditToSpare()) return false;
        return !write.keepsPlace() || lastSend == null || lastSend.ended;
    }

    void holdBack(Request newWork) {
        waiting.add(newWork);
        queued++;
        queuedBytes += newWork.ops.length();
        waitingBytes += newWork.ops.length();
    }

    /** Lets in as much new work as there is credit for, up to so many requests, and returns how many. */
    int release(int most) {
        int count = 0;
        for (; count < most && hasWaiting(); count++) {
            if (begunPlaces < PLACES_FOR_BEGUN && !hasCreditToSpare()) break;
            begunPlaces = Math.max(0, begunPlaces - PLACES_FOR_BEGUN);
            Request next = waiting.remove();
            queued--;
            queuedBytes -= next.ops.length();
            waitingBytes -= next.ops.length();
            add(next);
        }
        if (!hasWaiting()) begunPlaces = 0;
        return count;
    }

    /** Takes a request out, and says whether it was there. */
    boolean withdraw(Request request) {
        if (!ready.removeLastOccurrence(request)) return false;
        queued--;
        queuedBytes -= request.ops.length();
        return true;
    }

    void moveTo(List<Request> taken, Predicate<Request> which) {
        for (var queue : List.of(ready, apart, waiting)) {
            for (int left = queue.size(); left > 0; left--) {
                Request request = queue.remove();
                if (!which.test(request)) {
                    queue.add(request);
                    continue;
                }
                taken.add(request);
                queued--;
                queuedBytes -= request.ops.length();
                if (queue == waiting) waitingBytes -= request.ops.length();
            }
        }
    }

    void copyTo(List<Request> all) {
        for (var queue : List.of(ready, apart, waiting)) all.addAll(queue);
    }

    /** Whether a frame can be made from {@link #ready} or {@link #apart}. */
    boolean canSend(ArrayDeque<Request> queue) {
        return frames < (writes ? MAX_WRITE_FRAMES : MAX_READ_FRAMES) && canTakeFrom(queue);
    }

    private boolean canTakeFrom(ArrayDeque<Request> queue) {
        return queued > 0 && !queue.isEmpty() && (spentBytes < creditBytes || (writes && queue == apart));
    }

    /** Of reads: the queue whose turn it is. */
    ArrayDeque<Request> older() {
        if (queued == 0) return apart;
        if (ready.isEmpty() || apart.isEmpty()) return ready.isEmpty() ? apart : ready;
        return apart.element().queuedNs - ready.element().queuedNs < 0 || ready.element().isNewWork ? apart : ready;
    }

    RequestFrame pack(ArrayDeque<Request> queue, long number, long previous, int mostRequests, long nowNs) {
        Invariants.check(canSend(queue), "A1: a frame is numbered only when there is credit for it");
        if (frames == 0 && nowNs - answeredNs > REST_NS) {
            creditBytes = Math.min(creditBytes, FIRST_CREDIT_BYTES);
            bottleneck = Bottleneck.NONE;
        }
        var frame = new RequestFrame(
                number, writes, !writes && queue == apart, previous, Math.min(queue.size(), mostRequests));
        int bytes = 0;
        // A window in one frame would leave each stage on its way idle, while the others worked on it.
        long mostSpentBytes = spentBytes + creditBytes / FRAMES_IN_A_WINDOW;
        do {
            Request request = queue.remove();
            Invariants.check(!request.sent, "R5: a request is in one unanswered frame at most");
            request.sent = true;
            if (request == lastSend) lastSend = null;
            if ((!request.isNewWork || request.keepsPlace()) && !waiting.isEmpty()) begunPlaces++;
            request.isNewWork = false;
            request.packed(number, frame.size());
            frame.requests.add(request);
            bytes += request.ops.length();
            spentBytes += cost(request.ops.length(), 1);
        } while (canTakeFrom(queue)
                && (spentBytes < mostSpentBytes || (bottleneck == Bottleneck.NONE && frame.size() < FEW_REQUESTS))
                && frame.size() < mostRequests
                && bytes + queue.element().ops.length() <= FRAME_BYTES);
        frame.costBytes = cost(bytes, frame.size());
        queued -= frame.size();
        queuedBytes -= bytes;
        frames++;
        requestsInFlight += frame.size();
        return frame;
    }

    private long cost(long bytes, int requests) {
        return Demand.cost(bytes + (long) (Integer.BYTES + meanResultBytes) * requests, requests);
    }

    /** For the header of a frame that is leaving. */
    Demand demand() {
        long wantedBytes = spentBytes + cost(queuedBytes, queued());
        long roundTripUs = (untoldRoundTripNs + 999) / 1000;
        untoldRoundTripNs = 0;
        return new Demand(
                (int) Math.min(Integer.MAX_VALUE, wantedBytes), (int) Math.min(Integer.MAX_VALUE, roundTripUs));
    }

    void answered(RequestFrame frame, ReplyHeader header, int resultBytes, long nowNs) {
        if (Math.min(nowNs - answeredNs, nowNs - frame.sentNs) > STALL_NS) {
            hasStalled = true;
            resumedNs = nowNs;
        }
        answeredNs = nowNs;
        // Karn's algorithm: the reply to a frame that was repeated may be to any of the sendings.
        if (frame.sendings == 1) untoldRoundTripNs = roundTripNs = nowNs - frame.sentNs;
        if (!writes) meanResultBytes += (resultBytes / frame.size() - meanResultBytes) / 4;
        if (frame.number < grantNumber) return;
        grantNumber = frame.number;
        creditBytes = Math.max(1, header.creditBytes());
        bottleneck = header.bottleneck();
        // Among very many programs each has just its one request. A queue that chance has made long would then run out
        // of time.
        Request next = queued == 0 ? null : waiting.peek();
        if (next != null && nowNs - next.queuedNs > (next.deadlineNs - nowNs) / 2)
            creditBytes = (int) Math.max(creditBytes, cost(next.ops.length(), 1) + 1);
    }

    /** A frame has been in a queue for so long, and still is. */
    void takesAtLeast(long ns) {
        roundTripNs = Math.max(roundTripNs, ns);
    }

    /** The frame has been answered or given up. */
    void resolved(RequestFrame frame) {
        frames--;
        requestsInFlight -= frame.size();
        spentBytes -= frame.costBytes;
        Invariants.check((frames == 0) == (spentBytes == 0), "A1: a frame gives back just the credit that it took");
    }

    /** A3: the shard has stopped, so the time that requests have waited until now says nothing of an overload. */
    void stalled(long nowNs) {
        stalledNs = nowNs;
        bottleneck = Bottleneck.NONE;
    }

    /** A3: the program has not run for the last so long, so its requests have waited for nothing that new work would meet. */
    void stoodStill(long ns, long nowNs) {
        long waitedNs = Math.max(newWorkWaitNs(nowNs), begunWaitNs(nowNs));
        stalledNs = nowNs - Math.max(0, waitedNs - ns);
    }

    /** For how long the oldest new work has waited. */
    long newWorkWaitNs(long nowNs) {
        if (queued == 0) return 0;
        Request oldest = !ready.isEmpty() && ready.element().isNewWork ? ready.peek() : waiting.peek();
        return oldest == null ? 0 : waitNs(oldest, nowNs);
    }

    /** A3: whether a long silence has ended since then. Other lanes may have been answered meanwhile, as reads are while a disk stalls. */
    boolean hasResumedSince(long thenNs) {
        return hasStalled && resumedNs - thenNs >= 0;
    }

    /** How long the queue would take to empty, by Little's law. */
    long drainNs() {
        return requestsInFlight == 0 ? 0 : queued() * roundTripNs / requestsInFlight;
    }

    /** For how long work that has begun has been kept waiting by the shard. Sends have a window of their own, and don't count. */
    long begunWaitNs(long nowNs) {
        if (queued == 0) return 0;
        Request oldest = writes ? ready.peek() : older().peek();
        boolean counts = bottleneck != Bottleneck.NONE && bottleneck != Bottleneck.COLLECTOR;
        return counts && oldest != null && !oldest.isNewWork && oldest.sequencer == null ? waitNs(oldest, nowNs) : 0;
    }

    private long waitNs(Request request, long nowNs) {
        return Math.min(nowNs - request.queuedNs, nowNs - stalledNs);
    }

    int queued() {
        return queued;
    }

    long queuedBytes() {
        return queuedBytes;
    }

    int outstanding() {
        return queued() + requestsInFlight;
    }

    /** Whether it has nothing in flight, or about to be. */
    boolean isIdle() {
        return outstanding() == waiting.size();
    }

    int frames() {
        return frames;
    }

    Bottleneck bottleneck() {
        return bottleneck;
    }

    /** Whether a frame that first left after this one's latest sending has been answered. */
    boolean hasAnsweredAfter(RequestFrame frame) {
        return grantNumber > frame.sentAfter;
    }

    long answeredNs() {
        return answeredNs;
    }

    /** Of the latest frame that was sent only once. */
    long roundTripNs() {
        return roundTripNs;
    }
}
