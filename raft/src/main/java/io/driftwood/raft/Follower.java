package io.driftwood.raft;

import io.driftwood.raft.config.Identity;
import io.driftwood.storage.StoredCheckpoint;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An identity's part in Raft, from when another member first calls on it: it follows, votes and stands. */
final class Follower {
    private static final int MAX_HELD = 4096;

    /** An acknowledgement of the log up to an index, or a vote if that is negative, that waits for the disk (R1). */
    private record Held(long position, Identity to, long term, long index) {}

    private final Member member;
    private final RaftContext context;
    private final RaftLog log;
    private final ElectionTimer timer;
    private final ArrayDeque<Held> held = new ArrayDeque<>();
    private final List<LogEntry> entries = new ArrayList<>();
    private Consensus consensus;
    private @Nullable SnapshotReceiver copy;

    private boolean grantedPreVote;

    // Of the latest append.
    private long attempt;
    private boolean answer;

    /** The leader's commit index of one to two heartbeats ago. A lazy member under load never has the latest. */
    private long recentCommitIndex;

    private long sampledCommitIndex;
    private long sampledNs;

    Follower(Member member) {
        this.member = member;
        context = member.context();
        log = member.log();
        timer = new ElectionTimer(member);
        consensus = new Consensus(member.id(), member.identity(), log, null, this::send);
    }

    Consensus consensus() {
        return consensus;
    }

    ElectionTimer timer() {
        return timer;
    }

    boolean isCaughtUp() {
        return timer.leader() != null
                && log.commitIndex() >= Math.max(recentCommitIndex, log.rosterIndex())
                && log.durableIndex() >= log.rosterIndex();
    }

    void receive(RaftHeader header, Reader in) {
        long termBefore = log.term();
        switch (header.signal()) {
            case APPEND -> append(header, in);
            case READ_INDEX -> probe(header, in.i64());
            case INSTALL_SNAPSHOT -> chunk(header, in);
            case PRE_VOTE, PRE_VOTE_REPLY, VOTE, VOTE_REPLY, TIMEOUT_NOW -> ballot(header, in);
            default -> {
                if (header.term() > termBefore) consensus.follow(header.raftTerm());
            }
        }
        if (log.term() > termBefore && consensus.leader() == null) timer.electionBegan();
    }

    private void append(RaftHeader header, Reader in) {
        long previous = in.i64();
        int previousTerm = in.i32();
        long commit = in.i64();
        attempt = in.i64();
        answer = in.bool();
        entries.clear();
        int entryTerm = previousTerm;
        while (in.hasMore()) {
            Entry entry = Entry.read(previous + entries.size() + 1, in);
            if (entry.getTerm() < entryTerm || entries.size() == Progress.MAX_APPEND_ENTRIES)
                throw new MalformedException("an append is out of order or too long");
            entryTerm = entry.getTerm();
            entries.add(entry);
        }
        if (previous < 0 || entryTerm > header.raftTerm()) throw new MalformedException("an append is from nowhere");
        if (header.term() >= log.term()) {
            timer.heard(header.from());
            sample(commit);
        }
        // With a disk that is behind, full or failing, it falls silent. A later heartbeat finds the gap.
        if (entries.isEmpty() || context.storage().hasRoom()) {
            if (!consensus.extend(header, previous, previousTerm, commit, entries))
                consensus.append(header, previous, previousTerm, commit, entries);
            else if (answer) hold(header.from(), header.term(), log.lastIndex());
        }
        entries.clear();
    }

    private void sample(long commit) {
        long ageNs = context.nowNs() - sampledNs;
        boolean stale = sampledCommitIndex == 0 || ageNs > context.settings().electionNs();
        if (!stale && ageNs < context.settings().heartbeatNs()) return;
        recentCommitIndex = stale ? commit : sampledCommitIndex;
        sampledCommitIndex = commit;
        sampledNs = context.nowNs();
    }

    /** R2. The term in memory is never behind the one on disk, so this answer waits for nothing. */
    private void probe(RaftHeader header, long sequence) {
        if (header.term() < log.term()) {
            refuse(header.from(), 0);
            return;
        }
        if (header.term() == log.term()) timer.heard(header.from());
        member.frame(RaftMessageType.READ_INDEX_ACK, header.from(), header.term())
                .i64(sequence);
        context.post().send();
    }

    private void ballot(RaftHeader header, Reader in) {
        RaftMessage message = Ballots.read(member.id(), header, in);
        if (header.signal() == RaftMessageType.TIMEOUT_NOW && !(member.isVoter() && member.isWillingToLead())) return;
        if (timer.doubtsLeader()) consensus.doubtLeader();
        // MicroRaft ignores the term of a refused pre-vote, and two survivors could then refuse each other for ever.
        if (header.signal() == RaftMessageType.PRE_VOTE_REPLY && header.term() > log.term() + 1)
            consensus.follow(header.raftTerm());
        else consensus.handle(message);
        if (header.signal() == RaftMessageType.PRE_VOTE && grantedPreVote) giveWayTo(header.from());
        grantedPreVote = false;
    }

    /** Two pre-votes that cross would both be granted, and the vote then split. So the later voter withdraws. */
    private void giveWayTo(Identity rival) {
        List<Identity> voters = log.roster().voters();
        if (consensus.isCampaigning() && voters.indexOf(rival) < voters.indexOf(member.identity())) consensus.follow(0);
    }

    private void chunk(RaftHeader header, Reader in) {
        long id = in.i64();
        if (header.term() != log.term() || consensus.isLeader()) return;
        timer.heard(header.from());
        if (copy == null || copy.term() != header.term() || copy.id() < id) {
            closeCopy();
            copy = new SnapshotReceiver(member, header, id, this::install);
        }
        if (copy.id() == id) copy.receive(in.i32(), in.bool(), in.bytes());
    }

    private void install(StoredCheckpoint checkpoint) {
        long index = checkpoint.index();
        if (consensus.isLeader() || index <= log.commitIndex()) {
            checkpoint.discard();
            return;
        }
        if (index <= log.lastIndex() && log.termAt(index) == checkpoint.term()) {
            // The entries after it may have been acknowledged, and must stay (R1).
            checkpoint.discard();
            log.commit(index);
        } else {
            member.note("installs a copy of " + checkpoint.bytes() + " bytes, as of entry " + index);
            member.replica().close();
            log.resetTo(checkpoint);
        }
        consensus = new Consensus(member.id(), member.identity(), log, consensus.vote(), this::send);
    }

    /** Takes what MicroRaft wants sent. Its appends are dropped: a {@link Progress} makes better ones. */
    private void send(Identity to, RaftMessage message) {
        long term = Terms.of(Terms.epoch(log.term()), message.getTerm());
        switch (message) {
            case AppendEntriesSuccessResponse accepted -> {
                if (answer) hold(to, term, accepted.getLastLogIndex());
            }
            case AppendEntriesFailureResponse refused -> refuse(to, refused.getExpectedNextIndex() - 1);
            case VoteResponse vote when vote.isGranted() -> hold(to, term, -1);
            case VoteResponse _ -> {
                member.frame(RaftMessageType.VOTE_REPLY, to, term).bool(false);
                context.post().send();
            }
            case PreVoteResponse vote -> {
                member.frame(RaftMessageType.PRE_VOTE_REPLY, to, term).bool(vote.isGranted());
                grantedPreVote = vote.isGranted();
                context.post().send();
            }
            case PreVoteRequest _ -> {
                member.frame(RaftMessageType.PRE_VOTE, to, term)
                        .i64(log.lastIndex())
                        .i32(log.lastTerm());
                context.post().send();
            }
            case VoteRequest request -> {
                member.frame(RaftMessageType.VOTE, to, term)
                        .i64(log.lastIndex())
                        .i32(log.lastTerm())
                        .bool(request.isSticky());
                context.post().send();
            }
            default -> {}
        }
    }

    private void refuse(Identity to, long previous) {
        // Either this log is too short, or it differs somewhere after what is committed.
        long hint = previous > log.lastIndex() ? log.lastIndex() : log.commitIndex();
        member.frame(RaftMessageType.APPEND_REJECTED, to)
                .i64(attempt)
                .i64(previous)
                .i64(hint);
        context.post().send();
    }

    private void hold(Identity to, long term, long index) {
        if (held.size() < MAX_HELD) held.addLast(new Held(log.writtenPosition(), to, term, index));
    }

    private void release() {
        long durable = context.storage().durable();
        while (!held.isEmpty() && held.getFirst().position <= durable) {
            Held reply = held.removeFirst();
            Held next = held.peekFirst();
            if (reply.index < 0) {
                member.frame(RaftMessageType.VOTE_REPLY, reply.to, reply.term).bool(true);
                timer.voted();
            } else if (next != null
                    && next.position <= durable
                    && next.term == reply.term
                    && next.index >= reply.index) {
                continue;
            } else {
                member.frame(RaftMessageType.APPEND_OK, reply.to, reply.term)
                        .i64(reply.index)
                        .bool(member.replica().isReady())
                        .bool(member.isWillingToLead());
            }
            context.post().send();
        }
    }

    /** Says whether another turn is wanted at once. */
    boolean endTurn() {
        release();
        if (copy != null && (copy.term() != log.term() || consensus.isLeader())) closeCopy();
        // It does not stand while its last term or vote is still on its way to the disk: a slow disk would never win.
        if (!consensus.isLeader() && timer.isDue() && member.isVoter() && log.isDurable()) {
            timer.campaigned();
            consensus.campaign();
        }
        return copy != null && copy.advance();
    }

    void closeCopy() {
        if (copy != null) copy.close();
        copy = null;
    }
}
