package io.driftwood.raft;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.raft.config.Identity;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.handler.AppendEntriesRequestHandler;
import io.microraft.impl.handler.AppendEntriesSuccessResponseHandler;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One member's MicroRaft, which makes Raft's decisions: who gets a vote, who leads, which entries match or give way,
 * and what is committed. What to send and when is decided outside, and so is all that touches a clock, a disk or the
 * state machine (journal/replication-engine.md). It holds no more than the end of the log.
 */
final class Consensus {
    /** MicroRaft forgets committed entries this often. Its snapshots are empty: the {@link RaftLog} has the data. */
    private static final int WINDOW_ENTRIES = 1024;

    private static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

    /** Keeps a member that has no roster yet from taking itself for a group of one. */
    private static final Endpoint NOBODY = new Endpoint(new Identity(0, 0));

    record Endpoint(Identity identity) implements RaftEndpoint {
        @Override
        public Object getId() {
            return identity;
        }
    }

    private final Integer group;
    private final Endpoint self;
    private final RaftLog log;
    private final MicroRaftRuntime harness;
    private final RaftNodeImpl raft;
    private final RaftState state;
    private @Nullable Configuration roster;
    private long rosterVersion;

    /** Starts as a follower, from the log as it stands. Answers and requests for votes go to {@code out}. */
    Consensus(int group, Identity self, RaftLog log, @Nullable Identity vote, BiConsumer<Identity, RaftMessage> out) {
        this.group = group;
        this.self = new Endpoint(self);
        this.log = log;
        harness = new MicroRaftRuntime(log);
        int uncommitted = Math.toIntExact(log.lastIndex() - log.commitIndex());
        raft = (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId(this.group)
                .setRestoredState(restored(vote))
                .setExecutor(harness)
                .setTransport(harness)
                .setStore(harness)
                .setStateMachine(harness)
                .setClock(harness.clock())
                .setRandom(new Random(0))
                .setConfig(RaftConfig.newBuilder()
                        .setCommitCountToTakeSnapshot(WINDOW_ENTRIES)
                        .setMaxPendingLogEntryCount(uncommitted + 2 * WINDOW_ENTRIES)
                        .build())
                .build();
        state = raft.state();
        check(!raft.start().isCompletedExceptionally(), "MicroRaft starts");
        raft.toFollower(state.term()); // It starts a pre-vote by itself, and may not even be a voter.
        harness.connect(out);
        settle();
    }

    private RestoredRaftState restored(@Nullable Identity vote) {
        List<RaftEndpoint> both = List.of(self, NOBODY);
        var members = MODELS.createRaftGroupMembersViewBuilder()
                .setLogIndex(0)
                .setMembers(both)
                .setVotingMembers(both)
                .build();
        long commit = log.commitIndex();
        var snapshot = MODELS.createSnapshotEntryBuilder()
                .setIndex(commit)
                .setTerm(log.termAt(commit))
                .setSnapshotChunks(List.of())
                .setGroupMembersView(members)
                .build();
        List<LogEntry> entries = new ArrayList<>();
        for (long index = commit + 1; index <= log.lastIndex(); index++)
            entries.add(Entry.stored(index, log.termAt(index)));
        return new RestoredRaftState(
                MODELS.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(self)
                        .setVoting(true)
                        .build(),
                members,
                MODELS.createRaftTermPersistentStateBuilder()
                        .setTerm(Terms.raftTerm(log.term()))
                        .setVotedFor(vote == null ? null : new Endpoint(vote))
                        .build(),
                commit == 0 ? null : snapshot,
                entries);
    }

    /** Follows every call into MicroRaft, which logs what is thrown at it and carries on. A node must stop instead. */
    private void settle() {
        harness.rethrow();
        check(raft.getStatus() == RaftNodeStatus.ACTIVE, "MicroRaft is running");
        check(state.log().lastLogOrSnapshotIndex() == log.lastIndex(), "MicroRaft and the log end together");
        log.commit(state.commitIndex());
        if (log.roster() != roster) adopt(log.roster());
    }

    private void adopt(Configuration next) {
        roster = next;
        if (next.voters().isEmpty()) return;
        List<RaftEndpoint> members = endpoints(next.members());
        List<RaftEndpoint> voters = endpoints(next.voters());
        // Set twice, so that MicroRaft has it both as committed and as pending. While a change is pending it commits on
        // a full majority (R1); otherwise two of four would do.
        for (int pass = 0; pass < 2; pass++) {
            if (state.committedGroupMembers() != state.effectiveGroupMembers()) state.commitGroupMembers();
            state.updateGroupMembers(++rosterVersion, members, voters, 0);
        }
        // Made to wait for an answer from the start, it never builds an append: see accepted().
        if (state.leaderState() != null) {
            for (RaftEndpoint other : state.remoteMembers()) {
                FollowerState follower = state.leaderState().getFollowerState(other);
                if (!follower.isRequestBackoffSet()) follower.setRequestBackoff(1, 1);
            }
        }
        check(state.logReplicationQuorumSize() >= Math.max(2, next.majority()), "R1: a majority, and at least two");
    }

    private static List<RaftEndpoint> endpoints(List<Identity> members) {
        return members.stream().<RaftEndpoint>map(Endpoint::new).toList();
    }

    boolean isLeader() {
        return state.role() == RaftRole.LEADER;
    }

    @Nullable
    Identity leader() {
        return state.leader() instanceof Endpoint leader ? leader.identity() : null;
    }

    @Nullable
    Identity vote() {
        return state.votedEndpoint() instanceof Endpoint vote ? vote.identity() : null;
    }

    /** Forgets the leader, or stops being one, and moves up to the term if that is higher. */
    void follow(int term) {
        raft.toFollower(Math.max(term, state.term()));
        settle();
    }

    /** Lifts the rule that a follower with a live leader votes for nobody else, until it next hears from one. */
    void doubtLeader() {
        harness.outwaitLeader();
    }

    /** Whether it has asked for pre-votes, and is not yet a candidate. */
    boolean isCampaigning() {
        return state.preCandidateState() != null;
    }

    void campaign() {
        follow(0);
        raft.preCandidate();
        settle();
    }

    /** Leads the current term, which a level-up has won. */
    void lead() {
        raft.toLeader();
        settle();
    }

    void propose(Entry entry) {
        state.log().appendEntry(entry);
        settle();
    }

    /** The leader's own log is on its disk up to here. MicroRaft would take that for granted after {@code flush}. */
    void durable(long index) {
        LeaderState leader = Objects.requireNonNull(state.leaderState());
        if (index <= leader.flushedLogIndex()) return;
        leader.flushedLogIndex(index);
        raft.tryAdvanceCommitIndex();
        settle();
    }

    /**
     * Takes an append that just carries on from the end of the log, from the known leader of the current term, and
     * otherwise does nothing and says so. Nearly all do, and they leave nothing to decide. For each, MicroRaft's
     * handler would make a kilobyte of garbage, and so most of the JVM's collections (journal/stalls.md).
     */
    boolean extend(RaftHeader header, long previous, int previousTerm, long commit, List<LogEntry> entries) {
        var tail = state.log();
        boolean carriesOn = header.raftTerm() == state.term()
                && state.role() == RaftRole.FOLLOWER
                && header.from().equals(leader())
                && previous == tail.lastLogOrSnapshotIndex()
                && previousTerm == tail.lastLogOrSnapshotTerm()
                && tail.checkAvailableCapacity(entries.size());
        if (!carriesOn) return false;
        raft.leaderHeartbeatReceived();
        for (int i = 0; i < entries.size(); i++) tail.appendEntry(entries.get(i));
        long committed = Math.min(commit, previous + entries.size());
        if (committed > state.commitIndex()) {
            state.commitIndex(committed);
            raft.applyLogEntries();
        }
        settle();
        return true;
    }

    void append(RaftHeader header, long previous, int previousTerm, long commit, List<LogEntry> entries) {
        AppendEntriesRequest request = MODELS.createAppendEntriesRequestBuilder()
                .setGroupId(group)
                .setSender(new Endpoint(header.from()))
                .setTerm(header.raftTerm())
                .setPreviousLogIndex(previous)
                .setPreviousLogTerm(previousTerm)
                .setCommitIndex(commit)
                .setLogEntries(entries)
                .build();
        // Unlike run(), doRun() lets a failure through.
        new AppendEntriesRequestHandler(raft, request) {
            void runOrThrow() {
                doRun();
            }
        }.runOrThrow();
        settle();
    }

    void accepted(RaftHeader header, long index) {
        AppendEntriesSuccessResponse response = MODELS.createAppendEntriesSuccessResponseBuilder()
                .setGroupId(group)
                .setSender(new Endpoint(header.from()))
                .setTerm(header.raftTerm())
                .setLastLogIndex(index)
                // Answers no request of MicroRaft's, so it goes on waiting and builds no appends for us to drop.
                .setFlowControlSequenceNumber(-1)
                .build();
        new AppendEntriesSuccessResponseHandler(raft, response) {
            void runOrThrow() {
                doRun();
            }
        }.runOrThrow();
        settle();
    }

    /** Takes a message of an election. */
    void handle(RaftMessage message) {
        raft.handle(message);
        settle();
    }
}
