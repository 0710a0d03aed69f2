package io.driftwood.client.internal.transactions;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.routing.ForwardingCache;
import io.driftwood.client.internal.rpc.Dispatcher;
import io.driftwood.client.internal.rpc.Request;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * X9: what transactions do between a conflict and their next attempt. At first they wait a random time. But optimism is
 * unfair, since the quick always beat the slow. So one that keeps losing claims its objects before it reads them again.
 */
public final class Contention {
    // A claim costs a round, and halves the rate of an object that all want. So it is kept for those who are starving.
    private static final int LOSSES_BEFORE_CLAIMING = 5;
    private static final long AGE_BEFORE_CLAIMING_NS = 200 * MS;

    /** The most that is assumed of an attempt's length, until there have been two. */
    private static final long FIRST_PACE_NS = 8 * MS;

    private static final long MIN_LIFE_MS = 50;
    private static final long MAX_LIFE_MS = Limit.CLAIM_MS.max();
    /** A rank is the transaction's age in milliseconds, and then so many random bits. */
    private static final int TIE_BITS = 20;

    private final ProgramLoop loop;
    private final Dispatcher dispatcher;
    private final ForwardingCache forwarding;
    private final Set<Contender> waiting = new LinkedHashSet<>();

    public Contention(ProgramLoop loop, Dispatcher dispatcher, ForwardingCache forwarding) {
        this.loop = loop;
        this.dispatcher = dispatcher;
        this.forwarding = forwarding;
    }

    public void end(CallFailure why) {
        for (Contender contender : List.copyOf(waiting)) contender.stopWaiting(why);
    }

    /** One transaction, from its first conflict on. It can be made on any thread, and is then the loop's. */
    public final class Contender {
        private final long startNs;
        private final long deadlineNs;
        /** What its attempts have used, and whether any wrote it. A body may go another way each time. */
        private final Map<Long, Boolean> objects = new LinkedHashMap<>();

        private int attempts;
        private int timesGivenWay;
        /** The shorter of the last two attempts. One slow attempt may have met an election, but two show the pace. */
        private long paceNs;

        private long attemptNs;
        private String conflict = "";
        private @Nullable Caller<Void> caller;
        private @Nullable Claim claim;

        public Contender(long startNs, long deadlineNs) {
            this.startNs = startNs;
            this.deadlineNs = deadlineNs;
        }

        /**
         * Answers when the next attempt should begin, or fails if it is too late for one.
         *
         * @param lost what the attempt wanted, if it came as far as a commit
         */
        public void awaitTurn(@Nullable ChangeSet lost, long tookNs, String why, Caller<Void> next) {
            attempts++;
            paceNs = Math.min(tookNs, attempts == 1 ? FIRST_PACE_NS : attemptNs);
            attemptNs = tookNs;
            conflict = why;
            caller = next;
            waiting.add(this);
            if (lost != null) {
                lost.writes().forEach(this::note);
                lost.reads().forEach(this::note);
            }
            backOff();
        }

        private void note(Access access) {
            if (access.needsHome() || access instanceof Access.ExpectType) return;
            if (objects.size() < Limit.CLAIMED_OBJECTS.max() || objects.containsKey(access.object()))
                objects.merge(access.object(), access.writes(), Boolean::logicalOr);
        }

        /** The wait is counted in attempts' lengths, so it suits any network, and lets the winner finish. */
        private void backOff() {
            withdraw();
            long waitNs = loop.random().nextLong(Math.max(MS / 4, 2 * paceNs));
            if (loop.now() + waitNs + marginNs() - deadlineNs >= 0) stopWaiting(outOfTime());
            else loop.after(waitNs, this::tryAgain);
        }

        CallFailure outOfTime() {
            return CallFailure.refused("the transaction ran out of time after " + attempts + " attempts: " + conflict);
        }

        private void tryAgain() {
            if (!isStarving() || objects.isEmpty()) {
                stopWaiting(null);
                return;
            }
            claim = new Claim();
            claim.send();
        }

        private boolean isStarving() {
            return attempts - timesGivenWay >= LOSSES_BEFORE_CLAIMING && loop.now() - startNs >= AGE_BEFORE_CLAIMING_NS;
        }

        /** The attempt has met another's claim. Were that to count as a loss, each claim would lead to more, until all claimed. */
        void gaveWay() {
            timesGivenWay++;
        }

        /** A commit that begins at the last moment would turn a plain refusal into an unknown outcome. */
        long marginNs() {
            return Math.max(MS, paceNs) * 2;
        }

        /** What the attempt that is running has claimed its objects with, or 0. */
        long rank() {
            return claim == null ? 0 : claim.rank;
        }

        /** Gives up its claim, if it has one. Should that be lost on the way, the claim lapses. */
        public void withdraw() {
            Claim held = claim;
            claim = null;
            if (held != null) held.withdraw();
        }

        private void stopWaiting(@Nullable CallFailure failure) {
            Caller<Void> next = caller;
            caller = null;
            waiting.remove(this);
            if (failure != null) withdraw();
            if (next == null) return;
            if (failure == null) next.done(null);
            else next.failed(failure);
        }

        /** One try at claiming all the objects, on all their shards at once. */
        private final class Claim {
            final long rank = ((loop.now() - startNs) / MS + 1) << TIE_BITS
                    | loop.random().nextInt(1 << TIE_BITS);
            private final Map<Integer, Map<Long, Boolean>> byShard = new TreeMap<>();
            private int unanswered;

            void send() {
                objects.forEach((object, writes) -> {
                    long location = forwarding.locationOf(object);
                    byShard.computeIfAbsent(Refs.shard(location), shard -> new LinkedHashMap<>())
                            .put(location, writes);
                });
                unanswered = byShard.size();
                long lifeMs = Math.clamp(4 * attemptNs / MS, MIN_LIFE_MS, MAX_LIFE_MS);
                for (int shard : byShard.keySet())
                    if (claim == this) dispatcher.submit(new Part(shard, lifeMs), deadlineNs);
            }

            void withdraw() {
                for (int shard : byShard.keySet()) dispatcher.submit(new Part(shard, 0), loop.now() + MAX_LIFE_MS * MS);
            }

            /** Its objects are only named, so nothing need hold them. What comes once it is withdrawn is of no interest. */
            private final class Part extends Request {
                Part(int shard, long lifeMs) {
                    super(64);
                    onlyAt(shard);
                    op(Op.CLAIM);
                    Map<Long, Boolean> there = byShard.getOrDefault(shard, Map.of());
                    ops.i64(rank).u16((int) lifeMs).i32(there.size());
                    there.forEach((object, writes) -> ops.i64(object).bool(writes));
                }

                @Override
                protected void onReply(Reader in) {
                    if (claim == Claim.this && --unanswered == 0) stopWaiting(null);
                }

                @Override
                protected boolean mayWaitForClaims() {
                    return false;
                }

                @Override
                protected void onDeclined(Outcome outcome) {
                    if (claim == Claim.this) backOff();
                }

                /** Whatever became of the claim, the transaction has had no effect. */
                @Override
                protected void onFailure(CallFailure failure) {
                    if (claim == Claim.this) stopWaiting(new CallFailure(failure.kind(), failure.message()));
                }

                @Override
                protected void onOverdue(String why) {
                    onFailure(CallFailure.refused("a shard has not answered the transaction's claim in time"));
                }
            }
        }
    }
}
