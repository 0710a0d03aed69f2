package io.driftwood.embedded;

import io.driftwood.client.Driftwood;
import io.driftwood.founding.FoundingPlan;
import io.driftwood.founding.ShardCopy;
import io.driftwood.node.DirectoryCopy;
import io.driftwood.platform.StillLoop;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.server.disk.ReadOnlyDisk;
import io.driftwood.server.disk.Seal;
import io.driftwood.storage.StorageSettings;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Three nodes with three shards, of which any one can lose its latest writes, or all that it has. A cluster is then founded on the rest. */
final class LossyCluster implements AutoCloseable {
    private static final int BEHIND = 1;

    private final EmbeddedCluster cluster = EmbeddedCluster.start(3, 64);
    private final List<Driftwood> programs = new ArrayList<>();
    final int rootShard;
    final int otherShard;

    LossyCluster() {
        cluster.awaitSettled();
        rootShard = connect().rootShard();
        otherShard = rootShard % 3 + 1;
    }

    /** A program of the latest cluster. The next loss closes it. */
    Driftwood connect() {
        programs.add(Driftwood.connect(
                cluster.options().connectTimeout(Duration.ofMinutes(1)).deadline(Duration.ofSeconds(30))));
        return programs.getLast();
    }

    BackupClient backupClient() {
        return new BackupClient(cluster.options().connectTimeout(Duration.ofMinutes(1)));
    }

    /** The shard loses these writes. The others keep them. */
    void lose(int shard, Runnable writes) {
        awaitFullCycles();
        cluster.node(BEHIND).kill();
        writes.run();
        found(shard, true);
    }

    void loseAllOf(int shard) {
        found(shard, false);
    }

    /** Each takes several entries of every shard, so even a follower that is fed lazily has then all that came before. */
    void awaitFullCycles() {
        Driftwood heap = connect();
        await(() -> heap.operator().status().settled());
        long before = heap.operator().status().fullCycles();
        await(() -> {
            heap.operator().collect();
            return heap.operator().status().fullCycles() >= before + 4;
        });
        await(() -> heap.operator().status().shards().stream().allMatch(LossyCluster::hasThreeCopies));
    }

    private static boolean hasThreeCopies(ClusterStatus.Group shard) {
        return shard.members().size() == 3;
    }

    private void found(int lossy, boolean keepsOlderCopy) {
        programs.forEach(Driftwood::close);
        programs.clear();
        cluster.nodes().forEach(EmbeddedNode::kill);
        List<ShardCopy> copies = new ArrayList<>();
        for (EmbeddedNode node : cluster.nodes()) {
            read(node.data()).logs().forEach((shard, log) -> {
                var end = new LogPosition(log.index(), log.term(), log.configuration());
                if (shard != lossy || (keepsOlderCopy && node.id() == BEHIND))
                    copies.add(new ShardCopy(shard, node.id(), end));
            });
        }
        var owner = read(cluster.node(BEHIND + 1).data()).owner();
        ClusterMap former = owner.identity().map();
        FoundingPlan plan = FoundingPlan.draw(
                owner.name(), former, Set.of(), copies, Set.of(lossy), FoundingPlan.OtherCopies.KEEP, new Random());
        try {
            for (EmbeddedNode node : cluster.nodes()) {
                for (var file : plan.files(ReadOnlyDisk.BLOCK_BYTES).entrySet())
                    Files.write(node.data().resolve(file.getKey()), file.getValue());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        cluster.nodes().forEach(EmbeddedNode::start);
    }

    private static DirectoryCopy read(Path data) {
        try {
            var disk = new ReadOnlyDisk(data, Seal.measure(data));
            return DirectoryCopy.read(data.toString(), disk, new StillLoop(new Random()), StorageSettings.DEFAULT);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void await(BooleanSupplier condition) {
        while (!condition.getAsBoolean() && !Thread.currentThread().isInterrupted()) LockSupport.parkNanos(50_000_000);
    }

    @Override
    public void close() {
        programs.forEach(Driftwood::close);
        cluster.close();
    }
}
