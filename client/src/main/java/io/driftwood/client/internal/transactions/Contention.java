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
 * X9: what transactions do between a conflict and their next attempt. Optimism is unfair, since the quick always beat the
 * slow. So one that keeps losing claims its objects, and waits for its turn at them.
 */
public final class Contention {
    private static final int FREE_CONFLICTS = 1;
    /** A turn is a read, two writes, and the asking. Each is about as long as a round of claims. */
    private static final int ROUNDS_PER_TURN = 4;

    private static final long MAX_PAUSE_NS = 16 * MS;
    private static final long MIN_LIFE_MS = 50;
    private static final long MAX_LIFE_MS = Limit.CLAIM_MS.max();

    private final ProgramLoop loop;
    private final Dispatcher dispatcher;
    private final ForwardingCache forwarding;
    private final Set<Contender> waiting = new LinkedHashSet<>();
    private long lastNumber;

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
        private final long deadlineNs;
        /** What its attempts have used, and whether any wrote it. A body may go another way each time. */
        private final Map<Long, Boolean> objects = new LinkedHashMap<>();
        /** The shards that may hold its claim. */
        private Set<Integer> claimedAt = Set.of();

        private long number;
        /** It is kept through all attempts, so one that loses in its turn does not go to the back. */
        private long timestamp;

        private int conflicts;
        private long attemptNs;
        private long quickestRoundNs = Long.MAX_VALUE;
        private String conflict = "";
        private @Nullable Caller<Void> caller;
        private @Nullable Round round;

        public Contender(long deadlineNs) {
            this.deadlineNs = deadlineNs;
        }

        /**
         * Answers when the next attempt should begin, or fails if it is too late for one.
         *
         * @param lost what the attempt wanted, if it came as far as a commit
         */
        public void awaitTurn(@Nullable ChangeSet lost, long tookNs, String why, Caller<Void> next) {
            conflicts++;
            attemptNs = tookNs;
            conflict = why;
            caller = next;
            waiting.add(this);
            if (lost != null) {
                lost.writes().forEach(this::note);
                lost.reads().forEach(this::note);
            }
            long unitNs = Math.clamp(tookNs, MS / 4, MAX_PAUSE_NS);
            // An attempt that begins at the last moment would turn a plain refusal into an unknown outcome.
            if (deadlineNs - loop.now() < 5 * unitNs) giveUp("ran out of time");
            else if (conflicts > FREE_CONFLICTS && !objects.isEmpty()) new Round(true).send();
            else loop.after(loop.random().nextLong(unitNs), () -> stopWaiting(null));
        }

        private void note(Access access) {
            if (access.needsHome() || access instanceof Access.ExpectType) return;
            if (objects.size() < Limit.CLAIMED_OBJECTS.max() || objects.containsKey(access.object()))
                objects.merge(access.object(), access.writes(), Boolean::logicalOr);
        }

        /** Whether the attempt that is running has its turn, and so need not give way to those who wait behind it. */
        boolean hasTurn() {
            return !claimedAt.isEmpty();
        }

        /** Lets the next in each queue go on. If this is lost, the claim lapses. */
        public void withdraw() {
            for (int shard : claimedAt) withdrawFrom(shard);
            claimedAt = Set.of();
            round = null;
        }

        private void withdrawFrom(int shard) {
            dispatcher.submit(new ClaimRequest(null, shard, Map.of(), 0), loop.now() + MAX_LIFE_MS * MS);
        }

        private void giveUp(String why) {
            stopWaiting(
                    CallFailure.refused("the transaction " + why + " after " + conflicts + " attempts: " + conflict));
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

        /** Makes or renews the claim at each of its shards, and learns how far it is from the front. */
        private final class Round {
            private final boolean isFirst;
            private final long startNs = loop.now();
            private int unanswered;
            private int turnsToWait;

            Round(boolean isFirst) {
                this.isFirst = isFirst;
            }

            void send() {
                if (number == 0) number = ++lastNumber;
                round = this;
                Map<Integer, Map<Long, Boolean>> byShard = new TreeMap<>();
                objects.forEach((object, writes) -> {
                    long location = forwarding.locationOf(object);
                    byShard.computeIfAbsent(Refs.shard(location), _ -> new LinkedHashMap<>())
                            .put(location, writes);
                });
                for (int shard : claimedAt) if (!byShard.containsKey(shard)) withdrawFrom(shard);
                claimedAt = byShard.keySet();
                unanswered = byShard.size();
                long lifeMs = Math.clamp(4 * attemptNs / MS, MIN_LIFE_MS, MAX_LIFE_MS);
                byShard.forEach((shard, there) -> {
                    if (round == this) dispatcher.submit(new ClaimRequest(this, shard, there, lifeMs), deadlineNs);
                });
            }

            void answered(long proposed, int turns) {
                if (round != this) return;
                timestamp = Math.max(timestamp, proposed);
                turnsToWait = Math.max(turnsToWait, turns);
                if (--unanswered > 0) return;
                quickestRoundNs = Math.min(quickestRoundNs, loop.now() - startNs);
                long leftNs = deadlineNs - loop.now();
                long turnNs = ROUNDS_PER_TURN * quickestRoundNs;
                if (turnsToWait == 0) stopWaiting(null);
                // A queue that is too long would otherwise bring each of its members to the front with no time left.
                // One round is too few to judge by: it may have met an election.
                else if (!isFirst && turnsToWait * turnNs > leftNs / 2) giveUp("had too long to wait for its turn");
                else if (leftNs < 4 * MAX_PAUSE_NS) giveUp("ran out of time");
                else loop.after(pauseNs(), this::askAgain);
            }

            /** Well within the claim's life, and short enough that it notices its turn at once. */
            private long pauseNs() {
                return Math.min(
                        Math.min(attemptNs, MAX_LIFE_MS * MS / 4), (turnsToWait - 1) * quickestRoundNs + MS / 4);
            }

            private void askAgain() {
                if (round == this) new Round(false).send();
            }

            /** Whatever became of the claim, the transaction has had no effect. */
            void failed(CallFailure failure) {
                if (round == this) stopWaiting(new CallFailure(failure.kind(), failure.message()));
            }
        }

        private final class ClaimRequest extends Request {
            private final @Nullable Round of;

            /** The objects are only named, so nothing need hold them. */
            ClaimRequest(@Nullable Round of, int shard, Map<Long, Boolean> there, long lifeMs) {
                super(24 + 9 * there.size());
                this.of = of;
                onlyAt(shard);
                op(Op.CLAIM);
                ops.i64(number).i64(timestamp).u16((int) lifeMs).i32(there.size());
                there.forEach((object, writes) -> ops.i64(object).bool(writes));
            }

            @Override
            protected void onReply(Reader in) {
                if (of != null) of.answered(in.i64(), in.i32());
            }

            @Override
            protected void onFailure(CallFailure failure) {
                if (of != null) of.failed(failure);
            }

            @Override
            protected void onOverdue(String why) {
                onFailure(CallFailure.refused("a shard has not answered the transaction's claim in time"));
            }
        }
    }
}
