package io.driftwood.raft;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.testing.KnownBug;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R3. Node 1 leads, and the last node takes node 2's place, while others are dead. */
class LeavingVoterTest {
    private static final int LEAVING = 2;

    /** Returns once the leader has logged the new voter's promotion. */
    private static Cluster promoting(long seed, int members, int... dead) {
        Cluster cluster = new Cluster(seed, members + 1, members, ReplicationSettings.SMALL);
        cluster.run(300);
        for (int node : dead) cluster.isolate(node);
        cluster.place(
                0,
                IntStream.rangeClosed(1, members + 1)
                        .filter(node -> node != LEAVING)
                        .toArray());
        cluster.await("promotion", () -> voters(cluster).contains(members + 1));
        return cluster;
    }

    private static List<Integer> voters(Cluster cluster) {
        return requireNonNull(cluster.node(1).status()).voters();
    }

    private static void assertGoesOnAfterARestart(Cluster cluster, int node, long downMs) {
        cluster.node(node).stop();
        cluster.run(downMs);
        cluster.node(node).start();
        cluster.run(2000);
        cluster.awaitWrite();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4})
    void anyOfThreeCanRestartAtAnyMomentAfterThePromotion(int node) {
        for (int ms = 0; ms < 200; ms += 8) {
            Cluster cluster = promoting(ms, 3, 3);
            cluster.node(4).diskDelayNs = 5_000_000;
            cluster.run(ms);
            assertGoesOnAfterARestart(cluster, node, ms % 16 == 0 ? 1500 : 100);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5, 6})
    void andSoCanAnyOfFive(int node) {
        for (int ms = 0; ms < 200; ms += 8) {
            Cluster cluster = promoting(ms, 5, 3, 4);
            cluster.node(6).diskDelayNs = 5_000_000;
            cluster.run(ms);
            assertGoesOnAfterARestart(cluster, node, ms % 16 == 0 ? 1500 : 100);
        }
    }

    @Test
    void withNoCoordinatorItGoesOnceTheSilentVoterIsOutwaitedAndSoDoesThatOne() {
        Cluster cluster = promoting(1, 3, 3);
        cluster.run(2000);
        cluster.node(1).deliver(replication -> replication.outwaited(List.of(3), false));
        cluster.await("removal", () -> voters(cluster).size() < 4);
        assertEquals(List.of(1, 3, 4), voters(cluster));
        cluster.await("suspension", () -> voters(cluster).equals(List.of(1, 4)));
    }

    @Test
    void itStaysUntilTheSilentVoterAnswers() {
        Cluster cluster = promoting(1, 3, 3);
        cluster.run(5000);
        assertTrue(voters(cluster).contains(LEAVING));
        cluster.cuts.clear();
        cluster.settle();
    }

    /** R9. The order keeps any one zone from having a majority on the way, and a leader can't drop itself. */
    @Test
    void suspendedVotersLeaveInTheGivenOrderThoughTheFirstLeads() {
        Cluster cluster = new Cluster(1, 5, 5, ReplicationSettings.SMALL);
        cluster.run(300);
        cluster.place(new GroupPlacement(List.of(1, 2, 3, 4, 5), 0, 0, List.of(), List.of(1, 5), List.of()));
        Supplier<List<Integer>> voters =
                () -> requireNonNull(cluster.node(2).status()).voters();
        cluster.await("a removal", () -> voters.get().size() < 5);
        assertEquals(List.of(2, 3, 4, 5), voters.get());
        cluster.await("the other", () -> voters.get().equals(List.of(2, 3, 4)));
    }

    @Test
    void oneSilentVoterOfFiveDoesNotKeepIt() {
        Cluster cluster = promoting(1, 5, 3);
        cluster.await("removal", () -> !voters(cluster).contains(LEAVING));
    }

    @ParameterizedTest
    @ValueSource(strings = {"crash", "stop", "hung disk"})
    void ifItFailsMeanwhileTheLeaderGoesOnWithoutIt(String fault) {
        for (int seed = 0; seed < 10; seed++) {
            Cluster cluster = promoting(seed, 3, 3);
            cluster.writing = seed % 2 == 0;
            cluster.run(1000 + 25 * seed);
            long term = cluster.node(1).member().term();
            switch (fault) {
                case "crash" -> cluster.node(LEAVING).crash();
                case "stop" -> cluster.node(LEAVING).stop();
                default -> cluster.node(LEAVING).diskDelayNs = 3_600_000_000_000L;
            }
            cluster.run(2000);
            cluster.writing = true;
            cluster.awaitWrite();
            assertEquals(term, cluster.node(1).member().term());
        }
    }

    @Test
    void itIsNotRemovedOnceAnotherVoterHasSaidFarewell() {
        Cluster cluster = promoting(1, 3);
        cluster.run(30);
        cluster.node(3).crash();
        assertGoesOnAfterARestart(cluster, 4, 1500);
    }

    @Test
    void itStandsInForADeadVoterDuringTheCopy() {
        assertOutlastsADeathDuringTheCopy(false);
    }

    @Test
    void evenIfItHasRestartedSinceTheMoveBegan() {
        assertOutlastsADeathDuringTheCopy(true);
    }

    @Test
    void oneThatWasTakenBackStillLeavesOnceItsReplacementVotes() {
        Cluster cluster = copying();
        assertGoesOnAfterARestart(cluster, LEAVING, 1500);
        cluster.await("return", () -> voters(cluster).size() == 3);
        cluster.cuts.clear();
        cluster.await("move", () -> voters(cluster).equals(List.of(1, 3, 4)));
    }

    @Test
    void oneThatWasDroppedForItsSilenceIsTakenBackToo() {
        Cluster cluster = copying();
        cluster.node(LEAVING).pause(true);
        cluster.run(1000);
        cluster.node(1).deliver(replication -> replication.outwaited(List.of(LEAVING), false));
        cluster.run(1000);
        cluster.node(LEAVING).pause(false);
        cluster.node(1).deliver(replication -> replication.outwaited(List.of(), true));
        cluster.run(5000);
        assertEquals(Set.of(1, LEAVING, 3), Set.copyOf(voters(cluster)));
    }

    private static Cluster copying() {
        Cluster cluster = new Cluster(1, 4, 3, ReplicationSettings.SMALL);
        cluster.isolate(4);
        cluster.place(0, 1, 3, 4);
        cluster.run(300);
        return cluster;
    }

    private static void assertOutlastsADeathDuringTheCopy(boolean restarts) {
        Cluster cluster = copying();
        if (restarts) assertGoesOnAfterARestart(cluster, LEAVING, 1500);
        cluster.node(3).crash();
        cluster.cuts.clear();
        cluster.run(2000);
        cluster.awaitWrite();
    }

    @Test
    @KnownBug("restart-in-a-move-beside-zone")
    void oneVoterCanDieAndAnotherStopWhileItsRemovalIsOnItsWay() {
        Cluster cluster = promoting(1, 3);
        cluster.node(3).diskDelayNs = 5_000_000;
        cluster.node(4).diskDelayNs = 5_000_000;
        cluster.await("removal", () -> !voters(cluster).contains(LEAVING));
        cluster.node(3).crash();
        assertGoesOnAfterARestart(cluster, 4, 1500);
    }
}
