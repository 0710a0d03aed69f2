package io.driftwood.simulator.founding;

import static io.driftwood.simulator.world.World.MS;

import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.disk.SimulatedDisk;
import io.driftwood.simulator.world.FrameInFlight;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.ClusterMap;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Copies of all a cluster's disks, each set from one instant. To take them makes no difference to the run. */
final class Moments {
    private static final int MAX_MOMENTS = 10;

    /** @param disks by address, of the machines that were not gone */
    record Moment(ClusterMap map, SortedMap<String, SimulatedDisk> disks) {
        static Moment of(Cluster cluster) {
            SortedMap<String, SimulatedDisk> disks = new TreeMap<>();
            for (Machine machine : cluster.machines())
                disks.put(machine.host().address(), machine.disk().copy());
            return new Moment(cluster.map(), disks);
        }
    }

    private final World world;
    private final SeededRandom random;
    private final Cluster cluster;
    private final ShadowShards shadows;
    private final List<Moment> taken = new ArrayList<>();
    private long notBeforeNs;

    Moments(World world, SeededRandom random, Cluster cluster, ShadowShards shadows) {
        this.world = world;
        this.random = random;
        this.cluster = cluster;
        this.shadows = shadows;
    }

    void sent(FrameInFlight frame) {
        if (taken.size() >= MAX_MOMENTS
                || world.nowNs() < notBeforeNs
                || cluster.map().rootShard() == 0) return;
        int perMille = switch (frame.type()) {
            case MOVE, MOVE_ACK -> 300;
            case DELIVER, DELIVER_ACK, FILLED -> 150;
            case REPLY -> shadows.haveNoTransactions() ? 3 : 200;
            case SHARD_MARK, PACKED_MARK -> 10;
            default -> 0;
        };
        if (perMille == 0 || random.nextInt(1000) >= perMille) return;
        taken.add(Moment.of(cluster));
        // Some are so close together that one shard has seen a step of a commit or a move, and another has not.
        notBeforeNs = world.nowNs() + random.spread(MS, 2000 * MS);
    }

    /** Afterwards the run may salvage its cluster, and the disks would then be those of another. */
    void end() {
        if (taken.isEmpty() && cluster.map().rootShard() != 0) taken.add(Moment.of(cluster));
        notBeforeNs = Long.MAX_VALUE;
    }

    /** A few, oldest first. There are none if the cluster formed only after the storm. */
    List<Moment> choose() {
        if (taken.isEmpty()) return List.of();
        int end = Math.min(taken.size(), 2 + random.nextInt(taken.size()));
        return List.copyOf(taken.subList(Math.max(0, end - random.oneOf(2, 2, 3, MAX_MOMENTS)), end));
    }
}
