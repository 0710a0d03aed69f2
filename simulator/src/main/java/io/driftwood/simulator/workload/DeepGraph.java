package io.driftwood.simulator.workload;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Transaction;
import io.driftwood.simulator.world.SeededRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One program that builds a deep graph under a named root, and then can go along it, cutting and relinking it (G12 to G14). */
public final class DeepGraph {
    private static final int LINKS_PER_TRANSACTION = 500;
    private static final int RELINKS_PER_WALK = 200;
    // An object's references.
    private static final int NEXT = 0;
    private static final int BACK = 1;
    private static final int SIDE = 2;
    private static final int CHUNK_NEXT = 64;
    private static final int CHUNK_FIELDS = CHUNK_NEXT + 1;

    public enum Shape {
        CHAIN,
        TWO_WAY_CHAIN,
        LADDER,
        /** With a small ring that points back to each link. */
        CHAIN_OF_PLANS,
        /** Of objects whose link lies beyond the fields that a probe takes in one step. */
        CHAIN_OF_CHUNKS
    }

    private final SimulatedProgram program;
    private final SeededRandom random;
    private final Shape shape;
    private final String root;
    private final int[] shards;
    private int shard;
    private boolean isBuilt;
    private boolean isRelinking;
    private int relinks;

    public DeepGraph(SimulatedProgram program, Shape shape, String root, int[] shards) {
        this.program = program;
        this.random = program.random;
        this.shape = shape;
        this.root = root;
        this.shards = shards;
        this.shard = shards[0];
    }

    public void build(int links) {
        program.process().run(() -> extend(links));
    }

    private void extend(int links) {
        isBuilt = links <= 0;
        if (isBuilt) return;
        program.start(
                new WorkloadCall<>("extend " + root, scope -> scope.async().transact(this::addLinks))
                        .whenDone(_ -> extend(links - LINKS_PER_TRANSACTION)));
    }

    private CompletableFuture<Boolean> addLinks(Transaction tx) {
        return tx.getRootAsync(root).thenApply(oldHead -> {
            Ref head = oldHead;
            Ref rail = null;
            for (int i = 0; i < LINKS_PER_TRANSACTION; i++) {
                Ref link = tx.create(nextPlace(), linkTo(head));
                if (shape == Shape.TWO_WAY_CHAIN && head != null) tx.setRef(head, BACK, link);
                if (shape == Shape.LADDER)
                    rail = tx.create(nextPlace(), Draft.of().refs(rail, link));
                if (shape == Shape.CHAIN_OF_PLANS) {
                    rail = tx.create(nextPlace(), Draft.of().refs(null, link));
                    tx.setRef(rail, NEXT, tx.create(nextPlace(), Draft.of().refs(rail)));
                }
                tx.setRef(link, SIDE, rail);
                head = link;
            }
            tx.replaceRoot(root, head);
            return true;
        });
    }

    private Draft linkTo(@Nullable Ref next) {
        return Draft.of(0, shape == Shape.CHAIN_OF_CHUNKS ? CHUNK_FIELDS : 3, 0, 0)
                .setRef(nextField(), next);
    }

    private int nextField() {
        return shape == Shape.CHAIN_OF_CHUNKS ? CHUNK_NEXT : NEXT;
    }

    private Place nextPlace() {
        if (random.chance(45)) shard = shards[random.nextInt(shards.length)];
        return Place.onShard(shard);
    }

    public boolean isBuilt() {
        return isBuilt;
    }

    /** Makes all of it garbage. */
    public void drop() {
        program.process()
                .run(() -> program.start(new WorkloadCall<>(
                        "drop " + root, scope -> scope.async().setRoot(root, null))));
    }

    public void startRelinking() {
        isRelinking = true;
        program.process().run(this::walk);
    }

    public int relinks() {
        return relinks;
    }

    private void walk() {
        if (!isRelinking) return;
        program.start(new WorkloadCall<>("relink " + root, scope -> {
                    AsyncScope heap = scope.async();
                    return heap.getRoot(root).thenCompose(head -> relink(heap, head, RELINKS_PER_WALK));
                })
                .whenDone(_ -> walk())
                .whenRefused(_ -> walk()));
    }

    /** Takes the rest of the graph from behind a link, so that only the program holds it, and then puts it back. */
    private CompletableFuture<Boolean> relink(AsyncScope heap, @Nullable Ref at, int left) {
        if (at == null || left == 0) return CompletableFuture.completedFuture(true);
        relinks++;
        return heap.swapRef(at, nextField(), null)
                .thenCompose(rest -> heap.setRef(at, nextField(), rest).thenCompose(_ -> relink(heap, rest, left - 1)));
    }
}
