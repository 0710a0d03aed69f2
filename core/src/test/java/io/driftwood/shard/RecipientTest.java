package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Routes;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecipientTest {
    private static final int SHARD = 1;

    private final Routes routes = new Routes(_ -> {
        throw new AssertionError("nothing is sent");
    });
    private final Recipient recipient = new Recipient();

    @BeforeEach
    void sendToTheFirstLeader() {
        int[] nodes = {1, 2};
        List<NodeEntry> entries = List.of(new NodeEntry(1, "a:1", "a"), new NodeEntry(2, "b:1", "b"));
        routes.update(
                new ClusterMap(1, 1, entries, nodes, List.of(new ShardEntry(SHARD, nodes, true, 1 << 20)), SHARD));
        routes.redirect(SHARD, 2, 1);
        recipient.sent(routes, SHARD);
    }

    @Test
    void aFrameThatCameTooEarlyForANewLeaderGoesAgain() {
        routes.redirect(SHARD, 3, 2);
        assertGoesAgain();
        routes.redirect(SHARD, 3, 0);
        assertGoesAgain();
    }

    @Test
    void oldNewsIsNoReasonToRepeat() {
        routes.redirect(SHARD, 2, 1);
        routes.redirect(SHARD, 1, 0);
        assertFalse(recipient.hasMissed(routes, SHARD));
    }

    @Test
    void aNodeThatGoesOnRefusingIsLeftToTheTimer() {
        for (int i = 0; i < Recipient.MAX_REPEATS; i++) {
            routes.redirect(SHARD, 2, 0);
            assertGoesAgain();
        }
        routes.redirect(SHARD, 2, 0);
        assertFalse(recipient.hasMissed(routes, SHARD));
        routes.redirect(SHARD, 3, 2);
        assertGoesAgain();
        routes.redirect(SHARD, 3, 0);
        assertGoesAgain();
    }

    private void assertGoesAgain() {
        assertTrue(recipient.hasMissed(routes, SHARD));
        recipient.sent(routes, SHARD);
        assertFalse(recipient.hasMissed(routes, SHARD));
    }
}
