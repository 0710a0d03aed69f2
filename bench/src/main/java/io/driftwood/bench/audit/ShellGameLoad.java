package io.driftwood.bench.audit;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.FreedException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.Snapshot;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.freight.Checksum;
import io.driftwood.freight.Parallel;
import io.driftwood.freight.Retry;
import io.driftwood.freight.ShardPicker;
import io.driftwood.freight.Share;
import io.driftwood.freight.WrongAnswerException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Tries to hide live objects from the mark. Each shard has a table of cups, and under each is the only reference to a
 * pea, which forms a ring with a pod on another node. A move swaps the pea in a player's hand for the one under any cup
 * of any table. No pea is ever dropped, so a census must find each once, and whole.
 */
public final class ShellGameLoad implements AutoCloseable {
    private static final int CUPS = 1024;
    private static final int LOOK_ONE_IN = 16;
    private static final int TABLES_AT_ONCE = 32;
    private static final int READS_AT_ONCE = 256;

    private final Schema schema;
    private final Scope kept;
    private final List<Ref> tables = new ArrayList<>();

    /** The peas that this player has picked up, and has yet to put down. */
    private final Queue<Hand> hands = new ConcurrentLinkedQueue<>();

    record Pea(Handle<Pod> pod, long number) {
        static final Field<Pea, Handle<Pod>> POD = Field.of(Pea::pod);
        static final Fetch<Pea> WHOLE = Fetch.of(POD);
    }

    record Pod(Handle<Pea> pea, long number) {}

    /** The scope holds nothing else, so closing it lets go of the pea. */
    private record Hand(Scope scope, Ref pea) {}

    /** How many whole peas were found, and the sum of their fingerprints. Censuses add up. */
    public record Census(long peas, long fingerprints) {
        public static final Census NONE = new Census(0, 0);

        static Census of(long number) {
            return new Census(1, Checksum.mix(0, number));
        }

        public Census plus(Census other) {
            return new Census(peas + other.peas, fingerprints + other.fingerprints);
        }

        /** The peas and their pods, the tables, and the list of tables. */
        public long objects() {
            return 2 * peas + peas / CUPS + 1;
        }

        public byte[] toBytes() {
            return ByteBuffer.allocate(16).putLong(peas).putLong(fingerprints).array();
        }

        public static Census fromBytes(byte[] bytes) {
            ByteBuffer in = ByteBuffer.wrap(bytes);
            return new Census(in.getLong(), in.getLong());
        }
    }

    /** Joins the game that has been laid under this root. */
    public ShellGameLoad(Driftwood heap, String root) {
        schema = Retry.get(() -> Schema.declare(heap, Pea.class));
        kept = heap.scope();
        var list = Retry.get(() -> kept.read(Objects.requireNonNull(kept.getRoot(root), root)));
        for (int i = 0; i < list.refCount(); i++) tables.add(Objects.requireNonNull(list.getRef(i)));
    }

    /** Lays a table on each shard, under a named root, and returns what a census should find. */
    public static Census lay(Driftwood heap, String root) {
        Schema schema = Retry.get(() -> Schema.declare(heap, Pea.class));
        List<Integer> shards =
                heap.nodes().stream().flatMap(node -> node.shards().stream()).toList();
        ShardPicker picker = new ShardPicker(heap.nodes(), 0, true);
        Ref[] tables = new Ref[shards.size()];
        try (Scope scope = heap.scope()) {
            Parallel.forEach(tables.length, TABLES_AT_ONCE, nth -> {
                int table = (int) nth;
                tables[table] = Retry.get(() -> layTable(schema, scope, picker, table, shards.get(table)));
            });
            Retry.run(() -> scope.replaceRoot(root, scope.allocate(Draft.of().refs(tables))));
        }
        return LongStream.range(0, (long) CUPS * tables.length)
                .mapToObj(Census::of)
                .reduce(Census.NONE, Census::plus);
    }

    private static Ref layTable(Schema schema, Scope into, ShardPicker picker, int table, int shard) {
        int podShard = picker.awayFrom(shard, new SplittableRandom(table));
        try (TypedScope scope = schema.scope()) {
            Ref[] cups = new Ref[CUPS];
            scope.update(tx -> {
                for (int cup = 0; cup < CUPS; cup++) {
                    long number = (long) table * CUPS + cup;
                    Handle<Pea> pea = tx.declare(Pea.class, Place.onShard(shard));
                    tx.define(pea, new Pea(tx.create(new Pod(pea, number), Place.onShard(podShard)), number));
                    cups[cup] = pea.ref();
                }
            });
            return into.allocate(Place.onShard(shard), Draft.of().refs(cups));
        }
    }

    /** One swap. If its outcome is unknown, that is awaited, since until then nobody knows who has the pea. */
    public CompletableFuture<Void> move(RandomGenerator random) {
        Hand hand = hands.poll();
        Scope next = schema.heap().scope();
        Ref table = tables.get(random.nextInt(tables.size()));
        boolean looks = random.nextInt(LOOK_ONE_IN) == 0;
        return next.async()
                .swapRef(table, random.nextInt(CUPS), hand == null ? null : hand.pea)
                .exceptionallyCompose(failure -> Retry.cause(failure) instanceof OutcomeUnknownException unknown
                        ? unknown.outcome(Ref.class)
                        : CompletableFuture.failedFuture(failure))
                .whenComplete((pea, failure) -> {
                    if (hand != null && failure != null) hands.add(hand);
                    else if (hand != null) hand.scope.close();
                    if (pea == null) next.close();
                })
                .thenCompose(pea -> pea == null ? done() : pickUp(new Hand(next, pea), looks));
    }

    private CompletableFuture<Void> pickUp(Hand hand, boolean looks) {
        return (looks ? look(hand.pea).thenAccept(_ -> {}) : done()).whenComplete((_, _) -> hands.add(hand));
    }

    private static CompletableFuture<Void> done() {
        return CompletableFuture.completedFuture(null);
    }

    private CompletableFuture<Census> look(Ref pea) {
        TypedScope scope = schema.scope();
        return scope.readAsync(Handle.of(Pea.class, pea), Pea.WHOLE)
                .thenApply(ShellGameLoad::checked)
                .whenComplete((_, _) -> scope.close());
    }

    private static Census checked(Snapshot<Pea> pea) {
        long number = pea.value().number();
        Snapshot<Pod> pod = pea.follow(Pea.POD);
        if (pod == null || pod.value().number() != number || !pod.value().pea().equals(pea.handle()))
            throw new WrongAnswerException("pea " + number + " has lost its pod");
        return Census.of(number);
    }

    /** Reads the peas in this player's hands and on its share of the tables. No player may be moving. */
    public Census census(Share share) {
        try (Scope scope = schema.heap().scope()) {
            List<Ref> peas = new ArrayList<>(hands.stream().map(Hand::pea).toList());
            for (long nth = 0; nth < share.count(tables.size()); nth++) {
                Ref table = tables.get((int) share.piece(nth, tables.size()));
                var cups = Retry.get(() -> scope.read(table));
                for (int cup = 0; cup < CUPS; cup++) {
                    @Nullable Ref pea = cups.getRef(cup);
                    if (pea != null) peas.add(pea);
                }
            }
            AtomicReference<Census> found = new AtomicReference<>(Census.NONE);
            Parallel.forEach(
                    peas.size(), READS_AT_ONCE, i -> found.accumulateAndGet(count(peas.get((int) i)), Census::plus));
            return Objects.requireNonNull(found.get());
        }
    }

    private Census count(Ref pea) {
        try {
            return Retry.get(() -> schema.heap().await(look(pea)));
        } catch (FreedException | WrongAnswerException e) {
            return Census.NONE;
        }
    }

    @Override
    public void close() {
        hands.forEach(hand -> hand.scope.close());
        kept.close();
    }
}
