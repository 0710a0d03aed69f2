package io.driftwood.raft.microraft;

import static io.driftwood.raft.microraft.LoneMember.B;
import static io.driftwood.raft.microraft.LoneMember.C;
import static io.driftwood.raft.microraft.LoneMember.D;
import static io.driftwood.raft.microraft.LoneMember.SELF;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.config.Identity;
import io.driftwood.raft.config.Terms;
import io.driftwood.raft.microraft.LoneMember.Entry;
import io.microraft.impl.RaftNodeImpl;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A leader's own count of who has an entry, against MicroRaft's, through changes of term and of members. */
class CommitTest {
    private static final int SEEDS = Integer.getInteger("seeds", 200);
    private static final List<Identity> OTHERS = List.of(B, C, D, new Identity(5, 55));

    @Test
    void bothCommitJustTheSame() throws ReflectiveOperationException {
        long committed = 0;
        for (int seed = 0; seed < SEEDS; seed++) committed += run(seed);
        assertTrue(committed > 50L * SEEDS, committed + " committed");
    }

    private static long run(int seed) throws ReflectiveOperationException {
        var random = new SplittableRandom(seed);
        LoneMember ours = LoneMember.of(SELF, B, C).leadNextTerm();
        LoneMember theirs = LoneMember.of(SELF, B, C).leadNextTerm();
        RaftNodeImpl raft = microRaftOf(theirs);
        for (int step = 0; step < 600; step++) {
            int choice = random.nextInt(100);
            int term = Terms.raftTerm(ours.log.term());
            long index = Math.max(1, ours.log.lastIndex() - random.nextInt(4));
            if (choice < 2) {
                ours.leadNextTerm();
                theirs.leadNextTerm();
            } else if (choice < 30) {
                Entry entry = choice < 5 ? anyConfiguration(term, random) : Entry.command(term);
                ours.propose(entry);
                theirs.propose(entry);
            } else if (choice < 45) {
                ours.consensus.durable(index);
                var leader = raft.state().leaderState();
                if (index > leader.flushedLogIndex()) {
                    leader.flushedLogIndex(index);
                    raft.tryAdvanceCommitIndex();
                }
            } else {
                Identity from = OTHERS.get(random.nextInt(OTHERS.size()));
                ours.acknowledge(from, index);
                var follower = raft.state().leaderState().getFollowerStateOrNull(new MicroRaftEndpoint(from));
                if (follower != null && index > follower.matchIndex()) {
                    follower.matchIndex(index);
                    raft.tryAdvanceCommitIndex();
                }
            }
            assertEquals(raft.state().commitIndex(), ours.log.commitIndex(), "seed " + seed + ", step " + step);
        }
        return ours.log.commitIndex();
    }

    /** Two to five voters, of whom the leader is one, and perhaps learners. */
    private static Entry anyConfiguration(int term, SplittableRandom random) {
        List<Identity> voters = new ArrayList<>(List.of(SELF, B));
        List<Identity> learners = new ArrayList<>();
        for (Identity other : OTHERS.subList(1, OTHERS.size()))
            (other.equals(C) || random.nextBoolean() ? voters : learners).add(other);
        if (random.nextInt(4) == 0) voters.remove(C);
        return Entry.configuration(term, voters, learners);
    }

    private static RaftNodeImpl microRaftOf(LoneMember member) throws ReflectiveOperationException {
        Field field = Consensus.class.getDeclaredField("raft");
        field.setAccessible(true);
        return (RaftNodeImpl) field.get(member.consensus);
    }
}
