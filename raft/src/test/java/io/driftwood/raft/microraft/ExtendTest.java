package io.driftwood.raft.microraft;

import static io.driftwood.raft.microraft.LoneMember.B;
import static io.driftwood.raft.microraft.LoneMember.C;
import static io.driftwood.raft.microraft.LoneMember.D;
import static io.driftwood.raft.microraft.LoneMember.SELF;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.config.Identity;
import io.driftwood.raft.config.Terms;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.raft.message.PreVoteMessage;
import io.driftwood.raft.message.VoteMessage;
import io.driftwood.raft.microraft.LoneMember.Append;
import io.driftwood.raft.microraft.LoneMember.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * {@link Consensus#extend} against the handler that it skips. Two members get the same messages, from leaders that come
 * and go over logs that fork, with old messages repeated late. One never takes the short cut, and they must never differ.
 */
class ExtendTest {
    private static final int SEEDS = Integer.getInteger("seeds", 200);

    @Test
    void theShortCutDoesJustWhatTheHandlerDoes() {
        long extended = 0;
        long handled = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            Run run = new Run(seed);
            for (int step = 0; step < 600; step++) {
                run.step();
                assertEquals(run.view(run.slow), run.view(run.quick), "seed " + seed + ", step " + step);
            }
            extended += run.extended;
            handled += run.handled;
        }
        assertTrue(extended > 100L * SEEDS && handled > 50L * SEEDS, extended + " extended, " + handled + " handled");
    }

    private static final class Run {
        final LoneMember quick = LoneMember.of(SELF, B, C);
        final LoneMember slow = LoneMember.of(SELF, B, C);
        final SplittableRandom random;

        /** The latest leader's log. Entry 1 is at 0. */
        final List<Entry> log = new ArrayList<>(List.of(Entry.configuration(1, List.of(SELF, B, C), List.of())));

        final List<Append> sent = new ArrayList<>();

        /** Some runs go far past MicroRaft's window, and some fill it with entries that are not committed. */
        final int maxEntries;

        final int commitPercent;
        Identity leader = B;
        int term = 2;
        int commitIndex = 1;
        int extended;
        int handled;

        Run(int seed) {
            random = new SplittableRandom(seed);
            maxEntries = seed % 4 == 0 ? 100 : 4;
            commitPercent = seed % 8 == 0 ? 1 : 60;
        }

        void step() {
            int choice = random.nextInt(100);
            if (choice < 3) changeLeader();
            else if (choice < 8) election();
            else if (choice < 10) both(member -> member.consensus.reload());
            else if (choice < 20 && !sent.isEmpty())
                deliver(sent.get(sent.size() - 1 - random.nextInt(Math.min(30, sent.size()))));
            else send(choice < 30);
        }

        private void both(Consumer<LoneMember> event) {
            event.accept(quick);
            event.accept(slow);
        }

        private void changeLeader() {
            term = Math.max(term, Terms.raftTerm(slow.log.term())) + 1;
            leader = random.nextBoolean() ? B : C;
            log.subList(random.nextInt(commitIndex, log.size() + 1), log.size()).clear();
        }

        /** Whether it votes shows whether it has counted the latest append as a sign of life. */
        private void election() {
            long next = slow.log.term() + 1;
            switch (random.nextInt(4)) {
                case 0 -> both(member -> member.consensus.expireLeaderStickiness());
                case 1 -> both(member -> member.consensus.campaign());
                case 2 ->
                    both(member -> member.receive(leader.equals(B) ? C : B, next, new PreVoteMessage(1L << 40, term)));
                default ->
                    both(member ->
                            member.receive(leader.equals(B) ? C : B, next, new VoteMessage(1L << 40, term, true)));
            }
            if (slow.log.term() > term) changeLeader();
        }

        private void send(boolean fromAnywhere) {
            for (int count = random.nextInt(maxEntries); count > 0; count--) {
                List<Identity> learners = random.nextBoolean() ? List.of(D) : List.of();
                log.add(
                        random.nextInt(40) == 0
                                ? Entry.configuration(term, List.of(SELF, B, C), learners)
                                : Entry.command(term));
            }
            if (random.nextInt(100) < commitPercent) commitIndex = random.nextInt(commitIndex, log.size() + 1);
            int previous = (int) Math.min(log.size(), slow.log.lastIndex());
            while (slow.log.termAt(previous) != log.get(previous - 1).term() && random.nextInt(50) > 0) previous--;
            if (fromAnywhere) previous = random.nextInt(Math.max(1, previous - 5), log.size() + 1);
            int end = Math.min(log.size(), previous + random.nextInt(2 * maxEntries));
            sent.add(new Append(
                    leader,
                    term,
                    previous,
                    log.get(previous - 1).term(),
                    commitIndex,
                    List.copyOf(log.subList(previous, end))));
            deliver(sent.getLast());
        }

        private void deliver(Append append) {
            slow.appendThroughHandler(append);
            if (quick.extend(append)) {
                extended++;
            } else {
                handled++;
                quick.appendThroughHandler(append);
            }
        }

        List<Object> view(LoneMember member) {
            RaftLog stored = member.log;
            long digest = 0;
            for (long index = Math.max(1, stored.lastIndex() - 300); index <= stored.lastIndex(); index++)
                digest = 31 * (31 * digest + stored.termAt(index))
                        + stored.tagAt(index)
                        + stored.bytes(index - 1, index);
            Consensus consensus = member.consensus;
            return Arrays.asList(
                    member.said(),
                    stored.term(),
                    stored.lastIndex(),
                    stored.commitIndex(),
                    digest,
                    stored.configuration(),
                    consensus.leader(),
                    consensus.vote(),
                    consensus.isPreCandidate());
        }
    }
}
