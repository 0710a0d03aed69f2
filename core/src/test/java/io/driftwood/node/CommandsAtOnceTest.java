package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Link;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.Reader;
import io.driftwood.wire.VersionRange;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.AnswerMessage;
import io.driftwood.wire.message.JoinMessage;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A command is judged as of the map that it changes, whatever else is waiting to change that map. */
class CommandsAtOnceTest {
    private final TestCluster cluster = TestCluster.of(4);

    @AfterEach
    void close() {
        cluster.close();
    }

    /** Returns once it has arrived. The result waits for the answer, and says whether that is a yes. */
    private BooleanSupplier begin(AdminCommand command, String arguments) {
        List<Reader> replies =
                cluster.send(cluster.coordinator(), Link.Role.OPERATOR, TestCluster.question(command, arguments));
        cluster.run(MS);
        return () -> {
            cluster.await("an answer", () -> !replies.isEmpty());
            replies.getFirst().skip(3);
            return AnswerMessage.read(replies.getFirst()).ok();
        };
    }

    private String retireNodeFour() {
        String id = String.valueOf(cluster.node("n4").id());
        assertTrue(cluster.command(AdminCommand.DRAIN, id).ok());
        cluster.awaitSettled(3);
        cluster.run(3000 * MS);
        cluster.kill("n4");
        cluster.run(2000 * MS);
        return id;
    }

    @Test
    void ofTwoDrainsThatWouldLeaveTwoNodesOnlyTheFirstIsAccepted() {
        BooleanSupplier first = begin(AdminCommand.DRAIN, "n3");
        BooleanSupplier second = begin(AdminCommand.DRAIN, "n4");
        assertTrue(first.getAsBoolean());
        assertFalse(second.getAsBoolean());
        assertEquals(
                List.of("n3"),
                cluster.node(cluster.coordinator()).map().nodes().stream()
                        .filter(NodeEntry::draining)
                        .map(NodeEntry::address)
                        .toList());
    }

    @Test
    void aDrainThatHasTakenEffectIsNotRefusedWhenItIsSentAgain() {
        assertTrue(cluster.command(AdminCommand.DRAIN, "n4").ok());
        cluster.awaitSettled(3);
        cluster.kill("n3");
        cluster.run(6000 * MS);
        assertTrue(cluster.command(AdminCommand.DRAIN, "n4").ok());
    }

    @Test
    void aNodeCanBeForgottenAgainByItsId() {
        String id = retireNodeFour();
        assertTrue(cluster.command(AdminCommand.FORGET, id).ok());
        assertTrue(cluster.command(AdminCommand.FORGET, id).ok());
        assertFalse(cluster.command(AdminCommand.FORGET, "5").ok());
    }

    @Test
    void nothingIsSaidToBeDoneToANodeThatIsBeingForgotten() {
        String id = retireNodeFour();
        BooleanSupplier forget = begin(AdminCommand.FORGET, id);
        BooleanSupplier undrain = begin(AdminCommand.UNDRAIN, id);
        BooleanSupplier maintain = begin(AdminCommand.MAINTENANCE, "60000 node " + id);
        assertTrue(forget.getAsBoolean());
        assertFalse(undrain.getAsBoolean());
        assertFalse(maintain.getAsBoolean());
    }

    @Test
    void anUpgradeIsNotFinishedPastAnOlderProgramThatJoinsWhileTheCommandWaits() {
        int inForce = cluster.status().protocol();
        cluster.versions = new VersionRange(inForce, inForce + 1);
        for (int n = 1; n <= 4; n++) {
            cluster.kill("n" + n);
            cluster.start("n" + n);
            cluster.awaitSettled(4);
        }
        BooleanSupplier finish = begin(AdminCommand.FINISH_UPGRADE, "");
        cluster.versions = new VersionRange(inForce, inForce);
        cluster.send(cluster.coordinator(), Link.Role.PROGRAM, new JoinMessage(1, "old", -1, 0).frame(new Writer(), 0));
        assertFalse(finish.getAsBoolean());
        assertEquals(inForce, cluster.status().protocol());
    }
}
