package io.driftwood.simulator.workload;

import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Transaction;
import io.driftwood.simulator.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A job shaped like the freight planner's replan, for counting packets: read an order and its plan, make a ring of five
 * objects of which two are on another shard, and point the order at it. Orders are spread over all the shards.
 */
public final class ReplanWorkload {
    private static final ReadPath PLAN = ReadPath.along(0, 0, 0, 0, 0);
    private static final int PLAN_OBJECTS = 5;
    private static final int ORDERS_EACH = 64;

    private final List<SimulatedProgram> planners = new ArrayList<>();
    private final int count;
    private final int[] shards;
    private int orders;
    private long replans;
    private int shift;

    public ReplanWorkload(Workload workload, int count) {
        this.count = count;
        this.shards = workload.cluster.openShards();
        for (int i = 0; i < count; i++) {
            workload.launch(Workload.LONG_LEASE_MS, 5000, planner -> {
                planners.add(planner);
                for (int order = 0; order < ORDERS_EACH; order++) makeOrder(planner);
            });
        }
    }

    private void makeOrder(SimulatedProgram planner) {
        planner.start(new WorkloadCall<>(
                        "make an order", scope -> scope.async().allocate(planner.somewhere(), Draft.of(0, 1, 0, 0)))
                .whenDone(order -> {
                    planner.keep(order);
                    orders++;
                })
                .whenRefused(_ -> makeOrder(planner)));
    }

    public boolean areReady() {
        return orders == count * ORDERS_EACH;
    }

    public long replans() {
        return replans;
    }

    /** Starts replans at random times, at this rate in all, until the next call. */
    public void work(long perSecond) {
        shift++;
        if (perSecond > 0)
            for (SimulatedProgram planner : planners) next(planner, shift, World.SECOND * count / perSecond);
    }

    private void next(SimulatedProgram planner, int ofShift, long meanGapNs) {
        planner.process().schedule(planner.random.below(2 * meanGapNs), () -> {
            Ref order = planner.any();
            if (shift != ofShift || order == null) return;
            planner.start(
                    new WorkloadCall<>("read a plan", scope -> scope.async().read(order, PLAN), order)
                            .whenDone(_ -> build(planner, order)));
            next(planner, ofShift, meanGapNs);
        });
    }

    private void build(SimulatedProgram planner, Ref order) {
        Place home = Place.onShard(order.homeShard());
        // As the real planner does, it keeps to a few shards for a while, so that those requests share packets.
        Place away = Place.onShard(
                shards[(planner.id() * shards.length / count + planner.random.nextInt(3)) % shards.length]);

        Place[] places = {home, home, home, away, away};
        planner.start(new WorkloadCall<>(
                        "replan", scope -> scope.async().transactOnce(tx -> publish(tx, order, places)), order)
                .whenDone(_ -> replans++));
    }

    private static CompletableFuture<Ref> publish(Transaction tx, Ref order, Place[] places) {
        List<Ref> plan = Arrays.stream(places).map(tx::declare).toList();
        for (int i = 0; i < PLAN_OBJECTS; i++)
            tx.define(
                    plan.get(i),
                    Draft.of().refs(plan.get((i + 1) % PLAN_OBJECTS)).longs(0, 0, 0, 0, 0, 0));
        tx.setRef(order, 0, plan.getFirst());
        return CompletableFuture.completedFuture(plan.getFirst());
    }
}
