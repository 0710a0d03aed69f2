package io.driftwood.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Link.Role;
import io.driftwood.testing.Slow;
import io.driftwood.wire.Limit;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The directory's refusals name their limits. */
class ClusterLimitsTest {
    @Test
    @Slow
    void programs() {
        try (TestCluster cluster = TestCluster.of(3)) {
            for (int joined = 1; joined <= Limit.PROGRAMS.max(); joined++) {
                cluster.send(cluster.coordinator(), Role.PROGRAM, join(joined));
                if (joined % 500 == 0) cluster.run(300 * TestCluster.MS);
                if (joined % TestCluster.SETTINGS.programsPerToken() == 0) cluster.showToken("after " + joined);
            }
            Reader refusal = cluster.call(cluster.coordinator(), Role.PROGRAM, join(-1), MessageType.JOIN_REFUSED);
            refusal.skip(8);
            assertEquals(Limit.PROGRAMS.reached(), refusal.string());
        }
    }

    @Test
    @Slow
    void aNewCoordinatorKnowsHowManyProgramsATokenHas() {
        try (TestCluster cluster = TestCluster.of(3)) {
            int most = TestCluster.SETTINGS.programsPerToken();
            for (int joined = 1; joined <= most; joined++) {
                cluster.send(cluster.coordinator(), Role.PROGRAM, join(joined));
                if (joined % 500 == 0) cluster.run(300 * TestCluster.MS);
            }
            restartCoordinator(cluster);
            Reader refusal = cluster.call(cluster.coordinator(), Role.PROGRAM, join(-1), MessageType.JOIN_REFUSED);
            refusal.skip(8);
            assertEquals("this token has as many programs as it may: " + most, refusal.string());
            cluster.showToken("another");
            cluster.call(cluster.coordinator(), Role.PROGRAM, join(-2), MessageType.JOINED);
        }
    }

    @Test
    void oneTokenCannotUseUpTheIds() {
        try (TestCluster cluster = TestCluster.of(3)) {
            String coordinator = cluster.coordinator();
            long startMs = cluster.nowMs();
            List<Reader> answers = List.of();
            for (int nonce = 1; nonce <= 2 * Limit.PROGRAMS.max(); nonce++) {
                Writer brief = new Writer().begin(MessageType.JOIN, 0).i64(nonce);
                answers = cluster.send(
                        coordinator, Role.PROGRAM, brief.string("brief").i64(1));
                if (nonce % 500 == 0) cluster.run(100 * TestCluster.MS);
            }
            long allowed = Limit.PROGRAMS.max() + Limit.JOIN_RATE.max() * (cluster.nowMs() - startMs) / 1000;
            cluster.run(1000 * TestCluster.MS);
            assertTrue(ProgramsTest.join(cluster, -1, 0).id() <= allowed + 1);
            Reader refusal = answers.getFirst();
            refusal.skip(11);
            assertEquals(Limit.JOIN_RATE.reached(), refusal.string());
        }
    }

    private static Writer join(long nonce) {
        return new Writer().begin(MessageType.JOIN, 0).i64(nonce).string("test").i64(0);
    }

    private static void restartCoordinator(TestCluster cluster) {
        String coordinator = cluster.coordinator();
        cluster.kill(coordinator);
        cluster.start(coordinator);
        cluster.awaitSettled(3);
    }
}
