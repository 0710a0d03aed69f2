package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.GcCommand;
import io.driftwood.platform.Link.Role;
import io.driftwood.raft.MemberStatus;
import io.driftwood.testing.KnownBug;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.FenceMessage;
import io.driftwood.wire.message.JoinMessage;
import io.driftwood.wire.message.JoinedMessage;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator forces a group on without nodes that are only cut off, and that programs can still reach. */
class ForcedApartTest {
    private static final int NODES = 9;

    private final TestCluster cluster = TestCluster.of(NODES);
    private final ClusterMap map = cluster.node("n1").map();
    private long nonce;

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void whatTheOtherSideConfirmedIsKeptAndReportedAndNoCycleRuns() {
        ShardEntry shard = map.shards().getLast();
        List<String> cutOff = addresses(shard.nodes(), 2);
        long object = writeOnTheSideThatIsLeftOut(shard, cutOff);
        cluster.run(10_000 * MS);
        assertKept(shard, cutOff, object);
        for (String address : cutOff) {
            cluster.kill(address);
            cluster.start(address);
        }
        cluster.run(10_000 * MS);
        assertKept(shard, cutOff, object);

        String dryRun = cluster.command(AdminCommand.RECOVER, "give-up show " + shard.id())
                .text();
        assertTrue(dryRun.contains("Nothing has been done") && dryRun.contains("DELETED"), dryRun);
        assertFalse(cluster.command(AdminCommand.RECOVER, shard.id() + " force").ok());
        cluster.run(1000 * MS);
        assertKept(shard, cutOff, object);
        assertTrue(cluster.command(AdminCommand.RECOVER, "give-up force " + shard.id())
                .ok());
        assertEquals(List.of(), cluster.awaitSettled(NODES).problems());
        long full = cluster.status().fullCycles();
        cycles(cluster.coordinator());
        assertTrue(cluster.status().fullCycles() > full);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewCoordinatorHoldsCyclesForACopyWhoseNodeIsSilent(boolean comeBack) {
        ShardEntry shard = map.shards().getLast();
        List<String> cutOff = addresses(shard.nodes(), 2);
        long object = writeOnTheSideThatIsLeftOut(shard, cutOff);
        cluster.run(10_000 * MS);
        assertKept(shard, cutOff, object);
        cutOff.forEach(cluster::kill);
        cluster.run(3000 * MS);
        long full = cluster.status().fullCycles();
        String old = cluster.coordinator();
        cluster.kill(old);
        cluster.start(old);
        cluster.run(10_000 * MS);
        cycles(cluster.coordinator());
        assertEquals(full, cluster.status().fullCycles());
        String problems = cluster.status().problems().toString();
        assertTrue(problems.contains("No cycle runs") && problems.contains("recover --gone"), problems);

        if (comeBack) {
            cutOff.forEach(cluster::start);
            cycles(cluster.coordinator());
            assertEquals(full, cluster.status().fullCycles());
            assertKept(shard, cutOff, object);
            assertTrue(cluster.command(AdminCommand.RECOVER, "give-up force " + shard.id())
                    .ok());
        } else {
            for (var other : cluster.status().shards())
                if (other.leader() == 0)
                    assertTrue(cluster.command(AdminCommand.RECOVER, other.id() + " force")
                            .ok());
            cluster.run(60_000 * MS);
            for (String address : cutOff)
                assertTrue(
                        cluster.command(AdminCommand.FORGET, address + " force").ok());
        }
        cluster.run(3000 * MS);
        cycles(cluster.coordinator());
        assertTrue(cluster.status().fullCycles() > full);
    }

    @Test
    @KnownBug("recovery-3")
    void whatTheOtherSideConfirmedIsServed() {
        ShardEntry shard = map.shards().getLast();
        long object = writeOnTheSideThatIsLeftOut(shard, addresses(shard.nodes(), 2));
        cluster.run(10_000 * MS);
        assertTrue(
                requireNonNull(cluster.node(leaderOf(shard)).shard(shard.id())).contains(object));
    }

    @Test
    @KnownBug("recovery-3")
    void whatOnlyTheOtherSideLeadsToOutlastsTheCut() {
        ShardEntry roots = requireNonNull(map.shard(map.rootShard()));
        List<String> cutOff = addresses(roots.nodes(), 2);
        ShardEntry other = shardWithout(cutOff);
        JoinedMessage program = join(cluster.coordinator());
        long object = allocate(program, leaderOf(other), other);
        cut(cutOff);
        cluster.run(5000 * MS);
        write(
                program,
                leaderOf(roots),
                roots,
                new Writer().code(Op.SWAP_ROOT).string("kept").i64(object));
        for (ClusterStatus.Group each : cluster.status().shards())
            if (Arrays.stream(each.nodes())
                            .map(node -> cutOff.contains(cluster.addressOf(node)) ? 1 : 0)
                            .sum()
                    == 2) cluster.command(AdminCommand.RECOVER, each.id() + " force");
        cluster.run(60_000 * MS);
        cycles(cluster.coordinator());
        assertTrue(
                requireNonNull(cluster.node(leaderOf(other)).shard(other.id())).contains(object), "it is freed");
    }

    @Test
    void theOldDirectoryFreesNothingThatAProgramOfTheForcedOneHolds() {
        List<String> few = forceTheDirectoryApart();
        ShardEntry shard = shardWithout(few);
        JoinedMessage program = join(coordinatorOf(1));
        long object = allocate(program, leaderOf(shard), shard);
        // The old directory can't yet have heard of the program, and must not take its object for garbage.
        for (int i = 0; i < 3; i++) cycles(coordinatorOf(0));
        boolean isStored =
                requireNonNull(cluster.node(leaderOf(shard)).shard(shard.id())).contains(object);
        assertTrue(isStored || attempt(program, leaderOf(shard), shard) == null, "it is freed, and the program lives");
    }

    /** The second time, the survivors have not heard of the first, so they use its epoch again. */
    @Test
    void twoDirectoriesOfOneEpochGiveOutDifferentIds() {
        try (TestCluster other = TestCluster.of(3)) {
            other.kill("n3");
            other.kill("n2");
            other.start("n2");
            int first = forceAndJoin(other, "n1").program();
            other.kill("n1");
            other.kill("n2");
            other.start("n3");
            other.start("spare");
            assertNotEquals(first, forceAndJoin(other, "n3").program());
        }
    }

    /** Or the shard would take every new program for one that has expired. */
    @Test
    void programIdsPassAnyThatAShardHasSeen() {
        ShardEntry shard = map.shards().getLast();
        var fence = new ExpiredPrograms(1 << 28, new int[0]);
        requireNonNull(cluster.node(leaderOf(shard)).shard(shard.id()))
                .gcCommandHandler()
                .command(new GcCommand.Open(fence), 0, _ -> {});
        long full = cluster.status().fullCycles();
        cycles(cluster.coordinator());
        assertTrue(cluster.status().fullCycles() > full + 1);
        JoinedMessage program = join(cluster.coordinator());
        assertTrue(program.program() > fence.highest());
        allocate(program, leaderOf(shard), shard);
    }

    /** The forced directory jumps past each fence of this one's, and its programs bring that back to the shard. */
    @Test
    void aDirectoryThatKeepsBeingOvertakenDoesNotUseUpTheIds() {
        ShardEntry shard = map.shards().getLast();
        int highest = 1 << 27;
        for (int round = 0; round < 60; round++) {
            var fence = new ExpiredPrograms(ExpiredPrograms.pastLostIds(highest), new int[0]);
            requireNonNull(cluster.node(leaderOf(shard)).shard(shard.id()))
                    .gcCommandHandler()
                    .command(new GcCommand.Open(fence), 0, _ -> {});
            cluster.command(AdminCommand.COLLECT, "");
            cluster.run(1000 * MS);
            highest = Math.max(highest, join(cluster.coordinator()).program());
        }
        assertTrue(highest - (1 << 27) < 10 << 20, "ids up to " + highest);
    }

    private JoinedMessage forceAndJoin(TestCluster other, String address) {
        other.run(5000 * MS);
        TestCluster.Answer answer = other.ask(address, Role.OPERATOR, AdminCommand.RECOVER, "0 force");
        assertTrue(answer.ok(), answer.text());
        other.run(5000 * MS);
        return join(other, other.coordinator());
    }

    /** Returns an object that was confirmed after the shard was forced on. The cut has just healed. */
    private long writeOnTheSideThatIsLeftOut(ShardEntry shard, List<String> cutOff) {
        JoinedMessage program = join(cluster.coordinator());
        cut(cutOff);
        cluster.run(5000 * MS);
        TestCluster.Answer answer = cluster.command(AdminCommand.RECOVER, shard.id() + " force");
        assertTrue(answer.ok(), answer.text());
        cluster.run(5000 * MS);
        String oldLeader =
                cutOff.stream().filter(each -> leads(each, shard)).findFirst().orElseThrow();
        long object = allocate(program, oldLeader, shard);
        allocate(program, oldLeader, shard); // Its entry says on the disk that the first is committed.
        assertTrue(cluster.command(AdminCommand.EVICT, "" + program.program()).ok());
        cluster.heal();
        return object;
    }

    private void assertKept(ShardEntry shard, List<String> cutOff, long object) {
        String problems = cluster.status().problems().toString();
        assertTrue(problems.contains("TWO PASTS"), problems);
        assertTrue(cutOff.stream()
                .map(address -> cluster.node(address).shard(shard.id()))
                .anyMatch(copy -> copy != null && copy.contains(object)));
        long begun = cluster.status().cycle().cycle();
        assertFalse(cluster.command(AdminCommand.COLLECT, "").ok());
        cycles(cluster.coordinator());
        assertEquals(begun, cluster.status().cycle().cycle());
    }

    /** Returns the two members of the directory that are forced on without the rest. */
    private List<String> forceTheDirectoryApart() {
        List<String> few = addresses(map.directory(), 2);
        cut(few);
        cluster.run(5000 * MS);
        TestCluster.Answer answer = cluster.ask(few.getFirst(), Role.OPERATOR, AdminCommand.RECOVER, "0 force");
        assertTrue(answer.ok(), answer.text());
        cluster.run(5000 * MS);
        return few;
    }

    private ShardEntry shardWithout(List<String> few) {
        return map.shards().stream()
                .filter(shard -> addresses(shard.nodes(), 3).stream().noneMatch(few::contains))
                .findFirst()
                .orElseThrow();
    }

    private List<String> addresses(int[] nodes, int count) {
        return Arrays.stream(nodes).limit(count).mapToObj(cluster::addressOf).toList();
    }

    private void cut(List<String> side) {
        IntStream.rangeClosed(1, NODES)
                .mapToObj(n -> "n" + n)
                .filter(other -> !side.contains(other))
                .forEach(other -> side.forEach(one -> cluster.cut(one, other)));
    }

    private boolean leads(String address, ShardEntry shard) {
        MemberStatus member = cluster.node(address).member(shard.id());
        return member != null && member.role() == MemberStatus.Role.LEADER;
    }

    private String leaderOf(ShardEntry shard) {
        return IntStream.rangeClosed(1, NODES)
                .mapToObj(n -> "n" + n)
                .filter(address -> leads(address, shard))
                .findFirst()
                .orElseThrow();
    }

    private String coordinatorOf(int epoch) {
        return cluster.nodes().stream()
                .filter(node ->
                        node.status() != null && node.map().directoryGroup().epoch() == epoch)
                .map(node -> cluster.addressOf(node.id()))
                .findFirst()
                .orElseThrow();
    }

    private void cycles(String coordinator) {
        for (int i = 0; i < 20; i++) {
            cluster.ask(coordinator, Role.OPERATOR, AdminCommand.COLLECT, "");
            cluster.run(200 * MS);
        }
    }

    private JoinedMessage join(String coordinator) {
        return join(cluster, coordinator);
    }

    private JoinedMessage join(TestCluster to, String coordinator) {
        Writer join = new JoinMessage(++nonce, "program", -1, 0).frame(new Writer(), 0);
        return JoinedMessage.read(to.call(coordinator, Role.PROGRAM, join, MessageType.JOINED));
    }

    private long allocate(JoinedMessage program, String leader, ShardEntry shard) {
        if (program.fence().length > 0) {
            Writer fence = begin(MessageType.FENCE, program, shard);
            new FenceMessage(program.fence()).write(fence);
            cluster.call(leader, Role.PROGRAM, fence, MessageType.FENCE_ACK);
        }
        return requireNonNull(attempt(program, leader, shard));
    }

    /** Allocates an object. Returns null if the program is told that it has expired. */
    private @Nullable Long attempt(JoinedMessage program, String leader, ShardEntry shard) {
        return write(program, leader, shard, new Writer().code(Op.ALLOCATE).i64(ObjectLayout.header(0, 0, 0, 0)));
    }

    /** Returns the reference in the reply, or null as above. */
    private @Nullable Long write(JoinedMessage program, String leader, ShardEntry shard, Writer request) {
        Writer frame =
                begin(MessageType.WRITE, program, shard).i64(++nonce).i64(0).i64(0);
        List<Reader> replies = cluster.send(leader, Role.PROGRAM, frame.bytes(request.toArray()));
        cluster.await("a reply", () -> !replies.isEmpty());
        Reader reply = replies.getFirst();
        if (MessageType.read(reply) == MessageType.EXPIRED) return null;
        reply.u16();
        reply.i64();
        assertEquals(Outcome.OK, Outcome.read(reply));
        return Reader.of(reply.bytes()).i64();
    }

    private static Writer begin(MessageType type, JoinedMessage program, ShardEntry shard) {
        return new Writer().begin(type, shard.id()).i32(program.program()).i64(program.key());
    }
}
