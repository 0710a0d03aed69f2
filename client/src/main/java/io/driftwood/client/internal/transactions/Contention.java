package io.driftwood.client.internal.transactions;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.routing.ForwardingCache;
import io.driftwood.client.internal.routing.ShardSelector;
import io.driftwood.client.internal.routing.Where;
import io.driftwood.client.internal.rpc.ClaimRequest;
import io.driftwood.client.internal.rpc.Dispatcher;
import io.driftwood.wire.ClaimedUse;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * X9: what transactions do between a conflict and their next attempt. At first they wait a random time. But optimism is
 * unfair, since the quick always beat the slow. So one that keeps losing claims its objects, and waits for its turn at them.
 */
public final class Contention {
    /** With fewer, objects would stand idle while their claimants queue for others (journal/contention.md). */
    private static final int CONFLICTS_BEFORE_CLAIMING = 4;

    /** Those conflicts and their waits take about seven attempts' time. With less than this many left, it claims at once. */
    private static final int ATTEMPTS_TO_SPARE = 16;

    /** A turn is a read, two writes, and the asking. Each is about as long as a round of claims. */
    private static final long ROUNDS_PER_TURN = 4;

    /** The most that is assumed of an attempt's length, until there have been two. */
    private static final long FIRST_PACE_NS = 8 * MS;

    private static final long MIN_LIFE_MS = 50;
    private static final long MAX_LIFE_MS = Limit.CLAIM_MS.max();

    private final ProgramLoop loop;
    private final Dispatcher dispatcher;
    private final ShardSelector selector;
    private final ForwardingCache forwarding;
    private final Set<Contender> waiting = new LinkedHashSet<>();
    private long lastNumber;

    public Contention(ProgramLoop loop, Dispatcher dispatcher, ShardSelector selector, ForwardingCache forwarding) {
        this.selector = selector;
        this.loop = loop;
        lastNumber = loop.numbersFrom();
        this.dispatcher = dispatcher;
        this.forwarding = forwarding;
    }

    public void end(CallFailure why) {
        for (Contender contender : List.copyOf(waiting)) contender.stopWaiting(why);
    }

    /** One transaction, from its first conflict on. It can be made on any thread, and is then the loop's. */
    public final class Contender {
        /** It moves later while the transaction waits for a message. */
        private final LongSupplier deadlineNs;

        /** The objects and named roots that its attempts have used, and whether any wrote it. A body may go another way each time. */
        private final Map<Long, ClaimedUse> objects = new LinkedHashMap<>();
        /** The shards that may hold its claim. */
        private Set<Integer> claimedAt = Set.of();

        private long number;
        /** It is kept through all attempts, so one that loses in its turn does not go to the back. */
        private long timestamp;

        private int conflicts;
        private long attemptNs;
        /** The shorter of the last two attempts. One slow attempt may have met an election, but two show the pace. */
        private long paceNs;

        private long quickestRoundNs = Long.MAX_VALUE;
        private String conflict = "";
        private @Nullable Caller<Void> caller;
        private @Nullable Round round;

        public Contender(LongSupplier deadlineNs) {
            this.deadlineNs = deadlineNs;
        }

        /**
         * Answers when the next attempt should begin, or fails if it is too late for one.
         *
         * @param lost what the attempt wanted, if it came as far as a commit
         */
        public void awaitTurn(@Nullable ChangeSet lost, long tookNs, String why, Caller<Void> next) {
            paceNs = Math.max(MS / 8, Math.min(tookNs, ++conflicts == 1 ? FIRST_PACE_NS : attemptNs));
            attemptNs = tookNs;
            conflict = why;
            caller = next;
            waiting.add(this);
            if (lost != null) {
                lost.writes().forEach(this::note);
                lost.reads().forEach(this::note);
            }
            boolean isPressed = deadlineNs.getAsLong() - loop.now() < ATTEMPTS_TO_SPARE * tookNs;
            boolean claims = (conflicts >= CONFLICTS_BEFORE_CLAIMING || isPressed || hasTurn()) && !objects.isEmpty();
            long waitNs = claims ? 0 : loop.random().nextLong(2 * paceNs);
            if (!hasTimeAfter(waitNs)) stopWaiting(outOfTime());
            else if (claims) new Round(true).send();
            else loop.after(waitNs, () -> stopWaiting(null));
        }

        /** A commit that begins at the last moment would turn a plain refusal into an unknown outcome. */
        boolean hasTimeAfter(long waitNs) {
            return waitNs + 2 * Math.max(MS, paceNs) < deadlineNs.getAsLong() - loop.now();
        }

        CallFailure outOfTime() {
            return CallFailure.refused(
                    "the transaction has no time left for another attempt, after " + conflicts + ": " + conflict);
        }

        private void note(Access access) {
            if (access.isOnChannel() || access instanceof Access.ExpectType) return;
            long claimed = access.claimed();
            if (objects.size() < Limit.CLAIMED_OBJECTS.max() || objects.containsKey(claimed))
                objects.merge(claimed, access.use(), ClaimedUse::and);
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
            dispatcher.submit(ClaimRequest.withdrawal(shard, number), loop.now() + MAX_LIFE_MS * MS);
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
                Map<Integer, Map<Long, ClaimedUse>> byShard = new TreeMap<>();
                objects.forEach((object, use) -> {
                    boolean isRoot = Refs.isName(object);
                    long location = isRoot ? object : forwarding.locationOf(object);
                    int at = isRoot ? selector.choose(Where.ROOTS) : Refs.shard(location);
                    byShard.computeIfAbsent(at, shard -> new LinkedHashMap<>()).put(location, use);
                });
                for (int shard : claimedAt) if (!byShard.containsKey(shard)) withdrawFrom(shard);
                claimedAt = byShard.keySet();
                unanswered = byShard.size();
                long lifeMs = Math.min(MAX_LIFE_MS, Math.max(MIN_LIFE_MS, 4 * attemptNs / MS));
                byShard.forEach((shard, there) -> {
                    if (round == this)
                        dispatcher.submit(new PartOfRound(this, shard, there, lifeMs), deadlineNs.getAsLong());
                });
            }

            void answered(long proposed, int turns) {
                if (round != this) return;
                timestamp = Math.max(timestamp, proposed);
                turnsToWait = Math.max(turnsToWait, turns);
                if (--unanswered > 0) return;
                quickestRoundNs = Math.min(quickestRoundNs, loop.now() - startNs);
                // A queue that is too long would bring each of its members to the front with no time left.
                // One round is too few to judge that by: it may have met an election.
                // The turn at the front has begun, and may be all but over.
                long queueNs = isFirst ? 0 : quickestRoundNs * ROUNDS_PER_TURN * (turnsToWait - 1);
                if (turnsToWait == 0) stopWaiting(null);
                else if (!hasTimeAfter(queueNs)) stopWaiting(outOfTime());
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

        private final class PartOfRound extends ClaimRequest {
            private final Round of;

            PartOfRound(Round of, int shard, Map<Long, ClaimedUse> there, long lifeMs) {
                super(shard, number, timestamp, lifeMs, there);
                this.of = of;
            }

            @Override
            protected void onReply(Reader in) {
                of.answered(in.i64(), in.i32());
            }

            @Override
            protected void onFailure(CallFailure failure) {
                of.failed(failure);
            }

            @Override
            protected void onOverdue(String why) {
                onFailure(CallFailure.refused("a shard has not answered the transaction's claim in time"));
            }
        }
    }
}
