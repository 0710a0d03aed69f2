package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.MemberStatus;
import io.driftwood.raft.recovery.FullRestartRecovery;
import io.driftwood.storage.Storage;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** F9. Nodes are started on snapshots, on machines that have not rebooted. In a cluster of three there is no other witness. */
class AnchorTest {
    private static final List<String> NODES = TestCluster.SEEDS;

    private final TestCluster cluster = new TestCluster(1);

    @AfterEach
    void close() {
        cluster.close();
    }

    private void form(int loops) {
        cluster.keepsAnchors = true;
        cluster.loops = LoopCounts.of(loops);
        NODES.forEach(cluster::start);
        cluster.awaitSettled(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aClusterWhoseDisksHaveAllGoneBackServesNothingUntilItsOwnAreBack(int loops) {
        form(loops);
        var snapshots = cluster.snapshots(NODES);
        write();
        NODES.forEach(cluster::kill);
        var latest = cluster.snapshots(NODES);
        cluster.putBack(NODES, snapshots);
        for (int start = 0; start < 3; start++) {
            NODES.forEach(cluster::start);
            assertNothingIsServed();
            NODES.forEach(cluster::kill);
        }
        cluster.putBack(NODES, latest);
        NODES.forEach(cluster::start);
        assertNoneIsTakenForOld();
        cluster.awaitSettled(3);
    }

    /** The snapshots' logs have passed the end of the latest disks' by then. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsOwnAreGoodAfterARebootOnTheSnapshotsOrAStartThatWasNotRecorded(boolean reboots) {
        form(1);
        var snapshots = cluster.snapshots(NODES);
        cluster.command(AdminCommand.COLLECT, "");
        cluster.run(100 * MS);
        NODES.forEach(cluster::kill);
        var latest = cluster.snapshots(NODES);
        cluster.putBack(NODES, snapshots);
        NODES.forEach(cluster::start);
        cluster.run(1000 * MS);
        NODES.forEach(reboots ? cluster::reboot : cluster::kill);
        if (!reboots) for (String node : NODES) copyStarts(requireNonNull(snapshots.get(node)), cluster.files(node));
        NODES.forEach(cluster::start);
        assertNothingIsServed();
        NODES.forEach(cluster::kill);
        cluster.putBack(NODES, latest);
        NODES.forEach(cluster::start);
        assertNoneIsTakenForOld();
    }

    /** As release 0.2.0 can leave one, whose logs go on meanwhile. */
    @Test
    void aSnapshotFromBeforeItsStartWasRecordedIsOldToo() {
        form(1);
        NODES.forEach(cluster::kill);
        var earlier = cluster.snapshots(NODES);
        NODES.forEach(cluster::start);
        cluster.awaitSettled(3);
        var snapshots = cluster.snapshots(NODES);
        write();
        NODES.forEach(cluster::kill);
        cluster.putBack(NODES, snapshots);
        for (String node : NODES) copyStarts(requireNonNull(earlier.get(node)), cluster.files(node));
        NODES.forEach(cluster::start);
        for (String node : NODES) assertEquals(List.of(0), cluster.node(node).oldLogs(), node);
    }

    /** The record of starts is a file of its own, and a write of it that fails is tried again half a second later. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void evenIfTheNodeHasRestartedSince(int loops) {
        form(loops);
        NODES.forEach(cluster::kill);
        var isFailing = new AtomicBoolean(true);
        for (var disk : cluster.disks.values())
            disk.isUnwritable = file -> isFailing.get() && file.contains("record-starts");
        NODES.forEach(cluster::start);
        cluster.run(2000 * MS);
        var snapshots = cluster.snapshots(NODES);
        isFailing.set(false);
        cluster.awaitSettled(3);
        write();
        restartAll();
        NODES.forEach(cluster::kill);
        var latest = cluster.snapshots(NODES);
        cluster.putBack(NODES, snapshots);
        NODES.forEach(cluster::start);
        assertNothingIsServed();
        NODES.forEach(cluster::kill);
        cluster.putBack(NODES, latest);
        NODES.forEach(cluster::start);
        assertNoneIsTakenForOld();
        cluster.awaitSettled(3);
    }

    @Test
    void theLatestDisksAreGoodAfterSnapshotsOfTheSameStartHaveRunUnnoticed() {
        form(1);
        var snapshots = cluster.snapshots(NODES);
        write();
        NODES.forEach(cluster::reboot);
        var latest = cluster.snapshots(NODES);
        cluster.putBack(NODES, snapshots);
        NODES.forEach(cluster::start);
        cluster.run(10 * MS);
        NODES.forEach(cluster::kill);
        cluster.putBack(NODES, latest);
        NODES.forEach(cluster::start);
        assertNoneIsTakenForOld();
    }

    private static void copyStarts(Map<String, byte[]> from, Map<String, byte[]> to) {
        from.forEach((name, bytes) -> {
            if (name.startsWith("record-starts")) to.put(name, bytes.clone());
        });
    }

    @Test
    void orUntilItIsSalvaged() {
        form(1);
        var snapshots = cluster.snapshots(NODES);
        write();
        NODES.forEach(cluster::kill);
        cluster.putBack(NODES, snapshots);
        NODES.forEach(cluster::start);
        assertNothingIsServed();
        assertFalse(cluster.salvageWithout().isEmpty());
        cluster.awaitSettled(3);
        restartAll();
    }

    /** The snapshots end exactly where their start did, and the anchors were made after a reboot. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void soDoesOneOnSnapshotsOfStoppedNodesFromEarlierStarts(int startsBetween) {
        form(1);
        NODES.forEach(cluster::kill);
        var snapshots = cluster.snapshots(NODES);
        for (int start = 0; start <= startsBetween; start++) {
            NODES.forEach(cluster::start);
            cluster.awaitSettled(3);
            NODES.forEach(start < startsBetween ? cluster::reboot : cluster::kill);
        }
        cluster.putBack(NODES, snapshots);
        NODES.forEach(cluster::start);
        assertNothingIsServed();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneOldDiskCatchesUpWhetherOrNotTheOthersRestart(boolean restartsAll) {
        form(1);
        var snapshots = cluster.snapshots(NODES);
        write();
        List<String> restarted = restartsAll ? NODES : List.of("n1");
        restarted.forEach(cluster::kill);
        cluster.putBack(List.of("n1"), snapshots);
        restarted.forEach(cluster::start);
        assertEquals(List.of(0), cluster.node("n1").oldLogs());
        cluster.awaitSettled(3);
        restartAll();
    }

    /** Each has confirmed writes since, which the disk that it left does not have. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theDisksThatWereSwappedOutAreOldOnceTheSnapshotsHaveCaughtUp(boolean restartsFirst) {
        form(restartsFirst ? 3 : 1);
        var snapshots = cluster.snapshots(NODES);
        write();
        Map<String, Map<String, byte[]>> swappedOut = new TreeMap<>();
        for (String node : NODES) {
            cluster.kill(node);
            swappedOut.putAll(cluster.snapshots(List.of(node)));
            cluster.putBack(List.of(node), snapshots);
            cluster.start(node);
            if (restartsFirst) {
                cluster.run(10 * MS);
                cluster.kill(node);
                cluster.start(node);
            }
            cluster.awaitSettled(3);
            write();
        }
        restartAll();
        assertOnlyTheLatestServe(swappedOut);
    }

    /** Two of five go back together. The shards that both have are stuck, and their other groups go on with the snapshots. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whileSomeGroupsAreStuckTheFormerDiskIsOldOnlyInTheOthers(boolean restartsFirst) {
        form(restartsFirst ? 3 : 1);
        List.of("n4", "n5").forEach(cluster::start);
        List<String> trio = IntStream.of(
                        cluster.awaitSettled(5).shards().getFirst().nodes())
                .mapToObj(cluster::addressOf)
                .toList();
        List<String> pair = trio.subList(0, 2);
        var snapshots = cluster.snapshots(pair);
        write();
        pair.forEach(cluster::kill);
        var former = cluster.snapshots(pair);
        cluster.putBack(pair, snapshots);
        for (int start = 0; start < (restartsFirst ? 2 : 1); start++) {
            pair.forEach(cluster::start);
            cluster.run(2000 * MS);
            for (String node : pair) {
                Set<Boolean> states = cluster.node(node).members().stream()
                        .map(MemberStatus::caughtUp)
                        .collect(Collectors.toSet());
                assertEquals(Set.of(true, false), states, node);
                if (start > 0) assertEquals(List.of(), cluster.node(node).oldLogs());
            }
            pair.forEach(cluster::kill);
        }
        cluster.putBack(pair, former);
        pair.forEach(cluster::start);
        for (String node : pair) assertFalse(cluster.node(node).oldLogs().isEmpty(), node);
        cluster.awaitSettled(5);
        restartAll(5);
    }

    @Test
    void aDiskRunsOnlyAtItsOwnAddressSoNoneEscapesItsAnchorsByMoving() {
        form(1);
        cluster.kill("n1");
        cluster.giveFiles("n9", cluster.files("n1"));
        assertThrows(IllegalArgumentException.class, () -> cluster.start("n9"));
    }

    /** An empty disk names no start, so only its address ties it to the anchor of the one that it stood in for. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soAreThoseThatEmptyDisksHaveStoodInFor(boolean restartsFirst) {
        form(restartsFirst ? 3 : 1);
        Map<String, Map<String, byte[]>> swappedOut = new TreeMap<>();
        for (String node : NODES) {
            cluster.kill(node);
            swappedOut.putAll(cluster.snapshots(List.of(node)));
            cluster.putBack(List.of(node), Map.of(node, Map.of()));
            cluster.start(node);
            if (restartsFirst) {
                cluster.run(10 * MS);
                cluster.kill(node);
                cluster.start(node);
            }
            cluster.awaitSettled(3);
            write();
        }
        if (restartsFirst) restartAll();
        assertOnlyTheLatestServe(swappedOut);
    }

    @Test
    void butNotIfTheEmptyOnesNeverCaughtUpOrWereOfAnotherCluster() {
        form(1);
        NODES.forEach(cluster::kill);
        var own = cluster.snapshots(NODES);
        for (boolean founds : new boolean[] {false, true}) {
            for (String node : NODES) cluster.putBack(List.of(node), Map.of(node, Map.of()));
            cluster.isBeingFounded = founds;
            NODES.forEach(cluster::start);
            if (founds) cluster.awaitSettled(3);
            cluster.run(1000 * MS);
            NODES.forEach(cluster::kill);
        }
        cluster.putBack(NODES, own);
        NODES.forEach(cluster::start);
        assertNoneIsTakenForOld();
        cluster.awaitSettled(3);
    }

    /** Release 0.1.0 keeps no anchor, and records a start without the ends that the others found. */
    @Test
    void soAreThoseFromBeforeARunOfTheLastRelease() {
        form(1);
        NODES.forEach(cluster::kill);
        var snapshots = cluster.snapshots(NODES);
        cluster.keepsAnchors = false;
        cluster.recordsStarts = true;
        NODES.forEach(cluster::start);
        cluster.awaitSettled(3);
        for (ServerNode node : cluster.nodes())
            for (Storage log : node.logs())
                log.putRecord(
                        "starts", new Writer().longs(StartHistory.load(log)).toArray(), () -> {});
        write();
        cluster.keepsAnchors = true;
        restartAll();
        write();
        assertOnlyTheLatestServe(snapshots);
    }

    /** These are as `restore` leaves them: a plan, and the logs that it is to be carried out on. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soAreThoseOnWhichTheClusterWasFounded(boolean allGoBack) {
        form(1);
        Map<String, Map<String, byte[]>> planned = new TreeMap<>();
        cluster.beforeStart = node -> planned.putAll(cluster.snapshots(List.of(node)));
        cluster.salvageWithout();
        cluster.beforeStart = _ -> {};
        cluster.awaitSettled(3);
        write();
        if (allGoBack) {
            assertOnlyTheLatestServe(planned);
            return;
        }
        for (String node : NODES) {
            cluster.kill(node);
            cluster.putBack(List.of(node), planned);
            cluster.start(node);
            cluster.awaitSettled(3);
        }
        restartAll();
    }

    private void assertOnlyTheLatestServe(Map<String, Map<String, byte[]>> old) {
        NODES.forEach(cluster::kill);
        var latest = cluster.snapshots(NODES);
        cluster.putBack(NODES, old);
        NODES.forEach(cluster::start);
        assertNothingIsServed();
        NODES.forEach(cluster::kill);
        cluster.putBack(NODES, latest);
        NODES.forEach(cluster::start);
        assertNoneIsTakenForOld();
        cluster.awaitSettled(3);
    }

    @Test
    void aStartThatWroteNothingDoesNotMakeTheDiskOld() {
        form(1);
        NODES.forEach(cluster::kill);
        for (int start = 0; start < 3; start++) {
            var untouched = cluster.snapshots(NODES);
            NODES.forEach(cluster::start);
            assertNoneIsTakenForOld();
            NODES.forEach(cluster::kill);
            cluster.putBack(NODES, untouched);
        }
    }

    /** It ends before it has written anything, or with only its start recorded. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesItMakeAnOldDiskPass(boolean isRecorded) {
        form(1);
        NODES.forEach(cluster::kill);
        var snapshots = cluster.snapshots(NODES);
        NODES.forEach(cluster::start);
        cluster.awaitSettled(3);
        NODES.forEach(cluster::kill);
        for (int start = 0; start < 3; start++) {
            cluster.putBack(NODES, snapshots);
            NODES.forEach(cluster::start);
            for (String node : NODES)
                assertEquals(List.of(0), cluster.node(node).oldLogs());
            if (isRecorded) cluster.run(100 * MS);
            NODES.forEach(cluster::kill);
            if (isRecorded)
                for (String node : NODES) copyStarts(cluster.files(node), requireNonNull(snapshots.get(node)));
        }
    }

    /** The snapshots pass after the reboot, and write past where the latest disks end. */
    @Test
    void disksThatAreLaterThanWhatRanSinceARebootAreNotOld() {
        form(1);
        var snapshots = cluster.snapshots(NODES);
        write();
        NODES.forEach(cluster::reboot);
        var latest = cluster.snapshots(NODES);
        cluster.putBack(NODES, snapshots);
        NODES.forEach(cluster::start);
        assertNoneIsTakenForOld();
        cluster.awaitSettled(3);
        restartAll();
        NODES.forEach(cluster::kill);
        cluster.putBack(NODES, latest);
        NODES.forEach(cluster::start);
        assertNoneIsTakenForOld();
    }

    /** The new cluster has the former one's starts, as a restored one does, and runs on the same machines. */
    @Test
    void aClusterThatWasFoundedOnCopiesDoesNotMakeTheOriginalsOld() {
        form(1);
        restartAll();
        NODES.forEach(cluster::reboot);
        var originals = cluster.snapshots(NODES);
        NODES.forEach(cluster::start);
        cluster.awaitSettled(3);
        cluster.salvageWithout();
        NODES.forEach(cluster::reboot);
        NODES.forEach(cluster::start);
        cluster.awaitSettled(3);
        NODES.forEach(cluster::kill);
        cluster.putBack(NODES, originals);
        NODES.forEach(cluster::start);
        assertNoneIsTakenForOld();
    }

    @Test
    void aTornAnchorIsNone() {
        form(1);
        var snapshots = cluster.snapshots(NODES);
        write();
        NODES.forEach(cluster::kill);
        for (byte[] anchor : cluster.anchorsOf("n1").idle().values()) anchor[anchor.length - 1] ^= 1;
        cluster.putBack(NODES, snapshots);
        assertEquals(List.of(), cluster.start("n1").oldLogs());
        assertEquals(List.of(0), cluster.start("n2").oldLogs());
    }

    @Test
    void eachLogKeepsOneAnchorOfOnePageHoweverOftenItsNodeStarts() {
        form(2);
        for (int start = 0; start < 300; start++) {
            cluster.kill("n1");
            cluster.start("n1");
            cluster.run(10 * MS);
        }
        Map<String, byte[]> anchors = cluster.anchorsOf("n1").idle();
        assertEquals(cluster.node("n1").logs().size(), anchors.size());
        for (byte[] anchor : anchors.values()) assertTrue(anchor.length <= 4096);
    }

    private void restartAll() {
        restartAll(3);
    }

    private void restartAll(int nodes) {
        NODES.forEach(cluster::kill);
        NODES.forEach(cluster::start);
        assertNoneIsTakenForOld();
        cluster.awaitSettled(nodes);
    }

    private void assertNoneIsTakenForOld() {
        for (String node : NODES) assertEquals(List.of(), cluster.node(node).oldLogs(), node);
    }

    private void assertNothingIsServed() {
        for (int tenths = 0; tenths < 60; tenths++) {
            cluster.run(100 * MS);
            for (ServerNode node : cluster.nodes())
                for (MemberStatus member : node.members()) assertEquals(0, member.leader(), member::toString);
        }
        String problem =
                requireNonNull(cluster.node("n1").member(Refs.DIRECTORY)).problem();
        assertTrue(problem.contains(FullRestartRecovery.LOST_ITS_DATA), problem);
    }

    private void write() {
        cluster.command(AdminCommand.COLLECT, "");
        cluster.run(1000 * MS);
    }
}
