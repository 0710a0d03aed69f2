package io.driftwood.node;

import io.driftwood.directory.AdminRequest;
import io.driftwood.wire.CommandStamp;

/**
 * P2: keeps a copy of a command that was held up on its way from undoing a later command. A stamp is a fencing token. A command that
 * begins after another has ended gets a higher one, or one of a later term, and once it has been admitted the earlier stamp is void.
 * Nothing need be logged, since no stamp outlasts its term.
 */
final class CommandFence {
    private long issued;
    private long admitted;

    /**
     * If not, it has answered with a fresh stamp, which only a sender that is still waiting will use.
     *
     * @param term in which this node leads the group that the command is for
     */
    boolean admits(AdminRequest request, int node, long term) {
        CommandStamp stamp = request.stamp();
        if (stamp == null) return true;
        if (stamp.node() == node && stamp.term() == term && stamp.number() >= admitted && stamp.number() <= issued) {
            admitted = stamp.number();
            return true;
        }
        request.refuse(new CommandStamp(node, term, ++issued).offer());
        return false;
    }
}
