package io.driftwood.raft.microraft;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.config.Terms;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.raft.message.AppendMessage;
import io.driftwood.raft.message.RaftHeader;
import io.driftwood.raft.message.RaftMessageBody;
import io.driftwood.storage.Packed;
import io.driftwood.wire.Reader;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.handler.AppendEntriesRequestHandler;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * One member's MicroRaft, which makes Raft's decisions: who gets a vote, who leads, and which entries match or give way.
 * The two steps that come with every entry, extending the log and counting who has it, go round its handlers.
 * What to send and when is decided outside, and so is all that touches a clock, a disk or the
 * state machine (journal/replication-engine.md). It holds no more than the end of the log.
 */
public final class Consensus {
    /** A class in MicroRaft's jar, for whoever loads that ahead of time. */
    public static final Class<?> LIBRARY = RaftNode.class;

    /** MicroRaft forgets committed entries this often. Its snapshots are empty: the {@link RaftLog} has the data. */
    private static final int WINDOW_ENTRIES = 1024;

    private static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

    /** Keeps a member that has no configuration yet from taking itself for a group of one. */
    private static final MicroRaftEndpoint NOBODY = new MicroRaftEndpoint(new Identity(0, 0));

    /** What MicroRaft wants sent. What must wait for the disk (R1) is for the caller to hold back. */
    public interface Output {
        void appendAccepted(Identity leader, long term, long matchIndex);

        void appendRejected(Identity leader, long previousIndex);

        /** The leader's log differs from what is committed here, so the append was neither taken nor answered. */
        void appendContradicts(Identity leader);

        /** A request for a vote or a pre-vote, or an answer to one. */
        void ballot(Identity to, long term, RaftMessageBody body);
    }

    private final Integer group;
    private final MicroRaftEndpoint self;
    private final RaftLog log;
    private final Output output;
    private final List<LogEntry> entries = new ArrayList<>();
    private final AppendMessage.EntrySink collector = this::collect;
    private MicroRaftRuntime runtime;
    private RaftNodeImpl raft;
    private RaftState state;
    private @Nullable Configuration configuration;
    private List<RaftEndpoint> members = List.of();
    private List<RaftEndpoint> voters = List.of();
    private long configurationVersion;
    private long droppedMessages;

    /** Starts as a follower that has not voted, from the log as it stands. */
    public Consensus(int group, Identity self, RaftLog log, Output output) {
        this.group = group;
        this.self = new MicroRaftEndpoint(self);
        this.log = log;
        this.output = output;
        start(null);
    }

    /** Starts again as a follower, after the log has been replaced or committed from outside. The vote is kept. */
    public void reload() {
        start(vote());
    }

    private void start(@Nullable Identity vote) {
        runtime = new MicroRaftRuntime(log);
        configuration = null;
        configurationVersion = 0;
        int uncommitted = Math.toIntExact(log.lastIndex() - log.commitIndex());
        raft = (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId(group)
                .setRestoredState(restored(vote))
                .setExecutor(runtime)
                .setTransport(runtime)
                .setStore(runtime)
                .setStateMachine(runtime)
                .setClock(runtime.clock())
                .setRandom(new Random(0))
                .setConfig(RaftConfig.newBuilder()
                        .setCommitCountToTakeSnapshot(WINDOW_ENTRIES)
                        .setMaxPendingLogEntryCount(uncommitted + 2 * WINDOW_ENTRIES)
                        .build())
                .build();
        state = raft.state();
        check(!raft.start().isCompletedExceptionally(), "MicroRaft starts");
        raft.toFollower(state.term()); // It starts a pre-vote by itself, and may not even be a voter.
        runtime.connect(this::send);
        settle();
    }

    private void send(Identity to, RaftMessage message) {
        long term = Terms.of(Terms.epoch(log.term()), message.getTerm());
        switch (message) {
            case AppendEntriesSuccessResponse accepted -> output.appendAccepted(to, term, accepted.getLastLogIndex());
            case AppendEntriesFailureResponse rejected ->
                output.appendRejected(to, rejected.getExpectedNextIndex() - 1);
            default -> {
                RaftMessageBody ballot = MicroRaftElections.fromMicroRaft(message, log);
                if (ballot != null) output.ballot(to, term, ballot);
                else droppedMessages++;
            }
        }
    }

    /** Its own appends are dropped, since the leader makes better ones. It should build one for each peer and term. */
    long droppedMessages() {
        return droppedMessages;
    }

    private RestoredRaftState restored(@Nullable Identity vote) {
        List<RaftEndpoint> both = List.of(self, NOBODY);
        var view = MODELS.createRaftGroupMembersViewBuilder()
                .setLogIndex(0)
                .setMembers(both)
                .setVotingMembers(both)
                .build();
        long commit = log.commitIndex();
        var snapshot = MODELS.createSnapshotEntryBuilder()
                .setIndex(commit)
                .setTerm(log.termAt(commit))
                .setSnapshotChunks(List.of())
                .setGroupMembersView(view)
                .build();
        List<LogEntry> uncommitted = new ArrayList<>();
        for (long index = commit + 1; index <= log.lastIndex(); index++)
            uncommitted.add(MicroRaftEntry.stored(index, log.termAt(index)));
        return new RestoredRaftState(
                MODELS.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(self)
                        .setVoting(true)
                        .build(),
                view,
                MODELS.createRaftTermPersistentStateBuilder()
                        .setTerm(Terms.raftTerm(log.term()))
                        .setVotedFor(vote == null ? null : new MicroRaftEndpoint(vote))
                        .build(),
                commit == 0 ? null : snapshot,
                uncommitted);
    }

    /** Follows every call into MicroRaft, which logs what is thrown at it and carries on. A node must stop instead. */
    private void settle() {
        runtime.rethrow();
        check(raft.getStatus() == RaftNodeStatus.ACTIVE, "MicroRaft is running");
        check(state.log().lastLogOrSnapshotIndex() == log.lastIndex(), "MicroRaft and the log end together");
        log.commit(state.commitIndex());
        if (log.configuration() != configuration) adopt(log.configuration());
    }

    private void adopt(Configuration next) {
        configuration = next;
        if (next.voters().isEmpty()) return;
        members = endpoints(next.members());
        voters = endpoints(next.voters());
        // Set twice, so that MicroRaft has it both as committed and as pending. While a change is pending it commits on
        // a full majority (R1); otherwise two of four would do.
        for (int pass = 0; pass < 2; pass++) {
            if (state.committedGroupMembers() != state.effectiveGroupMembers()) state.commitGroupMembers();
            state.updateGroupMembers(++configurationVersion, members, voters, 0);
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
        return members.stream().<RaftEndpoint>map(MicroRaftEndpoint::new).toList();
    }

    public boolean isLeader() {
        return state.role() == RaftRole.LEADER;
    }

    @Nullable
    public Identity leader() {
        return state.leader() instanceof MicroRaftEndpoint leader ? leader.identity() : null;
    }

    @Nullable
    Identity vote() {
        return state.votedEndpoint() instanceof MicroRaftEndpoint vote ? vote.identity() : null;
    }

    /** Forgets the leader, or stops being one, and moves up to the term if that is higher. */
    public void follow(int term) {
        raft.toFollower(Math.max(term, state.term()));
        settle();
    }

    /** Lifts the rule that a follower with a live leader votes for nobody else, until it next hears from one. */
    public void expireLeaderStickiness() {
        runtime.outwaitLeader();
    }

    /** Whether it has asked for pre-votes, and is not yet a candidate. */
    public boolean isPreCandidate() {
        return state.preCandidateState() != null;
    }

    public void campaign() {
        follow(0);
        raft.preCandidate();
        settle();
    }

    /** Leads the current term, which a full-restart recovery has won. */
    public void lead() {
        raft.toLeader();
        settle();
    }

    /** Appends an entry of this leader's term, and copies its bytes. */
    public void propose(int tag, Packed entry) {
        check(isLeader(), "only a leader proposes");
        entries.clear();
        collect(log.lastIndex() + 1, state.term(), tag, entry);
        state.log().appendEntries(entries);
        settle();
    }

    /** The leader's own log is on its disk up to here. MicroRaft would take that for granted after {@code flush}. */
    public void durable(long index) {
        LeaderState leader = Objects.requireNonNull(state.leaderState());
        if (index <= leader.flushedLogIndex()) return;
        leader.flushedLogIndex(index);
        advanceCommitIndex();
    }

    /** Takes an append, whose entries are the rest of the frame. */
    public void append(RaftHeader header, AppendMessage append, Reader in) {
        readEntries(header, append, in);
        if (contradictsCommitted(header, append)) output.appendContradicts(header.from());
        else if (!extend(header, append)) handleAppend(header, append);
        entries.clear();
    }

    /** Raft rules this out, so MicroRaft acknowledges all that is committed here without matching it. */
    private boolean contradictsCommitted(RaftHeader header, AppendMessage append) {
        if (header.raftTerm() < state.term()) return false;
        if (log.hasCommittedOtherThan(append.previousIndex(), append.previousTerm())) return true;
        for (int i = 0; i < entries.size() && entries.get(i).getIndex() <= log.commitIndex(); i++) {
            if (log.hasCommittedOtherThan(
                    entries.get(i).getIndex(), entries.get(i).getTerm())) return true;
        }
        return false;
    }

    void readEntries(RaftHeader header, AppendMessage append, Reader in) {
        entries.clear();
        append.readEntries(in, header.raftTerm(), collector);
    }

    private void collect(long index, int term, int tag, Packed entry) {
        entries.add(runtime.spareEntry(state.log()).set(index, term, tag, entry));
    }

    /**
     * Takes an append that just carries on from the end of the log, from the known leader of the current term, and
     * otherwise does nothing and says so. Nearly all do, and they leave nothing to decide. For each, MicroRaft's
     * handler would make a kilobyte of garbage, and so most of the JVM's collections (journal/stalls.md).
     * {@code ExtendTest} holds the two to the same results.
     */
    boolean extend(RaftHeader header, AppendMessage append) {
        var window = state.log();
        boolean carriesOn = header.raftTerm() == state.term()
                && state.role() == RaftRole.FOLLOWER
                && header.from().equals(leader())
                && append.previousIndex() == window.lastLogOrSnapshotIndex()
                && append.previousTerm() == window.lastLogOrSnapshotTerm()
                && window.checkAvailableCapacity(entries.size());
        if (!carriesOn) return false;
        raft.leaderHeartbeatReceived();
        window.appendEntries(entries);
        long committed = Math.min(append.commitIndex(), append.previousIndex() + entries.size());
        if (committed > state.commitIndex()) commit(committed);
        settle();
        output.appendAccepted(header.from(), header.term(), log.lastIndex());
        return true;
    }

    void handleAppend(RaftHeader header, AppendMessage append) {
        AppendEntriesRequest request = MODELS.createAppendEntriesRequestBuilder()
                .setGroupId(group)
                .setSender(new MicroRaftEndpoint(header.from()))
                .setTerm(header.raftTerm())
                .setPreviousLogIndex(append.previousIndex())
                .setPreviousLogTerm(append.previousTerm())
                .setCommitIndex(append.commitIndex())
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

    /**
     * Takes a follower's word, of this leader's term, that it has the log up to here. This is what MicroRaft's handler
     * would do, without the messages that it makes.
     */
    public void accepted(RaftHeader header, long index) {
        FollowerState follower = follower(header.from());
        if (follower == null || header.raftTerm() != state.term() || index <= follower.matchIndex()) return;
        // It answers no request of MicroRaft's, which so goes on waiting, and builds no appends for us to drop.
        follower.responseReceived(-1, runtime.clockMs());
        follower.matchIndex(index);
        follower.nextIndex(index + 1);
        advanceCommitIndex();
    }

    private @Nullable FollowerState follower(Identity identity) {
        LeaderState leader = state.leaderState();
        for (int i = 0; leader != null && i < members.size(); i++) {
            if (members.get(i) instanceof MicroRaftEndpoint member
                    && member.identity().equals(identity)) return leader.getFollowerStateOrNull(member);
        }
        return null;
    }

    /**
     * Raft's rule: the latest entry that a majority has is committed, if it is of this term. MicroRaft's own count makes
     * garbage, which came to a quarter of a node's (journal/java-garbage.md). {@code CommitTest} holds the two to the
     * same results.
     */
    private void advanceCommitIndex() {
        long agreed = state.commitIndex();
        for (int i = 0; i < voters.size(); i++) {
            long index = matchIndex(voters.get(i));
            if (index > agreed && votersWith(index) >= state.logReplicationQuorumSize()) agreed = index;
        }
        if (agreed > state.commitIndex() && log.termAt(agreed) == state.term()) commit(agreed);
        settle();
    }

    private int votersWith(long index) {
        int count = 0;
        for (int i = 0; i < voters.size(); i++) if (matchIndex(voters.get(i)) >= index) count++;
        return count;
    }

    private long matchIndex(RaftEndpoint voter) {
        LeaderState leader = Objects.requireNonNull(state.leaderState());
        return voter.equals(self)
                ? leader.flushedLogIndex()
                : leader.getFollowerState(voter).matchIndex();
    }

    private void commit(long index) {
        state.commitIndex(index);
        raft.applyLogEntries();
    }

    /** Takes a message of an election. */
    public void handleBallot(RaftHeader header, RaftMessageBody ballot) {
        raft.handle(MicroRaftElections.toMicroRaft(group, header, ballot));
        settle();
    }
}
