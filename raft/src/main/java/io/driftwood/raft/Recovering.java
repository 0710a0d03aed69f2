package io.driftwood.raft;

import io.driftwood.raft.config.Identity;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.raft.message.RaftHeader;
import io.driftwood.raft.message.RecoveryVoteGrantedMessage;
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

    Recovering(MemberContext member) {
        this.member = member;
        log = member.log();
    }

    /** Grants one candidate in each term. */
    void vote(RaftHeader header) {
        if (header.term() < log.term() || (header.term() == log.term() && !header.equals(grant))) return;
        grant = header;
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
