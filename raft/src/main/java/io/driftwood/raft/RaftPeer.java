package io.driftwood.raft;

import io.driftwood.platform.Link;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.raft.message.AppendMessage;
import io.driftwood.raft.message.AppendRejectedMessage;
import io.driftwood.raft.message.MemberSender;
import io.driftwood.raft.message.NoRoomMessage;
import io.driftwood.raft.message.PreVoteMessage;
import io.driftwood.raft.message.PreVoteReplyMessage;
import io.driftwood.raft.message.RaftHeader;
import io.driftwood.raft.message.RaftMessageBody;
import io.driftwood.raft.message.ReadIndexAckMessage;
import io.driftwood.raft.message.ReadIndexMessage;
import io.driftwood.raft.message.TimeoutNowMessage;
import io.driftwood.raft.message.VoteMessage;
import io.driftwood.raft.message.VoteReplyMessage;
import io.driftwood.raft.microraft.Consensus;
import io.driftwood.storage.Storage;
import io.driftwood.wire.Reader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Raft's "rules for all servers": what an identity that has joined does with appends, votes and later terms, whether it
 * follows or leads. {@link Consensus} decides; this gives it the time, and sends its answers.
 */
final class RaftPeer implements Consensus.Output {
    private final MemberContext member;
    private final RaftContext context;
    private final RaftLog log;
    private final MemberSender sender;
    private final ElectionTimer timer;
    private final DurableReplies replies;
    private final Consensus consensus;

    /** The latest that was received. */
    private final AppendMessage append = new AppendMessage();

    private final Reader admitted = new Reader();
    private final ReadIndexMessage readIndex = new ReadIndexMessage();
    private final ReadIndexAckMessage readIndexAck = new ReadIndexAckMessage();

    /** A voter that has asked to lead a term, and whose log was then a prefix of this one's. */
    private record Laggard(Identity voter, long term, long lastIndex, long askedNs) {}

    private @Nullable Laggard laggard;
    private long stoodInTerm;
    private boolean grantedPreVote;
    private boolean leftEntriesOut;
    private long recentCommitIndex;
    private long sampledCommitIndex;
    private long sampledNs;

    RaftPeer(MemberContext member) {
        this.member = member;
        context = member.context();
        log = member.log();
        sender = member.sender();
        timer = new ElectionTimer(member);
        replies = new DurableReplies(member, timer);
        consensus = new Consensus(member.group(), member.identity(), log, this);
    }

    Consensus consensus() {
        return consensus;
    }

    ElectionTimer timer() {
        return timer;
    }

    /** The leader's commit index of one to two heartbeats ago. A lazy follower under load never has the latest. */
    long recentLeaderCommitIndex() {
        return recentCommitIndex;
    }

    /** For a new leader: where another's log probably ends. A right guess saves a rejection's round trip. */
    long likelyLastIndex(Identity other) {
        Laggard known = laggard;
        if (known == null || !known.voter.equals(other) || known.term != log.term()) return log.lastIndex();
        // One that asked long ago, while the last leader lived, has been caught up since.
        return context.nowNs() - known.askedNs < context.settings().electionNs()
                ? Math.clamp(known.lastIndex, log.baseIndex(), log.lastIndex())
                : log.lastIndex();
    }

    void receive(RaftHeader header, Reader in) {
        long termBefore = log.term();
        switch (header.type()) {
            case APPEND -> receiveAppend(header, in);
            case READ_INDEX -> receiveReadIndex(header, readIndex.read(in));
            case PRE_VOTE -> receivePreVote(header, PreVoteMessage.read(in));
            case PRE_VOTE_REPLY -> receivePreVoteReply(header, PreVoteReplyMessage.read(in));
            case VOTE -> receiveBallot(header, VoteMessage.read(in));
            case VOTE_REPLY -> receiveBallot(header, VoteReplyMessage.read(in));
            case TIMEOUT_NOW -> {
                // R11. The leader may have stopped since, and a term that is raised in vain voids the pledges.
                if (member.isVoter() && member.isWillingToLead() && !timer.mayBeHearingBacklog())
                    receiveBallot(header, TimeoutNowMessage.read(in));
            }
            // An answer to a leader that this member is not, or no longer is. Only its term matters.
            default -> {
                if (header.term() > termBefore) consensus.follow(header.raftTerm());
            }
        }
        if (log.term() > termBefore && consensus.leader() == null) timer.electionBegan();
        if (log.term() > termBefore && log.term() == stoodInTerm) timer.stood();
    }

    void disconnected(Link link) {
        Identity leader = timer.leader();
        if (leader != null && context.sender().leadsTo(link, leader.node())) timer.disconnected();
    }

    /** The leader's questions are held up too, so it is answered unasked. Round 0 confirms no read. */
    void arriving(int node) {
        Identity leader = timer.leader();
        if (leader != null && leader.node() == node && timer.excuseSilence()) sender.send(leader, readIndexAck.set(0));
    }

    private void receiveAppend(RaftHeader header, Reader in) {
        append.read(in);
        if (header.term() >= log.term()) {
            timer.heard(header.from());
            sampleCommitIndex(append.commitIndex());
        }
        boolean hasEntries = in.hasMore();
        leftEntriesOut = hasEntries && !admit(in);
        if (!hasEntries || leftEntriesOut) admitted.slice(in, 0);
        // With a disk that is behind or failing, or full for a moment, it falls silent. A later heartbeat finds the
        // gap.
        if (leftEntriesOut && !context.storage().isOutOfRoom()) return;
        // S9. With no room it must still learn what is committed, so as to checkpoint that; and the leader, what it
        // needs.
        consensus.append(header, append, admitted);
        if (leftEntriesOut)
            sender.send(
                    header.from(),
                    new NoRoomMessage(log.commitIndex(), member.applier().checkpointBytes()));
    }

    /** Takes those of an append's entries that the disk has room for, and says whether there are any. Any prefix of them is an append too. */
    private boolean admit(Reader entries) {
        Storage storage = context.storage();
        if (!storage.hasRoom()) return false;
        long bytes = AppendMessage.takePrefix(entries, storage.entryRoomBytes(), admitted);
        return storage.admitsEntry(Math.clamp(bytes, 0, Integer.MAX_VALUE));
    }

    private void sampleCommitIndex(long commitIndex) {
        long ageNs = context.nowNs() - sampledNs;
        boolean stale = sampledCommitIndex == 0 || ageNs > context.settings().electionNs();
        if (!stale && ageNs < context.settings().heartbeatNs()) return;
        recentCommitIndex = stale ? commitIndex : sampledCommitIndex;
        sampledCommitIndex = commitIndex;
        sampledNs = context.nowNs();
    }

    /** R2. The term in memory is never behind the one on disk, so this answer waits for nothing. */
    private void receiveReadIndex(RaftHeader header, ReadIndexMessage request) {
        if (header.term() < log.term()) {
            appendRejected(header.from(), 0);
            return;
        }
        if (header.term() == log.term()) timer.heard(header.from());
        sender.send(header.from(), header.term(), readIndexAck.set(request.sequence()));
    }

    /** Two pre-votes that cross would both be granted, and the vote then split. So the later voter withdraws. */
    private void receivePreVote(RaftHeader header, PreVoteMessage request) {
        grantedPreVote = false;
        receiveBallot(header, request);
        if (!grantedPreVote && request.lastTerm() == log.lastTerm() && request.lastIndex() < log.lastIndex()) {
            laggard = new Laggard(header.from(), header.term(), request.lastIndex(), context.nowNs());
            timer.metLaggard();
        }
        List<Identity> voters = log.configuration().voters();
        boolean isLater = voters.indexOf(header.from()) < voters.indexOf(member.identity());
        if (grantedPreVote && consensus.isPreCandidate() && isLater) {
            consensus.follow(0);
            timer.withdrew();
        }
    }

    /** MicroRaft ignores the term of a refused pre-vote, and two survivors could then refuse each other for ever. */
    private void receivePreVoteReply(RaftHeader header, PreVoteReplyMessage reply) {
        if (timer.doubtsLeader()) consensus.expireLeaderStickiness();
        if (header.term() > log.term() + 1) consensus.follow(header.raftTerm());
        else consensus.handleBallot(header, reply);
    }

    private void receiveBallot(RaftHeader header, RaftMessageBody ballot) {
        boolean opposes = switch (ballot) {
            case PreVoteMessage _ -> header.term() > log.term();
            case VoteMessage _ -> header.term() == log.term();
            case VoteReplyMessage reply -> !reply.granted();
            default -> false;
        };
        if (opposes) timer.opposed();
        if (timer.doubtsLeader()) consensus.expireLeaderStickiness();
        consensus.handleBallot(header, ballot);
    }

    @Override
    public void appendAccepted(Identity leader, long term, long matchIndex) {
        // The leader would take an acknowledgement to mean that it may send a whole window more.
        if (append.wantsAck() && !leftEntriesOut) replies.acknowledge(leader, term, matchIndex);
    }

    @Override
    public void appendRejected(Identity leader, long previousIndex) {
        // Either this log is too short, or it differs somewhere after what is committed.
        long hintIndex = previousIndex > log.lastIndex() ? log.lastIndex() : log.commitIndex();
        sender.send(leader, new AppendRejectedMessage(append.attempt(), previousIndex, hintIndex));
    }

    @Override
    public void appendContradicts(Identity leader) {
        member.setNodeWithOtherPast(leader.node());
    }

    @Override
    public void ballot(Identity to, long term, RaftMessageBody body) {
        if (body instanceof VoteMessage) stoodInTerm = term;
        if (body instanceof PreVoteReplyMessage reply) grantedPreVote = reply.granted();
        if (body instanceof VoteReplyMessage reply && reply.granted()) replies.grantVote(to, term);
        else sender.send(to, term, body);
    }

    void sendDurableReplies() {
        replies.release();
    }
}
