package io.driftwood.simulator.founding;

import static io.driftwood.simulator.world.World.MS;

import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.world.FrameInFlight;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.FoundingPhase;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.message.StepMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Crashes, power cuts, cut links and lost frames, aimed at the switch and at each phase of a founding. No disk is harmed. */
final class FoundingFaults {
    private final World world;
    private final SimulatedNetwork net;
    private final SeededRandom random;
    private final Cluster cluster;
    private final long latencyNs;
    private final int percent;
    private int strikesLeft;

    /** The next frame of this type is held up for a while, with all that follow it. */
    private @Nullable MessageType slowType;

    /** The latest that a shard has been asked for. It is null while the shards are still being copied. */
    private @Nullable FoundingPhase phase;

    FoundingFaults(World world, SimulatedNetwork net, SeededRandom random, Cluster cluster, long latencyNs) {
        this.world = world;
        this.net = net;
        this.random = random;
        this.cluster = cluster;
        this.latencyNs = latencyNs;
        percent = random.oneOf(1, 3, 10);
        strikesLeft = random.oneOf(0, 2, 4, 8);
        if (random.chance(50))
            slowType =
                    random.pick(List.of(MessageType.DELIVER, MessageType.INQUIRE, MessageType.MOVE, MessageType.PROBE));
        int perMille = random.oneOf(0, 0, 20);
        net.profile(new NetworkProfile(latencyNs, perMille, perMille, perMille, new long[256]));
        net.tapSends(this::sent);
        // The switch is a few writes, just after the start.
        for (Machine machine : cluster.machines()) {
            if (strikesLeft > 0 && random.chance(30))
                world.after(random.spread(MS, 80 * MS), () -> crash(machine, "in the switch"));
        }
    }

    @Nullable
    FoundingPhase phase() {
        return phase;
    }

    private void sent(FrameInFlight frame) {
        MessageType type = frame.type();
        if (type == MessageType.STEP) phase = StepMessage.read(frame.body()).phase();
        // Otherwise the shards have settled before the coordinator has logged its next step, whether it waits or not.
        if (type == slowType) {
            slowType = null;
            world.after(random.spread(200 * MS, 2000 * MS), net.stall(each -> each.type() == type));
        }
        boolean isCue = switch (type) {
            case STEP_DONE, HOLDING, RELINK, PROBE, PROBE_ACK, DELIVER, INQUIRE, MOVE, MOVE_ACK -> true;
            case STEP -> random.chance(10);
            case REPLICATION -> phase == null && random.chance(3);
            default -> false;
        };
        if (!isCue || strikesLeft == 0 || !random.chance(percent)) return;
        strikesLeft--;
        SimulatedHost host = random.chance(50) ? frame.from() : frame.to();
        String when = phase == null ? "in the copying" : "in " + phase;
        world.after(random.below(4 * latencyNs), () -> strike(host, when));
    }

    private void strike(SimulatedHost host, String when) {
        if (random.chance(25)) {
            // A leader that is cut off goes on believing that it leads, and may answer later.
            world.log("FAULT: " + host + " is cut off");
            world.after(random.spread(100 * MS, 1500 * MS), net.cut((from, to) -> (from == host) != (to == host)));
            return;
        }
        boolean isPowerCut = random.chance(30);
        for (Machine machine : cluster.machines()) if (isPowerCut || machine.host() == host) crash(machine, when);
    }

    private void crash(Machine machine, String when) {
        if (machine.node() == null) return;
        world.log("FAULT: " + machine + " crashes " + when);
        world.count("founding: a crash " + when);
        machine.crash(random.chance(50));
        world.after(random.spread(MS, 600 * MS), machine::start);
    }

    /** Those that have begun still run their course. */
    void end() {
        strikesLeft = 0;
        net.profile(NetworkProfile.fair(latencyNs));
    }
}
