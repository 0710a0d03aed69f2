package io.driftwood.client.internal.rpc;

import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.wire.ClaimedUse;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;

/**
 * X16: the requests that wait for a transaction to let go of its locks. Its shard says when, with a wake whose token is the holder's rank.
 * That is only a hint, which a failover or a full leader loses, so each wait also has a timer.
 */
public final class LockWaits {
    private static final int RECENT_WAKES = 256;

    /** X9. Most locks are gone within so many tries, and a claim would only hold others up. */
    private static final int TRIES_BEFORE_CLAIMING = 3;

    private final ProgramLoop loop;
    private final Map<Holder, Set<Runnable>> waiting = new HashMap<>();

    /** A wake can overtake the refusal, while that waits for its leader to be confirmed (R2). The latest are kept, by their hash. */
    private final Holder[] gone = new Holder[RECENT_WAKES];

    private final long[] goneAtNs = new long[RECENT_WAKES];

    private final ObjLongConsumer<Request> submit;
    private final Map<Request, WaitingCall> claims = new HashMap<>();
    private long lastClaim;

    private record Holder(int shard, long rank) {}

    LockWaits(ProgramLoop loop, ObjLongConsumer<Request> submit) {
        this.loop = loop;
        this.submit = submit;
        lastClaim = -loop.numbersFrom();
    }

    /**
     * Runs the task once, when the holder has gone or the time is up.
     *
     * @param askedNs when the request set out. A wake from before that says nothing: a deposed leader may go on showing the lock
     */
    void await(int shard, long rank, long askedNs, long mostNs, Runnable task) {
        Holder holder = new Holder(shard, rank);
        if (holder.equals(gone[placeOf(holder)]) && goneAtNs[placeOf(holder)] - askedNs > 0) {
            loop.after(0, task);
            return;
        }
        Set<Runnable> tasks = waiting.computeIfAbsent(holder, none -> new LinkedHashSet<>());
        tasks.add(task);
        loop.after(mostNs, () -> {
            if (!tasks.remove(task)) return;
            if (tasks.isEmpty()) waiting.remove(holder);
            task.run();
        });
    }

    public void woken(int shard, long token) {
        Holder holder = new Holder(shard, token);
        gone[placeOf(holder)] = holder;
        goneAtNs[placeOf(holder)] = loop.now();
        Set<Runnable> tasks = waiting.remove(holder);
        if (tasks == null) return;
        List<Runnable> due = List.copyOf(tasks);
        tasks.clear();
        due.forEach(Runnable::run);
    }

    /** X9: for a request that has just been turned down for that lock. */
    void claimIfStarving(Request request, int shard, long rank, long locked) {
        // A read is kept out only while one holder follows another, as adders do (X10).
        if (request.firstLockRank == 0) request.firstLockRank = rank;
        boolean mayStarve = request.writes || rank != request.firstLockRank;
        // One that holds locks elsewhere is part of a transaction, which has a claim of its own.
        boolean mayClaim = mayStarve && request.mayWait() && !request.mayLeaveNeighbour;
        if (request.ended || !mayClaim || request.retries < TRIES_BEFORE_CLAIMING) return;
        if (claims.containsKey(request) && !claims.get(request).isAt(shard)) withdrawClaim(request);
        WaitingCall call = claims.computeIfAbsent(request, none -> new WaitingCall(--lastClaim, shard));
        ClaimedUse use = request.claimedUse(request.targetAimedAt(locked));
        submit.accept(call.claim(locked, use, loop.now()), loop.now() + WaitingCall.LIFE_NS);
    }

    void withdrawClaim(Request request) {
        WaitingCall call = claims.isEmpty() ? null : claims.remove(request);
        if (call != null) submit.accept(call.withdrawal(), loop.now() + WaitingCall.LIFE_NS);
    }

    boolean hasClaim(Request request) {
        return claims.containsKey(request);
    }

    private static int placeOf(Holder holder) {
        return (holder.hashCode() >>> 8) & (RECENT_WAKES - 1);
    }
}
