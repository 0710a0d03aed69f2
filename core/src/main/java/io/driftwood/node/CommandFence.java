package io.driftwood.node;

import io.driftwood.directory.AdminRequest;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.CommandStamp;
import io.driftwood.wire.RootCommand;

/**
 * P2: keeps a copy of a command that was held up on its way from undoing a later command. A stamp is a fencing token. A command that
 * begins after another has ended gets a higher one, or one of a later term, and once it has been admitted the earlier stamp is void.
 * Nothing need be logged, since no stamp outlasts its term.
 *
 * <p>A sender whose stamp was made void on its way is given a turn, or a far one might never be heard. Until it comes back, or the
 * turn has run out, no other command is stamped. A listing is, but does not make that stamp void: its sender waits out the turn.
 */
final class CommandFence {
    private long issued;
    private long admitted;

    /** The stamp whose turn it is, or 0; and when that ends. */
    private long turn;

    private long turnEndsNs;

    /**
     * If not, it has answered with a fresh stamp, which only a sender that is still waiting will use; or it has left the sender to ask again.
     *
     * @param term in which this node leads the group that the command is for
     */
    boolean admits(AdminRequest request, int node, long term, long nowNs) {
        CommandStamp stamp = request.stamp();
        if (stamp == null) return true;
        if (nowNs - turnEndsNs >= 0) turn = 0;
        boolean wasIssued =
                stamp.node() == node && stamp.term() == term && stamp.number() > 0 && stamp.number() <= issued;
        if (wasIssued && (stamp.number() >= admitted || stamp.number() == turn)) {
            if (stamp.number() == turn) turn = 0;
            admitted = Math.max(admitted, stamp.number());
            return true;
        }
        boolean isListing = isListing(request);
        if (turn != 0 && !isListing) return false;
        var fresh = new CommandStamp(node, term, ++issued);
        if (wasIssued && turn == 0) {
            turn = issued;
            turnEndsNs = nowNs + CommandStamp.TURN_NS;
        }
        request.refuse(turn == issued ? fresh.offerWithTurn() : fresh.offer());
        return false;
    }

    private static boolean isListing(AdminRequest request) {
        return request.command() == AdminCommand.ROOTS && request.argument(1).equals(RootCommand.LIST.word());
    }
}
