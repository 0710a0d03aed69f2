package io.driftwood.convert;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.convert.Survey.Content;
import io.driftwood.convert.Survey.Copy;
import io.driftwood.convert.Survey.OfDirectory;
import io.driftwood.convert.Survey.OfShard;
import io.driftwood.convert.Survey.Position;
import io.driftwood.raft.config.Lineage;
import io.driftwood.testing.KnownBug;
import io.driftwood.wire.ClusterMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Shards that share no node may each be sound, and still be from different stops. */
class OneStopTest {
    private static final int LAST_FULL_CYCLE = 8;
    private static final int LAST_BEGUN_CYCLE = 10;

    private final Map<Integer, Copy> directory =
            new TreeMap<>(Map.of(1, directoryAt(50), 2, directoryAt(50), 3, directoryAt(20)));

    private static Position at(int epoch, long index) {
        return new Position(epoch, 1, index, Lineage.NONE, List.of(1, 2, 3), List.of());
    }

    private static Copy copy(int group, Position end, Content content) {
        return new Copy(group, true, false, List.of(end), content);
    }

    private static Copy directoryAt(long index) {
        return copy(
                0,
                at(0, index),
                new OfDirectory(
                        new Survey.FormerMap(ClusterMap.EMPTY, Map.of(), false, false),
                        List.of(),
                        LAST_BEGUN_CYCLE,
                        LAST_FULL_CYCLE));
    }

    private void check(int epoch, long cycle) {
        Copy shard = copy(
                1,
                at(epoch, 7),
                new OfShard(true, cycle, 0, new Survey.Extent(0, Map.of()), LooseEnds.of(List.of()), ""));
        OneStop.check(directory, List.of(at(0, 50)), List.of(shard));
    }

    private void assertRefused(long cycle, String why) {
        String said = String.valueOf(
                assertThrows(ConversionException.class, () -> check(0, cycle)).getMessage());
        assertTrue(said.contains(why), said);
    }

    @Test
    void aShardMustLieBetweenTheLastFullCycleAndTheLastThatBegan() {
        assertDoesNotThrow(() -> check(0, LAST_FULL_CYCLE));
        assertDoesNotThrow(() -> check(0, LAST_BEGUN_CYCLE));
        assertRefused(LAST_FULL_CYCLE - 1, "every shard complete 8");
        assertRefused(LAST_BEGUN_CYCLE + 1, "has begun only 10");
    }

    @Test
    void aNewShardAForcedOneAndAMissingCopyOfTheDirectoryProveNothing() {
        assertDoesNotThrow(() -> check(0, 0));
        assertDoesNotThrow(() -> check(1, LAST_FULL_CYCLE - 1));
        directory.remove(2);
        assertDoesNotThrow(() -> check(0, LAST_BEGUN_CYCLE + 1));
    }

    /** Shard 1 points to this slot of shard 2, which has used ten. */
    private static void checkReference(int slot, int targetsEpoch) {
        LooseEnds none = LooseEnds.of(List.of());
        OneStop.checkReferences(List.of(
                copy(1, at(0, 7), new OfShard(true, 0, 0, new Survey.Extent(1, Map.of(2, slot)), none, "")),
                copy(2, at(targetsEpoch, 7), new OfShard(true, 0, 0, new Survey.Extent(10, Map.of()), none, ""))));
    }

    @Test
    void noShardMayPointPastTheEndOfAnotherUnlessThatWasForced() {
        assertDoesNotThrow(() -> checkReference(9, 0));
        assertDoesNotThrow(() -> checkReference(10, 1));
        String said = String.valueOf(assertThrows(ConversionException.class, () -> checkReference(10, 0))
                .getMessage());
        assertTrue(said.contains("shard 2 has never made"), said);
    }

    /** Shard 1 is at cycle 9, and shard 2 at this one. Each has three nodes of its own, which last wrote at these seconds. */
    private static void checkStops(long cycle, int... seconds) {
        checkStops(shardAt(2, cycle, 0), seconds);
    }

    private static void checkStops(Copy second, int... seconds) {
        List<Copy> shards = List.of(shardAt(1, 9, 0), second);
        var map = new Survey.FormerMap(ClusterMap.EMPTY, Map.of(), false, false);
        List<Survey> surveys = IntStream.range(0, seconds.length)
                .mapToObj(node -> new Survey(
                        node,
                        new Survey.Age(false, 1000L * seconds[node]),
                        "n" + node,
                        "",
                        map,
                        List.of(),
                        List.of(shards.get(node / 3))))
                .toList();
        OneStop.checkStoppedTogether(shards, surveys);
    }

    private static Copy shardAt(int shard, long cycle, long firstCycleOfRun) {
        return copy(
                shard,
                at(0, 7),
                new OfShard(true, cycle, firstCycleOfRun, new Survey.Extent(0, Map.of()), LooseEnds.of(List.of()), ""));
    }

    @Test
    void shardsThatDifferInBothCycleAndTimeAreOfTwoStops() {
        assertThrows(ConversionException.class, () -> checkStops(10, 0, 0, 0, 60, 60, 60));
        assertThrows(ConversionException.class, () -> checkStops(10, 90, 90, 90, 60, 60, 60));
        assertThrows(ConversionException.class, () -> checkStops(10, 0, 0, 0, 0, 60, 60));
        assertDoesNotThrow(() -> checkStops(10, 0, 0, 0, 1, 1, 60));
    }

    @Test
    void twoStopsAreToldApartThoughTheirFilesHaveLostTheirTimes() {
        assertThrows(ConversionException.class, () -> checkStops(shardAt(2, 10, 10), 90, 90, 90, 90, 90, 90));
        assertDoesNotThrow(() -> checkStops(shardAt(2, 10, 9), 90, 90, 90, 90, 90, 90));
    }

    /** The first three were stopped, copied and started again, and confirmed writes before the next cycle. */
    @Test
    @KnownBug("two-stops-converted")
    void twoStopsAreToldApartThoughNoCycleBeganBetweenThem() {
        assertThrows(ConversionException.class, () -> checkStops(9, 0, 0, 0, 60, 60, 60));
    }

    @Test
    void mostCopiesOfTheDirectoryMustHaveWhatItCommitted() {
        directory.put(2, directoryAt(20));
        assertRefused(LAST_FULL_CYCLE, "which most of its copies lack");
    }
}
