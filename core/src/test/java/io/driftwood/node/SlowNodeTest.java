package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.MemberStatus;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowNodeTest {
    private final TestCluster cluster = TestCluster.of(5);

    @AfterEach
    void close() {
        cluster.close();
    }

    /** They run for a fifth of the time, and are never silent for long enough to lose an election. */
    private void throttle(int seconds, String... nodes) {
        for (int round = 0; round < 4 * seconds; round++) {
            for (String node : nodes) cluster.pause(node, 200 * MS);
            cluster.run(250 * MS);
        }
    }

    private boolean leads(String node) {
        return cluster.node(node).members().stream().anyMatch(member -> member.role() == MemberStatus.Role.LEADER);
    }

    private List<Long> terms() {
        return cluster.nodes().stream()
                .flatMap(node -> node.members().stream())
                .map(MemberStatus::term)
                .toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itIsNamedAndLeadsNothingUntilItHasKeptUpForAWhile(boolean isCoordinator) {
        String slow = isCoordinator ? cluster.coordinator() : "n5";
        throttle(25, slow);
        List<String> problems = cluster.status().problems();
        assertEquals(1, problems.size(), problems.toString());
        assertTrue(problems.getFirst().contains("(" + slow + ") is much slower than its peers"), problems.toString());
        assertTrue(problems.getFirst().contains("CPU quota"), problems.toString());
        assertFalse(leads(slow));

        cluster.run(20_000 * MS);
        assertFalse(leads(slow));
        cluster.run(20_000 * MS);
        assertTrue(leads(slow));
        assertEquals(List.of(), cluster.awaitSettled(5).problems());
    }

    @Test
    void whenAllAreSlowNothingMoves() {
        List<Long> before = terms();
        throttle(60, "n1", "n2", "n3", "n4", "n5");
        assertEquals(before, terms());
        assertEquals(List.of(), cluster.status().problems());
    }

    @Test
    void shortSpellsMoveNothing() {
        List<Long> before = terms();
        for (int spell = 0; spell < 10; spell++) {
            throttle(4, "n5");
            cluster.run(6000 * MS);
        }
        assertEquals(before, terms());
    }

    @Test
    void oneThatIsSlowOnlyWhileItLeadsIsTriedLessAndLessOften() {
        int tries = 0;
        for (int second = 0; second < 600; second++) {
            boolean led = leads("n5");
            if (led) throttle(1, "n5");
            else cluster.run(1000 * MS);
            if (!led && leads("n5")) tries++;
        }
        assertEquals(4, tries);
    }
}
