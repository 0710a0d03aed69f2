package io.driftwood.simulator.workload;

import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One planner whose plans outlive many cycles, so that they are old when an outage begins (Q2). A book on shard 1 holds
 * them, and two in three are on shard 2, which is therefore the fullest. The rest are on shard 3.
 */
public final class LongLivedPlans {
    public static final int FULLEST_SHARD = 2;

    private static final int MAX_PLANS = 1000;
    private static final int PLAN_BYTES = 1000;

    private @Nullable SimulatedProgram planner;
    private @Nullable Ref book;
    private int plans;
    private int refusals;
    private String lastRefusal = "";

    public LongLivedPlans(Workload workload) {
        workload.launch(Workload.LONG_LEASE_MS, 5000, program -> {
            planner = program;
            program.start(new WorkloadCall<>(
                            "make a book",
                            scope -> scope.async().allocate(Place.onShard(1), Draft.of(0, MAX_PLANS, 0, 0)))
                    .whenDone(made -> {
                        program.keep(made);
                        book = program.any();
                    }));
        });
    }

    /** Does nothing until the planner has made its book. */
    public void addPlan() {
        if (planner != null && book != null) planner.process().run(() -> replace(plans++));
    }

    /** From now on, replaces plans among the first so many at random, so that each lives this long on average. */
    public void replan(int among, long lifeNs) {
        if (planner == null) throw new IllegalStateException("the planner has not joined");
        SimulatedProgram program = planner;
        program.process().schedule(program.random.below(2 * lifeNs / among), () -> {
            replace(program.random.nextInt(among));
            replan(among, lifeNs);
        });
    }

    /** Allocates one object on the fullest shard. */
    public void allocate(int bytes) {
        SimulatedProgram program = Objects.requireNonNull(planner);
        Draft draft = Draft.of().bytes(solid(bytes));
        program.process()
                .run(() -> program.start(new WorkloadCall<>(
                        "allocate", scope -> scope.async().allocate(Place.onShard(FULLEST_SHARD), draft))));
    }

    private void replace(int order) {
        SimulatedProgram program = planner;
        Ref orders = book;
        if (program == null || orders == null) return;
        Place place = Place.onShard(order % 3 == 2 ? FULLEST_SHARD + 1 : FULLEST_SHARD);
        program.start(new WorkloadCall<>(
                        "plan",
                        scope -> scope.async().allocate(place, Draft.of().bytes(solid(PLAN_BYTES))))
                .whenDone(plan -> program.start(new WorkloadCall<>(
                        "publish", scope -> scope.async().setRef(orders, order, scope.keep(plan)), orders, plan)))
                .whenRefused(refusal -> {
                    refusals++;
                    lastRefusal = String.valueOf(refusal.getMessage());
                }));
    }

    public int plans() {
        return plans;
    }

    public String lastRefusal() {
        return lastRefusal;
    }

    /** How many allocations have been refused. */
    public int refusals() {
        return refusals;
    }

    /** Zeros would take next to no room on the disk. */
    private static byte[] solid(int length) {
        byte[] bytes = new byte[length];
        Arrays.fill(bytes, (byte) 1);
        return bytes;
    }
}
