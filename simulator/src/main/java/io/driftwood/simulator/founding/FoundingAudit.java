package io.driftwood.simulator.founding;

import static io.driftwood.simulator.world.World.SECOND;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Batch;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapFullException;
import io.driftwood.client.LostException;
import io.driftwood.client.ObjectId;
import io.driftwood.client.Options;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.platform.Link;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ObjectIds;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The first program of a founded cluster. It makes one call at a time, and runs the world until that has its outcome. */
final class FoundingAudit {
    private static final long PATIENCE_NS = 60 * SECOND;
    private static final int MAX_READS = 60;
    private static final int ALLOCATIONS_PER_SHARD = 6;
    private static final int MAX_FILLING_ROUNDS = 8;

    private final World world;
    private final Cluster cluster;
    private final ShadowShards shadows;
    private final SimulatedProcess process;
    private final Driftwood heap;
    private final Scope scope;
    private final List<Ref> lost = new ArrayList<>();

    /** The run has failed, and there is no point in another call. */
    static final class Over extends RuntimeException {}

    FoundingAudit(
            String host,
            World world,
            SimulatedNetwork net,
            SeededRandom random,
            Cluster cluster,
            ShadowShards shadows) {
        this.world = world;
        this.cluster = cluster;
        this.shadows = shadows;
        process = net.addHost(host, Link.Role.PROGRAM).start(random);
        List<String> seeds = cluster.machines().stream()
                .map(machine -> machine.host().address())
                .toList();
        Options options = Options.seeds(seeds)
                .cluster(cluster.nameOrId())
                .connectTimeout(Duration.ofNanos(PATIENCE_NS))
                .lease(Duration.ofMinutes(10));
        var embedded = Driftwood.embed(options, process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        heap = await(embedded.connected());
        scope = heap.scope();
    }

    private <T extends @Nullable Object> T await(CompletableFuture<T> future) {
        if (!world.runUntil(future::isDone, PATIENCE_NS)) {
            world.fail("a call to a founded cluster never ends", cluster.describe());
            throw new Over();
        }
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** A node may still be down from the last crash. Every call here can be repeated. */
    private <T extends @Nullable Object> T call(Function<AsyncScope, CompletableFuture<T>> call) {
        for (long endNs = world.nowNs() + PATIENCE_NS; ; world.runFor(SECOND / 10)) {
            try {
                return await(call.apply(scope.async()));
            } catch (RefusedException | OutcomeUnknownException e) {
                if (e instanceof HeapFullException || world.nowNs() > endNs) throw e;
            }
        }
    }

    /** Whatever the roots lead to is as the shards have it, or says that it is lost. */
    void readAll() {
        if (cluster.map().rootShard() == 0) return;
        ArrayDeque<Ref> unread = new ArrayDeque<>();
        for (String name : call(heap -> heap.listRoots("", 100))) {
            Ref root = this.<@Nullable Ref>call(heap -> heap.getRoot(name));
            if (root != null) unread.add(root);
        }
        Set<Long> seen = new HashSet<>();
        while (!unread.isEmpty() && seen.size() < MAX_READS) {
            Ref ref = unread.remove();
            View view = seen.add(ref.id()) ? read(ref) : null;
            for (int field = 0; view != null && field < view.refCount(); field++) {
                Ref next = view.getRef(field);
                if (next != null) unread.add(next);
            }
            if (view != null && view.type() == ObjectLayout.CHANNEL) drain(ref);
        }
    }

    private @Nullable View read(Ref ref) {
        boolean exists = shadows.contains(ref.id());
        try {
            View view = call(heap -> heap.read(ref));
            if (!exists) world.fail("a lost object was read", Refs.format(ref.id()));
            return view;
        } catch (LostException e) {
            if (exists) world.fail("an object is said to be lost", Refs.format(ref.id()));
            world.count("founding: a read says lost");
            if (!lost.contains(ref)) lost.add(ref);
            return null;
        }
    }

    /** The former programs' leases have ended, so every message can be had. The scene sees that none is left. */
    private void drain(Ref channel) {
        while (call(heap -> heap.receive(channel, Duration.ZERO)).isPresent())
            world.count("founding: a message is received");
    }

    /** Each new object holds the lost references, as a program's would that copied them. Those must stay lost. */
    void allocate(LongPredicate mayHaveBeenGiven) {
        Draft holder = Draft.of().refs(lost.stream().limit(4).toArray(Ref[]::new));
        for (int shard : cluster.openShards()) {
            for (int left = ALLOCATIONS_PER_SHARD; left > 0; left--) {
                try {
                    long made = call(heap -> heap.allocate(Place.onShard(shard), holder))
                            .id();
                    if (mayHaveBeenGiven.test(made)) world.fail("a reference was given out twice", Refs.format(made));
                } catch (HeapFullException full) {
                    break;
                }
            }
        }
        for (Ref ref : List.copyOf(lost)) read(ref);
    }

    /** Puts garbage in the slot of an object that is lost and still pointed to. The lost reference must not keep that. */
    void fillLostSlots() {
        if (lost.isEmpty()) return;
        long ref = lost.getFirst().id();
        int[] others = IntStream.of(cluster.openShards())
                .filter(shard -> shard != Refs.shard(ref))
                .toArray();
        // Its shard may be one that this cluster never had.
        if (others.length == 0 || others.length == cluster.openShards().length) return;
        try {
            // A mark from another shard may come early, and is then checked whatever the tracer would do with a local
            // edge.
            Draft beside = Draft.of().refs(lost.getFirst());
            Ref keeper = call(heap -> heap.allocate(Place.onShard(Refs.shard(ref)), beside));
            call(heap -> heap.setRoot("keeper of a lost reference", keeper));
            for (int round = 0; round < MAX_FILLING_ROUNDS && !isSlotTaken(ref); round++) {
                Draft holder = Draft.of().refs(call(_ -> allocateWord(Refs.shard(ref))));
                // L1: this exports them, or a local collection would free them whatever the mark found.
                call(heap -> heap.allocate(Place.onShard(others[0]), holder));
            }
        } catch (HeapFullException full) {
            world.log("there is no room to fill a lost object's slot");
        }
        if (isSlotTaken(ref)) world.count("founding: garbage takes a lost object's slot");
    }

    private CompletableFuture<Ref[]> allocateWord(int shard) {
        Batch batch = scope.batch(Place.onShard(shard));
        Ref[] made = Stream.generate(() -> batch.allocate(Draft.of()))
                .limit(Long.SIZE)
                .toArray(Ref[]::new);
        return batch.commitAsync().thenApply(_ -> made);
    }

    private boolean isSlotTaken(long ref) {
        return shadows.objects()
                .longStream()
                .anyMatch(other -> Refs.shard(other) == Refs.shard(ref) && Refs.slot(other) == Refs.slot(ref));
    }

    /** H11: a restored cluster takes no id of the former's, and a salvaged one takes them all. */
    void checkIds(ClusterMap former, boolean isRestored) {
        if (shadows.objects().isEmpty()) return;
        long ref = shadows.objects().getLong(0);
        if (Refs.era(ref) > former.ancestry().era()) return;
        var id = new ObjectId(ObjectIds.clusterOf(ref, former), ref);
        if (refuses(heap -> heap.exists(id)) != isRestored || refuses(heap -> heap.exists(ref)) != isRestored)
            world.fail(
                    isRestored ? "a restored cluster takes a former id" : "a salvaged cluster refuses its own id",
                    "" + id);
        world.count(isRestored ? "founding: a former id is refused" : "founding: a former id is taken");
    }

    private boolean refuses(Function<AsyncScope, CompletableFuture<Boolean>> question) {
        try {
            call(question);
            return false;
        } catch (BadArgumentException refusal) {
            return true;
        }
    }

    /** H10: gives an old object the only reference to a new one, and removes its root. Returns it, or null if none will do. */
    long orphanAnOldObject() {
        if (cluster.map().rootShard() == 0) return Refs.NULL;
        for (String name : call(heap -> heap.listRoots("", 100))) {
            Ref root = this.<@Nullable Ref>call(heap -> heap.getRoot(name));
            if (root == null || !shadows.held().containsLong(root.id()) || shadows.isImmutable(root.id())) continue;
            View view = call(heap -> heap.read(root));
            if (view.type() >= ObjectLayout.FIRST_RESERVED_TYPE || view.refCount() == 0) continue;
            try {
                int[] shards = cluster.openShards();
                Ref newer = call(heap -> heap.allocate(Place.onShard(shards[shards.length - 1]), Draft.of()));
                call(heap -> heap.setRef(root, 0, newer));
                call(heap -> heap.setRoot(name, null));
            } catch (HeapFullException | BadArgumentException noRoomOrATable) {
                continue;
            }
            world.count("hold: an orphan points to a newer object");
            return root.id();
        }
        return Refs.NULL;
    }

    /** A redemption whose outcome is unknown may have used its ticket up, so each try has another. */
    void attach(long orphan, HoldScene hold) {
        for (byte[] ticket = hold.ticketFor(orphan); ticket != null; ticket = hold.ticketFor(orphan)) {
            try {
                Ref object = await(scope.async().redeem(ticket));
                call(heap -> heap.setRoot("attached", object));
                world.count("hold: an orphan is attached");
                return;
            } catch (RefusedException | OutcomeUnknownException e) {
                world.log("an attachment is tried again");
            }
        }
    }

    /** The cells of this ledger are only ever written all together. */
    void checkTransactionsAreWhole() {
        Ref index = this.<@Nullable Ref>call(heap -> heap.getRoot("switches"));
        if (index == null) return;
        View cells = call(heap -> heap.read(index));
        Set<Long> values = new HashSet<>();
        for (int cell = 0; cell < cells.refCount(); cell++) values.add(shadows.firstLong(cells.getId(cell)));
        if (values.size() > 1) world.fail("a founding with no loss has split a transaction", values.toString());
    }

    void close() {
        await(heap.closeAsync());
        process.kill(false);
    }
}
