package io.driftwood.shard;

import io.driftwood.wire.Routes;

/**
 * R7: the node that a frame for a shard's leader was last sent to, and whether the frame is known to have missed. Followers
 * name a new leader before it has committed its first entry, and until then it refuses what it is sent. So a frame that
 * follows a new leader at once often comes too early, and must not then wait for its timer.
 */
final class Recipient {
    /** The frame may be large, and a node that has lost its majority refuses for a long time. */
    static final int MAX_REPEATS = 6;

    private int node;
    private int refusals;
    private int repeats;

    void sent(Routes routes, int shard) {
        if (node != routes.leader(shard)) repeats = 0;
        else if (refusals != routes.refusals(shard)) repeats++;
        node = routes.leader(shard);
        refusals = routes.refusals(shard);
    }

    /** The node serves, so the next frame has all its repeats. */
    void answered() {
        repeats = 0;
    }

    /** Whether to send the frame again now. */
    boolean hasMissed(Routes routes, int shard) {
        return node != routes.leader(shard) || (refusals != routes.refusals(shard) && repeats < MAX_REPEATS);
    }
}
