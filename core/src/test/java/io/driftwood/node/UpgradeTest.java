package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static io.driftwood.node.TestCluster.SEEDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Link.Role;
import io.driftwood.shard.Shard;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.VersionRange;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.JoinMessage;
import io.driftwood.wire.message.JoinedMessage;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class UpgradeTest {
    private static final int NOW = VersionRange.SPOKEN.oldest();
    private static final VersionRange EARLIER = new VersionRange(NOW, NOW);
    private static final VersionRange LATER = VersionRange.SPOKEN;

    private final TestCluster cluster = TestCluster.of(3, EARLIER);

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void everyNodeCanGoBackUntilTheUpgradeIsFinished() {
        roll(LATER, SEEDS);
        assertTrue(cluster.status().notices().toString().contains("To finish it, run `driftwood finish-upgrade`"));
        assertEquals(List.of(NOW), protocolsOfMembers());
        roll(EARLIER, SEEDS);
        assertEquals(List.of(), cluster.status().notices());
        assertTrue(finish().text().startsWith("Protocol version " + NOW + " is in force"));
    }

    @Test
    void finishingWaitsForEveryNodeAndProgram() {
        Writer join = new JoinMessage(1, "old", -1, 0).frame(new Writer(), 0);
        int program = JoinedMessage.read(cluster.call(cluster.coordinator(), Role.PROGRAM, join, MessageType.JOINED))
                .program();
        roll(LATER, List.of("n1", "n2"));
        assertRefused("Upgrade node 3.");
        roll(LATER, List.of("n3"));
        assertRefused("Upgrade or evict program " + program + ".");
        cluster.command(AdminCommand.EVICT, "" + program);
        cluster.kill("n3");
        cluster.run(10_000 * MS);
        assertRefused("Start or forget node 3.");
        cluster.start("n3");
        cluster.awaitSettled(3);
        awaitFinished();
        assertEquals(List.of(NOW + 1), protocolsOfMembers());
        assertEquals(List.of(), cluster.status().notices());
    }

    @Test
    void andForAViewServerThatIsConnected() {
        roll(LATER, SEEDS);
        cluster.versions = EARLIER;
        cluster.command(AdminCommand.STATUS, "");
        cluster.versions = LATER;
        assertRefused("Upgrade or stop it.");
        cluster.operatorsHangUps++;
        awaitFinished();
    }

    @Test
    void afterwardsTheEarlierBuildRefusesTheDiskAndTheLaterOneGoesOn() {
        roll(LATER, SEEDS);
        awaitFinished();
        cluster.kill("n1");
        cluster.versions = EARLIER;
        assertStops("run the later release", () -> cluster.start("n1"));
        cluster.versions = LATER;
        cluster.start("n1");
        assertEquals(NOW + 1, cluster.awaitSettled(3).protocol());
    }

    @Test
    void aNodeThatGoesBackAsTheUpgradeIsFinishedStops() {
        roll(LATER, SEEDS);
        String victim = cluster.coordinator().equals("n1") ? "n2" : "n1";
        cluster.kill(victim);
        assertTrue(finish().ok());
        cluster.versions = EARLIER;
        cluster.start(victim);
        assertStops("run the later release", () -> cluster.run(10_000 * MS));
        roll(LATER, List.of(victim));
        assertEquals(List.of(NOW + 1), protocolsOfMembers());
    }

    @Test
    void noReleaseCanBeSkipped() {
        cluster.kill("n1");
        cluster.versions = new VersionRange(NOW + 1, NOW + 2);
        assertStops("one release at a time", () -> cluster.start("n1"));
    }

    @Test
    void aSalvageKeepsTheVersionInForce() {
        roll(LATER, SEEDS);
        awaitFinished();
        cluster.destroy("n3");
        cluster.salvageWithout("3");
        assertEquals(NOW + 1, cluster.status().protocol());
    }

    private void roll(VersionRange build, List<String> nodes) {
        cluster.versions = build;
        for (String node : nodes) {
            cluster.kill(node);
            cluster.start(node);
            cluster.awaitSettled(3);
        }
    }

    private TestCluster.Answer finish() {
        return cluster.command(AdminCommand.FINISH_UPGRADE, "");
    }

    private void awaitFinished() {
        cluster.await("the switch", () -> finish().text().startsWith("Protocol version " + (NOW + 1) + " is in force"));
        cluster.run(1000 * MS);
    }

    private void assertRefused(String remedy) {
        TestCluster.Answer answer = finish();
        assertFalse(answer.ok(), answer.text());
        assertTrue(answer.text().contains(remedy), answer.text());
        assertEquals(NOW, cluster.status().protocol());
    }

    private static void assertStops(String remedy, Executable step) {
        String message = String.valueOf(
                assertThrows(IllegalArgumentException.class, step).getMessage());
        assertTrue(message.contains(remedy), message);
    }

    private List<Integer> protocolsOfMembers() {
        return cluster.nodes().stream()
                .flatMap(node -> node.map().shards().stream().map(shard -> node.shard(shard.id())))
                .filter(Objects::nonNull)
                .map(Shard::protocol)
                .distinct()
                .toList();
    }
}
