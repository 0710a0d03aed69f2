package io.driftwood.raft;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * S10. Each disk in turn is damaged under its running node, while nothing is written. Then the power fails. {@link History}
 * checks that whoever leads afterwards has every acknowledged write.
 */
class ScrubbingTest {
    private static final byte[] VALUE = {1, 2, 3};

    private final Cluster cluster = new Cluster(1, 3, 3, ReplicationSettings.SMALL);

    @ParameterizedTest
    @ValueSource(strings = {"checkpoint-", "log-", "record-"})
    void aChangedByteIsMended(String prefix) {
        damageEachDisk(files -> files.forEach((name, bytes) -> {
            if (name.startsWith(prefix)) bytes[prefix.equals("log-") ? 100 : 30] ^= 1;
        }));
    }

    @Test
    void filesThatWereCutShortAreMended() {
        damageEachDisk(files -> files.replaceAll((_, _) -> new byte[0]));
    }

    @Test
    void anEmptiedDirectoryIsMended() {
        damageEachDisk(Map::clear);
    }

    @Test
    void theStatusSaysSoUntilItIsMended() {
        cluster.run(3000);
        cluster.writing = false;
        TestNode node = cluster.node(2);
        node.diskDelayNs = 20_000_000;
        cluster.run(1000);
        node.disk().files().clear();
        cluster.await("notice", () -> problem(node).contains("does not read back"));
        cluster.await("mending", () -> problem(node).isEmpty());
    }

    @Test
    void soundFilesAreNeverTakenForDamaged() {
        assertEquals(
                -1,
                cluster.runUntil(
                        60_000,
                        () -> cluster.nodes.stream()
                                .anyMatch(node -> !problem(node).isEmpty())));
    }

    private static String problem(TestNode node) {
        return requireNonNull(node.status()).problem();
    }

    private void damageEachDisk(Consumer<Map<String, byte[]>> damage) {
        for (TestNode node : cluster.nodes) node.deliver(_ -> node.storage().putRecord("name", VALUE, () -> {}));
        cluster.run(3000);
        cluster.writing = false;
        cluster.run(500);
        for (TestNode node : cluster.nodes) {
            damage.accept(node.disk().files());
            cluster.run(30_000);
            assertTrue(cluster.isSettled() && problem(node).isEmpty(), problem(node));
        }
        for (TestNode node : cluster.nodes) {
            node.restartWith(node.copyOfDisk());
            assertEquals(Map.of(), node.storage().lost());
            assertFalse(node.storage().hasLostItsEnd());
            assertArrayEquals(VALUE, node.storage().record("name"));
        }
        cluster.writing = true;
        cluster.awaitWrite();
    }
}
