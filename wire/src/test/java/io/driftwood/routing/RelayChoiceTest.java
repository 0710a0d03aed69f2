package io.driftwood.routing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.ClusterMap.NodeEntry;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** N1 and N4: where senders enter the first group of 20, to reach its last node. */
class RelayChoiceTest {
    private static final int NOBODY = 0;
    private static final List<NodeEntry> NODES = IntStream.rangeClosed(1, 400)
            .mapToObj(id -> new NodeEntry(id, "n" + id + ":1", "n" + id))
            .toList();

    @Test
    void aNodeGoesBackToItsColumn() {
        var groups = new RelayGroups(NODES, 43, null);
        assertEquals(4, entry(groups, 3));
        assertEquals(3, entry(groups, NOBODY));
    }

    @Test
    void aProgramKeepsItsNewRelayEvenInTheNextMap() {
        var groups = new RelayGroups(NODES, -2, null);
        assertEquals(3, entry(groups, NOBODY));
        int next = entry(groups, 3);
        assertNotEquals(3, next);
        assertEquals(next, entry(groups, NOBODY));
        assertEquals(next, entry(new RelayGroups(NODES, -2, groups), NOBODY));
    }

    @Test
    void programsThatLeaveOneRelayGoSeveralWays() {
        var next = IntStream.range(0, 10)
                .mapToObj(i -> entry(new RelayGroups(NODES, -2 - 20 * i, null), 3))
                .collect(Collectors.toSet());
        assertTrue(next.size() >= 5, next::toString);
    }

    private static int entry(RelayGroups groups, int silent) {
        return groups.entryFor(20, node -> node != silent, node -> node != silent);
    }
}
