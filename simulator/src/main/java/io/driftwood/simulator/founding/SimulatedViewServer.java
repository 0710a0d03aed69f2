package io.driftwood.simulator.founding;

import static io.driftwood.simulator.world.World.MS;

import io.driftwood.backup.views.ViewHost;
import io.driftwood.backup.views.ViewSettings;
import io.driftwood.backup.views.ViewStore;
import io.driftwood.platform.ReadOnlyFile;
import io.driftwood.shard.PagedShards.IndexedFile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.Writer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/** The production view server, with its files in memory. It has no cache. */
final class SimulatedViewServer implements ViewStore {
    private static final ViewSettings SETTINGS = new ViewSettings(
            Duration.ZERO, Duration.ZERO, Duration.ofDays(1), Duration.ofDays(1), () -> Long.MAX_VALUE, 0);

    /** Where its views come from. */
    interface Source {
        CompletableFuture<BackupTaker.Taken> take(Runnable beforeCut);

        /** The server has died, and its copy with it. */
        default void restart() {}
    }

    private final World world;
    private final SimulatedHost host;
    private final SeededRandom random;
    private final String cluster;
    private final Source source;
    private final Map<Long, BackupTaker.Taken> files = new HashMap<>();
    private final List<Stored> disk = new ArrayList<>();
    private final List<ViewHost> lives = new ArrayList<>();
    private SimulatedProcess process;

    private record FileInMemory(Writer bytes) implements ReadOnlyFile {
        @Override
        public void read(long offset, byte[] into, int length) {
            System.arraycopy(bytes.array(), (int) offset, into, 0, length);
        }

        @Override
        public RuntimeException damaged() {
            return new IllegalArgumentException("a file of the backup is damaged");
        }
    }

    SimulatedViewServer(World world, SimulatedHost host, SeededRandom random, String cluster, Source source) {
        this.world = world;
        this.host = host;
        this.random = random;
        this.cluster = cluster;
        this.source = source;
        process = host.start(random.split());
        begin();
    }

    private void begin() {
        lives.add(new ViewHost(process, this, SETTINGS, cluster, List.copyOf(disk)));
        process.begin(lives.getLast(), () -> {});
    }

    static IndexedFile index(Writer file) {
        return new IndexedFile(BackupTaker.chunksOf(file), new FileInMemory(file));
    }

    String address() {
        return cluster + "@" + host.address();
    }

    BackupTaker.Taken at(Instant instant) {
        return Objects.requireNonNull(files.get(instant.toEpochMilli()));
    }

    /** Pauses it or breaks its connections, or else restarts it, which costs a pass over the files and so is rare. */
    void fail() {
        if (!process.isAlive()) return;
        if (random.chance(25)) {
            process.pause();
            world.after(random.spread(100 * MS, 2000 * MS), process::resume);
            return;
        }
        if (lives.size() > 1 || random.chance(50)) {
            process.resetConnections();
            return;
        }
        world.count("view: its server restarts");
        process.kill(false);
        source.restart();
        process = host.start(random.split());
        begin();
    }

    void close() {
        process.kill(true);
        lives.forEach(ViewHost::close);
    }

    @Override
    public long nowMs() {
        return world.nowNs() / MS;
    }

    @Override
    public CompletableFuture<Stored> take(long afterMs, LongUnaryOperator room, Runnable beforeCut) {
        SimulatedProcess life = process;
        return source.take(beforeCut)
                .thenApply(taken -> {
                    var stored = new Stored(Math.max(nowMs(), afterMs + 1), taken.manifest(), false);
                    files.put(stored.instantMs(), taken);
                    disk.add(stored);
                    return stored;
                })
                .whenCompleteAsync((_, _) -> {}, task -> life.schedule(random.spread(MS, 100 * MS), task));
    }

    @Override
    public CompletableFuture<OpenFiles> open(Stored view) {
        Map<Integer, Writer> byShard =
                at(Instant.ofEpochMilli(view.instantMs())).files();
        return later(() -> new OpenFiles(
                view.manifest().shards().stream()
                        .map(file -> index(Objects.requireNonNull(byShard.get(file.shard()))))
                        .toList(),
                () -> {}));
    }

    private <T> CompletableFuture<T> later(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, task -> process.schedule(random.spread(MS, 100 * MS), task));
    }

    @Override
    public CompletableFuture<?> keep(long instantMs) {
        throw new UnsupportedOperationException("it has no operator");
    }

    @Override
    public CompletableFuture<?> delete(long instantMs) {
        disk.removeIf(view -> view.instantMs() == instantMs);
        return CompletableFuture.completedFuture(true);
    }
}
