package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.raft.MemberStatus;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Promise 8: one node of three restarts, long after a fault that the cluster has ridden out. */
class RestartBesideAFaultTest {
    private final TestCluster cluster = TestCluster.of(3);

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void everyGroupIsLedAgainOnceACutLinkIsMended() {
        cluster.cut("n1", "n2");
        restartLater("n3");
        cluster.heal();
        assertAllAreLedSoon();
    }

    @Test
    void andThoughItIsNot() {
        cluster.cut("n1", "n2");
        restartLater("n3");
        assertAllAreLedSoon();
    }

    @Test
    void everyGroupIsLedAgainBesideADeadNode() {
        cluster.kill("n3");
        restartLater("n2");
        assertAllAreLedSoon();
    }

    @Test
    void andThoughTheDataWasMovedToAnotherDisk() {
        cluster.kill("n3");
        cluster.knownCopies.add("n2");
        restartLater("n2");
        assertAllAreLedSoon();
    }

    @Test
    void aCopyDoesNotGoOnByTheWordOfOneNodeThatHasRestartedToo() {
        cluster.kill("n3");
        cluster.knownCopies.add("n2");
        restartLater("n2");
        cluster.kill("n1");
        cluster.start("n1");
        cluster.run(60_000 * MS);
        assertEquals(List.of(), ledGroups());
    }

    private void restartLater(String node) {
        cluster.run(40_000 * MS);
        assertEquals(List.of(0, 1, 2, 3), ledGroups(), "before the restart");
        cluster.kill(node);
        cluster.start(node);
    }

    private void assertAllAreLedSoon() {
        cluster.run(60_000 * MS);
        assertEquals(List.of(0, 1, 2, 3), ledGroups(), "a minute after the restart");
    }

    private List<Integer> ledGroups() {
        return cluster.nodes().stream()
                .flatMap(node -> node.members().stream())
                .filter(member -> member.role() == MemberStatus.Role.LEADER)
                .map(MemberStatus::group)
                .sorted()
                .toList();
    }
}
