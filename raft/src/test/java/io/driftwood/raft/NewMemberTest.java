package io.driftwood.raft;

import static java.util.Objects.requireNonNull;

import io.driftwood.raft.config.GroupPlacement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A member that has never had a copy has not lost one. No operator comes to help it. */
class NewMemberTest {
    private static final long HUNG_NS = 3_600_000_000_000L;

    @Test
    void aPowerCutWhileANewcomersDiskHangs() {
        Cluster cluster = groupOfTwo();
        cluster.node(3).diskDelayNs = HUNG_NS;
        cluster.place(0, 1, 2, 3);
        cluster.run(2000);
        cutThePower(cluster);
        cluster.awaitWrite();
        cluster.settle();
    }

    /** The entry that names it is on a disk, and is not known to be committed. */
    @Test
    void aPowerCutJustAfterANewcomerIsNamed() {
        for (int ms = 0; ms < 30; ms++) {
            Cluster cluster = groupOfTwo();
            cluster.writing = false;
            cluster.run(50);
            for (TestNode node : cluster.nodes) node.diskDelayNs = 5_000_000;
            nameTheThird(cluster);
            cluster.run(ms);
            cutThePower(cluster);
            cluster.writing = true;
            cluster.awaitWrite();
        }
    }

    /** Each recovery names the newcomer again, under another identity. */
    @Test
    void powerCutsAtAnyMomentOfTheRecoveriesThatFollow() {
        for (int ms = 0; ms < 150; ms++) {
            Cluster cluster = groupOfTwo();
            nameTheThird(cluster);
            for (int cuts = 0; cuts < 3; cuts++) {
                cutThePower(cluster);
                cluster.node(3).diskDelayNs = 20_000_000;
                cluster.run(ms);
            }
            cluster.awaitWrite();
        }
    }

    @Test
    void aPowerCutBeforeANewEpochHasFilledItsNewMembers() {
        Cluster cluster = new Cluster(1, 4, 2, ReplicationSettings.DEFAULT);
        cluster.writing = false;
        cluster.run(500);
        cluster.node(1).crash();
        List<TestNode> left = cluster.nodes.subList(1, 4);
        for (TestNode node : left) node.diskDelayNs = 20_000_000;
        cluster.place(new GroupPlacement(List.of(2, 3, 4), 1, 2, List.of()));
        cluster.run(500);
        cluster.excuse(1);
        cluster.await(
                "the new epoch", () -> requireNonNull(cluster.node(2).status()).epoch() == 1);
        cluster.run(25);
        left.forEach(TestNode::crash);
        left.forEach(TestNode::start);
        cluster.writing = true;
        cluster.awaitWrite();
    }

    private static Cluster groupOfTwo() {
        Cluster cluster = new Cluster(1, 3, 2, ReplicationSettings.DEFAULT);
        cluster.run(200);
        return cluster;
    }

    private static void nameTheThird(Cluster cluster) {
        cluster.place(0, 1, 2, 3);
        cluster.await(
                "learner",
                () -> requireNonNull(cluster.node(2).status()).members().contains(3));
        cluster.node(3).pause(true);
    }

    private static void cutThePower(Cluster cluster) {
        for (TestNode node : cluster.nodes) {
            node.crash();
            node.diskDelayNs = 0;
        }
        cluster.nodes.forEach(TestNode::start);
    }
}
