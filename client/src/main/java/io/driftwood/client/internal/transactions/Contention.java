package io.driftwood.client.internal.transactions;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;
import io.driftwood.client.internal.common.Obstacle;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.roots.RootSet;
import io.driftwood.client.internal.routing.ForwardingCache;
import io.driftwood.client.internal.routing.ShardSelector;
import io.driftwood.client.internal.routing.Where;
import io.driftwood.client.internal.rpc.ClaimRequest;
import io.driftwood.client.internal.rpc.Dispatcher;
import io.driftwood.wire.ClaimedUse;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.message.WakeMessage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * X9: what transactions do between a conflict and their next attempt.
 *
 * <ol>
 *   <li>One that loses joins its loop's {@link OwnQueues}, for the objects that it used at the shard which turned it down. From then on
 *       a commit of that loop that would make it lose again is not sent, and joins the queue too.
 *   <li>That shard becomes the home of the loop's commits that write those objects ({@link HotObjects}), wherever they come in the body. A
 *       participant would lock them for two rounds and a delivery, and the home locks nothing.
 *   <li>One that loses in its turn has rivals in other programs, and waits a random time.
 *   <li>But optimism is unfair, since the quick always beat the slow. So one that keeps losing claims its objects at their shards, and
 *       waits for its turn there. So, at once, does one whose loop has lately found a long queue there.
 *       By step 1, each loop has only one claimant for a field.
 *   <li>A shard wakes it as the one before it leaves. If that is lost, it learns of its turn when it renews its claim.
 *   <li>Plain writes that have given way for a while go ahead even so. One that loses in its turn claims firmly, and they wait for that turn too.
 * </ol>
 *
 * Where the one before it in its loop's queue commits in one write, it need not wait for the outcome: see {@link SentCommit}.
 *
 * <p>A turn lapses, here as at a shard, so a body that blocks holds nobody up for long.
 */
public final class Contention {
    /** With fewer, objects would stand idle while their claimants queue for others (journal/contention.md). */
    private static final int CONFLICTS_BEFORE_CLAIMING = 4;

    /**
     * X12. One that puts a new key in a leaf loses as a rule because the leaf has filled or been split, and has no rival to wait for. A queue
     * of such losers would only hold up the writers of other keys, who would join it (journal/busy-ends.md).
     */
    private static final int LOSSES_BEFORE_QUEUEING_TO_INSERT = 32;

    /** Those conflicts and their waits take about seven attempts' time. With less than this many left, it claims at once. */
    private static final int ATTEMPTS_TO_SPARE = 16;

    /** Or once so many attempts' time has gone by. One that has stood in its own program's queue would otherwise wait twice over. */
    private static final int ATTEMPTS_OF_PATIENCE = 3;

    /**
     * A large one queues in its loop for all its objects, since it would lose at each in turn. And it claims only after a loss that its own
     * loop can't have caused. A claim is on classes of keys, so a large one beats most of its neighbours, who would then claim too.
     */
    private static final int MIN_WRITES_OF_LARGE = 16;

    /** A shorter queue is often a passing one, which newcomers that claimed at once would keep standing. */
    private static final int LONG_QUEUE_TURNS = 3;

    /** A turn is a read, two writes, and the asking. Each is about as long as a round of claims. */
    private static final long ROUNDS_PER_TURN = 4;

    /** The most that is assumed of an attempt's length, until there have been two. */
    private static final long FIRST_PACE_NS = 8 * MS;

    private static final long MIN_LIFE_MS = 50;
    private static final long MAX_LIFE_MS = Limit.CLAIM_MS.max();

    static final CallFailure QUEUEING =
            new CallFailure(CallFailure.Kind.CONFLICT, "other transactions were queueing for one of its objects");

    public static final CallFailure RAN_AHEAD =
            new CallFailure(CallFailure.Kind.CONFLICT, "the transaction had run ahead of another's commit");

    private final ProgramLoop loop;
    private final Dispatcher dispatcher;
    private final ShardSelector selector;
    private final ForwardingCache forwarding;
    private final Set<Contender> waiting = new LinkedHashSet<>();

    /** Those who wait for their turns, by the token with which a shard would wake each. */
    private final Map<Long, Contender> byToken = new HashMap<>();

    private long lastNumber;

    /** When a large transaction of this loop last had a claim. */
    private long largeClaimNs;

    private final OwnQueues queues = new OwnQueues();
    private final Following following = new Following();
    private final HotObjects hot = new HotObjects();
    private final HotObjects queuedFor = new HotObjects();

    /** How long the last two contenders' commits took. One that has only queued knows no pace of its own. */
    private final long[] commitNs = new long[2];

    public Contention(ProgramLoop loop, Dispatcher dispatcher, ShardSelector selector, ForwardingCache forwarding) {
        this.selector = selector;
        this.loop = loop;
        lastNumber = loop.numbersFrom();
        largeClaimNs = loop.now();
        this.dispatcher = dispatcher;
        this.forwarding = forwarding;
    }

    public void end(CallFailure why) {
        for (Contender contender : List.copyOf(waiting)) contender.stopWaiting(why);
    }

    /** Step 5. */
    public void woken(int shard, long token) {
        Contender contender = byToken.get(token);
        if (contender != null && contender.round != null) contender.round.woken(shard);
    }

    /** Step 1. Null if the commit may be sent. */
    public @Nullable CallFailure outOfTurn(ChangeSet changes, @Nullable Contender contender) {
        if (contender != null && contender.hasTurn()) return null;
        Access write = contender == null
                ? queues.outOfTurn(changes.writes(), null, false)
                : queues.outOfTurn(changes.writes(), contender.place, contender.followed != null);
        if (write == null) return null;
        Obstacle queue = new Obstacle.OwnQueue(write.claimed());
        lost(changes, queue);
        return QUEUEING.at(queue).blaming(Blame.of(write, changes));
    }

    /** Step 2. */
    void lost(ChangeSet changes, @Nullable Obstacle obstacle) {
        for (Access write : changes.writes())
            if (write.excludesOthers() && isAt(obstacle, write)) hot.lostAt(write.object(), loop.now());
    }

    @Nullable
    Access hottest(List<Access> writes) {
        return hot.hottest(writes, loop.now());
    }

    private boolean isAt(@Nullable Obstacle obstacle, Access access) {
        if (obstacle instanceof Obstacle.OwnQueue queue) return queue.object() == access.claimed();
        return obstacle instanceof Obstacle.AtShard at && at.shard() == shardOf(access.claimed());
    }

    private int shardOf(long claimed) {
        return Refs.isName(claimed) ? selector.choose(Where.ROOTS) : Refs.shard(forwarding.locationOf(claimed));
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

        private boolean isLarge;
        private boolean hasHandedOn;
        private boolean ranInTurn;

        /** Step 6. Never twice running, since the plain writes that have waited must get in too. */
        private boolean isFirm;

        private int conflicts;

        /** On waits and attempts since its first conflict. A wait for a message does not count. */
        private long spentNs;

        private long waitsSinceNs;

        /** The time that it had left at its first conflict. */
        private long firstLeftNs;

        /** Those that a shard has found. The others never left the program. */
        private int losses;

        /** Its loop has lately stood in a long queue for one of its objects, so attempts out of turn would be wasted. */
        private boolean expectsQueue;

        private long attemptNs;
        /** The shorter of the last two attempts. One slow attempt may have met an election, but two show the pace. */
        private long paceNs;

        private long quickestRoundNs = Long.MAX_VALUE;
        private String conflict = "";
        private @Nullable Caller<Void> caller;
        private @Nullable Round round;

        private final OwnQueues.Waiter place = new OwnQueues.Waiter();

        // X17: the commit that its attempt follows, whether the next may follow one, and what a follower of its own
        // would go by.
        private @Nullable SentCommit followed;
        private boolean mayFollow = true;
        private @Nullable Readings<?> committing;

        /** It rises whenever the transaction begins or ends a wait or a turn, which voids the timer of the one before. */
        private int phase;

        public Contender(LongSupplier deadlineNs) {
            this.deadlineNs = deadlineNs;
        }

        /**
         * Answers when the next attempt should begin, or fails if it is too late for one.
         *
         * @param lost what the attempt wanted, if it came as far as a commit
         */
        public void awaitTurn(
                @Nullable ChangeSet lost, @Nullable Obstacle obstacle, long tookNs, String why, Caller<Void> next) {
            paceNs = Math.max(MS / 8, Math.min(tookNs, ++conflicts == 1 ? FIRST_PACE_NS : attemptNs));
            if (conflicts > 1) spentNs += tookNs;
            else firstLeftNs = deadlineNs.getAsLong() - loop.now();
            waitsSinceNs = loop.now();
            attemptNs = tookNs;
            conflict = why;
            caller = next;
            isFirm = ranInTurn && !isFirm;
            waiting.add(this);
            isLarge |= lost != null && lost.writes().size() >= MIN_WRITES_OF_LARGE;
            boolean mayBeOwnDoing = isLarge && (conflicts == 1 || loop.now() - largeClaimNs <= tookNs);
            if (!(obstacle instanceof Obstacle.OwnQueue) && followed == null && !mayBeOwnDoing) losses++;
            // Unless it has lost with the one before it, it has foreseen too little, and would again.
            if (followed != null && !followed.isDoomed()) mayFollow = false;
            // A commit that only reads is not logged, and so would not wait for the one before it.
            if (lost == null || lost.onlyReads() || lost.usesChannels()) mayFollow = false;
            followed = null;
            committing = null;
            place.sent = null;
            if (lost != null) {
                Set<Long> passedOver = mustQueueToInsert(obstacle) ? Set.of() : lost.tablesOfNewKeys();
                for (Access write : lost.writes()) if (!passedOver.contains(write.object())) note(write, obstacle);
                for (Access read : lost.reads()) if (!passedOver.contains(read.object())) note(read, obstacle);
                expectsQueue |= !isLarge && queuedFor.hottest(lost.writes(), loop.now()) != null;
            }
            queues.join(place);
            int wait = ++phase;
            // One that has its turn at the shards is ahead of its own program's others, who may be waiting behind it
            // there.
            if (hasTurn() || queues.ahead(place) == null) {
                // After a first loss the winner has gone, and its own program's others will queue behind it.
                beginTurn(obstacle != null && losses < 2 ? 0 : loop.random().nextLong(2 * paceNs));
                return;
            }
            moveUp(wait);
            loop.after(Math.max(0, spareNs()), () -> {
                if (phase == wait) stopWaiting(outOfTime());
            });
        }

        /** Where others do queue for the leaf, as those do who scan it, it would otherwise never have its turn. */
        private boolean mustQueueToInsert(@Nullable Obstacle obstacle) {
            boolean hasSpentAThird = 2 * spentNs > deadlineNs.getAsLong() - loop.now();
            return obstacle instanceof Obstacle.OwnQueue
                    || losses >= LOSSES_BEFORE_QUEUEING_TO_INSERT
                    || hasSpentAThird;
        }

        private void moveUp(int wait) {
            if (phase != wait) return;
            OwnQueues.Waiter ahead = queues.ahead(place);
            if (ahead != null && !beginsToFollow(ahead)) {
                ahead.whenGone(() -> moveUp(wait));
                return;
            }
            spentNs += loop.now() - waitsSinceNs;
            if (ahead == null) beginTurn(0);
            else stopWaiting(hasTimeAfter(0) ? null : outOfTime());
        }

        private boolean beginsToFollow(OwnQueues.Waiter ahead) {
            SentCommit sent = ahead.sent;
            if (sent == null || !mayFollow || !sent.canBeFollowed() || !queues.waitsOnlyFor(place, ahead)) return false;
            if (!following.tryToBegin()) return false;
            sent.isFollowed = true;
            followed = sent;
            return true;
        }

        /** X17: the commit that the attempt which is now to begin follows, if it does. */
        public @Nullable SentCommit followed() {
            return followed;
        }

        /** @param readings of the attempt, or null if no other could use them */
        public void commits(@Nullable Readings<?> readings) {
            committing = readings;
        }

        /** X17. Only guards at one shard are judged in order, and so keep a commit from waiting at a blank that will never be filled. */
        boolean hasRunAhead(boolean takesLocks) {
            return followed != null && !followed.hasCommitted() && (takesLocks || followed.isDoomed());
        }

        /** X17: for a commit of one write that has just left. Null if nobody can follow it. */
        @Nullable
        SentCommit offerToFollowers(ChangeSet changes, long[] blanks, RootSet rootSet) {
            if (committing == null || !changes.readsAllThatItWrites()) return null;
            SentCommit sent = new SentCommit(committing, changes, blanks, rootSet, followed);
            place.sent = sent;
            for (Runnable next : place.takeThoseBehind()) loop.after(0, next);
            return sent;
        }

        void committed(long tookNs) {
            commitNs[0] = commitNs[1];
            commitNs[1] = tookNs;
            following.committed(followed != null);
            leave();
        }

        private void beginTurn(long backOffNs) {
            boolean isPressed = losses > 0 && deadlineNs.getAsLong() - loop.now() < ATTEMPTS_TO_SPARE * attemptNs;
            boolean hasWaited = losses > 0 && spentNs > ATTEMPTS_OF_PATIENCE * attemptNs;
            boolean mustQueue = losses >= CONFLICTS_BEFORE_CLAIMING || isPressed || hasWaited || expectsQueue;
            boolean claims = (mustQueue || hasTurn()) && !objects.isEmpty();
            phase++;
            if (!hasTimeAfter(claims ? 0 : backOffNs)) {
                stopWaiting(outOfTime());
            } else if (claims) {
                new Round(true).send();
            } else if (backOffNs == 0) {
                stopWaiting(null);
            } else {
                keepTurn();
                spentNs += backOffNs;
                loop.after(backOffNs, () -> stopWaiting(null));
            }
        }

        /** At least as long as a claim would last. Only its own program waits for it, and a pause stops both alike. */
        private void keepTurn() {
            int turn = ++phase;
            loop.after(Math.max(lifeMs(), MAX_LIFE_MS / 2) * MS, () -> {
                if (phase == turn) leaveQueues();
            });
        }

        private long lifeMs() {
            return Math.min(MAX_LIFE_MS, Math.max(MIN_LIFE_MS, 4 * attemptNs / MS));
        }

        /** Those behind go on in a task of their own, since each of thousands may have run out of time, and wake the next. */
        private void leaveQueues() {
            phase++;
            for (Runnable next : queues.leave(place)) loop.after(0, next);
        }

        /** The transaction has ended, or goes on elsewhere. */
        public void leave() {
            followed = null;
            // Its timers keep it until its deadline.
            committing = null;
            withdraw();
            leaveQueues();
        }

        /** A commit that begins at the last moment would turn a plain refusal into an unknown outcome. */
        boolean hasTimeAfter(long waitNs) {
            return waitNs < spareNs();
        }

        private long spareNs() {
            // Others' commits may have met an election. If that got every contender refused, none would ever correct
            // it.
            long othersNs = Math.min(Math.min(commitNs[0], commitNs[1]), firstLeftNs / 8);
            return deadlineNs.getAsLong() - loop.now() - 2 * Math.max(MS, Math.max(paceNs, othersNs));
        }

        CallFailure outOfTime() {
            return new CallFailure(
                    CallFailure.Kind.OUTRUN,
                    "the transaction has no time left for another attempt, after " + conflicts + ": " + conflict);
        }

        private void note(Access access, @Nullable Obstacle obstacle) {
            if (access.isOnChannel() || access instanceof Access.ExpectType || access instanceof Access.ExpectDelegated)
                return;
            long claimed = access.claimed();
            if (objects.size() == Limit.CLAIMED_OBJECTS.max() && !objects.containsKey(claimed)) return;
            objects.merge(claimed, access.use(), ClaimedUse::and);
            if (isLarge || isAt(obstacle, access)) queues.want(place, access);
        }

        /** An attempt's thread may ask, since this changes only between attempts. */
        boolean queuesFor(long object) {
            return objects.containsKey(object);
        }

        /** Whether the attempt that is running has its turn, and so need not give way to those who wait behind it. */
        boolean hasTurn() {
            return !claimedAt.isEmpty();
        }

        /**
         * Hands its turn on before the outcome is known, but only once. If it loses, it is first again, beside the one that it has woken.
         * That one began earlier and wins, and so would each that it woke later.
         */
        void decisionSent() {
            if (!hasTurn() || hasHandedOn) return;
            hasHandedOn = true;
            withdraw();
        }

        /** Lets the next in each queue go on. If this is lost, the claim lapses. */
        void withdraw() {
            if (isLarge && hasTurn()) largeClaimNs = loop.now();
            for (int shard : claimedAt) withdrawFrom(shard);
            claimedAt = Set.of();
            endRounds();
        }

        private void endRounds() {
            if (round != null) byToken.remove(token());
            round = null;
        }

        private long token() {
            return WakeMessage.forClaim(number).token();
        }

        private void withdrawFrom(int shard) {
            dispatcher.submit(ClaimRequest.withdrawal(shard, number), loop.now() + MAX_LIFE_MS * MS);
        }

        private void stopWaiting(@Nullable CallFailure failure) {
            Caller<Void> next = caller;
            caller = null;
            waiting.remove(this);
            endRounds();
            if (failure != null) leave();
            if (next == null) return;
            if (failure != null) {
                next.failed(failure);
                return;
            }
            keepTurn();
            ranInTurn = hasTurn();
            if (!next.done(null)) leave();
        }

        /** Makes or renews the claim at each of its shards, and learns how far it is from the front. */
        private final class Round {
            private final boolean isFirst;
            private final long startNs = loop.now();
            private int unanswered;
            private int turnsToWait;

            /** The shards that have yet to say that it is first, by their answer or by a wake. */
            private final Set<Integer> behindAt = new HashSet<>();

            /** Their answers to this round may be from before their wakes. */
            private final Set<Integer> wokenBy = new HashSet<>();

            private final long sentTimestamp = timestamp;

            Round(boolean isFirst) {
                this.isFirst = isFirst;
            }

            void send() {
                if (number == 0) number = ++lastNumber;
                if (isLarge) largeClaimNs = loop.now();
                Round last = round;
                round = this;
                Map<Integer, Map<Long, ClaimedUse>> byShard = new TreeMap<>();
                objects.forEach((object, use) -> {
                    long location = Refs.isName(object) ? object : forwarding.locationOf(object);
                    byShard.computeIfAbsent(shardOf(object), shard -> new LinkedHashMap<>())
                            .put(location, use);
                });
                for (int shard : claimedAt) if (!byShard.containsKey(shard)) withdrawFrom(shard);
                claimedAt = byShard.keySet();
                unanswered = byShard.size();
                behindAt.addAll(claimedAt);
                // It is still first wherever it was, unless its timestamp has risen.
                if (last != null && last.sentTimestamp == timestamp) behindAt.retainAll(last.behindAt);
                byToken.put(token(), Contender.this);
                keepTurn();
                byShard.forEach((shard, there) -> {
                    if (round == this)
                        dispatcher.submit(
                                new PartOfRound(this, shard, there, isFirm ? ClaimedUse.FIRM : lifeMs()),
                                deadlineNs.getAsLong());
                });
            }

            void woken(int shard) {
                wokenBy.add(shard);
                firstAt(shard);
            }

            private void firstAt(int shard) {
                behindAt.remove(shard);
                if (behindAt.isEmpty()) stopWaiting(null);
            }

            void answered(int shard, long proposed, int turns) {
                if (round != this) return;
                timestamp = Math.max(timestamp, proposed);
                turnsToWait = Math.max(turnsToWait, turns);
                if (turns == 0) firstAt(shard);
                else if (!wokenBy.contains(shard)) behindAt.add(shard);
                if (--unanswered > 0 || round != this) return;
                quickestRoundNs = Math.min(quickestRoundNs, loop.now() - startNs);
                // A queue that is too long would bring each of its members to the front with no time left.
                // One round is too few to judge that by: it may have met an election.
                // The turn at the front has begun, and may be all but over.
                long queueNs = isFirst ? 0 : quickestRoundNs * ROUNDS_PER_TURN * (turnsToWait - 1);
                if (!hasTimeAfter(queueNs)) stopWaiting(outOfTime());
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
            private final int shard;
            private final Map<Long, ClaimedUse> there;

            PartOfRound(Round of, int shard, Map<Long, ClaimedUse> there, long lifeMs) {
                super(shard, number, timestamp, lifeMs, there);
                this.of = of;
                this.shard = shard;
                this.there = there;
            }

            @Override
            protected void onReply(Reader in) {
                long proposed = in.i64();
                int turns = in.i32();
                if (turns >= LONG_QUEUE_TURNS) for (long object : there.keySet()) queuedFor.lostAt(object, loop.now());
                of.answered(shard, proposed, turns);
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
