package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Link.Role;
import io.driftwood.raft.MemberStatus;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** R4. An order to force a group on stays in the map, but is good only once, even if every disk forgets that it was used. */
class OldOrderTest {
    private final TestCluster cluster = TestCluster.of(3);
    private final Map<String, byte[]> oldDisk = new TreeMap<>();

    /** Every group goes on in epoch 1 on n1 and n2. Then the power fails, and n1 loses its log but not its map. */
    @BeforeEach
    void forceOnAndLoseALog() {
        cluster.kill("n3");
        cluster.kill("n2");
        cluster.files("n2").forEach((name, bytes) -> oldDisk.put(name, bytes.clone()));
        cluster.start("n2");
        forceEveryGroup();
        cluster.kill("n1");
        cluster.kill("n2");
        loseLog("n1");
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void itIsNotUsedAgainFromAnOldDisk() {
        cluster.files("n2").clear();
        cluster.giveFiles("n2", oldDisk);
        assertOnlyANewOrderWillDo();
    }

    @Test
    void norFromANodeThatItDidWithout() {
        loseLog("n2");
        cluster.start("n3");
        assertOnlyANewOrderWillDo();
    }

    private void assertOnlyANewOrderWillDo() {
        cluster.start("n1");
        cluster.start("n2");
        cluster.run(10_000 * MS);
        for (ServerNode node : cluster.nodes()) {
            for (MemberStatus member : node.members())
                assertNotEquals(MemberStatus.Role.LEADER, member.role(), member.toString());
        }
        forceEveryGroup();
        ClusterStatus status = cluster.status();
        assertEquals(2, status.directory().epoch());
        for (MemberStatus member : cluster.node("n1").members()) assertEquals(2, member.epoch(), member.toString());
    }

    private void forceEveryGroup() {
        for (int group = 0; group <= 3; group++) {
            cluster.run(5000 * MS);
            String to = group == 0 ? "n1" : cluster.coordinator();
            TestCluster.Answer answer = cluster.ask(to, Role.OPERATOR, AdminCommand.RECOVER, group + " force");
            assertTrue(answer.ok(), answer.text());
        }
        cluster.run(5000 * MS);
    }

    private void loseLog(String address) {
        cluster.files(address).keySet().removeIf(name -> name.startsWith("log-"));
    }
}
