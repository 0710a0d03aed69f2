package io.driftwood.client.internal.rpc;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.wire.Bottleneck;
import io.driftwood.wire.Limit;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A1 and A2: the way into a session's two lanes. A request joins one, is held back at its entrance, or is refused. */
final class SessionQueues {
    private static final int MAX_QUEUED = Limit.QUEUED_REQUESTS.max();
    private static final long MAX_QUEUED_BYTES = Limit.QUEUED_REQUEST_BYTES.max();
    private static final CallFailure OVERLOADED_ELSEWHERE = new CallFailure(
            CallFailure.Kind.OVERLOADED,
            "this program has begun more transactions than another shard can finish in time");

    final Lane reads;
    final Lane writes;

    private final ProgramLoop loop;
    private final ShardSessions sessions;
    private final int shard;
    private final Map<Bottleneck, CallFailure> overloads = new EnumMap<>(Bottleneck.class);

    // Since it was last seen with no work waiting: its own arrivals, and what all sessions had had by then.
    private long arrivals;
    private long earlierArrivalsOfAll;

    SessionQueues(ProgramLoop loop, ShardSessions sessions, int shard) {
        this.loop = loop;
        this.sessions = sessions;
        this.shard = shard;
        reads = new Lane(false, loop.now());
        writes = new Lane(true, loop.now());
    }

    /** What keeps the request out, beside so many that wait elsewhere to be tried again; or null. */
    @Nullable
    CallFailure refusal(Request request, int parked) {
        sessions.noteRunning();
        arrivals++;
        sessions.arrivals++;
        if (size() + parked >= MAX_QUEUED) return reached(Limit.QUEUED_REQUESTS);
        if (bytes() > MAX_QUEUED_BYTES) return reached(Limit.QUEUED_REQUEST_BYTES);
        if (sessions.isOverItsShare(bytes()))
            return CallFailure.refused(
                    "shard " + shard + ": the requests that wait for it have used up their share of the Java heap");
        Lane lane = request.writes ? writes : reads;
        if (request.isNewWork) sessions.offeredThisTurn++;
        return request.isNewWork && sessions.shedder.refuses(request, lane, loop.now()) ? overloaded(lane) : null;
    }

    private CallFailure reached(Limit limit) {
        return CallFailure.refused("shard " + shard + ": " + limit.reached());
    }

    /** Most of a flood is refused, so each message is made only once. */
    private CallFailure overloaded(Lane lane) {
        if (lane.newWorkWaitNs(loop.now()) == 0 && begunWaitNs() == 0) return OVERLOADED_ELSEWHERE;
        return overloads.computeIfAbsent(
                (yieldsToCommits(lane) ? writes : lane).bottleneck(),
                limit -> new CallFailure(
                        CallFailure.Kind.OVERLOADED,
                        "more is being asked of shard " + shard + " than can be done in time. The limit is "
                                + limit.description()));
    }

    void add(Request request) {
        Lane lane = request.writes ? writes : reads;
        request.queuedNs = loop.now();
        request.nextHintSearchNs = loop.now();
        boolean mayGo = !request.isNewWork
                || request.keepsPlace()
                || (lane.isOpen() && !yieldsToCommits(lane) && sessions.takeNewWork());
        if (mayGo) lane.add(request);
        else lane.holdBack(request);
    }

    /** Lets in up to so much new work. False if it has run out of that or of credit, and so needs no turn of its own. */
    boolean release(int most) {
        int mostReads = !yieldsToCommits(reads) ? most : reads.isIdle() ? 1 : 0;
        return Math.max(reads.release(mostReads), writes.release(most)) == most;
    }

    /** A transaction is let in at its first read. So while the shard has no credit for commits, few more may begin. */
    private boolean yieldsToCommits(Lane lane) {
        return lane == reads && writes.begunWaitNs(loop.now()) > 0 && !writes.hasCreditToSpare();
    }

    List<Request> take(Predicate<Request> which) {
        List<Request> taken = new ArrayList<>();
        reads.moveTo(taken, which);
        writes.moveTo(taken, which);
        return taken;
    }

    void stoodStill(long ns) {
        reads.stoodStill(ns, loop.now());
        writes.stoodStill(ns, loop.now());
    }

    long bytes() {
        return reads.queuedBytes() + writes.queuedBytes();
    }

    int size() {
        return reads.queued() + writes.queued();
    }

    void countIn(QueueCensus census, int outstanding) {
        long newWorkWaitNs = Math.max(reads.newWorkWaitNs(loop.now()), writes.newWorkWaitNs(loop.now()));
        long begunWaitNs = begunWaitNs();
        double share = (double) arrivals / Math.max(1, sessions.arrivals - earlierArrivalsOfAll);
        census.add(outstanding, newWorkWaitNs, begunWaitNs, share);
        if (newWorkWaitNs > 0 || begunWaitNs > 0) return;
        arrivals = 0;
        earlierArrivalsOfAll = sessions.arrivals;
    }

    private long begunWaitNs() {
        return Math.max(reads.begunWaitNs(loop.now()), writes.begunWaitNs(loop.now()));
    }
}
