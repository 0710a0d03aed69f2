package io.driftwood.simulator.founding;

import static io.driftwood.simulator.world.World.MS;

import io.driftwood.backup.Manifest;
import io.driftwood.backup.views.ViewHost;
import io.driftwood.backup.views.ViewSettings;
import io.driftwood.backup.views.ViewStore;
import io.driftwood.platform.ReadOnlyFile;
import io.driftwood.shard.PagedShards.IndexedFile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.wire.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/** The production view server, whose every view is one backup that the storm has taken. It has no cache. */
final class SimulatedViewServer implements ViewStore {
    private static final ViewSettings SETTINGS =
            new ViewSettings(Duration.ZERO, Duration.ZERO, Duration.ofDays(1), Duration.ofDays(1), Long.MAX_VALUE, 0);

    private final SimulatedHost host;
    private final SeededRandom random;
    private final Manifest manifest;
    private final Map<Integer, Writer> files;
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

    SimulatedViewServer(SimulatedHost host, SeededRandom random, Manifest manifest, Map<Integer, Writer> files) {
        this.host = host;
        this.random = random;
        this.manifest = manifest;
        this.files = files;
        process = host.start(random.split());
        begin();
    }

    private void begin() {
        lives.add(new ViewHost(process, this, SETTINGS, manifest.cluster(), List.copyOf(disk)));
        process.begin(lives.getLast(), () -> {});
    }

    static IndexedFile index(Writer file) {
        return new IndexedFile(BackupTaker.chunksOf(file), new FileInMemory(file));
    }

    String address() {
        return manifest.cluster() + "@" + host.address();
    }

    /** Breaks its connections, or else restarts it, which costs a pass over the files and so is rare. */
    void fail() {
        if (lives.size() > 1 || random.chance(50)) {
            process.resetConnections();
            return;
        }
        process.kill(false);
        process = host.start(random.split());
        begin();
    }

    void close() {
        process.kill(true);
        lives.forEach(ViewHost::close);
    }

    @Override
    public long nowMs() {
        return 1;
    }

    @Override
    public CompletableFuture<Stored> take(long afterMs, LongUnaryOperator room, Runnable beforeCut) {
        return later(() -> {
            disk.add(new Stored(afterMs + 1, manifest, false));
            return disk.getLast();
        });
    }

    @Override
    public CompletableFuture<OpenFiles> open(Stored view) {
        return later(() -> new OpenFiles(
                manifest.shards().stream()
                        .map(file -> index(Objects.requireNonNull(files.get(file.shard()))))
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
    public void delete(long instantMs) {
        disk.removeIf(view -> view.instantMs() == instantMs);
    }
}
