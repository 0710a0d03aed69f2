package io.driftwood.torture.load;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Batch;
import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * Replans that keep the old plan's shipment, on a shard with millions of references, so that a sweep frees old plans under a local
 * trace (L6). The orders are on another shard, so only a cycle can free a plan.
 *
 * <p>A local trace that begins during a cycle can free nothing old, and one that begins before it has a head start on the mark. So
 * most of the references are dropped now and then. The local trace still has to follow them, and the mark does not. The old objects
 * are many only so that the replans' garbage begins few cycles.
 */
public final class KeptShipments implements AutoCloseable {
    private static final int OLD_OBJECTS = 160_000;
    private static final int OLD_FIELDS = 2;
    private static final int OLD_IN_BATCH = 500;
    private static final int WIDE_OBJECTS = 160;
    private static final int WIDE_FIELDS = 80_000;
    private static final int ORDERS = 2_000;
    private static final int AT_ONCE = 20;

    private static final int PASSES = 10;

    private final RecordingSession session;
    private final Place large;
    private final Place elsewhere;

    public KeptShipments(ClusterAccess access, Recorder recorder, int shard) {
        session = FixtureManager.connect(access, recorder);
        large = Place.onShard(shard);
        elsewhere = session.shardOtherThan(shard);
        Scope held = session.heap.scope(); // until the session closes
        Ref anchor = session.insist(() -> session.allocate(held, large, Draft.of(0, OLD_OBJECTS / OLD_IN_BATCH, 0, 0)));
        for (int next = 0; next < OLD_OBJECTS / OLD_IN_BATCH; next++) {
            int field = next;
            session.insist(() -> hangOldObjects(anchor, field));
        }
    }

    private Ref hangOldObjects(Ref anchor, int field) {
        try (Scope scope = session.heap.scope()) {
            Ref[] latest = new Ref[OLD_FIELDS];
            Arrays.fill(latest, anchor);
            Batch batch = scope.batch(large);
            for (int i = 0; i < OLD_IN_BATCH; i++)
                latest[i % OLD_FIELDS] = batch.allocate(Draft.of().refs(latest));
            batch.setRef(anchor, field, latest[(OLD_IN_BATCH - 1) % OLD_FIELDS]);
            session.step("fill", anchor, batch::commit);
            return anchor;
        }
    }

    /** Each turn has new orders, since an election exports all that a shard has, and no local collection frees that. */
    public void start() {
        session.flatOut(scope -> {
            Ref orders = newOrders(scope);
            for (int pass = 0; pass < PASSES && session.isRunning(); pass++)
                forEachOrder("replan", (some, order) -> replan(some, orders, order));
            forEachOrder("read", (some, order) -> inspect(some, orders, order));
        });
        session.flatOut(_ -> {
            try (Scope held = session.heap.scope()) {
                exportWideObjects(held);
            }
            // Local traces begin about a second apart.
            Clock.sleepMs(RecordingSession.random().nextInt(100, 1_300));
            session.heap.operator().collect();
        });
    }

    private void exportWideObjects(Scope held) {
        Ref[] fields = new Ref[WIDE_FIELDS];
        Arrays.fill(fields, session.allocate(held, large, Draft.of()));
        for (int i = 0; i < WIDE_OBJECTS && session.isRunning(); i++)
            session.allocate(
                    held,
                    elsewhere,
                    Draft.of().refs(session.allocate(held, large, Draft.of().refs(fields))));
    }

    private Ref newOrders(Scope keeper) {
        try (Scope scope = session.heap.scope()) {
            Batch batch = scope.batch(large);
            Ref[] plans = new Ref[ORDERS];
            for (int i = 0; i < ORDERS; i++)
                plans[i] =
                        batch.allocate(Draft.of().refs(batch.allocate(Draft.of().longs(i))));
            session.step("fill", large, batch::commit);
            return session.allocate(keeper, elsewhere, Draft.of().refs(plans));
        }
    }

    private void forEachOrder(String op, BiFunction<AsyncScope, Integer, CompletableFuture<?>> call) {
        for (int next = 0; next < ORDERS; next += AT_ONCE) {
            int first = next;
            try (Scope scope = session.heap.scope()) {
                session.run(session.begin(LoadNames.SHIPMENT, op, "from order " + first), () -> {
                    List<? extends CompletableFuture<?>> calls = IntStream.range(first, first + AT_ONCE)
                            .mapToObj(order -> call.apply(scope.async(), order))
                            .toList();
                    calls.forEach(CompletableFuture::join);
                });
            }
        }
    }

    private CompletableFuture<?> replan(AsyncScope scope, Ref orders, int order) {
        return scope.follow(orders, order, ReadPath.NONE)
                .thenCompose(old -> scope.allocate(
                        large, Draft.of().refs(Objects.requireNonNull(old).getRef(0))))
                .thenCompose(plan -> scope.setRef(orders, order, plan));
    }

    private static CompletableFuture<?> inspect(AsyncScope scope, Ref orders, int order) {
        return scope.follow(orders, order, ReadPath.NONE)
                .thenCompose(plan -> scope.getLong(
                        Objects.requireNonNull(Objects.requireNonNull(plan).getRef(0)), 0))
                .thenAccept(number -> {
                    if (number != order) throw new WrongValueException("order " + order + " has shipment " + number);
                });
    }

    @Override
    public void close() {
        session.close();
    }
}
