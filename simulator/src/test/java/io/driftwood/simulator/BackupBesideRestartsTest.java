package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import io.driftwood.backup.BackupRun;
import io.driftwood.backup.Manifest;
import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Operator;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.platform.Link;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.storage.KeptCuts;
import io.driftwood.storage.Storage;
import io.driftwood.testing.Slow;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** K3. Each of three nodes is the source of one shard, and the link takes 40 s over them all. */
@Slow
class BackupBesideRestartsTest extends ThreeNodeCase implements BackupRun.Destination {
    private static final int SHARDS = 3;
    private static final int LINK_BYTES_PER_SECOND = 300_000;

    private final SeededRandom random = new SeededRandom(2);
    private final AsyncScope scope = connectOnceAtRest().scope().async();
    private final List<Ref> pages = new ArrayList<>();
    private final SimulatedProcess process =
            net.addHost("backup", Link.Role.OPERATOR).start(random.split());
    private final Operator operator;
    private final Machine last = cluster.machines().getLast();
    private final Map<Integer, Writer> files = new TreeMap<>();
    private final Map<Integer, Long> entriesAtCut = new TreeMap<>();
    private final List<String> retries = new ArrayList<>();
    private @Nullable Supplier<byte[]> status;
    private long linkFreeNs;
    private long copiedBytes;

    BackupBesideRestartsTest() {
        super(
                Tuning.PRODUCTION
                        .withSync(MS)
                        .withMemory(43 << 20)
                        .withDisk(400 << 20)
                        .withCheckpointsAfter(1 << 20),
                MS);
        shadows.compareSeldom();
        world.allowEvents(Long.MAX_VALUE);
        var embedded = Operator.embed(Options.seeds(cluster.seeds()), process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        operator = embedded.operator();
        for (int shard = 1; shard <= SHARDS; shard++)
            pages.add(await(scope.allocate(Place.onShard(shard), Draft.of().bytes(new byte[0]))));
        for (int i = 0; i < 384; i++)
            await(scope.allocate(
                    Place.onShard(1 + i % SHARDS),
                    Draft.of().longs(random.longs(4096).toArray())));
    }

    @Test
    void aRollingRestartUnderWritesCostsNoByte() {
        CompletableFuture<Manifest> backup = beginAndCopy(1 << 20);
        for (Machine machine : cluster.machines()) {
            supersedeCheckpoint(machine);
            machine.stop(machine::start);
            world.runFor(2 * SECOND);
            runUntil(cluster::isAtRest);
            // Its file would now be written over, if it were taken for a spare.
            supersedeCheckpoint(machine);
            assertFalse(backup.isDone());
        }
        assertOfOneAttempt(backup);
    }

    @Test
    void norDoesAPowerCutThatOutlastsEveryDeadline() {
        CompletableFuture<Manifest> backup = beginAndCopy(4 << 20);
        last.crash(true);
        long beforeBytes = copiedBytes;
        world.runFor(12 * SECOND);
        assertTrue(copiedBytes - beforeBytes > 2 << 20, "the other shards are copied meanwhile");
        world.runFor(12 * SECOND);
        last.start();
        assertOfOneAttempt(backup);
    }

    @Test
    void norDoesAPauseThatIsLongerThanTheLapse() {
        CompletableFuture<Manifest> backup = beginAndCopy(4 << 20);
        requireNonNull(last.process()).pause();
        world.runFor(20 * SECOND);
        requireNonNull(last.process()).resume();
        assertOfOneAttempt(backup);
    }

    @Test
    void aCheckpointThatARestartInterruptsIsWrittenAgain() {
        CompletableFuture<Manifest> backup = begin();
        runUntil(() -> !entriesAtCut.isEmpty() && !cutsOn(last).isEmpty());
        assertNull(cutsOn(last).getFirst().checkpoint());
        last.crash(false);
        world.runFor(SECOND);
        writeToEachShard();
        last.start();
        assertOfOneAttempt(backup);
    }

    @Test
    void aSourceThatNeverComesBackIsGivenUp() {
        CompletableFuture<Manifest> backup = beginAndCopy(4 << 20);
        last.destroy();
        assertOfTheCut(backup);
        assertEquals(1, retries.size(), retries::toString);
    }

    @Test
    void aSourceThatComesBackToAnEarlierDiskDoesNotGoOnWithAnotherFile() {
        CompletableFuture<Manifest> backup = begin();
        runUntil(() -> !entriesAtCut.isEmpty() && !cutsOn(last).isEmpty());
        var earlier = last.disk().copy();
        runUntil(() -> copiedBytes > 4 << 20);
        last.crash(true);
        last.replaceDisk(earlier);
        last.start();
        assertOfTheCut(backup);
        assertEquals(1, retries.size(), retries::toString);
        assertTrue(retries.getFirst().contains("has lost the file"), retries::toString);
    }

    @Test
    void aKeptCutLapsesOnceItsCommandIsGone() {
        var _ = beginAndCopy(1 << 20);
        process.kill(false);
        last.crash(false);
        last.start();
        world.runFor(10 * SECOND);
        assertEquals(1, cutsOn(last).size());
        world.runFor(10 * SECOND);
        for (Machine machine : cluster.machines()) assertEquals(List.of(), cutsOn(machine));
    }

    @Test
    void aLeadThatHasMovedSinceTheStatusCostsNoAttempt() {
        last.stop(() -> {});
        world.runFor(3 * SECOND);
        byte[] stale = await(operator.askAsync(AdminCommand.STATUS));
        last.start();
        runUntil(cluster::isAtRest);
        status = () -> stale;
        assertOfOneAttempt(begin());
    }

    private void writeToEachShard() {
        byte[] bytes = new byte[1 << 20];
        random.nextBytes(bytes);
        for (Ref page : pages) await(scope.setBytes(page, 0, bytes));
    }

    /** Writes until the checkpoint that the node keeps for the backup is no longer its member's latest. */
    private void supersedeCheckpoint(Machine machine) {
        for (int round = 0; round < 10; round++) {
            for (int i = 0; i < 3; i++) writeToEachShard();
            world.runFor(200 * MS);
            Storage storage = machine.disk().inspect(cluster.tuning().storage()).getFirst();
            KeptCuts.Cut kept = storage.cuts().all().getFirst();
            if (requireNonNull(storage.group(kept.group()).checkpoint()).index() > kept.index()) return;
        }
        fail("no later checkpoint is written");
    }

    private List<KeptCuts.Cut> cutsOn(Machine machine) {
        return machine.disk().inspect(cluster.tuning().storage()).stream()
                .flatMap(storage -> storage.cuts().all().stream())
                .toList();
    }

    private void runUntil(BooleanSupplier condition) {
        assertTrue(world.runUntil(condition, 300 * SECOND));
    }

    private CompletableFuture<Manifest> begin() {
        return new BackupRun(process, this::ask).take(this);
    }

    private CompletableFuture<byte[]> ask(@Nullable String address, AdminCommand command, String words) {
        if (command == AdminCommand.STATUS && status != null) return CompletableFuture.completedFuture(status.get());
        if (address == null) return operator.askAsync(command, words);
        return operator.askNodeAsync(address, command, words).thenCompose(this::overTheLink);
    }

    private CompletableFuture<byte[]> overTheLink(byte[] answer) {
        linkFreeNs = Math.max(linkFreeNs, world.nowNs()) + answer.length * SECOND / LINK_BYTES_PER_SECOND;
        return CompletableFuture.supplyAsync(() -> answer, task -> process.schedule(linkFreeNs - world.nowNs(), task));
    }

    private CompletableFuture<Manifest> beginAndCopy(long bytes) {
        CompletableFuture<Manifest> backup = begin();
        runUntil(() -> copiedBytes > bytes);
        return backup;
    }

    private void assertOfOneAttempt(CompletableFuture<Manifest> backup) {
        assertOfTheCut(backup);
        assertEquals(List.of(), retries);
        assertEquals(backup.resultNow().bytes(), copiedBytes);
    }

    private void assertOfTheCut(CompletableFuture<Manifest> backup) {
        runUntil(backup::isDone);
        assertEquals(SHARDS, backup.join().shards().size());
        Map<Integer, Long> entries = new TreeMap<>();
        files.forEach((shard, file) -> entries.put(shard, shadows.entriesIn(shard, Reader.of(file.toArray()))));
        assertEquals(entriesAtCut, entries);
    }

    @Override
    public void begin(long expectedBytes) {
        files.clear();
    }

    @Override
    public void cut() {
        for (int shard = 1; shard <= SHARDS; shard++)
            entriesAtCut.put(shard, requireNonNull(shadows.shard(shard)).entries());
    }

    @Override
    public void append(int shard, byte[] bytes) {
        files.computeIfAbsent(shard, _ -> new Writer()).raw(bytes, 0, bytes.length);
        copiedBytes += bytes.length;
    }

    @Override
    public void retrying(String why) {
        retries.add(why);
    }
}
