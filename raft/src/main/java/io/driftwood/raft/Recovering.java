package io.driftwood.raft;

import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.config.Terms;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.raft.message.RaftHeader;
import io.driftwood.raft.message.RecoveryVoteGrantedMessage;
import io.driftwood.raft.message.RecoveryVoteMessage;
import io.driftwood.raft.recovery.OvertakenCopy;
import org.jspecify.annotations.Nullable;

/**
 * The role that every identity begins in (R4). It has a disk's word for its log and nothing more, and no configuration
 * that it knows of names it. So it neither votes in elections nor acknowledges entries, and its log stays as it was found.
 */
final class Recovering implements Role {
    private final MemberContext member;
    private final RaftLog log;

    /** The latest request for a vote that was granted. */
    private @Nullable RaftHeader grant;

    private boolean isContinuedByCandidate;

    Recovering(MemberContext member) {
        this.member = member;
        log = member.log();
    }

    /** Grants one candidate in each term. */
    void vote(RaftHeader header, RecoveryVoteMessage request, OvertakenCopy overtaken) {
        if (header.term() < log.term() || (header.term() == log.term() && !header.equals(grant))) return;
        if (!overtaken.mayVoteFor(header.epoch(), request)) return;
        grant = header;
        isContinuedByCandidate = request.continuesLog();
        log.raiseTerm(header.term());
        log.keepFor(member.identity().incarnation()); // The winner's first entry names this identity.
        // Durable first: the next recovery must find this term, even if the candidate's disk is lost by then.
        RaftContext context = member.context();
        Identity granting = member.identity();
        context.storage()
                .whenDurable(
                        log.writtenPosition(),
                        () -> context.sender()
                                .send(
                                        member.group(),
                                        granting,
                                        header.from(),
                                        header.term(),
                                        new RecoveryVoteGrantedMessage()));
    }

    /**
     * Leaves the log fit for the epoch. The term comes first, so that no disk shows a copy as set aside, and still takes
     * part in the epoch of that copy.
     */
    void enter(int epoch) {
        boolean mayKeep = mayKeepLogIn(epoch);
        GroupPlacement placement = member.placement();
        // Every later attempt at this order needs that candidate too, and so finds the log that this one yields to.
        boolean yieldsToPlaced = log.isWhole()
                && grant != null
                && grant.epoch() == epoch
                && placement != null
                && placement.nodes().contains(grant.from().node());
        log.raiseTerm(Terms.of(epoch, 0));
        if (mayKeep) return;
        member.applier().close();
        log.setAside("it is of epoch " + log.configuration().epoch() + ", and an operator has begun epoch " + epoch);
        if (yieldsToPlaced) log.keepForEpoch(epoch);
    }

    /** What an older epoch committed may not be what the new one went on from, unless its first leader has said so. */
    private boolean mayKeepLogIn(int epoch) {
        boolean isContinued =
                grant != null && isContinuedByCandidate && grant.term() == log.term() && grant.epoch() == epoch;
        return log.isEmpty() || log.configuration().epoch() >= epoch || isContinued;
    }

    @Override
    public @Nullable RaftPeer peer() {
        return null;
    }

    @Override
    public boolean endTurn() {
        return false;
    }

    @Override
    public void stop() {}
}
