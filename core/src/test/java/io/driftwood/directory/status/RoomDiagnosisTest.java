package io.driftwood.directory.status;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.directory.status.RoomFacts.Contents;
import io.driftwood.directory.status.RoomFacts.Cycles;
import io.driftwood.directory.status.RoomFacts.NodeRoom;
import io.driftwood.directory.status.RoomFacts.ShardRoom;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.DiskStats;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Shortage;
import io.driftwood.wire.Shortage.Cause;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Three like shards on three nodes. There are 100 bytes for each, so sizes read as percentages. */
class RoomDiagnosisTest {
    private static final int[] NOBODY = {};

    private final List<NodeRoom> nodes = new ArrayList<>(List.of(node(1, 300), node(2, 300), node(3, 300)));
    private Cycles cycles = new Cycles(100, 0, 0, NOBODY, NOBODY);
    private long capBytes = 1000;
    private long bytes;
    private long objects;
    private double growth;
    private long live;
    private double liveGrowth;
    private boolean isRefusing;

    @Test
    void liveDataThatGrowsIsForeseenAtItsOwnRateNotThatOfTheGarbage() {
        holding(85, 70);
        growth = 20;
        assertEquals(List.of(), diagnose());
        liveGrowth = 0.5;
        assertEquals(60_000, only(Cause.LIVE_DATA).fullInMs());
    }

    @Test
    void aHeapThatDoesNotGrowIsGivenNoTime() {
        holding(97, 97);
        assertEquals(Shortage.UNKNOWN, only(Cause.LIVE_DATA).fullInMs());
    }

    @Test
    void nodesWhoseMemoryIsNotYetInUseAreNotAskedForAgain() {
        holding(97, 97);
        for (int id = 4; id <= 6; id++) nodes.add(node(id, 300));
        String said = only(Cause.FULL_SHARD).explanation();
        assertFalse(said.contains("put objects on other shards"), "there are none");
    }

    @Test
    void twoLargeNodesCannotMakeUpForASmallThird() {
        holding(97, 97);
        nodes.set(0, node(1, 2000));
        nodes.set(1, node(2, 2000));
        only(Cause.LIVE_DATA);
    }

    @Test
    void shardsAtTheirCapNeedNoMoreNodes() {
        holding(50, 50);
        assertEquals(List.of(), diagnose());
        capBytes = 51;
        only(Cause.FULL_SHARD);
    }

    @Test
    void norDoThoseWithNoFreeSlot() {
        holding(50, 50);
        objects = Refs.MAX_SLOTS;
        isRefusing = true;
        String said = only(Cause.FULL_SHARD).explanation();
        assertTrue(
                said.contains("100% of the 67,108,864 objects that one shard may, and allocations are being refused"),
                said);
    }

    @Test
    void aNodeThatItsDiskKeepsSmall() {
        holding(49, 49);
        nodes.set(0, new NodeRoom(1, 150, true, new DiskStats(200, 375, 100, 150, true, DiskStats.NOT_FILLING), false));
        only(Cause.DISK);
    }

    @Test
    void aNewCoordinatorDoesNotGuess() {
        holding(97, -1);
        only(Cause.NOT_YET_KNOWN);
    }

    @Test
    void aLongCycleIsBlamedOnlyIfTheShardWillFillBeforeItEnds() {
        holding(80, 55);
        growth = 1;
        cycles = new Cycles(60_000, 50_000, 60_000, NOBODY, NOBODY);
        assertEquals(List.of(), diagnose());
        cycles = new Cycles(60_000, 30_000, 40_000, NOBODY, NOBODY);
        assertEquals(20_000, only(Cause.SLOW_CYCLE).fullInMs());
    }

    @Test
    void aSilentProgramIsNotBlamedForLiveData() {
        cycles = new Cycles(100, 0, 5000, new int[] {7}, NOBODY);
        holding(97, 60);
        only(Cause.SILENT_PROGRAM);
        holding(97, 96);
        assertTrue(only(Cause.LIVE_DATA).explanation().endsWith("What is dropped now waits for program 7."));
    }

    @Test
    void norWhileAShardIsAbsentToo() {
        cycles = new Cycles(100, 0, 5000, new int[] {7}, new int[] {9});
        holding(97, 60);
        only(Cause.ABSENT_SHARD);
    }

    @Test
    void anObjectTooLargeForAnEmptyShardIsNoShortage() {
        holding(5, 5);
        isRefusing = true;
        assertEquals(List.of(), diagnose());
    }

    @Test
    void aShardLastsUntilItsSecondDiskIsFull() {
        nodes.set(0, new NodeRoom(1, 300, true, DiskStats.NONE, true));
        assertEquals(List.of(), diagnose());
        nodes.set(1, new NodeRoom(2, 300, true, new DiskStats(200, 250, 90, 100, true, 40_000), false));
        nodes.set(2, new NodeRoom(3, 300, true, new DiskStats(200, 250, 90, 100, true, 90_000), false));
        assertEquals(40_000, only(Cause.DISK).fullInMs());
    }

    @Test
    void aNodeThatHasYetToSayWhatMemoryItHasIsNotFull() {
        holding(10, 10);
        nodes.set(2, node(3, 0));
        assertEquals(List.of(), diagnose());
    }

    private void holding(long stored, long kept) {
        bytes = stored;
        live = kept;
    }

    private static NodeRoom node(int id, long memoryBytes) {
        return new NodeRoom(id, memoryBytes, true, DiskStats.NONE, false);
    }

    private List<Shortage> diagnose() {
        List<ShardRoom> shards = new ArrayList<>();
        for (int id = 1; id <= 3; id++) {
            ShardEntry entry = new ShardEntry(id, new int[] {1, 2, 3}, true, bytes);
            shards.add(new ShardRoom(
                    entry, new Contents(bytes, growth, live, liveGrowth, liveGrowth), objects, isRefusing));
        }
        return RoomDiagnosis.of(new RoomFacts(shards, nodes, capBytes, cycles));
    }

    private Shortage only(Cause cause) {
        List<Shortage> found = diagnose();
        assertEquals(List.of(cause), found.stream().map(Shortage::cause).toList());
        Shortage shortage = found.getFirst();
        assertArrayEquals(new int[] {1, 2, 3}, shortage.shards());
        assertEquals(cause == Cause.LIVE_DATA, shortage.explanation().contains("add nodes"), shortage::explanation);
        return shortage;
    }
}
