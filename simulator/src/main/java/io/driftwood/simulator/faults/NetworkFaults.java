package io.driftwood.simulator.faults;

import static io.driftwood.simulator.world.World.MS;

import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.workload.Program;
import io.driftwood.simulator.workload.Workload;
import io.driftwood.simulator.world.Dice;
import io.driftwood.simulator.world.Frame;
import io.driftwood.simulator.world.Host;
import io.driftwood.simulator.world.Net;
import io.driftwood.simulator.world.Weather;
import io.driftwood.wire.Message;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** Weather, cuts and stalls. */
final class NetworkFaults {
    private static final List<Message> ALL = List.of(Message.values());

    /** The collector's races are between these. */
    private static final List<Message> RACY = List.of(
            Message.CYCLE,
            Message.CYCLE,
            Message.SHARD_MARK,
            Message.SHARD_MARK,
            Message.SHARD_MARK_ACK,
            Message.ROOTS,
            Message.MARK,
            Message.WRITE,
            Message.REPLY,
            Message.PROVISIONAL_REPLY,
            Message.VOUCH,
            Message.NOTICE,
            Message.MOVE,
            Message.MOVE_ACK,
            Message.REPLICATION);

    private final Net net;
    private final Dice dice;
    private final Cluster cluster;
    private final Workload workload;
    private final Wounds wounds;

    NetworkFaults(Net net, Dice dice, Cluster cluster, Workload workload, Wounds wounds) {
        this.net = net;
        this.dice = dice;
        this.cluster = cluster;
        this.workload = workload;
        this.wounds = wounds;
    }

    Weather drawWeather(Set<Fault> faults, long latencyNs) {
        long[] jitterNs = new long[ALL.size()];
        if (faults.contains(Fault.DELAY)) Arrays.setAll(jitterNs, _ -> dice.oneOf(0, 0, 0, 0, 3, 10, 30) * MS);
        return new Weather(
                latencyNs,
                faults.contains(Fault.LOSS) ? dice.oneOf(3, 10, 50) : 0,
                faults.contains(Fault.DUPLICATION) ? dice.oneOf(5, 30, 100) : 0,
                faults.contains(Fault.REORDERING) ? dice.oneOf(3, 10, 50) : 0,
                jitterNs);
    }

    private List<Host> hosts() {
        List<Host> hosts = new ArrayList<>();
        for (Machine machine : cluster.machines()) hosts.add(machine.host());
        for (Program program : workload.programs()) hosts.add(program.host());
        return hosts;
    }

    private List<Host> some(int percent) {
        return hosts().stream().filter(_ -> dice.chance(percent)).toList();
    }

    void stall(long durationNs) {
        Message type = dice.pick(dice.chance(80) ? RACY : ALL);
        List<Host> hosts = some(dice.oneOf(35, 50, 100));
        boolean inbound = dice.chance(70);
        Predicate<Frame> frames = frame -> frame.type() == type && hosts.contains(inbound ? frame.to() : frame.from());
        wounds.add(type + (inbound ? " to " : " from ") + hosts + " is held up", durationNs, net.stall(frames));
    }

    void stallEverywhere(Message type, long durationNs) {
        wounds.add(type + " is held up", durationNs, net.stall(frame -> frame.type() == type));
    }

    void cut(Machine victim, long durationNs) {
        List<Host> side = new ArrayList<>(List.of(victim.host()));
        for (Host host : some(dice.oneOf(0, 30, 30))) if (host != victim.host()) side.add(host);
        // A program that stays with a deposed leader is the one that could be given a stale answer.
        for (Program program : workload.programs()) if (dice.chance(30)) side.add(program.host());
        List<Host> others = some(dice.oneOf(50, 100, 100, 100)).stream()
                .filter(host -> !side.contains(host))
                .toList();
        BiPredicate<Host, Host> out = (from, to) -> side.contains(from) && others.contains(to);
        BiPredicate<Host, Host> in = (from, to) -> out.test(to, from);
        switch (dice.nextInt(4)) {
            case 0 -> wounds.add(side + " cannot send to " + others, durationNs, net.cut(out));
            case 1 -> wounds.add(side + " cannot hear " + others, durationNs, net.cut(in));
            default -> wounds.add(side + " is cut off from " + others, durationNs, net.cut(out.or(in)));
        }
    }

    void cutFromNodes(Machine victim, Host companion, long durationNs) {
        List<Host> side = List.of(victim.host(), companion);
        List<Host> others = cluster.machines().stream()
                .filter(machine -> machine != victim)
                .map(Machine::host)
                .toList();
        BiPredicate<Host, Host> out = (from, to) -> side.contains(from) && others.contains(to);
        wounds.add(side + " is cut off from " + others, durationNs, net.cut(out.or((from, to) -> out.test(to, from))));
    }

    void isolate(Program program, long durationNs) {
        Host host = program.host();
        wounds.add(program + " is cut off", durationNs, net.cut((from, to) -> from == host || to == host));
    }

    /** It neither reports nor hears of its expiry. Some shards, or all, still hear it. */
    void hideFromDirectory(Program program, long durationNs) {
        Host host = program.host();
        Predicate<Frame> frames =
                frame -> (frame.from() == host || frame.to() == host) && frame.group() == Refs.DIRECTORY;
        wounds.add(program + " is cut off from the directory", durationNs, net.drop(frames));
    }

    /** One way or both. Every other party still reaches those shards. */
    void hideFromShards(Program program, long durationNs) {
        Host host = program.host();
        int[] open = cluster.openShards();
        int only = open.length == 0 || dice.chance(25) ? 0 : dice.oneOf(open);
        int ways = dice.oneOf(1, 2, 3, 3);
        Predicate<Frame> frames = frame -> frame.group() != Refs.DIRECTORY
                && (only == 0 || frame.group() == only)
                && ((frame.from() == host && ways != 2) || (frame.to() == host && ways != 1));
        wounds.add(
                program + describe(ways) + (only == 0 ? "any shard" : "shard " + only), durationNs, net.drop(frames));
    }

    /** One way or both, and so also from the shards that the node leads. */
    void cutFromCoordinator(Program program, long durationNs) {
        Machine coordinator = cluster.leaderOf(Refs.DIRECTORY);
        if (coordinator == null) return;
        Host host = program.host();
        Host node = coordinator.host();
        int ways = dice.oneOf(1, 2, 3, 3);
        BiPredicate<Host, Host> frames =
                (from, to) -> (from == host && to == node && ways != 2) || (from == node && to == host && ways != 1);
        wounds.add(program + describe(ways) + coordinator, durationNs, net.cut(frames));
    }

    private static String describe(int ways) {
        return ways == 1 ? " cannot send to " : ways == 2 ? " cannot hear " : " is cut off from ";
    }

    void silenceGroup(int group, long durationNs) {
        wounds.add("group " + group + " hears nothing", durationNs, net.drop(frame -> frame.group() == group));
    }

    /** The group works, and serves programs and other shards, but the coordinator cannot reach it. */
    void hideFromCoordinator(Machine victim, long durationNs) {
        Host host = victim.host();
        Predicate<Frame> frames =
                frame -> frame.type() == Message.CYCLE && (frame.from() == host || frame.to() == host);
        wounds.add(victim + " takes no part in cycles", durationNs, net.drop(frames));
    }
}
