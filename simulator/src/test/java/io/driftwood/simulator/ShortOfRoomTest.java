package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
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
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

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
        assertReturnsIfEmptiedAfter(5 * SECOND);
    }

    @Test
    @KnownBug("full-node-never-returns")
    void evenAfterTheGracePeriod() {
        assertReturnsIfEmptiedAfter(45 * SECOND);
    }

    private void assertReturnsIfEmptiedAfter(long waitNs) {
        Scope data = load();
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
    @KnownBug("replica-that-fits-not-loaded")
    void soDoesOneWithTwoLoops() {
        cluster.loops(List.of(LoopCounts.of(2)));
        assertLoadsWithLessMemory();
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
    @KnownBug("rebuild-stuck-on-full-node")
    void orOnceAnotherHas() {
        assertRebuiltWithRoomOn(false);
    }

    private void assertRebuiltWithRoomOn(boolean theChosenNode) {
        cluster.addMachine();
        cluster.addMachine();
        load();
        List<Machine> members = cluster.membersOf(SHARD);
        List<Machine> spares = cluster.machines().stream()
                .filter(each -> !members.contains(each))
                .toList();
        for (Machine spare : spares) spare.disk().leaveFree(1 << 20);
        members.getLast().destroy();
        assertTrue(world.runUntil(() -> !cluster.membersOf(SHARD).contains(members.getLast()), 60 * SECOND));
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
    @KnownBug("reserve-lost-to-other-writer")
    void evenIfItTakesWhateverComesFree() {
        assertWritesGoOn(true);
    }

    private void assertWritesGoOn(boolean keepsWriting) {
        AsyncScope heap = load().async();
        Ref page = await(heap.allocate(Place.onShard(1), Draft.of().bytes(page())));
        for (int write = 0; write < 1000; write++) {
            if (write == 0 || keepsWriting)
                for (Machine machine : cluster.machines()) machine.disk().fill();
            assertNull(await(heap.setBytes(page, 0, page()).handle((_, failure) -> failure)), "write " + write);
            world.runFor(10 * MS);
        }
    }

    /** Fills half of a node's memory, all in one shard. The scope holds it. */
    private Scope load() {
        Scope scope = connectOnceAtRest().scope();
        for (int i = 0; i < PAGES; i++)
            await(scope.async().allocate(Place.onShard(SHARD), Draft.of().bytes(page())));
        // Until all of that is in a checkpoint, and the log no longer has it.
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
