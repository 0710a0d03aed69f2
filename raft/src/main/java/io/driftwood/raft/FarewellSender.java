package io.driftwood.raft;

import io.driftwood.raft.config.Identity;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.raft.message.FarewellAckMessage;
import io.driftwood.raft.message.FarewellMessage;
import io.driftwood.raft.message.Pledge;
import io.driftwood.raft.message.RaftHeader;
import io.driftwood.raft.message.RaftMessageType;
import io.driftwood.raft.message.RaftSender;
import io.driftwood.raft.recovery.Vouching;
import io.driftwood.wire.Reader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** R10. Tells the other voters how a stopping member's identity ended. The first to answer is made its one sponsor, and is named in its pledge (R11). */
final class FarewellSender {
    private final RaftSender sender;
    private final Pledges pledges;
    private final Vouching vouching;
    private final int group;
    private final RaftLog log;
    private final Identity ended;
    private final long term;
    private final LogPosition end;
    private final List<Identity> unanswered;

    /** Those that have said farewell themselves, and so will never answer. */
    private final Set<Identity> stopped;

    private @Nullable Identity sponsor;
    private boolean hasGivenUp;

    /** Ends the member's identity, so that it acknowledges nothing after what it tells of. */
    FarewellSender(Member member, RaftContext context) {
        sender = context.sender();
        pledges = context.pledges();
        vouching = member.vouching();
        group = member.id();
        log = member.log();
        ended = member.identity();
        member.newIncarnation("its node is stopping");
        stopped = new HashSet<>(vouching.ended());
        term = log.term();
        end = log.positionAt(log.lastIndex());
        unanswered = new ArrayList<>(end.configuration().voters());
        // A learner may have been promoted in an entry that has yet to reach it.
        if (!unanswered.remove(ended) && !end.configuration().learners().contains(ended)) unanswered.clear();
        // A farewell would hide that recovery from those that vouch.
        if (vouching.hasVotedSince(end)) unanswered.clear();
        send();
    }

    void send() {
        for (Identity voter : unanswered) sender.send(group, ended, voter, term, messageTo(voter));
        // A learner takes part in a recovery, and so must vouch too. It is not waited for.
        for (Identity learner : end.configuration().learners())
            if (!unanswered.isEmpty() && !learner.equals(ended))
                sender.send(group, ended, learner, term, messageTo(learner));
    }

    private FarewellMessage messageTo(Identity member) {
        return new FarewellMessage(end, member.equals(sponsor));
    }

    void receive(RaftHeader header, Reader body) {
        vouching.heardFrom(header.from().node());
        if (header.type() == RaftMessageType.FAREWELL) stopped.add(header.from());
        else if (header.type() == RaftMessageType.FAREWELL_ACK) answered(header, FarewellAckMessage.read(body));
    }

    private void answered(RaftHeader header, FarewellAckMessage ack) {
        if (header.to() != ended.incarnation() || !unanswered.contains(header.from())) return;
        if (sponsor == null) {
            name(header.from());
        } else if (ack.isFromSponsor() || !sponsor.equals(header.from())) {
            unanswered.remove(header.from());
        }
    }

    private void name(Identity voter) {
        sponsor = voter;
        pledges.make(group, new Pledge(ended, term, end, voter, hasGivenUp));
        send();
    }

    /** With no sponsor yet, it has to guess one. */
    void giveUp() {
        hasGivenUp = true;
        if (sponsor == null && isAnyoneSilent()) name(vouching.lastHeardOf(unanswered));
    }

    /** A voter whose removal is not known to be committed gets no farewell, but a recovery would wait for it. */
    private boolean isAnyoneSilent() {
        boolean isDropping = !end.configuration()
                .voters()
                .containsAll(log.committed().configuration().voters());
        return !stopped.containsAll(unanswered) || (isDropping && !unanswered.isEmpty());
    }

    /** Whether its successor would find all that it has told of, and have a majority with those that know, if any more can be told. */
    boolean isDone() {
        int told = end.configuration().voters().size() - unanswered.size();
        boolean isSponsored = sponsor != null && !unanswered.contains(sponsor);
        return log.isDurable()
                && pledges.areDurable()
                && (hasGivenUp
                        || !isAnyoneSilent()
                        || (isSponsored && told >= end.configuration().majority()));
    }
}
