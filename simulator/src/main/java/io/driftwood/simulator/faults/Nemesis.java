package io.driftwood.simulator.faults;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;

import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Console;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.workload.Program;
import io.driftwood.simulator.workload.Workload;
import io.driftwood.simulator.world.Dice;
import io.driftwood.simulator.world.Frame;
import io.driftwood.simulator.world.Host;
import io.driftwood.simulator.world.Net;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.Weather;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.CycleStatus;
import io.driftwood.wire.Message;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Verb;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides when faults strike, and whom. A cycle is over in milliseconds, so a blow at a random time would seldom land
 * in one. Most therefore lie in ambush for some message, and fall on its sender or receiver.
 */
public final class Nemesis {
    private static final List<Message> CUES = List.of(
            Message.CYCLE,
            Message.CYCLE,
            Message.CYCLE,
            Message.ROOTS,
            Message.REPORTED,
            Message.MARK,
            Message.SHARD_MARK,
            Message.SHARD_MARK_ACK,
            Message.MOVE,
            Message.MOVE_ACK,
            Message.NOTICE,
            Message.WRITE,
            Message.REPLY,
            Message.PROVISIONAL_REPLY);
    private static final int MAX_WOUNDS = 5;

    private final World world;
    private final Net net;
    private final Dice dice;
    private final Cluster cluster;
    private final Workload workload;
    private final Console console;
    private final Wounds wounds;
    private final NetworkFaults network;
    private final MachineFaults machines;
    private final Set<Fault> faults;
    private final List<Fault> blows;
    private final List<Integer> weights;
    private final long latencyNs;
    private final long gapNs;
    private final long longestNs;
    private final int stallPercent;
    private final int strandPercent;
    private final int sweepAmbushPercent;
    private boolean raging;
    private @Nullable Message cue;
    private int cuesToSkip;

    public Nemesis(
            World world, Net net, Dice dice, Cluster cluster, Workload workload, Set<Fault> faults, long latencyNs) {
        this.world = world;
        this.net = net;
        this.dice = dice;
        this.cluster = cluster;
        this.workload = workload;
        this.faults = faults;
        this.latencyNs = latencyNs;
        this.console = new Console(cluster, net, dice.split());
        this.wounds = new Wounds(world);
        this.network = new NetworkFaults(net, dice, cluster, workload, wounds);
        this.machines = new MachineFaults(world, dice, cluster, console, wounds);
        this.blows = faults.stream().filter(Fault::isBlow).toList();
        this.weights = blows.stream().map(_ -> dice.oneOf(1, 2, 6)).toList();
        this.gapNs = dice.oneOf(200, 600, 1500) * MS;
        this.longestNs = dice.oneOf(500, 1500, 3000) * MS;
        this.stallPercent = faults.contains(Fault.STALL) ? dice.oneOf(0, 3, 10) : 0;
        this.strandPercent = faults.contains(Fault.STALL) ? dice.oneOf(0, 5, 15) : 0;
        this.sweepAmbushPercent = dice.oneOf(0, 0, 10, 30);
        net.tapSends(this::watch);
    }

    public void begin() {
        raging = true;
        net.weather(network.drawWeather(faults, latencyNs));
        if (!blows.isEmpty()) scheduleBlow();
    }

    public void heal() {
        raging = false;
        wounds.healAll();
        net.weather(Weather.fair(latencyNs));
    }

    private void scheduleBlow() {
        world.after(dice.below(gapNs), () -> {
            if (!raging) return;
            if (cue != null || dice.chance(30)) {
                cue = null;
                strike(anyVictim());
            } else {
                cue = dice.pick(CUES);
                cuesToSkip = dice.nextInt(cue == Message.CYCLE ? 40 : 4);
            }
            scheduleBlow();
        });
    }

    private void watch(Frame frame) {
        Message type = frame.type();
        if (type == Message.DETOUR_BACK) world.count("frames: answered by a detour");
        if (type == Message.PROVISIONAL_REPLY) world.count("frames: answered provisionally");
        if (!raging) return;
        boolean isOfCycle = type == Message.CYCLE || type == Message.ROOTS || type == Message.SHARD_MARK;
        if (isOfCycle && wounds.size() < MAX_WOUNDS && dice.chance(stallPercent))
            network.stall(dice.spread(3 * MS, 100 * MS));
        if (type == Message.MOVE && wounds.size() < MAX_WOUNDS && dice.chance(strandPercent)) strandMoves();
        if (type != cue || cuesToSkip-- > 0) return;
        cue = null;
        var host = dice.chance(50) ? frame.from() : frame.to();
        Machine victim = cluster.machines().stream()
                .filter(machine -> machine.host() == host)
                .findAny()
                .orElseGet(this::anyVictim);
        world.after(dice.below(4 * latencyNs), () -> strike(victim));
    }

    /** T4: the pins matter only if a move outlasts whole cycles, and the program that asked for it. */
    private void strandMoves() {
        network.stallEverywhere(dice.chance(50) ? Message.MOVE : Message.MOVE_ACK, dice.spread(100 * MS, SECOND));
        if (faults.contains(Fault.PROGRAM_CLOSE) && dice.chance(60))
            world.after(0, () -> workload.programs().forEach(Program::close));
    }

    /** The shard has just committed part of a sweep. */
    public void sweeping(int shard) {
        Machine leader = raging && !blows.isEmpty() && dice.chance(sweepAmbushPercent) ? cluster.leaderOf(shard) : null;
        if (leader != null) world.after(0, () -> strike(leader));
    }

    private Machine anyVictim() {
        Machine coordinator = dice.chance(25) ? cluster.leaderOf(Refs.DIRECTORY) : null;
        return coordinator != null ? coordinator : dice.pick(cluster.machines());
    }

    private void strike(Machine victim) {
        if (!raging || victim.isGone() || wounds.size() >= MAX_WOUNDS) return;
        Fault fault = blows.get(dice.weighted(weights));
        CycleStatus cycle = victim == cluster.leaderOf(Refs.DIRECTORY) ? cluster.cycle() : null;
        if (!strike(fault, victim, dice.spread(longestNs / 20, longestNs))) return;
        world.count("fault: " + fault.word());
        if (cycle != null && victim.node() == null) world.count("coordinator lost in " + cycle.phase());
    }

    private boolean strike(Fault fault, Machine victim, long durationNs) {
        return switch (fault) {
            case STALL, CUT, GROUP_OUTAGE, RESET -> {
                strikeNetwork(fault, victim, durationNs);
                yield true;
            }
            case PAUSE -> machines.pause(victim.toString(), victim.process(), durationNs);
            case SLOW -> machines.slow(victim, durationNs);
            case CRASH -> machines.crash(victim, durationNs);
            case RESTART -> machines.restart(victim, durationNs);
            case POWER_CUT -> machines.powerCut(victim, durationNs);
            case EMPTY_DISK -> machines.emptyDisk(victim, durationNs);
            case OLD_DISK -> machines.oldDisk(victim, durationNs);
            case CORRUPTION -> machines.corrupt(victim, durationNs);
            case FULL_DISK, DISK_ERRORS -> machines.spoilDisk(victim, fault == Fault.FULL_DISK, durationNs);
            case GONE -> machines.destroy(victim);
            case JOIN -> machines.join();
            case DRAIN -> machines.drain(victim, durationNs + SECOND);
            case PROGRAM_PAUSE,
                    PROGRAM_CUT,
                    PROGRAM_DEATH,
                    PROGRAM_CLOSE,
                    ZOMBIE,
                    PROGRAM_HALF_CUT,
                    PROGRAM_COORDINATOR_CUT -> strikeProgram(fault, durationNs);
            case DELAY, LOSS, DUPLICATION, REORDERING, CLEAN_OUTAGE, LOST_MAJORITY, DEPOSED_LEADER -> false;
        };
    }

    private void strikeNetwork(Fault fault, Machine victim, long durationNs) {
        SimulatedProcess process = victim.process();
        int[] shards = cluster.openShards();
        if (fault == Fault.STALL) network.stall(durationNs / 2);
        else if (fault == Fault.CUT) network.cut(victim, durationNs);
        else if (fault == Fault.RESET && process != null) process.resetConnections();
        else if (fault == Fault.GROUP_OUTAGE && dice.chance(50))
            network.hideFromCoordinator(victim, durationNs + SECOND);
        else if (fault == Fault.GROUP_OUTAGE && shards.length > 0)
            network.silenceGroup(dice.oneOf(shards), durationNs + SECOND / 2);
    }

    private boolean strikeProgram(Fault fault, long durationNs) {
        List<Program> programs = workload.programs();
        if (programs.isEmpty()) return false;
        Program program = dice.pick(programs);
        switch (fault) {
            case PROGRAM_PAUSE -> machines.pause(program.toString(), program.process(), durationNs);
            case PROGRAM_CUT -> network.isolate(program, durationNs);
            case PROGRAM_HALF_CUT -> network.hideFromShards(program, durationNs + SECOND);
            case PROGRAM_COORDINATOR_CUT -> network.cutFromCoordinator(program, durationNs + SECOND);
            case PROGRAM_DEATH -> program.die(dice.chance(50));
            case PROGRAM_CLOSE -> program.close();
            default -> {
                network.hideFromDirectory(program, durationNs + SECOND);
                if (program.id() != 0 && dice.chance(50)) world.after(dice.below(100 * MS), () -> evict(program.id()));
            }
        }
        return true;
    }

    /** Whether the cluster has repaired itself. Until it has, the operator repeats commands that may have been lost. */
    public boolean isRepaired() {
        if (cluster.isRepaired()) return true;
        machines.undrainAll();
        return false;
    }

    /** As an operator does for a dead program with a long lease. */
    public void evict(int program) {
        console.ask(Verb.EVICT, Integer.toString(program));
    }

    public LostMajority lostMajority() {
        return new LostMajority(world, dice, cluster, console);
    }

    /** Until {@link #heal}. The reader still reaches that leader, and perhaps nobody else. */
    public void depose(int shard, Host reader) {
        Machine leader = cluster.leaderOf(shard);
        if (leader != null) network.cutFromNodes(leader, dice.chance(50) ? reader : leader.host(), 3600 * SECOND);
    }

    public Program anyProgram() {
        return dice.pick(workload.programs());
    }

    /** Until {@link #heal}. */
    public void beginHalfCut(Fault kind, Program program) {
        if (kind == Fault.PROGRAM_HALF_CUT) network.hideFromShards(program, 3600 * SECOND);
        else network.cutFromCoordinator(program, 3600 * SECOND);
    }

    /** Either may be 0. */
    public record Absent(int shard, int program) {}

    /** Until {@link #heal}, a shard or a program is wholly absent, or one of each. */
    public Absent beginCleanOutage() {
        List<Program> patient =
                workload.programs().stream().filter(Program::isPatient).toList();
        int[] shards = cluster.openShards();
        boolean ofProgram = !patient.isEmpty() && workload.programs().size() > 1 && dice.chance(50);
        Program program = ofProgram ? dice.pick(patient) : null;
        if (program != null) network.isolate(program, 3600 * SECOND);
        int shard = !ofProgram || dice.chance(25) ? dice.oneOf(shards) : 0;
        if (shard != 0) network.silenceGroup(shard, 3600 * SECOND);
        return new Absent(shard, program == null ? 0 : program.id());
    }
}
