package io.driftwood.simulator.founding;

import static io.driftwood.simulator.world.World.MS;

import io.driftwood.backup.BackupException;
import io.driftwood.backup.BackupRun;
import io.driftwood.backup.Manifest;
import io.driftwood.backup.RestorePlan;
import io.driftwood.client.Operator;
import io.driftwood.client.Options;
import io.driftwood.founding.FoundingDisk;
import io.driftwood.node.SavedCluster;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.raft.MemberStatus;
import io.driftwood.shard.Shard;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.disk.SimulatedDisk;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.storage.Storage;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Takes the backups that a view server wants during the storm, with the production code, and restores them afterwards. */
final class BackupTaker implements BackupRun.Destination, SimulatedViewServer.Source {
    record Taken(Manifest manifest, Map<Integer, Writer> files) {}

    private final World world;
    private final SeededRandom random;
    private final Cluster cluster;
    private final ShadowShards shadows;
    private final SimulatedHost host;
    private final ViewAskers askers;
    private final List<Taken> taken = new ArrayList<>();
    private SimulatedProcess process;
    private Operator operator;
    private BackupRun run;
    private Runnable beforeCut = () -> {};
    private Map<Integer, Writer> files = new TreeMap<>();

    /** How many entries each shard had committed when the attempt first released one. */
    private Map<Integer, Long> atInstant = Map.of();

    /** How many its leader had logged by then, at most. */
    private Map<Integer, Long> loggedAtInstant = Map.of();

    /** By address, the process that each node was at that instant. */
    private final Map<String, @Nullable SimulatedProcess> processesAtInstant = new HashMap<>();

    /** Whether this attempt reads so slowly that its sources restart under it. */
    private boolean isSlow;

    private boolean hasOutlastedRestart;
    private @Nullable Taken restored;
    private boolean isCutting;
    private boolean isOver;

    BackupTaker(World world, SimulatedNetwork net, SeededRandom random, Cluster cluster, ShadowShards shadows) {
        this.world = world;
        this.random = random;
        this.cluster = cluster;
        this.shadows = shadows;
        host = net.addHost("backup", Link.Role.OPERATOR);
        start();
        askers = new ViewAskers(world, random.split(), Cluster.NAME, this);
    }

    private void start() {
        process = host.start(random.split());
        var embedded = Operator.embed(
                Options.seeds(cluster.seeds()).cluster(cluster.nameOrId()).deadline(Duration.ofSeconds(1)),
                process,
                process,
                process::wake);
        process.begin(embedded.actor(), () -> {});
        operator = embedded.operator();
        run = new BackupRun(process, this::ask);
    }

    @Override
    public void restart() {
        process.kill(false);
        start();
    }

    boolean isClusterOpen() {
        return cluster.map().rootShard() != 0;
    }

    @Override
    public CompletableFuture<Taken> take(Runnable beforeCut) {
        this.beforeCut = beforeCut;
        return CompletableFuture.runAsync(() -> {}, task -> process.schedule(0, task))
                .thenCompose(_ -> run.take(this))
                .thenApply(this::keep)
                .whenComplete((_, failure) -> {
                    if (failure == null) return;
                    if (failure.getCause() instanceof BackupException) world.count("backup: given up");
                    else world.fail("a backup throws", String.valueOf(failure));
                });
    }

    private CompletableFuture<byte[]> ask(@Nullable String address, AdminCommand command, String words) {
        if (isOver) return new CompletableFuture<>();
        if (words.contains(" cut ")) isCutting = true;
        if (words.contains(" release ") && isCutting) noteInstant();
        if (address == null) return operator.askAsync(command, words);
        // The command's own machine stalls now and then, so that holds run out, and leaders change, in the middle of a
        // round.
        var due = new CompletableFuture<Boolean>();
        boolean isRead = words.contains(" fetch ");
        boolean stalls = isCutting ? random.chance(10) : isRead && isSlow && random.chance(50);
        process.schedule(stalls ? random.spread(MS, 1500 * MS) : 0, () -> due.complete(true));
        return due.thenCompose(_ -> operator.askNodeAsync(address, command, words))
                .whenComplete((answer, _) -> hasOutlastedRestart |= isRead && answer != null && hasRestarted(address));
    }

    private boolean hasRestarted(String address) {
        return cluster.machines().stream()
                .filter(machine -> machine.host().address().equals(address))
                .anyMatch(machine -> machine.process() != processesAtInstant.get(address));
    }

    private void noteInstant() {
        isCutting = false;
        atInstant = committed();
        loggedAtInstant = new TreeMap<>(atInstant);
        loggedAtInstant.replaceAll((shard, entries) -> entries + mostUnapplied(shard));
        for (Machine machine : cluster.machines())
            processesAtInstant.put(machine.host().address(), machine.process());
    }

    /** One that does not lead now will not vouch for its cut. */
    private long mostUnapplied(int shard) {
        return cluster.machines().stream()
                .map(machine -> machine.member(shard))
                .filter(member -> member != null && member.role() == MemberStatus.Role.LEADER)
                .mapToLong(member -> member.lastIndex() - member.appliedIndex())
                .max()
                .orElse(0);
    }

    /** How many entries each shard has. */
    Map<Integer, Long> committed() {
        Map<Integer, Long> entries = new TreeMap<>();
        for (int id : cluster.openShards()) {
            Shard shard = shadows.shard(id);
            if (shard != null) entries.put(id, shard.entries());
        }
        return entries;
    }

    @Override
    public void begin(long expectedBytes) {
        files = new TreeMap<>();
        atInstant = Map.of();
        isCutting = false;
        isSlow = random.chance(50);
        hasOutlastedRestart = false;
        beforeCut.run();
    }

    @Override
    public void append(int shard, byte[] bytes) {
        files.computeIfAbsent(shard, _ -> new Writer()).raw(bytes, 0, bytes.length);
    }

    @Override
    public void retrying(String why) {
        world.log("a backup begins again: " + why);
        world.count("backup: begun again");
    }

    private Taken keep(Manifest manifest) {
        world.count("backup: taken");
        taken.add(new Taken(manifest, files));
        // K1, K2. It may also have what the leader had proposed by then, and nothing that came after.
        checkHas(taken.getLast(), atInstant, "a backup is not of one instant");
        // K3. A member that has restarted has later checkpoints too.
        loggedAtInstant.forEach((id, logged) -> {
            long has = entriesIn(taken.getLast(), id);
            if (has > logged)
                world.fail("a backup has later writes", "shard " + id + " has " + has + " entries of " + logged);
        });
        if (hasOutlastedRestart) world.count("backup: went on after its source's restart");
        return taken.getLast();
    }

    void checkHas(Taken backup, Map<Integer, Long> entries, String otherwise) {
        entries.forEach((id, committed) -> {
            long has = entriesIn(backup, id);
            if (has < committed) world.fail(otherwise, "shard " + id + " has " + has + " entries of " + committed);
        });
    }

    private long entriesIn(Taken backup, int shard) {
        Writer file = backup.files.get(shard);
        return file == null ? -1 : shadows.entriesIn(shard, Reader.of(file.toArray()));
    }

    void end() {
        isOver = true;
        askers.end();
    }

    /** The disks of a cluster of some other size, restored from a backup that has not been yet; or null if there is none. */
    @Nullable
    Remains restore() {
        if (taken.isEmpty()) return null;
        Taken backup = taken.remove(random.nextInt(taken.size()));
        restored = backup;
        List<String> addresses = new ArrayList<>();
        for (String address : cluster.addressesEver()) addresses.add(random.nextInt(addresses.size() + 1), address);
        // Fewer nodes could not hold a heap that was meant to fill these.
        boolean hasRoom = 20 * backup.manifest.bytes()
                < Math.min(
                        cluster.tuning().memoryLimitBytes(),
                        cluster.tuning().storage().diskBytes());
        RestorePlan plan = RestorePlan.draw(
                backup.manifest,
                Cluster.NAME,
                hasRoom ? addresses.subList(0, 3 + random.nextInt(addresses.size() - 2)) : addresses,
                random);
        SortedMap<String, SimulatedDisk> disks = new TreeMap<>();
        for (String address : plan.addresses()) disks.put(address, diskOf(address, plan, backup));
        world.count("backup: restored");
        return new Remains(plan.founding(), disks, Map.of(), Map.of(), true);
    }

    private SimulatedDisk diskOf(String address, RestorePlan plan, Taken backup) {
        var disk = new SimulatedDisk(random.split());
        var loop = new WorldLoop(world, random);
        var writer = new FoundingDisk(
                Storage.open(disk.mount(loop), loop, cluster.tuning().storage()), () -> world.runFor(MS));
        for (Manifest.ShardFile file : plan.filesOf(address)) {
            writer.add(file.shard(), chunksOf(Objects.requireNonNull(backup.files.get(file.shard()))));
        }
        writer.finish(plan.founding(), SavedCluster.awaiting(plan.founding(), address)::save);
        disk.crash();
        return disk;
    }

    static Predicate<Writer> chunksOf(Writer file) {
        Reader in = Reader.of(file.toArray());
        return out -> {
            byte[] chunk = in.bytes();
            out.raw(chunk, 0, chunk.length);
            return in.hasMore();
        };
    }

    /** If one has been restored, these must be the shards of that cluster, which has just opened. */
    void compareWith(ShadowShards founded) {
        if (restored == null) return;
        new BackupComparison(world, founded).compare(restored.manifest, restored.files);
        world.count("backup: opened");
    }

    private record WorldLoop(World world, RandomGenerator random) implements Loop {
        @Override
        public long nanoTime() {
            return world.nowNs();
        }

        @Override
        public void schedule(long delayNs, Runnable task) {
            world.after(delayNs, task);
        }
    }
}
