package io.driftwood.convert;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.convert.Survey.Copy;
import io.driftwood.convert.Survey.FormerMap;
import io.driftwood.convert.Survey.OfShard;
import io.driftwood.convert.Survey.Position;
import io.driftwood.raft.config.Lineage;
import io.driftwood.wire.ClusterMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A conversion goes on from the latest copy of a shard, and only if that must have every confirmed write. */
class CopyChoiceTest {
    private static final int SHARD = 1;
    private static final List<Integer> VOTERS = List.of(1, 2, 3);

    private final Map<Integer, Survey> surveys = new TreeMap<>();
    private final List<Position> committed = new ArrayList<>();

    private final List<Integer> doubted = new ArrayList<>();
    private final List<Integer> putBack = new ArrayList<>();

    private static Position at(int term, long index) {
        return new Position(0, term, index, Lineage.NONE, VOTERS, List.of());
    }

    private void give(int node, boolean isWhole, Position... recent) {
        var copy = new Copy(
                SHARD,
                isWhole,
                doubted.contains(node),
                List.of(recent),
                new OfShard(
                        true,
                        0,
                        0,
                        new Survey.Extent(0, Map.of()),
                        LooseEnds.of(List.of()),
                        "at " + recent[recent.length - 1].index()));
        var map = new FormerMap(ClusterMap.EMPTY, Map.of(), false, false);
        surveys.put(
                node,
                new Survey(
                        node,
                        new Survey.Age(putBack.contains(node), 0),
                        "n" + node,
                        "test",
                        map,
                        List.of(),
                        List.of(copy)));
        committed.add(recent[0]);
    }

    private int chosen() {
        return CopyChoice.of(SHARD, surveys, committed, List.of(2, 3, 1), 0).node();
    }

    private void assertRefused(String why) {
        String said = String.valueOf(
                assertThrows(ConversionException.class, this::chosen).getMessage());
        assertTrue(said.contains(why), said);
    }

    @Test
    void theLongestLogWinsThoughAnotherKnowsOfMoreCommits() {
        give(1, true, at(1, 5), at(1, 9));
        give(2, true, at(1, 7), at(1, 8));
        assertEquals(1, chosen());
    }

    @Test
    void aLaterTermWinsOverADeposedLeadersLongerLog() {
        give(1, true, at(1, 5), at(1, 20));
        give(2, true, at(1, 5));
        give(3, true, at(1, 5), at(2, 6));
        assertEquals(3, chosen());
    }

    @Test
    void amongEqualsTheNodeThatShouldLeadDoesTheWork() {
        for (int node : VOTERS) give(node, true, at(1, 5));
        assertEquals(2, chosen());
    }

    @Test
    void oneCopyOfThreeIsNotEnough() {
        give(1, true, at(1, 5));
        assertRefused("nodes [2, 3] alone");
    }

    @Test
    void aCopyThatIsBeingRefilledStandsForALostOne() {
        give(1, true, at(1, 5));
        give(2, false, at(1, 5));
        assertRefused("nodes [2, 3] alone");
        give(3, true, at(1, 4));
        assertEquals(2, chosen());
    }

    @Test
    void soDoesADirectoryThatWasPutBackFromACopy() {
        putBack.add(1);
        give(1, true, at(1, 5));
        give(3, true, at(1, 5));
        assertRefused("the data of n1 was put back from a copy");
        give(2, true, at(1, 5), at(1, 9));
        assertEquals(2, chosen());
    }

    @Test
    void anEndThatIsInDoubtCountsOnlyBesideALostCopy() {
        doubted.addAll(List.of(2, 3));
        give(1, true, at(1, 5));
        give(2, true, at(1, 5));
        assertRefused("nodes [2, 3] alone");
        give(3, true, at(1, 5));
        assertEquals(2, chosen());
    }

    @Test
    void oneOfTwoVotersMayHaveGoneOnWithALearner() {
        give(1, true, new Position(0, 1, 5, Lineage.NONE, List.of(1, 2), List.of(4)));
        assertRefused("nodes [2, 4] alone");
    }

    @Test
    void copiesThatAreAllOlderThanAWitnessRemembersAreRefused() {
        for (int node : VOTERS) give(node, true, at(1, 5));
        committed.add(at(1, 6));
        assertRefused("had committed its entry 6");
    }

    @Test
    void aCommittedEntryOnOnlyOneDiskShowsThatAnotherIsOld() {
        give(1, true, at(1, 9));
        give(2, true, at(1, 5));
        give(3, true, at(1, 5));
        assertRefused("from an earlier time");
        give(3, true, at(1, 5), at(1, 9));
        assertEquals(3, chosen());
    }

    @Test
    void aLogThatHasGoneOnWithoutACommittedEntryIsAnotherPast() {
        give(1, true, at(1, 9));
        give(2, true, at(2, 7));
        give(3, true, at(2, 7));
        assertRefused("two pasts");
    }

    @Test
    void soIsOneThatWentThroughAnotherFullRestart() {
        give(1, true, new Position(0, 2, 8, new Lineage(List.of(new Lineage.Recovery(6, 11))), VOTERS, List.of()));
        for (int node = 2; node <= 3; node++)
            give(
                    node,
                    true,
                    new Position(0, 2, 9, new Lineage(List.of(new Lineage.Recovery(6, 22))), VOTERS, List.of()));
        assertRefused("two pasts");
    }

    @Test
    void anOrderToForceItOnMustHaveBeenCarriedOut() {
        for (int node : VOTERS) give(node, true, at(1, 5));
        assertThrows(ConversionException.class, () -> CopyChoice.of(SHARD, surveys, committed, VOTERS, 1));
    }
}
