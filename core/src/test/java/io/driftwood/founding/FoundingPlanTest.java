package io.driftwood.founding;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.wire.Ancestry;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.ObjectIds;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Salvages;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FoundingPlanTest {
    private static final ClusterMap FORMER = new ClusterMap(
            77,
            9,
            IntStream.rangeClosed(1, 5)
                    .mapToObj(id -> new NodeEntry(id, "n" + id + ":1", id == 4 ? "h1" : "h" + id))
                    .toList(),
            new int[] {1, 2, 3},
            List.of(new ShardEntry(1, new int[] {1, 2, 3}, true, 9), new ShardEntry(2, new int[] {3, 4, 5}, true, 9)),
            1);
    private static final List<ShardCopy> COPIES = List.of(copy(1, 1, 2, 10), copy(2, 5, 1, 10));

    private final SplittableRandom random = new SplittableRandom(1);

    private static ShardCopy copy(int shard, int node, int term, long index) {
        return new ShardCopy(shard, node, new LogPosition(index, term, Configuration.NONE));
    }

    private FoundingPlan draw(ClusterMap former, Set<Integer> absent, List<ShardCopy> copies, Integer... losses) {
        return FoundingPlan.draw("new", former, absent, copies, Set.of(losses), FoundingPlan.OtherCopies.KEEP, random);
    }

    private static int[] nodesOf(FoundingPlan plan, int shard) {
        return requireNonNull(plan.map().shard(shard)).nodes();
    }

    private ClusterMap opened(FoundingPlan plan) {
        return plan.map().withAncestry(plan.map().ancestry().opened(0));
    }

    @Test
    void anIdOutlastsEverySalvageButIsRefusedByTheOtherSideOfACut() {
        ClusterMap first = FORMER.withProtocol(Salvages.SINCE_PROTOCOL);
        ClusterMap lossless = opened(draw(first, Set.of(), COPIES));
        ClusterMap lossy = opened(draw(lossless, Set.of(), COPIES, 1));
        ClusterMap otherSide = opened(draw(lossless, Set.of(), COPIES, 1));
        ClusterMap again = opened(draw(lossy, Set.of(), COPIES, 1));
        long old = Refs.of(1, 1, 1);
        long newer = old + (1 << Refs.COUNT_BITS);
        for (ClusterMap map : List.of(lossless, lossy, again)) {
            assertEquals(first.cluster(), ObjectIds.clusterOf(old, map));
            assertNull(ObjectIds.objectionToBare(old, map));
        }
        assertNull(ObjectIds.objectionTo(lossy.cluster(), newer, again));
        assertNotNull(ObjectIds.objectionTo(lossy.cluster(), newer, otherSide));
    }

    @Test
    void aRestoredClusterTakesOnlyItsOwnIdsEvenAfterASalvage() {
        ClusterMap first = opened(draw(FORMER.withProtocol(Salvages.SINCE_PROTOCOL), Set.of(), COPIES));
        ClusterMap restored = opened(draw(first, Set.of(), COPIES).asRestore());
        long ref = Refs.of(1, 1, 1);
        for (ClusterMap map : List.of(restored, opened(draw(restored, Set.of(), COPIES, 1)))) {
            assertNotNull(ObjectIds.objectionTo(ObjectIds.clusterOf(ref, first), ref, map));
            assertNotNull(ObjectIds.objectionToBare(ref, map));
            assertNull(ObjectIds.objectionTo(restored.cluster(), ref, map));
        }
    }

    @Test
    void onlyALossBeginsAHoldAndNoFoundingEndsOne() {
        ClusterMap first = FORMER.withProtocol(Salvages.SINCE_PROTOCOL);
        assertFalse(draw(first, Set.of(), COPIES).map().ancestry().isHolding());
        FoundingPlan next = draw(opened(draw(first, Set.of(), COPIES, 1)), Set.of(), COPIES);
        assertTrue(next.map().ancestry().isHolding()
                && next.asRestore().map().ancestry().isHolding());
    }

    @Test
    void theCopyWithTheLatestTermIsChosenOverALongerOne() {
        FoundingPlan plan = draw(FORMER, Set.of(), List.of(copy(1, 1, 2, 99), copy(1, 2, 3, 10), copy(1, 3, 3, 9)));
        assertEquals(copy(1, 2, 3, 10), plan.sourceOf(1));
        assertArrayEquals(new int[] {1, 2, 3}, nodesOf(plan, 1));
    }

    @Test
    void theNextBestCopyGetsAMemberThoughTheShardWasNotPlacedThere() {
        List<ShardCopy> copies = List.of(copy(1, 1, 2, 9), copy(1, 2, 2, 7), copy(1, 3, 2, 7));
        for (int index : new int[] {7, 8}) {
            List<ShardCopy> all = Stream.concat(copies.stream(), Stream.of(copy(1, 5, 2, index)))
                    .toList();
            assertArrayEquals(new int[] {1, 2, index == 7 ? 3 : 5}, nodesOf(draw(FORMER, Set.of(), all), 1));
        }
    }

    @Test
    void aShardWithOneNodeLeftGetsASecondOnAnotherHostAndNoAbsentOne() {
        FoundingPlan plan = draw(FORMER, Set.of(2, 3), COPIES, 1);
        assertArrayEquals(new int[] {1, 5}, nodesOf(plan, 1));
        assertArrayEquals(new int[] {1, 5}, plan.map().directory());
        assertEquals(5, plan.map().nodes().size());
        assertEquals(3, plan.forgetting().map().nodes().size());
        assertThrows(IllegalArgumentException.class, () -> draw(FORMER, Set.of(2, 3, 4, 5), List.of()));
    }

    @Test
    void aShardThatTheMapLacksIsListedAndOneWithNoCopyIsALoss() {
        FoundingPlan plan = draw(FORMER, Set.of(), List.of(copy(1, 1, 1, 1), copy(7, 4, 1, 1)));
        assertEquals(
                List.of(1, 2, 7),
                plan.map().shards().stream().map(ShardEntry::id).toList());
        assertEquals(7, plan.map().highestShard());
        assertArrayEquals(new int[] {2}, plan.map().ancestry().emptied());
        assertEquals(1, plan.map().ancestry().era());
    }

    /** Two sites that each salvage what they have give out the same references. So they must never take each other's frames. */
    @Test
    void twoFoundingsOnTheSameRemainsAreDifferentClusters() {
        FoundingPlan one = draw(FORMER, Set.of(), COPIES, 2);
        FoundingPlan other = draw(FORMER, Set.of(), COPIES, 2);
        assertNotEquals(one.map().cluster(), other.map().cluster());
        assertNotEquals(FORMER.cluster(), one.map().cluster());
        assertFalse(Arrays.equals(one.identity().secret(), other.identity().secret()));
        assertEquals(
                ClusterMap.origin(FORMER.cluster()), ClusterMap.origin(one.map().cluster()));
    }

    @Test
    void eachLossBeginsAnEraUntilNoneIsLeft() {
        ClusterMap map = FORMER;
        for (int era = 1; era <= Ancestry.MAX_ERA; era++) {
            map = draw(map, Set.of(), COPIES, era == 3 ? 1 : 2).map();
            map = map.withAncestry(map.ancestry().opened(era));
            assertEquals(era, map.ancestry().era());
            assertEquals(era < 3 ? 0 : 3, map.ancestry().typesEra());
        }
        ClusterMap last = map;
        assertEquals(
                Ancestry.MAX_ERA, draw(last, Set.of(), COPIES).map().ancestry().era());
        assertThrows(IllegalArgumentException.class, () -> draw(last, Set.of(), COPIES, 2));
    }

    @Test
    void theLossOfAFoundingThatNeverEndedIsCarriedIntoTheNext() {
        ClusterMap unfinished = draw(FORMER, Set.of(), COPIES, 2).map();
        assertTrue(draw(unfinished, Set.of(), COPIES).map().ancestry().mayHaveLostWrites(2));
        ClusterMap finished = unfinished.withAncestry(unfinished.ancestry().opened(0));
        assertFalse(draw(finished, Set.of(), COPIES).map().ancestry().hasLoss());
    }

    @Test
    void aMemberThatWasLeavingStaysIfItsSuccessorIsAbsent() {
        List<ShardCopy> copies = List.of(copy(1, 1, 2, 9), copy(1, 2, 2, 9), copy(1, 5, 2, 9));
        assertArrayEquals(new int[] {1, 2, 5}, nodesOf(draw(FORMER, Set.of(3), copies), 1));
    }
}
