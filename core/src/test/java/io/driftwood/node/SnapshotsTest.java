package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Link;
import io.driftwood.raft.MemberStatus;
import io.driftwood.testing.KnownBug;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.Refs;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * F6. Nodes are started on snapshots of their volumes, which nothing on those tells from the originals. Their machines have
 * rebooted, so they have no anchors either: {@link AnchorTest} has those.
 */
class SnapshotsTest {
    private static final List<String> NODES =
            IntStream.rangeClosed(1, 9).mapToObj(n -> "n" + n).toList();

    private final TestCluster cluster = TestCluster.of(NODES.size());
    private final ClusterStatus.Group shard = shardApartFromTheDirectory();
    private final List<String> members =
            Arrays.stream(shard.nodes()).mapToObj(cluster::addressOf).toList();
    private final List<String> directory = Arrays.stream(
                    cluster.node("n1").map().directory())
            .mapToObj(cluster::addressOf)
            .toList();
    private final Map<String, Map<String, byte[]>> snapshots = cluster.snapshots(NODES);

    @AfterEach
    void close() {
        cluster.close();
    }

    private ClusterStatus.Group shardApartFromTheDirectory() {
        return cluster.status().shards().stream()
                .filter(each -> Arrays.stream(each.nodes())
                        .noneMatch(cluster.node("n1").map().directoryGroup()::isOn))
                .findFirst()
                .orElseThrow();
    }

    private void write() {
        for (int cycle = 0; cycle < 10; cycle++) {
            cluster.command(AdminCommand.COLLECT, "");
            cluster.run(300 * MS);
        }
    }

    private void assertStopped(int group, List<String> nodes) {
        for (String node : nodes) {
            MemberStatus member = requireNonNull(cluster.node(node).member(group));
            assertEquals(0, member.leader(), member::toString);
            assertTrue(
                    (member.problem() + member.outlook().doubt()).matches(".*(TWO PASTS|was committed).*"),
                    member::toString);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4})
    void aShardWhoseMembersHaveAllGoneBackStopsUntilTheirDisksAreBack(int powerCuts) {
        for (int cut = 0; cut < powerCuts; cut++) {
            NODES.forEach(cluster::kill);
            NODES.forEach(cluster::start);
            cluster.awaitSettled(9);
        }
        write();
        members.forEach(cluster::kill);
        var latest = cluster.snapshots(NODES);
        cluster.putBack(members, snapshots);
        members.forEach(cluster::start);
        cluster.run(3000 * MS);
        assertStopped(shard.id(), members);
        assertFalse(cluster.status().problems().isEmpty());

        members.forEach(cluster::kill);
        cluster.putBack(members, latest);
        members.forEach(cluster::start);
        cluster.awaitSettled(9);
    }

    @Test
    void soItDoesAfterAPowerCutUntilAnOperatorAcceptsTheLoss() {
        write();
        NODES.forEach(cluster::kill);
        cluster.putBack(members, snapshots);
        NODES.forEach(cluster::start);
        cluster.run(5000 * MS);
        assertStopped(shard.id(), members);
        TestCluster.Answer answer = cluster.command(AdminCommand.RECOVER, shard.id() + " force");
        assertTrue(!answer.ok() && answer.text().contains("driftwood salvage"), answer.text());
        assertTrue(cluster.salvageWithout().containsKey(shard.id()));
        cluster.awaitSettled(9);
    }

    /** The directory is up, or is starting too. It may take a second to answer. */
    @ParameterizedTest
    @CsvSource({"false, 0", "false, 1000", "true, 0", "true, 1000"})
    void aShardThatHasGoneBackWaitsToHearFromTheDirectory(boolean isPowerCut, int silentMs) {
        write();
        List<String> restarted = isPowerCut ? NODES : members;
        restarted.forEach(cluster::kill);
        cluster.putBack(members, snapshots);
        restarted.forEach(cluster::start);
        if (silentMs > 0) directory.forEach(node -> cluster.pause(node, silentMs * MS));
        for (int ms = 0; ms < 4000; ms++) {
            cluster.run(MS);
            for (String node : members) {
                MemberStatus member = cluster.node(node).member(shard.id());
                assertTrue(member == null || member.leader() == 0, () -> "" + member);
            }
        }
        assertStopped(shard.id(), members);
    }

    /** R7. */
    @Test
    void aShardThatHasOnlyRestartedGoesOnWithoutTheDirectory() {
        directory.forEach(cluster::kill);
        members.forEach(cluster::kill);
        members.forEach(cluster::start);
        cluster.run(3000 * MS);
        for (String node : members)
            assertTrue(requireNonNull(cluster.node(node).member(shard.id())).leader() != 0);
    }

    @Test
    void aShardThatHearsInTimeNeverGoesOn() {
        write();
        members.forEach(cluster::kill);
        cluster.putBack(members, snapshots);
        cluster.start(members.getFirst());
        cluster.run(1000 * MS);
        members.subList(1, 3).forEach(cluster::start);
        cluster.run(3000 * MS);
        for (String node : members) {
            MemberStatus member = requireNonNull(cluster.node(node).member(shard.id()));
            assertTrue(member.problem().contains("was committed"), member::toString);
        }
    }

    /** The survivors' snapshots are from before it, and nothing on them says that the shard has gone on. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3000})
    void aRecoveryWithoutANodeIsNotRepeatedBySnapshotsFromBeforeIt(int pauseMs) {
        members.forEach(cluster::kill);
        members.subList(0, 2).forEach(cluster::start);
        cluster.run(5000 * MS);
        assertTrue(cluster.command(AdminCommand.RECOVER, "gone " + members.get(2) + " force")
                .ok());
        cluster.run(10_000 * MS);
        write();
        List<String> later = Arrays.stream(
                        requireNonNull(cluster.node("n1").map().shard(shard.id()))
                                .nodes())
                .mapToObj(cluster::addressOf)
                .toList();
        later.forEach(cluster::kill);
        cluster.run(pauseMs * MS);
        cluster.putBack(later, snapshots);
        for (int start = 0; start < 3; start++) {
            later.forEach(cluster::start);
            cluster.run(5000 * MS);
            cluster.command(AdminCommand.RECOVER, "gone " + members.get(2) + " force");
            cluster.run(1000 * MS);
            assertStopped(shard.id(), later);
            later.forEach(cluster::kill);
        }
    }

    /** The later node shares no group with the directory's members. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClusterThatHasGoneBackStopsWhenItMeetsALaterDisk(boolean salvages) {
        write();
        NODES.forEach(cluster::kill);
        String later = members.getFirst();
        List<String> rest = NODES.stream().filter(node -> !node.equals(later)).toList();
        cluster.putBack(rest, snapshots);
        rest.forEach(cluster::start);
        cluster.run(2000 * MS);
        cluster.status();
        cluster.start(later);
        cluster.run(5000 * MS);
        assertStopped(Refs.DIRECTORY, directory);

        if (salvages) {
            assertFalse(cluster.ask(later, Link.Role.OPERATOR, AdminCommand.RECOVER, "0 force")
                    .ok());

            cluster.salvageWithout(later);
        } else {
            NODES.forEach(cluster::kill);
            cluster.putBack(List.of(later), snapshots);
            NODES.forEach(cluster::start);
        }
        cluster.run(5000 * MS);
        cluster.awaitSettled(9);
    }

    @Test
    @KnownBug("whole-cluster-snapshot")
    void aClusterWhoseDisksHaveAllGoneBackSaysSo() {
        write();
        NODES.forEach(cluster::kill);
        cluster.putBack(NODES, snapshots);
        NODES.forEach(cluster::start);
        cluster.run(10_000 * MS);
        assertStopped(Refs.DIRECTORY, directory);
    }

    @Test
    @KnownBug("whole-cluster-snapshot")
    void aShardThatHasGoneBackDoesNotServeWhileTheDirectoryIsDown() {
        write();
        directory.forEach(cluster::kill);
        members.forEach(cluster::kill);
        cluster.putBack(members, snapshots);
        members.forEach(cluster::start);
        cluster.run(3000 * MS);
        assertStopped(shard.id(), members);
    }

    /** The power fails before the directory's members have saved what they heard. */
    @Test
    @KnownBug("whole-cluster-snapshot")
    void aShardThatHasGoneBackByAMomentStops() {
        write();
        cluster.run(3000 * MS);
        var earlier = cluster.snapshots(NODES);
        long before = committedIndex();
        cluster.command(AdminCommand.COLLECT, "");
        cluster.await("a commit", () -> committedIndex() > before);
        NODES.forEach(cluster::kill);
        cluster.putBack(members, earlier);
        NODES.forEach(cluster::start);
        cluster.run(5000 * MS);
        assertStopped(shard.id(), members);
    }

    private long committedIndex() {
        return members.stream()
                .mapToLong(node ->
                        requireNonNull(cluster.node(node).member(shard.id())).appliedIndex())
                .max()
                .orElseThrow();
    }
}
