package io.driftwood.raft;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.config.Lineage;
import io.driftwood.storage.MemoryDisk;
import io.driftwood.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R4. A disk comes back after many power cuts. Either it is only old, or it has writes that snapshots have undone. */
class LineageTest {
    private final Cluster cluster = new Cluster(1, 3, 3, ReplicationSettings.SMALL);

    @ParameterizedTest
    @ValueSource(ints = {3, Lineage.MAX_RECOVERIES - 1})
    void aDiskWithUndoneWritesIsKept(int laterCuts) {
        cluster.run(500);
        List<MemoryDisk> snapshots = disks();
        cluster.run(500);
        MemoryDisk latest = cluster.node(3).copyOfDisk();
        restartOn(snapshots);
        cluster.run(3000);
        cutThePower(laterCuts);
        assertKeptOnItsReturn(latest);
    }

    @Test
    @KnownBug("whole-cluster-snapshot")
    void howeverManyPowerCutsFollow() {
        aDiskWithUndoneWritesIsKept(Lineage.MAX_RECOVERIES);
    }

    /** The group's log has had no recovery as early as that disk's, and must know that it has forgotten none. */
    @Test
    void soIsOneThatRanFromSnapshotsUntilTheLatestDisksWereBack() {
        cluster.run(500);
        List<MemoryDisk> snapshots = disks();
        cluster.run(5000);
        List<MemoryDisk> latest = disks();
        restartOn(snapshots);
        MemoryDisk stray = cluster.node(3).copyOfDisk();
        restartOn(latest);
        cutThePower(4);
        assertKeptOnItsReturn(stray);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, Lineage.MAX_RECOVERIES + 1})
    void oneThatIsOnlyOldCatchesUp(int laterCuts) {
        cutThePower(1);
        MemoryDisk old = cluster.node(3).copyOfDisk();
        cutThePower(laterCuts);
        cluster.node(3).restartWith(old);
        cluster.run(1000);
        cluster.settle();
        cluster.awaitWrite();
    }

    /** Earlier builds kept only the last three, as a witness does now, and may have done so at any point. */
    @Test
    void noLineageOfOnePastMissesAnotherWhereverEitherWasCutShort() {
        int recoveries = 8;
        for (int cutAt = 0; cutAt <= recoveries; cutAt++) {
            for (int otherCutAt = 0; otherCutAt <= recoveries; otherCutAt++) {
                List<Lineage> others = lineages(recoveries, otherCutAt);
                List<Lineage> own = lineages(recoveries, cutAt);
                for (int index = 0; index <= recoveries; index++)
                    for (Lineage other : others) assertFalse(own.get(index).misses(other, index));
            }
        }
    }

    /** By index, for a log that has a recovery at each. */
    private static List<Lineage> lineages(int recoveries, int cutAt) {
        List<Lineage> all = new ArrayList<>(List.of(Lineage.NONE));
        for (int index = 1; index <= recoveries; index++) {
            Lineage next = all.getLast().after(new Lineage.Recovery(index, 100 + index));
            all.add(index == cutAt ? next.abridged() : next);
        }
        return all;
    }

    private List<MemoryDisk> disks() {
        return cluster.nodes.stream().map(TestNode::copyOfDisk).toList();
    }

    private void cutThePower(int times) {
        for (int cut = 0; cut < times; cut++) restartOn(disks());
    }

    private void restartOn(List<MemoryDisk> disks) {
        cluster.nodes.forEach(TestNode::crash);
        cluster.history.forget();
        for (TestNode node : cluster.nodes) node.restartWith(disks.get(node.id - 1));
        cluster.settle();
        cluster.run(200);
    }

    private void assertKeptOnItsReturn(MemoryDisk disk) {
        cluster.writing = false;
        cluster.run(500);
        cluster.history.forget();
        cluster.node(3).restartWith(disk);
        long lastIndex = third().lastIndex();
        cluster.run(5000);
        assertEquals(lastIndex, third().lastIndex());
        assertTrue(third().problem().contains("TWO PASTS"), third()::toString);
    }

    private MemberStatus third() {
        return requireNonNull(cluster.node(3).status());
    }
}
