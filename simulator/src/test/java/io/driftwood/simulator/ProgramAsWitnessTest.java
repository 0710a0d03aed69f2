package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.ExpiredException;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.platform.Link;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.SimulatedOperator;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.disk.SimulatedDisk;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.testing.KnownBug;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Refs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** F7. A program is left running while every node goes back to a snapshot. */
class ProgramAsWitnessTest {
    /** The first byte of such a message between nodes. */
    private static final int HEARTBEAT_ACK = 5;

    private static final Place SHARD = Place.onShard(2);

    private final World world = new World(null);
    private final SeededRandom random = new SeededRandom(1);
    private final SimulatedNetwork net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(MS));
    private final ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
    private final Cluster cluster = new Cluster(world, net, random.split(), Tuning.PRODUCTION, shadows, 3);
    private final SimulatedHost host = net.addHost("old", Link.Role.PROGRAM);

    @AfterEach
    void close() {
        cluster.close();
        shadows.close();
    }

    /** With many writes, the shard's log has passed the place that the program saw. */
    @ParameterizedTest
    @ValueSource(ints = {0, 200})
    void itIsExpiredBeforeItReadsWhatWasUndone(int laterWrites) {
        AsyncScope old = connect(host);
        Ref counter = await(old.allocate(SHARD, Draft.of().longs(0)));
        List<SimulatedDisk> snapshots = snapshots();
        await(old.setLong(counter, 0, 1));

        Runnable heal = net.drop(frame -> frame.from() == host);
        restartOn(snapshots);
        allocate(SHARD, laterWrites);
        keepFromTheDirectory();
        heal.run();
        assertExpired(old.getLong(counter, 0));
    }

    @Test
    void soIsOneThatOnlyReadIt() {
        AsyncScope old = connect(host);
        AsyncScope writer = connect(net.addHost("writer", Link.Role.PROGRAM));
        Ref counter = await(writer.allocate(SHARD, Draft.of().longs(0)));
        await(writer.setRoot("counter", counter));
        Ref same = requireNonNull(await(old.getRoot("counter")));
        List<SimulatedDisk> snapshots = snapshots();
        await(writer.setLong(counter, 0, 1));
        assertEquals(1, await(old.getLong(same, 0)));

        keepFromTheDirectory();
        restartOn(snapshots);
        assertExpired(old.getLong(same, 0));
    }

    @Test
    void itHarmsNeitherTheObjectNorTheProgramThatNowHasItsReferenceAndId() {
        List<SimulatedDisk> snapshots = snapshots();
        AsyncScope old = connect(host);
        Ref lost = await(old.allocate(SHARD, Draft.of().longs(0)));

        Runnable heal = net.drop(frame -> frame.from() == host);
        restartOn(snapshots);
        AsyncScope other = connect(net.addHost("new", Link.Role.PROGRAM));
        Ref object = await(other.allocate(SHARD, Draft.of().longs(7)));
        assertEquals(lost.id(), object.id());
        keepFromTheDirectory();
        heal.run();
        assertExpired(old.setLong(lost, 0, 1));
        world.runFor(5 * SECOND);
        assertEquals(7, await(other.getLong(object, 0)));
    }

    @Test
    void anIdleOneIsExpiredAtItsNextRenewalIfTheDirectoryHasGoneBack() {
        List<SimulatedDisk> snapshots = snapshots();
        AsyncScope old = connect(host);
        world.runFor(SECOND);
        restartOn(snapshots);
        assertExpired(old.getRoot("any"));
    }

    /** There are more than a lineage remembers. */
    @Test
    void powerCutsExpireNobody() {
        AsyncScope old = connect(host);
        Ref counter = await(old.allocate(SHARD, Draft.of().longs(0)));
        for (int cuts = 1; cuts <= 5; cuts++) {
            await(old.setLong(counter, 0, cuts));
            for (int cut = 0; cut < cuts; cut++) cutThePower(cluster.machines());
            assertEquals(cuts, await(old.getLong(counter, 0)));
        }
    }

    /** It has never met that shard, which can't tell that its id is from later, and is now another's too. */
    @Test
    void itDoesNotTakeOverTheSessionOfTheProgramThatNowHasItsId() {
        List<SimulatedDisk> snapshots = snapshots();
        AsyncScope old = connect(host);

        Runnable heal = net.drop(frame -> frame.from() == host);
        restartOn(snapshots);
        AsyncScope other = connect(net.addHost("new", Link.Role.PROGRAM));
        Ref object = await(other.allocate(SHARD, Draft.of().longs(7)));
        keepFromTheDirectoryFor(SECOND);
        heal.run();
        assertExpired(old.allocate(SHARD, Draft.of().longs(1)));
        await(other.setLong(object, 0, 8));
        assertEquals(8, await(other.getLong(object, 0)));
    }

    /** Only the shard where it read the reference has lost anything that it saw. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReferenceThatItReadOnAnotherShardNamesNoOtherObject(boolean hasMetTheShard) {
        AsyncScope old = connect(host);
        AsyncScope writer = connect(net.addHost("writer", Link.Role.PROGRAM));
        await(writer.allocate(SHARD, Draft.of().longs(0)));
        if (hasMetTheShard) await(old.allocate(SHARD, Draft.of().longs(0)));
        await(writer.setRoot(
                "first", await(writer.allocate(Place.onShard(1), Draft.of().longs(0)))));
        List<SimulatedDisk> snapshots = snapshots();
        keepFromTheDirectory();
        await(writer.setRoot("lost", await(writer.allocate(SHARD, Draft.of().longs(1)))));
        Runnable mend = net.drop(frame -> frame.from() == host && frame.group() == 2);
        Ref lost = requireNonNull(await(old.getRoot("lost")));

        Runnable heal = net.drop(frame -> frame.from() == host);
        restartOn(snapshots);
        AsyncScope other = connect(net.addHost("new", Link.Role.PROGRAM));
        assertEquals(
                lost.id(), await(other.allocate(SHARD, Draft.of().longs(7))).id());
        mend.run();
        heal.run();
        assertExpired(old.getLong(lost, 0));
    }

    @Test
    @KnownBug("whole-cluster-snapshot")
    void aShardDoesNotServeItWhileTheOnlyGroupThatCouldTellIsOutOfReach() {
        List<SimulatedDisk> snapshots = snapshots();
        AsyncScope old = connect(host);
        keepFromTheDirectory();
        restartOn(snapshots);
        assertInstanceOf(Throwable.class, failureOf(old.allocate(SHARD, Draft.of())));
    }

    @Test
    void aGroupThatIsOutOfReachHoldsUpARestartedShardOnlyOnceAndBriefly() {
        AsyncScope old = connect(host);
        Ref counter = await(old.allocate(SHARD, Draft.of().longs(3)));
        // The program tells the shard that it holds the object. That must be over, or it meets the restart before the
        // call does.
        world.runFor(SECOND);
        keepFromTheDirectory();
        cutThePower(cluster.machines());
        long began = world.nowNs();
        for (int read = 0; read < 5; read++) assertEquals(3, await(old.getLong(counter, 0)));
        await(old.allocate(Place.onShard(3), Draft.of().longs(0)));
        assertTrue(world.nowNs() - began < 2500 * MS);
    }

    @Test
    @KnownBug("roll-call-wait")
    void itHoldsUpNoCallToARestartedShard() {
        assertEquals(3L, readDuringARollCall());
    }

    @Test
    void theRefusalMeanwhileNamesTheGroupThatIsAwaited() {
        String refusal = readDuringARollCall().toString();
        assertTrue(refusal.contains("must first hear from the directory"), refusal);
    }

    private Object readDuringARollCall() {
        AsyncScope old = connect(host, options -> options.deadline(Duration.ofSeconds(1)));
        Ref counter = await(old.allocate(SHARD, Draft.of().longs(3)));
        // The program tells the shard that it holds the object. That must be over, or it meets the restart before the
        // call does.
        world.runFor(SECOND);
        keepFromTheDirectory();
        cutThePower(cluster.machines());
        return failureOf(old.getLong(counter, 0));
    }

    @Test
    void aProgramThatIsYoungerThanTheRestartWaitsForNoOtherGroup() {
        connect(net.addHost("first", Link.Role.PROGRAM));
        cutThePower(cluster.machines());
        AsyncScope young = connect(host);
        keepFromTheDirectory();
        long began = world.nowNs();
        await(young.allocate(SHARD, Draft.of().longs(0)));
        assertTrue(world.nowNs() - began < 50 * MS);
    }

    /** The recovery can't know that the two disks are old, so it claims to lose nothing, and evicts nobody. */
    @ParameterizedTest
    @ValueSource(ints = {0, 200})
    void aRecoveryWithoutANodeFromSnapshotsDoesNotHideWhatWasUndone(int laterWrites) {
        AsyncScope old = connect(host);
        Ref counter = await(old.allocate(SHARD, Draft.of().longs(0)));
        List<SimulatedDisk> snapshots = snapshots();
        await(old.setLong(counter, 0, 1));

        Runnable heal = net.drop(frame -> frame.from() == host);
        putBack(snapshots);
        recoverWithout(cluster.machines().getLast());
        allocate(SHARD, laterWrites);
        keepFromTheDirectory();
        heal.run();
        assertExpired(old.getLong(counter, 0));
    }

    @Test
    void norDoesOneOfTheDirectory() {
        List<SimulatedDisk> snapshots = snapshots();
        AsyncScope old = connect(host);

        Runnable heal = net.drop(frame -> frame.from() == host);
        restartOn(snapshots);
        // It takes the old program's id, so the directory has that among the living.
        connect(net.addHost("new", Link.Role.PROGRAM));
        recoverWithout(cluster.machines().getLast());
        heal.run();
        assertExpired(old.getRoot("any"));
    }

    /** The program sleeps through more recoveries than a lineage remembers, or through none. */
    @ParameterizedTest
    @CsvSource({"0, 0", "1, 0", "2, 0", "2, 4"})
    void aRecoveryWithoutANodeThatLosesNothingExpiresNobody(int gone, int laterCuts) {
        AsyncScope old = connect(host);
        Ref counter = await(old.allocate(SHARD, Draft.of().longs(0)));
        cutThePower(cluster.machines());
        await(old.setLong(counter, 0, 1));

        Runnable heal = net.drop(frame -> frame.from() == host);
        Machine lost = cluster.machines().get(gone);
        recoverWithout(lost);
        for (int cut = 0; cut < laterCuts; cut++) cutThePower(allBut(lost));
        heal.run();
        world.runFor(5 * SECOND);
        assertEquals(1, await(old.getLong(counter, 0)));
    }

    /** The leaders may be on the node that the program's map no longer lists. */
    @ParameterizedTest
    @CsvSource({"0, true", "1, true", "2, true", "0, false", "1, false", "2, false"})
    void oneThatSawARecoveryWhichWasUndoneIsExpired(int gone, boolean reachesDirectory) {
        AsyncScope old = connect(host, Duration.ofSeconds(30));
        Ref counter = await(old.allocate(SHARD, Draft.of().longs(0)));
        List<SimulatedDisk> snapshots = snapshots();
        recoverWithout(cluster.machines().get(gone));
        await(old.setLong(counter, 0, 1));
        world.runFor(SECOND);

        if (!reachesDirectory) keepFromTheDirectory();
        restartOn(snapshots);
        if (reachesDirectory) world.runFor(5 * SECOND);
        assertExpired(old.getLong(counter, 0));
    }

    /** The program has never met the shard, which so can't tell that it is of a time that was undone. */
    @Test
    void aRollCallFindsThatARecoveryWasUndone() {
        AsyncScope old = connect(host);
        List<SimulatedDisk> snapshots = snapshots();
        Runnable mend = net.drop(frame -> frame.from() == host && frame.group() == 2);
        recoverWithout(cluster.machines().getLast());
        AsyncScope writer = connect(net.addHost("writer", Link.Role.PROGRAM));
        await(writer.setRoot("lost", await(writer.allocate(SHARD, Draft.of().longs(1)))));
        Ref lost = requireNonNull(await(old.getRoot("lost")));

        restartOn(snapshots);
        mend.run();
        assertExpired(old.getLong(lost, 0));
    }

    @Test
    void laterPowerCutsDoNotHideWhatWasUndone() {
        AsyncScope old = connect(host);
        Ref counter = await(old.allocate(SHARD, Draft.of().longs(0)));
        List<SimulatedDisk> snapshots = snapshots();
        await(old.setLong(counter, 0, 1));

        Runnable heal = net.drop(frame -> frame.from() == host);
        restartOn(snapshots);
        allocate(SHARD, 200);
        for (int cut = 0; cut < 4; cut++) cutThePower(cluster.machines());
        keepFromTheDirectory();
        heal.run();
        assertExpired(old.getLong(counter, 0));
    }

    /** Either that shard can tell, or the directory, which is a moment late. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesAShardThatWasFoundedInBothPasts(boolean hasMetTheShard) {
        Place young = Place.onShard(4);
        List<SimulatedDisk> snapshots = new ArrayList<>(snapshots());
        AsyncScope old = connect(host);
        for (int i = 0; i < 3; i++) snapshots.add(cluster.addMachine().disk().copy());
        world.runFor(30 * SECOND);
        Ref lost = hasMetTheShard ? await(old.allocate(young, Draft.of().longs(1))) : null;

        Runnable heal = net.drop(frame -> frame.from() == host);
        restartOn(snapshots);
        world.runFor(30 * SECOND);
        if (hasMetTheShard) allocate(young, 200);
        else connect(net.addHost("new", Link.Role.PROGRAM));
        keepFromTheDirectoryFor((hasMetTheShard ? 60 : 1) * SECOND);
        heal.run();
        assertExpired(lost != null ? old.getLong(lost, 0) : old.allocate(young, Draft.of()));
    }

    @Test
    void norIfItsFoundersHaveHadNoAnswerFromTheDirectory() {
        Place young = Place.onShard(4);
        List<SimulatedDisk> snapshots = new ArrayList<>(snapshots());
        AsyncScope old = connect(host);
        List<SimulatedHost> founders = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            Machine added = cluster.addMachine();
            snapshots.add(added.disk().copy());
            founders.add(added.host());
        }
        world.runFor(30 * SECOND);
        Ref lost = await(old.allocate(young, Draft.of().longs(1)));

        Runnable heal = net.drop(frame -> frame.from() == host);
        Runnable answer = net.drop(frame -> founders.contains(frame.to())
                && frame.type() == MessageType.MEMBERSHIP
                && frame.body().u8() == HEARTBEAT_ACK);
        restartOn(snapshots);
        world.runFor(30 * SECOND);
        answer.run();
        allocate(young, 200);
        keepFromTheDirectoryFor(60 * SECOND);
        heal.run();
        assertExpired(old.getLong(lost, 0));
    }

    /** It joined when the seeds had left, so it has their addresses and nothing else of them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneWhoseMapListsOnlyNodesOfTheUndoneTimeIsExpired(boolean reachesDirectory) {
        List<SimulatedDisk> snapshots = snapshots();
        List<Machine> first = cluster.machines();
        List<Machine> later = Stream.generate(cluster::addMachine).limit(3).toList();
        world.runFor(30 * SECOND);
        var operator = new SimulatedOperator(cluster, net, random.split());
        for (Machine machine : first) {
            operator.ask(AdminCommand.DRAIN, machine.host().address());
            world.runFor(30 * SECOND);
        }
        assertTrue(later.containsAll(cluster.membersOf(Refs.DIRECTORY)));
        AsyncScope old = connect(host);
        Ref lost = await(old.allocate(SHARD, Draft.of().longs(1)));

        later.forEach(Machine::destroy);
        if (!reachesDirectory) keepFromTheDirectory();
        restartOn(snapshots);
        assertExpired(old.getLong(lost, 0));
    }

    @Test
    void oneThatSawARecoveryWhichWasUndoneExpiresThoughItsLeaseIsNever() {
        AsyncScope old = connect(host, Options::neverExpire);
        Ref counter = await(old.allocate(SHARD, Draft.of().longs(0)));
        List<SimulatedDisk> snapshots = snapshots();
        recoverWithout(cluster.machines().getLast());
        await(old.setLong(counter, 0, 1));
        world.runFor(SECOND);
        restartOn(snapshots);
        world.runFor(120 * SECOND);
        assertExpired(old.getLong(counter, 0));
    }

    /** Takes the shard's log past any place that the old program saw. */
    private void allocate(Place shard, int objects) {
        AsyncScope other = connect(net.addHost("new", Link.Role.PROGRAM));
        for (int i = 0; i < objects; i++) await(other.allocate(shard, Draft.of().longs(7)));
    }

    private void recoverWithout(Machine gone) {
        int node = requireNonNull(cluster.map().nodeAt(gone.host().address())).id();
        gone.crash(true);
        List<Machine> rest = allBut(gone);
        cutThePower(rest);
        var operator = new SimulatedOperator(cluster, net, random.split());
        for (int order = 0; order < 3; order++) {
            Machine coordinator = cluster.leaderOf(Refs.DIRECTORY);
            operator.ask(
                    coordinator == null ? rest.getFirst() : coordinator,
                    AdminCommand.RECOVER,
                    "gone " + node + " force");
            world.runFor(4 * SECOND);
        }
        assertFalse(requireNonNull(cluster.map().shard(2)).isOn(node));
    }

    private List<Machine> allBut(Machine one) {
        return cluster.machines().stream().filter(machine -> machine != one).toList();
    }

    private void cutThePower(List<Machine> machines) {
        for (Machine machine : machines) machine.crash(true);
        machines.forEach(Machine::start);
        world.runFor(5 * SECOND);
    }

    private void keepFromTheDirectoryFor(long ns) {
        long until = world.nowNs() + ns;
        var _ = net.drop(frame -> frame.from() == host && frame.type() == MessageType.RENEW && world.nowNs() < until);
    }

    private void keepFromTheDirectory() {
        var _ = net.drop(frame -> frame.from() == host && frame.type() == MessageType.RENEW);
    }

    private List<SimulatedDisk> snapshots() {
        assertTrue(world.runUntil(cluster::isAtRest, 20 * SECOND));
        world.runFor(SECOND);
        return cluster.machines().stream().map(machine -> machine.disk().copy()).toList();
    }

    private void putBack(List<SimulatedDisk> disks) {
        for (Machine machine : cluster.machines()) machine.crash(false);
        for (int i = 0; i < disks.size(); i++) cluster.machines().get(i).replaceDisk(disks.get(i));
        shadows.forgetAll();
    }

    private void restartOn(List<SimulatedDisk> disks) {
        putBack(disks);
        cluster.machines().forEach(Machine::start);
        world.runFor(5 * SECOND);
    }

    private void assertExpired(CompletableFuture<?> call) {
        assertInstanceOf(ExpiredException.class, failureOf(call));
    }

    /** Or else its answer. */
    private Object failureOf(CompletableFuture<?> call) {
        return await(call.handle((answer, thrown) -> thrown != null ? thrown : answer));
    }

    private AsyncScope connect(SimulatedHost on) {
        return connect(on, Duration.ofHours(1));
    }

    private AsyncScope connect(SimulatedHost on, Duration lease) {
        return connect(on, options -> options.lease(lease));
    }

    private AsyncScope connect(SimulatedHost on, UnaryOperator<Options> adjust) {
        assertTrue(world.runUntil(() -> cluster.openShards().length >= 3, 10 * SECOND));
        SimulatedProcess process = on.start(random.split());
        Options options = adjust.apply(Options.seeds(cluster.seeds()).deadline(Duration.ofSeconds(20)));
        var embedded = Driftwood.embed(options, process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        return await(embedded.connected()).scope().async();
    }

    private <T> T await(CompletableFuture<T> future) {
        assertTrue(world.runUntil(future::isDone, 60 * SECOND), () -> String.valueOf(world.violation()));
        return future.join();
    }
}
