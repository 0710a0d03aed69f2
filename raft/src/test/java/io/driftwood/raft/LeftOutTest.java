package io.driftwood.raft;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.config.GroupPlacement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** R8. A group is forced on without two members that are only cut off, and that go on confirming writes. */
class LeftOutTest {
    private static final List<Integer> CUT_OFF = List.of(1, 2);

    @Test
    void theirCopiesOutlastAnyMovesAndRestartsUntilAnOperatorGivesThemUp() {
        for (int seed = 0; seed < Integer.getInteger("seeds", 30); seed++) {
            Cluster cluster = new Cluster(seed, 6, 3, ReplicationSettings.SMALL);
            long confirmed = forceApart(cluster);
            cluster.cuts.clear();
            for (int step = 0; step < 20; step++) {
                disturb(cluster);
                cluster.run(1 + cluster.random.nextInt(cluster.random.nextBoolean() ? 30 : 900));
            }
            cluster.place(cluster.placement.epoch(), 3, 1, 2);
            cluster.run(5000);
            for (int node : CUT_OFF) {
                MemberStatus status = status(cluster, node);
                assertTrue(
                        status.isLeftOut() && status.epoch() == 0 && status.lastIndex() >= confirmed,
                        "seed " + seed + ": " + status);
            }

            cluster.giveUpWhatIsLeftOut();
            cluster.writing = true;
            cluster.settle();
            cluster.awaitWrite();
            for (int node : CUT_OFF) assertEquals(1, status(cluster, node).epoch());
        }
    }

    /** It led, so it may have entries that are nowhere else. But none of those was confirmed. */
    @Test
    void aLoneMemberHasNothingToKeep() {
        Cluster cluster = new Cluster(1, 4, 3, ReplicationSettings.SMALL);
        cluster.run(500);
        int leader = requireNonNull(cluster.leader()).id;
        cluster.isolate(leader);
        List<Integer> rest = new ArrayList<>(List.of(1, 2, 3, 4));
        rest.remove(Integer.valueOf(leader));
        cluster.run(50);
        cluster.forceOn(rest);
        cluster.settle();
        cluster.cuts.clear();
        cluster.run(5000);
        assertFalse(cluster.node(leader).status() != null, () -> "" + status(cluster, leader));
    }

    /** Returns the last entry that the two have confirmed. */
    private static long forceApart(Cluster cluster) {
        cluster.run(500);
        for (int old : CUT_OFF) {
            for (int other = 3; other <= 6; other++)
                cluster.cuts.addAll(List.of(List.of(old, other), List.of(other, old)));
        }
        cluster.run(1500);
        cluster.writing = false;
        cluster.run(200);
        long confirmed =
                Math.min(status(cluster, 1).appliedIndex(), status(cluster, 2).appliedIndex());
        cluster.history.rewindTo(cluster.node(3).durableCount);
        cluster.forceOn(List.of(3, 4, 5));
        cluster.settle();
        return confirmed;
    }

    private static void disturb(Cluster cluster) {
        TestNode node = cluster.node(1 + cluster.random.nextInt(6));
        switch (cluster.random.nextInt(4)) {
            case 0 -> node.restartWith(node.copyOfDisk());
            case 1 -> cluster.nodes.forEach(each -> each.restartWith(each.copyOfDisk()));
            case 2 -> cluster.writing = !cluster.writing;
            default -> {
                List<Integer> nodes = new ArrayList<>(List.of(1, 2, 3, 4, 5, 6));
                Collections.shuffle(nodes, new Random(cluster.random.nextLong()));
                cluster.place(new GroupPlacement(nodes.subList(0, 3), 1, List.of()));
            }
        }
    }

    private static MemberStatus status(Cluster cluster, int node) {
        return requireNonNull(cluster.node(node).status(), "its copy is deleted");
    }
}
