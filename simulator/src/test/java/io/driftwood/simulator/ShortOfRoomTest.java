package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.node.LoopCounts;
import io.driftwood.node.ServerNode;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.testing.KnownBug;
import io.driftwood.testing.Slow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 8 and S9: nodes that have less disk or memory than they had. */
@Slow
class ShortOfRoomTest extends ThreeNodeCase {
    private static final int MEMORY_BYTES = 2560 << 10;
    private static final int SHARD = 2;
    private static final int PAGES = 330;
    private static final int PAGE_BYTES = 4000;

    ShortOfRoomTest() {
        super(Tuning.PRODUCTION.withMemory(MEMORY_BYTES).withCheckpointsAfter(256 << 10), MS);
    }

    @Test
    void aNodeWhoseDiskIsTooSmallReturnsOnceTheHeapIsEmptied() {
        assertReturnsIfEmptiedAfter(5 * SECOND, load());
    }

    @Test
    void evenAfterTheGracePeriod() {
        assertReturnsIfEmptiedAfter(45 * SECOND, load());
    }

    @Test
    void andIfAllOfItsStateIsStillInItsLog() {
        assertReturnsIfEmptiedAfter(45 * SECOND, allocate());
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void andIfItHasSeveralLogs(int loops) {
        cluster.loops(List.of(LoopCounts.of(loops)));
        assertReturnsIfEmptiedAfter(45 * SECOND, load());
    }

    private void assertReturnsIfEmptiedAfter(long waitNs, Scope data) {
        Machine small = restartLastWith(cluster.tuning().withDisk(2240 << 10));
        world.runFor(waitNs);
        assertFalse(requireNonNull(small.node()).health().healthy());
        data.close();
        assertReadyAfter(60 * SECOND, small);
    }

    @Test
    void aNodeWithALittleLessMemoryLoadsAReplicaThatFits() {
        assertLoadsWithLessMemory();
    }

    @Test
    void soDoesOneWithTwoLoops() {
        cluster.loops(List.of(LoopCounts.of(2)));
        assertLoadsWithLessMemory();
    }

    @Test
    void butTwoLoopsTogetherLoadNoMoreThanTheNodeHas() {
        cluster.loops(List.of(LoopCounts.of(2)));
        AsyncScope heap = allocate().async();
        for (int i = 0; i < PAGES / 2; i++)
            await(heap.allocate(Place.onShard(1), Draft.of().bytes(page())));
        world.runFor(3 * SECOND);
        ServerNode node = requireNonNull(
                restartLastWith(cluster.tuning().withMemory(1600 << 10)).node());
        world.runFor(15 * SECOND);
        assertNotEquals(node.loopOf(1), node.loopOf(SHARD));
        assertNotEquals(node.shard(1) == null, node.shard(SHARD) == null, "either fits, but not both");
    }

    private void assertLoadsWithLessMemory() {
        load();
        assertReadyAfter(20 * SECOND, restartLastWith(cluster.tuning().withMemory(2400 << 10)));
    }

    @Test
    void aReplicaIsRebuiltOnceTheChosenNodeHasRoom() {
        assertRebuiltWithRoomOn(true);
    }

    @Test
    void orOnceAnotherHas() {
        assertRebuiltWithRoomOn(false);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aNodeWhoseDiskHasRoomIsChosenFirst(int full) {
        List<Machine> spares = loadBesideTwoSpares();
        spares.get(full).disk().leaveFree(1 << 20);
        destroyAMember();
        assertTrue(cluster.membersOf(SHARD).contains(spares.get(1 - full)), cluster::describe);
    }

    @Test
    void aRepairDoesNotFillANodeThatHasRoomOnlyForAnOldCheckpoint() {
        assertRepairLeavesTheSpareWriting(PAGES, 2000 << 10);
    }

    @Test
    void norOneThatIsSentTheShardAsEntries() {
        assertRepairLeavesTheSpareWriting(28, 100 << 10);
    }

    private void assertRepairLeavesTheSpareWriting(int pages, int freeBytes) {
        cluster.addMachine();
        AsyncScope heap = connectOnceAtRest().scope().async();
        for (int i = 0; i < pages; i++)
            await(heap.allocate(Place.onShard(SHARD), Draft.of().bytes(page())));
        Machine spare = cluster.machines().stream()
                .filter(each -> !cluster.membersOf(SHARD).contains(each))
                .findFirst()
                .orElseThrow();
        spare.disk().leaveFree(freeBytes);
        ServerNode node = requireNonNull(spare.node());
        destroyAMember();
        assertFalse(node.health().toString().contains("for checkpoints"), "full before the repair");
        world.runFor(20 * SECOND);
        String health = node.health().toString();
        assertFalse(health.contains("for checkpoints"), health);
    }

    /** Returns once the map has put another in its place. */
    private void destroyAMember() {
        Machine member = cluster.membersOf(SHARD).getLast();
        member.destroy();
        assertTrue(world.runUntil(() -> !cluster.membersOf(SHARD).contains(member), 60 * SECOND));
    }

    private List<Machine> loadBesideTwoSpares() {
        cluster.addMachine();
        cluster.addMachine();
        load();
        List<Machine> members = cluster.membersOf(SHARD);
        return cluster.machines().stream()
                .filter(each -> !members.contains(each))
                .toList();
    }

    private void assertRebuiltWithRoomOn(boolean theChosenNode) {
        List<Machine> spares = loadBesideTwoSpares();
        for (Machine spare : spares) spare.disk().leaveFree(1 << 20);
        destroyAMember();
        world.runFor(5 * SECOND);
        for (Machine spare : spares)
            if (cluster.membersOf(SHARD).contains(spare) == theChosenNode)
                spare.disk().leaveFree(100 << 20);
        world.runUntil(() -> copies() == 3, 120 * SECOND);
        assertEquals(3, copies(), "replicas after four more grace periods");
    }

    private long copies() {
        return cluster.machines().stream()
                .map(machine -> machine.member(SHARD))
                .filter(member -> member != null && member.caughtUp())
                .count();
    }

    @Test
    void writesGoOnAfterOtherSoftwareHasFilledEveryDisk() {
        assertWritesGoOn(false);
    }

    @Test
    void evenIfItTakesWhateverComesFree() {
        assertWritesGoOn(true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andIfOneOfANodesLogsHoldsNextToNothing(boolean keepsWriting) {
        cluster.loops(List.of(LoopCounts.of(2)));
        assertWritesGoOn(keepsWriting);
    }

    @Test
    void andIfShardsOfThreeSizesTakeTurnsWithTheReserve() {
        assertUnequalShardsGoOn(0);
    }

    @Test
    @KnownBug("reserve-lost-to-other-writer")
    void andIfItNowAndThenTakesRoomThatIsPassingBetweenThem() {
        assertUnequalShardsGoOn(1);
    }

    private void assertUnequalShardsGoOn(int contendedPercent) {
        AsyncScope heap = load().async();
        List<Ref> pages = new ArrayList<>();
        for (int i = 0; i < PAGES / 3; i++)
            pages.add(await(
                    heap.allocate(Place.onShard(i % 4 == 0 ? 1 : 3), Draft.of().bytes(page()))));
        pages.add(await(heap.allocate(Place.onShard(SHARD), Draft.of().bytes(page()))));
        world.runFor(3 * SECOND);
        for (Machine machine : cluster.machines()) machine.disk().contend(contendedPercent);
        List<Ref> busy = List.of(pages.get(0), pages.get(1), pages.getLast());
        for (int write = 0; write < 3000; write++) {
            for (Machine machine : cluster.machines()) machine.disk().fill();
            assertNull(
                    await(heap.setBytes(busy.get(write % 3), 0, page()).handle((_, failure) -> failure)),
                    "write " + write);
            world.runFor(10 * MS);
        }
    }

    @Test
    void orItsOnlyLogDoes() {
        assertWritesGoOn(true, connectOnceAtRest().scope().async());
    }

    @Test
    void aNodeRestartsOnADiskThatOtherSoftwareKeepsFull() {
        load();
        Machine machine = cluster.machines().getLast();
        for (int step = 0; step < 2000; step++, world.runFor(10 * MS)) {
            machine.disk().fill();
            if (step == 500) restartLastWith(cluster.tuning());
        }
        assertReadyAfter(0, machine);
    }

    @Test
    void andLosesPowerThereAgainAndAgain() {
        load();
        Machine machine = cluster.machines().getLast();
        for (int step = 1; step < 3000; step++, world.runFor(10 * MS)) {
            machine.disk().fill();
            if (step % 300 != 0 || step > 1800) continue;
            machine.crash(true);
            machine.start();
        }
        assertReadyAfter(0, machine);
    }

    private void assertWritesGoOn(boolean keepsWriting) {
        assertWritesGoOn(keepsWriting, load().async());
    }

    private void assertWritesGoOn(boolean keepsWriting, AsyncScope heap) {
        Ref page = await(heap.allocate(Place.onShard(1), Draft.of().bytes(page())));
        for (int write = 0; write < 1000; write++) {
            if (write == 0 || keepsWriting)
                for (Machine machine : cluster.machines()) machine.disk().fill();
            assertNull(await(heap.setBytes(page, 0, page()).handle((_, failure) -> failure)), "write " + write);
            world.runFor(10 * MS);
        }
    }

    /** Fills half of a node's memory, all in one shard. The scope holds it. */
    private Scope allocate() {
        Scope scope = connectOnceAtRest().scope();
        for (int i = 0; i < PAGES; i++)
            await(scope.async().allocate(Place.onShard(SHARD), Draft.of().bytes(page())));
        return scope;
    }

    /** The same, until all of that is in a checkpoint, and the log no longer has it. */
    private Scope load() {
        Scope scope = allocate();
        Ref busy = await(scope.async().allocate(Place.onShard(SHARD), Draft.of().bytes(page())));
        for (int i = 0; i < 3 * PAGES; i++) await(scope.async().setBytes(busy, 0, page()));
        world.runFor(3 * SECOND);
        assertTrue(world.runUntil(cluster::isAtRest, 20 * SECOND));
        return scope;
    }

    /** Zeros would take next to no room on the disk. */
    private static byte[] page() {
        byte[] bytes = new byte[PAGE_BYTES];
        Arrays.fill(bytes, (byte) 1);
        return bytes;
    }

    private Machine restartLastWith(Tuning tuning) {
        Machine machine = cluster.machines().getLast();
        machine.crash(false);
        machine.retune(tuning);
        machine.start();
        return machine;
    }

    private void assertReadyAfter(long waitNs, Machine machine) {
        ServerNode node = requireNonNull(machine.node());
        world.runFor(waitNs);
        assertTrue(
                node.health().ready() && cluster.isRepaired(),
                () -> node.health().toString());
    }
}
