package io.driftwood.raft;

import static org.junit.jupiter.api.Assertions.assertFalse;

import io.driftwood.storage.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** R10 and R11. B stops with A as its sponsor, and A with C. Then A is a member again, while B is still away. */
class OneSponsorTest {
    private static final int A = 1;
    private static final int C = 2;
    private static final int B = 3;
    private static final int D = 4;
    private static final int E = 5;

    @Test
    void aSnapshotDoesNotGoOnWithBothItsSponsorsSponsorAndItsSponsorsSuccessor() {
        Cluster cluster = afterTwoStops(3);
        cluster.node(B).start();
        cluster.await(
                "voucher",
                () -> !cluster.node(C)
                        .member()
                        .vouching()
                        .testimony(null)
                        .vouchers()
                        .isEmpty());
        leaveOut(cluster, B);
        MemoryDisk snapshot = cluster.node(B).copyOfDisk();
        cluster.node(A).start();
        cluster.awaitWrite();
        cluster.run(50);

        leaveOut(cluster, A);
        boolean wentOnWithC = goesOn(cluster);

        leaveOut(cluster, C);
        cluster.node(B).restartWith(snapshot);
        cluster.run(1000);
        cluster.node(A).stop();
        cluster.node(A).start();
        assertOnePast(cluster, wentOnWithC, goesOn(cluster));
    }

    @Test
    void norDoesItInAGroupOfFiveThatTookTheSponsorBackByAnOrdinaryChange() {
        Cluster cluster = afterTwoStops(5);
        cluster.node(A).start();
        cluster.run(1);
        cluster.await("voter", () -> cluster.node(A).member().isVoter());
        cluster.run(50);
        MemoryDisk snapshot = cluster.node(B).copyOfDisk();

        leaveOut(cluster, A, D);
        cluster.run(1500);
        cluster.node(B).start();
        boolean wentOnWithC = goesOn(cluster);

        cluster.node(B).crash();
        leaveOut(cluster, C, E);
        cluster.node(A).stop();
        cluster.node(A).start();
        cluster.node(B).restartWith(snapshot);
        assertOnePast(cluster, wentOnWithC, goesOn(cluster));
    }

    private static Cluster afterTwoStops(int members) {
        Cluster cluster = new Cluster(1, members, members, ReplicationSettings.SMALL);
        cluster.run(300);
        stop(cluster, B, A);
        stop(cluster, A, C);
        return cluster;
    }

    /** All hear the farewell, but only one answer arrives. */
    private static void stop(Cluster cluster, int node, int sponsor) {
        for (int other = 1; other <= cluster.nodes.size(); other++)
            if (other != sponsor) cluster.cuts.add(List.of(other, node));
        cluster.node(node).stop();
        cluster.cuts.clear();
    }

    private static void leaveOut(Cluster cluster, int... nodes) {
        cluster.cuts.clear();
        for (int node : nodes) cluster.isolate(node);
    }

    private static boolean goesOn(Cluster cluster) {
        cluster.run(5000);
        return cluster.leader() != null;
    }

    private static void assertOnePast(Cluster cluster, boolean wentOnWithC, boolean wentOnWithA) {
        assertFalse(wentOnWithC && wentOnWithA, "both sides went on");
        leaveOut(cluster);
        cluster.awaitWrite();
        cluster.settle();
    }
}
