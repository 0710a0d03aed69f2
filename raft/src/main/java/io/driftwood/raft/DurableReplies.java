package io.driftwood.raft;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.raft.config.Identity;
import io.driftwood.raft.message.AppendOkMessage;
import io.driftwood.raft.message.VoteReplyMessage;
import java.util.ArrayDeque;

/**
 * R1. Acknowledgements and votes, each held until the disk has all that was written before it. Raft syncs and then
 * answers; here the member goes on meanwhile, and one sync releases many answers.
 */
final class DurableReplies {
    /** Beyond this they are dropped, as the network might have done. */
    private static final int MAX_HELD = 4096;

    private static final long VOTE = -1;

    private static final int MAX_SPARE = 16;

    /** There is one for each append, so they are used again. */
    private static final class Held {
        Identity to;
        long position;
        long term;

        /** What is acknowledged, or {@link #VOTE}. */
        long matchIndex;

        Held(Identity to) {
            this.to = to;
        }
    }

    private final MemberContext member;
    private final ElectionTimer timer;
    private final ArrayDeque<Held> held = new ArrayDeque<>();
    private final ArrayDeque<Held> spare = new ArrayDeque<>();
    private final AppendOkMessage appendOk = new AppendOkMessage();

    DurableReplies(MemberContext member, ElectionTimer timer) {
        this.member = member;
        this.timer = timer;
    }

    void acknowledge(Identity leader, long term, long matchIndex) {
        check(matchIndex >= 0 && matchIndex <= member.log().lastIndex(), "R1: only what is in the log is acknowledged");
        hold(leader, term, matchIndex);
    }

    void grantVote(Identity candidate, long term) {
        hold(candidate, term, VOTE);
    }

    private void hold(Identity to, long term, long matchIndex) {
        if (held.size() == MAX_HELD) return;
        Held reply = spare.isEmpty() ? new Held(to) : spare.pop();
        reply.to = to;
        reply.position = member.log().writtenPosition();
        reply.term = term;
        reply.matchIndex = matchIndex;
        held.addLast(reply);
    }

    void release() {
        long durable = member.context().storage().durable();
        while (!held.isEmpty() && held.getFirst().position <= durable) {
            Held reply = held.removeFirst();
            if (reply.matchIndex == VOTE) {
                member.sender().send(reply.to, reply.term, new VoteReplyMessage(true));
                timer.voted(reply.to);
            } else if (!isCoveredByNext(reply, durable)) {
                appendOk.set(
                        reply.matchIndex,
                        member.applier().isFitToVote(),
                        member.isWillingToLead() && member.applier().isReady(),
                        member.stateLimitBytes());
                member.sender().send(reply.to, reply.term, appendOk.losingGround(saysItLosesGround()));
            }
            if (spare.size() < MAX_SPARE) spare.push(reply);
        }
    }

    private boolean saysItLosesGround() {
        return member.applier().isLosingGround(member.isVoter())
                && member.context().protocol().getAsInt() >= AppendOkMessage.BEHIND_SINCE_PROTOCOL;
    }

    private boolean isCoveredByNext(Held reply, long durable) {
        Held next = held.peekFirst();
        return next != null
                && next.position <= durable
                && next.term == reply.term
                && next.matchIndex >= reply.matchIndex;
    }
}
