package io.driftwood.simulator.faults;

import static io.driftwood.simulator.world.World.MS;

import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.workload.SimulatedProgram;
import io.driftwood.simulator.workload.Workload;
import io.driftwood.simulator.world.FrameInFlight;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Loss, delay, cuts and stalls. */
final class LinkFaults {
    /** By code, so that reordering the enum changes no seed. */
    private static final List<MessageType> ALL = Stream.of(MessageType.values())
            .sorted(Comparator.comparingInt(MessageType::code))
            .toList();

    /** The collector's races are between these. */
    private static final List<MessageType> RACY = List.of(
            MessageType.CYCLE,
            MessageType.CYCLE,
            MessageType.SHARD_MARK,
            MessageType.SHARD_MARK,
            MessageType.SHARD_MARK_ACK,
            MessageType.ROOTS,
            MessageType.MARK,
            MessageType.WRITE,
            MessageType.REPLY,
            MessageType.PROVISIONAL_REPLY,
            MessageType.TERM_CHECK_REPLY,
            MessageType.ROOT_UPDATE,
            MessageType.MOVE,
            MessageType.MOVE_ACK,
            MessageType.DELIVER,
            MessageType.DELIVER_ACK,
            MessageType.FILLED,
            MessageType.REPLICATION);

    private final SimulatedNetwork net;
    private final SeededRandom random;
    private final Cluster cluster;
    private final Workload workload;
    private final ActiveFaults active;

    LinkFaults(SimulatedNetwork net, SeededRandom random, Cluster cluster, Workload workload, ActiveFaults active) {
        this.net = net;
        this.random = random;
        this.cluster = cluster;
        this.workload = workload;
        this.active = active;
    }

    NetworkProfile drawProfile(Set<FaultKind> faults, long latencyNs) {
        long[] jitterNs = new long[ALL.getLast().code() + 1];
        if (faults.contains(FaultKind.DELAY)) Arrays.setAll(jitterNs, _ -> random.oneOf(0, 0, 0, 0, 3, 10, 30) * MS);
        return new NetworkProfile(
                latencyNs,
                faults.contains(FaultKind.LOSS) ? random.oneOf(3, 10, 50) : 0,
                faults.contains(FaultKind.DUPLICATION) ? random.oneOf(5, 30, 100) : 0,
                faults.contains(FaultKind.REORDERING) ? random.oneOf(3, 10, 50) : 0,
                jitterNs);
    }

    private List<SimulatedHost> hosts() {
        List<SimulatedHost> hosts = new ArrayList<>();
        for (Machine machine : cluster.machines()) hosts.add(machine.host());
        for (SimulatedProgram program : workload.programs()) hosts.add(program.host());
        return hosts;
    }

    private List<SimulatedHost> some(int percent) {
        return hosts().stream().filter(_ -> random.chance(percent)).toList();
    }

    void stall(long durationNs) {
        MessageType type = random.pick(random.chance(80) ? RACY : ALL);
        List<SimulatedHost> hosts = some(random.oneOf(35, 50, 100));
        boolean inbound = random.chance(70);
        Predicate<FrameInFlight> frames =
                frame -> frame.isOfKind(type) && hosts.contains(inbound ? frame.to() : frame.from());
        active.add(type + (inbound ? " to " : " from ") + hosts + " is held up", durationNs, net.stall(frames));
    }

    void stallEverywhere(MessageType type, long durationNs) {
        active.add(type + " is held up", durationNs, net.stall(frame -> frame.type() == type));
    }

    /** This frame, and all of its type for its group. */
    void stallLike(FrameInFlight caught, long durationNs) {
        Predicate<FrameInFlight> frames = frame -> frame.type() == caught.type() && frame.group() == caught.group();
        active.add(caught.type() + " of group " + caught.group() + " is held up", durationNs, net.stall(frames));
    }

    /** Returns the way to let them go sooner. */
    Runnable stallDeliveriesTo(int shard, long durationNs) {
        Runnable letGo = net.stall(frame -> frame.type() == MessageType.DELIVER && frame.group() == shard);
        active.add("deliveries to shard " + shard + " are held up", durationNs, letGo);
        return letGo;
    }

    void stallCyclesTo(SimulatedHost host, long durationNs) {
        Predicate<FrameInFlight> frames = frame -> frame.type() == MessageType.CYCLE && frame.to() == host;
        active.add("CYCLE to " + host + " is held up", durationNs, net.stall(frames));
    }

    void cut(Machine victim, long durationNs) {
        List<SimulatedHost> side = new ArrayList<>(List.of(victim.host()));
        for (SimulatedHost host : some(random.oneOf(0, 30, 30))) if (host != victim.host()) side.add(host);
        // A program that stays with a deposed leader is the one that could be given a stale answer.
        for (SimulatedProgram program : workload.programs()) if (random.chance(30)) side.add(program.host());
        List<SimulatedHost> others = some(random.oneOf(50, 100, 100, 100)).stream()
                .filter(host -> !side.contains(host))
                .toList();
        BiPredicate<SimulatedHost, SimulatedHost> out = (from, to) -> side.contains(from) && others.contains(to);
        BiPredicate<SimulatedHost, SimulatedHost> in = (from, to) -> out.test(to, from);
        switch (random.nextInt(4)) {
            case 0 -> active.add(side + " cannot send to " + others, durationNs, net.cut(out));
            case 1 -> active.add(side + " cannot hear " + others, durationNs, net.cut(in));
            default -> active.add(side + " is cut off from " + others, durationNs, net.cut(out.or(in)));
        }
    }

    void cutFromNodes(Machine victim, SimulatedHost companion, long durationNs) {
        List<SimulatedHost> side = List.of(victim.host(), companion);
        List<SimulatedHost> others = cluster.machines().stream()
                .filter(machine -> machine != victim)
                .map(Machine::host)
                .toList();
        BiPredicate<SimulatedHost, SimulatedHost> out = (from, to) -> side.contains(from) && others.contains(to);
        active.add(side + " is cut off from " + others, durationNs, net.cut(out.or((from, to) -> out.test(to, from))));
    }

    void isolate(SimulatedProgram program, long durationNs) {
        SimulatedHost host = program.host();
        active.add(program + " is cut off", durationNs, net.cut((from, to) -> from == host || to == host));
    }

    /** It neither reports nor hears of its expiry. Some shards, or all, still hear it. */
    void hideFromDirectory(SimulatedProgram program, long durationNs) {
        SimulatedHost host = program.host();
        Predicate<FrameInFlight> frames = frame ->
                (frame.from() == host || frame.to() == host) && frame.group() == Refs.DIRECTORY && !frame.isRouting();
        active.add(program + " is cut off from the directory", durationNs, net.drop(frames));
    }

    /** One way or both. Every other party still reaches those shards. */
    void hideFromShards(SimulatedProgram program, long durationNs) {
        SimulatedHost host = program.host();
        int[] open = cluster.openShards();
        int only = open.length == 0 || random.chance(25) ? 0 : random.oneOf(open);
        int ways = random.oneOf(1, 2, 3, 3);
        Predicate<FrameInFlight> frames = frame -> frame.group() != Refs.DIRECTORY
                && (only == 0 || frame.group() == only)
                && ((frame.from() == host && ways != 2) || (frame.to() == host && ways != 1));
        active.add(
                program + describe(ways) + (only == 0 ? "any shard" : "shard " + only), durationNs, net.drop(frames));
    }

    /** One way or both: from a shard's leader, or from every node but one. */
    void cutFromSomeNodes(SimulatedProgram program, long durationNs) {
        int[] open = cluster.openShards();
        Machine leader = open.length == 0 || random.chance(25) ? null : cluster.leaderOf(random.oneOf(open));
        List<SimulatedHost> lost = new ArrayList<>(leader == null ? runningHosts() : List.of(leader.host()));
        if (leader == null && !lost.isEmpty()) lost.remove(random.nextInt(lost.size()));
        cut(program.host(), lost, durationNs);
    }

    boolean cutOneLink(Machine victim, long durationNs) {
        List<SimulatedHost> others = new ArrayList<>(runningHosts());
        if (!others.remove(victim.host()) || others.size() < 2) return false;
        cut(victim.host(), List.of(random.pick(others)), durationNs);
        return true;
    }

    private List<SimulatedHost> runningHosts() {
        return cluster.machines().stream()
                .filter(machine -> machine.node() != null && machine.node().id() != 0)
                .map(Machine::host)
                .toList();
    }

    private void cut(SimulatedHost host, List<SimulatedHost> lost, long durationNs) {
        int ways = random.oneOf(1, 2, 3, 3);
        BiPredicate<SimulatedHost, SimulatedHost> frames = (from, to) ->
                (from == host && lost.contains(to) && ways != 2) || (to == host && lost.contains(from) && ways != 1);
        active.add(host + describe(ways) + lost, durationNs, net.cut(frames));
    }

    /** One way or both, and so also from the shards that the node leads. */
    void cutFromCoordinator(SimulatedProgram program, long durationNs) {
        Machine coordinator = cluster.leaderOf(Refs.DIRECTORY);
        if (coordinator != null) cut(program.host(), List.of(coordinator.host()), durationNs);
    }

    private static String describe(int ways) {
        return ways == 1 ? " cannot send to " : ways == 2 ? " cannot hear " : " is cut off from ";
    }

    void silenceGroup(int group, long durationNs) {
        active.add("group " + group + " hears nothing", durationNs, net.drop(frame -> frame.group() == group));
    }

    /** Q3: the shard is absent, and nothing but its deliveries and their acknowledgements can be contact. */
    void leaveOnlyDeliveries(int shard, long durationNs) {
        Machine leader = cluster.leaderOf(shard);
        Predicate<FrameInFlight> frames = frame -> switch (frame.type()) {
            case REPLICATION, DELIVER, DELIVER_ACK, FILLED -> false;
            case CYCLE -> leader != null && (frame.from() == leader.host() || frame.to() == leader.host());
            default -> frame.group() == shard;
        };
        active.add("shard " + shard + " hears only deliveries", durationNs, net.drop(frames));
    }

    /** The group works, and serves programs and other shards, but the coordinator cannot reach it. */
    void hideFromCoordinator(Machine victim, long durationNs) {
        SimulatedHost host = victim.host();
        Predicate<FrameInFlight> frames =
                frame -> frame.type() == MessageType.CYCLE && (frame.from() == host || frame.to() == host);
        active.add(victim + " takes no part in cycles", durationNs, net.drop(frames));
    }
}
