package io.driftwood.raft.microraft;

import static io.driftwood.raft.microraft.LoneMember.B;
import static io.driftwood.raft.microraft.LoneMember.C;
import static io.driftwood.raft.microraft.LoneMember.D;
import static io.driftwood.raft.microraft.LoneMember.SELF;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.config.Identity;
import io.driftwood.raft.message.PreVoteMessage;
import io.driftwood.raft.message.PreVoteReplyMessage;
import io.driftwood.raft.message.TimeoutNowMessage;
import io.driftwood.raft.message.VoteMessage;
import io.driftwood.raft.message.VoteReplyMessage;
import io.driftwood.raft.microraft.LoneMember.Accepted;
import io.driftwood.raft.microraft.LoneMember.Append;
import io.driftwood.raft.microraft.LoneMember.Ballot;
import io.driftwood.raft.microraft.LoneMember.Entry;
import io.driftwood.raft.microraft.LoneMember.Rejected;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each thing that {@link Consensus} relies on in MicroRaft's {@code impl} classes. Run it first with a new release. */
class MicroRaftContractTest {
    private final LoneMember member = LoneMember.of(SELF, B, C);

    private static Append append(
            Identity from, int term, long previousIndex, int previousTerm, long commitIndex, Entry... entries) {
        return new Append(from, term, previousIndex, previousTerm, commitIndex, List.of(entries));
    }

    private boolean grants(Identity candidate, int term, boolean sticky) {
        member.said();
        member.receive(candidate, term, new VoteMessage(member.log.lastIndex(), member.log.lastTerm(), sticky));
        return member.said().stream()
                .anyMatch(said -> said instanceof Ballot ballot && ballot.body().equals(new VoteReplyMessage(true)));
    }

    @Test
    void toFollowerCallsOffThePreVoteThatItStartsWith() {
        assertFalse(member.consensus.isPreCandidate());
        member.receive(B, 2, new PreVoteReplyMessage(true));
        assertEquals(List.of(), member.said());
        assertEquals(1, member.log.term());
    }

    @Test
    void aMemberWithNoConfigurationIsNoGroupOfOneAndFollowsAStranger() {
        LoneMember empty = LoneMember.of();
        empty.consensus.campaign();
        assertFalse(empty.consensus.isLeader());
        empty.said();
        empty.append(append(B, 3, 0, 0, 1, Entry.configuration(1, List.of(B, C), List.of(SELF))));
        assertEquals(List.of(new Accepted(B, 3, 1)), empty.said());
    }

    @Test
    void preCandidateAsksTheVotersAndEntersNoTermUntilTheyAgree() {
        member.consensus.campaign();
        var preVote = new PreVoteMessage(1, 1);
        assertEquals(List.of(new Ballot(B, 2, preVote, 1), new Ballot(C, 2, preVote, 1)), member.said());
        assertTrue(member.consensus.isPreCandidate());
        member.receive(B, 2, new PreVoteReplyMessage(true));
        var vote = new VoteMessage(1, 1, true);
        assertEquals(List.of(new Ballot(B, 2, vote, 2), new Ballot(C, 2, vote, 2)), member.said());
        assertFalse(member.consensus.isPreCandidate() || member.consensus.isLeader());
        member.receive(C, 2, new VoteReplyMessage(true));
        assertTrue(member.consensus.isLeader());
    }

    /** If this fails, the caller's way round it may go. */
    @Test
    void theTermOfARefusedPreVoteIsIgnored() {
        member.consensus.campaign();
        member.receive(B, 9, new PreVoteReplyMessage(false));
        assertEquals(1, member.log.term());
    }

    @Test
    void aTermIsGivenToTheStoreBeforeAVoteIsCastInIt() {
        member.receive(B, 5, new VoteMessage(1, 1, false));
        assertEquals(List.of(new Ballot(B, 5, new VoteReplyMessage(true), 5)), member.said());
    }

    @Test
    void stickinessGoesByOurClockAlone() {
        member.append(append(B, 2, 1, 1, 1));
        assertFalse(grants(C, 3, true));
        member.consensus.expireLeaderStickiness();
        assertTrue(member.extend(append(B, 2, 1, 1, 1)));
        assertFalse(grants(C, 3, true), "leaderHeartbeatReceived makes it sticky again");
        member.consensus.expireLeaderStickiness();
        assertTrue(grants(C, 3, true));
    }

    @Test
    void timeoutNowStartsAnElectionThatOverridesStickiness() {
        member.append(append(B, 2, 1, 1, 1));
        member.said();
        member.receive(B, 2, new TimeoutNowMessage(1, 1));
        assertTrue(member.said().contains(new Ballot(C, 3, new VoteMessage(1, 1, false), 3)));
        member.append(append(B, 4, 1, 1, 1));
        assertTrue(grants(C, 5, false));
    }

    @Test
    void aVoteSurvivesSteppingDownAndARestoredState() {
        assertTrue(grants(B, 2, false));
        member.consensus.follow(0);
        assertFalse(grants(C, 2, false));
        member.consensus.reload();
        assertFalse(grants(C, 2, false));
        assertTrue(grants(B, 2, false));
    }

    @Test
    void restoredEntriesAreUncommittedAndGiveWayToALaterTerm() {
        member.append(append(B, 2, 1, 1, 1, Entry.command(2), Entry.command(2)));
        member.consensus.reload();
        assertEquals(1, member.log.commitIndex());
        member.append(append(C, 3, 1, 1, 1, Entry.command(3)));
        assertEquals(List.of(2L, 3), List.of(member.log.lastIndex(), member.log.lastTerm()));
    }

    @Test
    void itTruncatesOnlyToAppendAndAcknowledgesOnlyWhatTheAppendCovers() {
        member.append(append(B, 2, 1, 1, 1, Entry.command(2), Entry.command(2)));
        member.said();
        member.append(append(C, 3, 2, 2, 3));
        assertEquals(List.of(new Accepted(C, 3, 2)), member.said());
        assertEquals(List.of(3L, 2L), List.of(member.log.lastIndex(), member.log.commitIndex()));
    }

    @Test
    void aRejectionNamesTheEntryThatDidNotMatch() {
        member.append(append(B, 2, 7, 2, 1));
        assertEquals(List.of(new Rejected(B, 7)), member.said());
    }

    @Test
    void toLeaderKeepsTheTermAndAppendsNothing() {
        member.leadNextTerm();
        assertTrue(member.consensus.isLeader());
        assertEquals(List.of(2L, 1L), List.of(member.log.term(), member.log.lastIndex()));
    }

    @Test
    void theLeadersOwnCopyCountsOnlyUpToFlushedLogIndex() {
        member.leadNextTerm().propose(Entry.command(2));
        member.acknowledge(B, 2);
        assertEquals(1, member.log.commitIndex());
        member.consensus.durable(2);
        assertEquals(2, member.log.commitIndex());
    }

    @Test
    void aConfigurationThatIsLeftPendingCommitsOnAFullMajority() {
        for (List<Identity> voters : List.of(List.of(SELF, B), List.of(SELF, B, C, D))) {
            LoneMember leader = new LoneMember(voters, List.of()).leadNextTerm();
            leader.propose(Entry.command(2));
            leader.consensus.durable(2);
            for (Identity follower : voters.subList(1, voters.size() / 2 + 1)) {
                assertEquals(1, leader.log.commitIndex());
                leader.acknowledge(follower, 2);
            }
            assertEquals(2, leader.log.commitIndex());
        }
    }

    @Test
    void updateGroupMembersTakesEffectAtOnceAndCountsNoLearner() {
        member.leadNextTerm().propose(Entry.configuration(2, List.of(SELF, B, C), List.of(D)));
        member.consensus.durable(2);
        member.acknowledge(D, 2);
        assertEquals(1, member.log.commitIndex());
        member.acknowledge(B, 2);
        member.propose(Entry.configuration(2, List.of(SELF, B, C, D), List.of()));
        member.consensus.durable(3);
        member.acknowledge(D, 3);
        assertEquals(2, member.log.commitIndex());
        member.acknowledge(C, 3);
        assertEquals(3, member.log.commitIndex());
    }

    @Test
    void anEarlierTermsEntryIsNotCommittedByCounting() {
        member.append(append(B, 2, 1, 1, 1, Entry.command(2)));
        member.leadNextTerm().propose(Entry.command(3));
        member.consensus.durable(3);
        member.acknowledge(C, 2);
        assertEquals(1, member.log.commitIndex());
        member.acknowledge(C, 3);
        assertEquals(3, member.log.commitIndex());
    }

    /** An append for a follower that is far behind would read entries that its window has dropped. */
    @Test
    void aLeaderInBackoffBuildsNoAppendsAndItsWindowNeverFills() {
        member.leadNextTerm().propose(Entry.configuration(2, List.of(SELF, B, C), List.of(D)));
        long atElection = member.consensus.droppedMessages();
        for (int index = 3; index < 10_000; index++) {
            member.propose(Entry.command(2));
            member.consensus.durable(index);
            member.acknowledge(B, index - 1);
            if (index % 3000 == 0) member.acknowledge(D, index / 2);
        }
        assertEquals(9998, member.log.commitIndex());
        assertEquals(atElection, member.consensus.droppedMessages());
    }

    @Test
    void applyLogEntriesKeepsAFollowersWindowFromFilling() {
        member.append(append(B, 2, 1, 1, 1, Entry.command(2)));
        for (int index = 2; index < 10_000; index++)
            assertTrue(member.extend(append(B, 2, index, 2, index, Entry.command(2))));
    }

    @Test
    void noFailureIsSwallowed() {
        member.failsToSpeak = true;
        assertThrows(AssertionError.class, () -> member.append(append(B, 2, 1, 1, 1)));
        LoneMember voter = LoneMember.of(SELF, B, C);
        voter.failsToSpeak = true;
        assertThrows(AssertionError.class, () -> voter.receive(B, 2, new VoteMessage(1, 1, false)));
    }

    /** The log is changed behind its back, and so refuses, from inside the handler, to replace a committed entry. */
    @Test
    void doRunLetsAFailureOfTheStoreThrough() {
        member.append(append(B, 2, 1, 1, 1));
        Append append = append(B, 2, 1, 1, 1, Entry.command(2));
        member.log.append(2, 2, 0, new byte[0], 0, 0);
        member.log.commit(2);
        assertTrue(String.valueOf(assertThrows(AssertionError.class, () -> member.appendThroughHandler(append))
                        .getMessage())
                .contains("R1"));
    }
}
