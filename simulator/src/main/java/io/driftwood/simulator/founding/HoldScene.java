package io.driftwood.simulator.founding;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;

import io.driftwood.shard.Shard;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.SimulatedOperator;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TicketLayout;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** H10: what an operator does about a salvage's hold, while cycles run and leaders fail. */
public final class HoldScene {
    private static final long PATIENCE_NS = 120 * SECOND;

    private final World world;
    private final SeededRandom random;
    private final Cluster cluster;
    private final ShadowShards shadows;
    private final SimulatedOperator operator;

    public HoldScene(World world, SimulatedNetwork net, SeededRandom random, Cluster cluster, ShadowShards shadows) {
        this.world = world;
        this.random = random;
        this.cluster = cluster;
        this.shadows = shadows;
        operator = new SimulatedOperator("holder", cluster, net, random.split());
    }

    /** Null if the run has failed. */
    byte @Nullable [] ticketFor(long ref) {
        int shard = Refs.shard(ref);
        long number = random.nextLong() | 1;
        boolean[] isIssued = {false};
        repeat("a held object can't be attached", () -> isIssued[0], () -> {
            Machine leader = cluster.leaderOf(shard);
            if (leader == null) return;
            String words = shard + " " + Refs.format(ref) + " " + number;
            operator.ask(
                    leader.host().address(), AdminCommand.HELD_TICKET, words, answer -> isIssued[0] |= answer.ok());
        });
        return isIssued[0] ? TicketLayout.of(cluster.map().cluster(), shard, number) : null;
    }

    /** A node that comes back, and the leaders that take over from it, must hold as much as it did. */
    void restartALeader() {
        int[] shards = cluster.openShards();
        Machine leader = cluster.leaderOf(shards[random.nextInt(shards.length)]);
        if (leader == null || !cluster.isAtRest()) return;
        world.count("hold: a leader restarts");
        leader.crash(false);
        world.runFor(random.below(2 * SECOND));
        leader.start();
    }

    /** It returns once no shard keeps anything for the hold. */
    public void release() {
        if (world.violation() != null) return;
        world.log("an operator releases the hold");
        world.count("hold: released");
        operator.ask(AdminCommand.COLLECT, "");
        world.runFor(random.below(20 * MS));
        shadows.holdBefore(0);
        Runnable ask = () -> operator.ask(
                AdminCommand.RELEASE_HELD, Long.toString(cluster.map().cluster()));
        ask.run();
        world.runFor(random.below(50 * MS));
        if (random.chance(50)) restartALeader();
        repeat("a hold never ends", () -> IntStream.of(cluster.openShards()).noneMatch(this::holds), () -> {
            ask.run();
            operator.ask(AdminCommand.COLLECT, "");
        });
    }

    private boolean holds(int id) {
        Shard shard = shadows.shard(id);
        return shard != null && shard.isHolding();
    }

    private void repeat(String complaint, BooleanSupplier isDone, Runnable ask) {
        long endNs = world.nowNs() + PATIENCE_NS;
        while (world.violation() == null && !isDone.getAsBoolean()) {
            if (world.nowNs() >= endNs) world.timedOut(complaint, cluster.describe());
            ask.run();
            world.runFor(200 * MS);
        }
    }
}
