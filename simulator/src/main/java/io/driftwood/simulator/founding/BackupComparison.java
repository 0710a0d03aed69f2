package io.driftwood.simulator.founding;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;

import io.driftwood.backup.BackupHeap;
import io.driftwood.backup.LocalReader;
import io.driftwood.backup.Manifest;
import io.driftwood.backup.Manifest.ShardFile;
import io.driftwood.client.AsyncScope;
import io.driftwood.client.LostException;
import io.driftwood.client.Options;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.client.ViewCall;
import io.driftwood.platform.Link;
import io.driftwood.raft.StateMachine;
import io.driftwood.shard.Shard;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.views.ViewQuestion;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * V1 to V4, V9: opens a backup, both directly and as a view, and compares it with a cluster that has just been restored from it. It has no cache, so every object that
 * can be evicted is, between any two reads. It has a world of its own, so that it takes none of the run's time or luck.
 */
final class BackupComparison {
    private static final String DIFFERS = "an open backup differs from its restore";
    private static final int MAX_READS = 200;
    private static final int CHUNK_BYTES = 1 << 10;
    private static final int READS_PER_FAULT = 7;
    static final NetworkProfile UNRELIABLE = new NetworkProfile(MS, 20, 20, 20, new long[256]);

    private final World run;
    private final ShadowShards restored;
    private final World world = new World(null);
    private final SeededRandom random = new SeededRandom(1);
    private final SimulatedNetwork net = new SimulatedNetwork(world, random.split(), UNRELIABLE);
    private final SimulatedProcess process;

    BackupComparison(World run, ShadowShards restored) {
        this.run = run;
        this.restored = restored;
        process = net.addHost("reader", Link.Role.PROGRAM).start(random.split());
    }

    /** The storm's backups are all of a first cluster. A founded one has eras, lost references and forwarders that share a slot. */
    void compareWithOwnBackup(ClusterMap map) {
        Map<Integer, Writer> files = new TreeMap<>();
        List<ShardFile> listed = new ArrayList<>();
        for (ShardEntry entry : map.shards()) {
            Shard shard = restored.shard(entry.id());
            if (shard == null) continue;
            Writer file = new Writer();
            StateMachine.Checkpoint checkpoint = shard.beginCheckpoint();
            for (boolean hasMore = true; hasMore; ) {
                Writer chunk = new Writer();
                hasMore = checkpoint.writeChunk(chunk, CHUNK_BYTES);
                file.bytes(chunk.toArray());
            }
            files.put(entry.id(), file);
            listed.add(new ShardFile(entry.id(), file.length(), 0));
        }
        if (!files.containsKey(map.rootShard())) return;
        compare(new Manifest(Cluster.NAME, map, listed), files);
        run.count("backup: of a founded cluster, opened");
    }

    void compare(Manifest manifest, Map<Integer, Writer> files) {
        var backup = new BackupHeap(
                manifest, LocalReader.ADDRESS, 0, process, failure -> world.fail("it fails", failure.toString()));
        var server = new SimulatedViewServer(
                world,
                net.addHost("views", Link.Role.NODE),
                random.split(),
                manifest.cluster(),
                _ -> CompletableFuture.completedFuture(new BackupTaker.Taken(manifest, files)));
        try {
            files.forEach((shard, file) -> backup.add(shard, SimulatedViewServer.index(file)));
            backup.settle();
            readAsAProgram(server, manifest.map().rootShard());
            if (world.violation() != null) throw new IllegalStateException("its server has complained");
            compareObjects(backup);
        } catch (RuntimeException e) {
            run.fail("an open backup can't be read", e + (world.violation() == null ? "" : ", " + world.violation()));
        } finally {
            backup.close();
            server.close();
        }
    }

    /** All of them, since most were held only by programs. The restore may have freed garbage that the backup still has. */
    private void compareObjects(BackupHeap backup) {
        long[] refs = restored.objects().toLongArray();
        Map<Long, byte[]> opened = new HashMap<>();
        backup.trace(refs, (image, ref) -> opened.put(ref, image));
        for (long ref : refs) {
            byte[] expected = restoredImage(ref);
            // V2. The restore has shortened the ways to migrated objects, so only their ends must be the same.
            boolean isSame = isForwarder(expected)
                    ? endOfWay(ref, opened) == endOfWay(ref) || !restored.contains(endOfWay(ref))
                    : Arrays.equals(expected, opened.get(ref));
            if (!isSame) run.fail(DIFFERS, "in " + Refs.format(ref));
        }
    }

    private byte[] restoredImage(long ref) {
        Writer image = new Writer();
        Objects.requireNonNull(restored.shard(Refs.shard(ref))).copyImage(ref, image);
        return image.toArray();
    }

    private static boolean isForwarder(byte[] image) {
        return ObjectLayout.type(Bytes.i64(image, 0)) == ObjectLayout.FORWARDER;
    }

    private long endOfWay(long ref) {
        return restored.typeAt(ref) == ObjectLayout.FORWARDER ? endOfWay(restored.edges(ref)[0]) : ref;
    }

    private static long endOfWay(long ref, Map<Long, byte[]> images) {
        byte[] image = images.get(ref);
        if (image == null) return Refs.NULL;
        return isForwarder(image) ? endOfWay(Bytes.i64(image, ObjectLayout.refOffset(0)), images) : ref;
    }

    /** A lock or a blank that was left would keep one of these calls from ending. The server fails in the middle of some. */
    private void readAsAProgram(SimulatedViewServer server, int rootShard) {
        var call = new ViewCall(
                Options.seeds(server.address()).deadline(Duration.ofSeconds(50)),
                ViewQuestion.Kind.TAKE,
                0,
                Duration.ofSeconds(50),
                process,
                process,
                process::wake);
        process.begin(call, () -> {});
        AsyncScope scope = await(call.connected()).scope().async();
        Shard roots = Objects.requireNonNull(restored.shard(rootShard));
        ArrayDeque<Ref> unread = new ArrayDeque<>();
        for (String name : await(scope.listRoots("", MAX_READS))) {
            Ref root = Objects.requireNonNull(this.<@Nullable Ref>await(scope.getRoot(name)));
            if (root.id() != roots.root(name)) run.fail(DIFFERS, "in the root " + name);
            unread.add(root);
        }
        Set<Long> seen = new HashSet<>();
        while (!unread.isEmpty() && seen.size() < MAX_READS) {
            Ref ref = unread.remove();
            if (random.nextInt(READS_PER_FAULT) == 0) world.after(random.spread(1, MS), server::fail);
            View view = seen.add(ref.id()) ? read(scope, ref) : null;
            for (int field = 0; view != null && field < view.refCount(); field++) {
                Ref next = view.getRef(field);
                if (next != null) unread.add(next);
            }
        }
    }

    private @Nullable View read(AsyncScope scope, Ref ref) {
        try {
            View view = await(scope.read(ref));
            long first = view.longCount() == 0 ? 0 : view.getLong(0);
            if (view.type() != restored.typeOf(ref.id()) || first != restored.firstLong(ref.id()))
                run.fail(DIFFERS, "as a program reads " + Refs.format(ref.id()));
            return view;
        } catch (CompletionException e) {
            if (!(e.getCause() instanceof LostException) || restored.contains(endOfWay(ref.id()))) throw e;
            return null;
        }
    }

    private <T extends @Nullable Object> T await(CompletableFuture<T> call) {
        if (!world.runUntil(call::isDone, 60 * SECOND)) throw new IllegalStateException("a call never ends");
        return call.join();
    }
}
