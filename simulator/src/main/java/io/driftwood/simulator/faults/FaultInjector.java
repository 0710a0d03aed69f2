package io.driftwood.simulator.faults;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;

import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.SimulatedOperator;
import io.driftwood.simulator.workload.SimulatedProgram;
import io.driftwood.simulator.workload.Workload;
import io.driftwood.simulator.world.FrameInFlight;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.CycleStatus;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Refs;
import io.driftwood.wire.message.DeliverAckMessage;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides when faults strike, and whom. A cycle is over in milliseconds, so a fault at a random time would seldom land
 * in one. Most therefore lie in ambush for some message, and fall on its sender or receiver.
 */
public final class FaultInjector {
    private static final List<MessageType> CUES = List.of(
            MessageType.CYCLE,
            MessageType.CYCLE,
            MessageType.CYCLE,
            MessageType.ROOTS,
            MessageType.REPORTED,
            MessageType.MARK,
            MessageType.SHARD_MARK,
            MessageType.SHARD_MARK_ACK,
            MessageType.MOVE,
            MessageType.MOVE_ACK,
            MessageType.ROOT_UPDATE,
            MessageType.WRITE,
            MessageType.REPLY,
            MessageType.PROVISIONAL_REPLY);
    private static final List<FaultKind> PROGRAM_MISHAPS = List.of(
            FaultKind.PROGRAM_PAUSE,
            FaultKind.PROGRAM_DEATH,
            FaultKind.PROGRAM_CLOSE,
            FaultKind.PROGRAM_CUT,
            FaultKind.ZOMBIE);
    private static final int MAX_ACTIVE_FAULTS = 5;

    private final World world;
    private final SimulatedNetwork net;
    private final SeededRandom random;
    private final Cluster cluster;
    private final Workload workload;
    private final SimulatedOperator operator;
    private final AskedOperator askedOperator;
    private final SalvagingOperator salvaging;
    private final ActiveFaults active;
    private final LinkFaults network;
    private final MachineFaults machines;
    private final Set<FaultKind> faults;
    private final List<FaultKind> strikes;
    private final List<Integer> weights;
    private final long latencyNs;
    private final long gapNs;
    private final long longestNs;
    private final int stallPercent;
    private final int strandPercent;
    private final int holdPercent;
    private final int sweepAmbushPercent;
    private final CommitWatch commits = new CommitWatch();
    /** How often a fault falls on each step. */
    private final Map<CommitStep, Integer> commitAmbushPercent = new EnumMap<>(CommitStep.class);

    private final List<Runnable> atTrace = new ArrayList<>();
    private long nextCommitAmbushNs;
    private boolean raging;
    private @Nullable MessageType cue;
    private int cuesToSkip;

    public FaultInjector(
            World world,
            SimulatedNetwork net,
            SeededRandom random,
            Cluster cluster,
            Workload workload,
            Set<FaultKind> faults,
            long latencyNs) {
        this.world = world;
        this.net = net;
        this.random = random;
        this.cluster = cluster;
        this.workload = workload;
        this.faults = faults;
        this.latencyNs = latencyNs;
        this.operator = new SimulatedOperator(cluster, net, random.split());
        this.salvaging = new SalvagingOperator(world, random, cluster, operator, workload);
        this.askedOperator = new AskedOperator(world, cluster, operator, salvaging);
        this.active = new ActiveFaults(world);
        this.network = new LinkFaults(net, random, cluster, workload, active);
        this.machines = new MachineFaults(world, random, cluster, operator, askedOperator, active);
        this.strikes = faults.stream().filter(FaultKind::isStrike).toList();
        this.weights = strikes.stream().map(_ -> random.oneOf(1, 2, 6)).toList();
        this.gapNs = random.oneOf(200, 600, 1500) * MS;
        this.longestNs = random.oneOf(500, 1500, 3000) * MS;
        this.stallPercent = faults.contains(FaultKind.STALL) ? random.oneOf(0, 3, 10) : 0;
        this.strandPercent = faults.contains(FaultKind.STALL) ? random.oneOf(0, 5, 15) : 0;
        this.holdPercent = faults.contains(FaultKind.STALL) ? random.oneOf(0, 10, 60) : 0;
        this.sweepAmbushPercent = random.oneOf(0, 0, 10, 30);
        for (CommitStep step : CommitStep.values()) commitAmbushPercent.put(step, random.oneOf(0, 0, 0, 3, 20));
        net.tapSends(this::watch);
    }

    public void begin() {
        raging = true;
        net.profile(network.drawProfile(faults, latencyNs));
        if (!strikes.isEmpty()) scheduleStrike();
    }

    public void heal() {
        raging = false;
        active.healAll();
        machines.replaceLostDomain();
        askedOperator.waitAfresh();
        net.profile(NetworkProfile.fair(latencyNs));
    }

    private void scheduleStrike() {
        world.after(random.below(gapNs), () -> {
            if (!raging) return;
            if (cue != null || random.chance(30)) {
                cue = null;
                strike(anyVictim());
            } else {
                cue = random.pick(CUES);
                cuesToSkip = random.nextInt(cue == MessageType.CYCLE ? 40 : 4);
            }
            scheduleStrike();
        });
    }

    private void watch(FrameInFlight frame) {
        MessageType type = frame.type();
        if (type == MessageType.REPLY && frame.isRelayed()) world.count("frames: answered through a relay");
        if (type == MessageType.GATHER) world.count("frames: marks sent to be gathered");
        if (type == MessageType.GATHER_DECLINED) world.count("frames: gathering declined");
        if (type == MessageType.PROVISIONAL_REPLY) world.count("frames: answered provisionally");
        CommitStep step = commits.stepOf(frame);
        if (step != null) world.count("commits: " + step);
        if (!raging) return;
        if (step != null && random.chance(commitAmbushPercent.getOrDefault(step, 0))) ambush(step, frame);
        if (step == CommitStep.DELIVER && atTrace.size() < 2 && random.chance(holdPercent)) holdUntilTrace(frame);
        if (type == MessageType.CYCLE) watchCycle();
        boolean isOfCycle =
                type == MessageType.CYCLE || type == MessageType.ROOTS || frame.isOfKind(MessageType.SHARD_MARK);
        if (isOfCycle && active.size() < MAX_ACTIVE_FAULTS && random.chance(stallPercent))
            network.stall(random.spread(3 * MS, 100 * MS));
        if (type == MessageType.MOVE && active.size() < MAX_ACTIVE_FAULTS && random.chance(strandPercent))
            strandMoves();
        if (cue == null || !frame.isOfKind(cue) || cuesToSkip-- > 0) return;
        cue = null;
        strikeAnEnd(frame);
    }

    private void strikeAnEnd(FrameInFlight frame) {
        var host = random.chance(50) ? frame.from() : frame.to();
        Machine victim = cluster.machines().stream()
                .filter(machine -> machine.host() == host)
                .findAny()
                .orElseGet(this::anyVictim);
        world.after(random.below(4 * latencyNs), () -> strike(victim));
    }

    /** Holds the message up for whole cycles, or strikes its program, or one of its nodes. */
    private void ambush(CommitStep step, FrameInFlight frame) {
        if (strikes.isEmpty() || active.size() >= MAX_ACTIVE_FAULTS || world.nowNs() < nextCommitAmbushNs) return;
        nextCommitAmbushNs = world.nowNs() + random.below(gapNs);
        world.count("ambush: " + step);
        long durationNs = random.spread(20 * MS, longestNs);
        boolean stalls = faults.contains(FaultKind.STALL) && random.chance(60);
        if (step == CommitStep.DELIVER_ACK && faults.contains(FaultKind.GROUP_OUTAGE) && random.chance(60)) {
            network.leaveOnlyDeliveries(DeliverAckMessage.read(frame.body()).destination(), durationNs + 2 * SECOND);
            return;
        }
        if (stalls) network.stallLike(frame, durationNs);
        List<FaultKind> mishaps =
                PROGRAM_MISHAPS.stream().filter(faults::contains).toList();
        List<SimulatedProgram> programs = workload.programs().stream()
                .filter(program -> program.host() == frame.from() || program.host() == frame.to())
                .toList();
        if (!mishaps.isEmpty() && !programs.isEmpty() && random.chance(60)) {
            FaultKind fault = random.pick(mishaps);
            world.count("ambush: " + fault.word() + " in a commit");
            world.after(0, () -> {
                if (raging && !programs.getFirst().hasEnded()) strike(fault, programs.getFirst(), durationNs);
            });
        } else if (!stalls || random.chance(30)) {
            strikeAnEnd(frame);
        }
    }

    /** X3: the delivery lands just after its destination has begun to trace, and often before its source has. */
    private void holdUntilTrace(FrameInFlight delivery) {
        Runnable letGo = network.stallDeliveriesTo(delivery.group(), 2 * SECOND);
        atTrace.add(() -> {
            if (random.chance(75)) network.stallCyclesTo(delivery.from(), random.spread(60 * MS, 200 * MS));
            world.after(random.below(30 * MS), letGo);
        });
    }

    private void watchCycle() {
        CycleStatus cycle = atTrace.isEmpty() ? null : cluster.cycle();
        if (cycle == null || !cycle.phase().equals("TRACE")) return;
        while (!atTrace.isEmpty()) atTrace.removeLast().run();
    }

    /** T4: the pins matter only if a move outlasts whole cycles, and the program that asked for it. */
    private void strandMoves() {
        network.stallEverywhere(
                random.chance(50) ? MessageType.MOVE : MessageType.MOVE_ACK, random.spread(100 * MS, SECOND));
        if (faults.contains(FaultKind.PROGRAM_CLOSE) && random.chance(60))
            world.after(0, () -> workload.programs().forEach(SimulatedProgram::close));
    }

    /** The shard has just committed part of a sweep. */
    public void sweeping(int shard) {
        Machine leader =
                raging && !strikes.isEmpty() && random.chance(sweepAmbushPercent) ? cluster.leaderOf(shard) : null;
        if (leader != null) world.after(0, () -> strike(leader));
    }

    private Machine anyVictim() {
        Machine coordinator = random.chance(25) ? cluster.leaderOf(Refs.DIRECTORY) : null;
        return coordinator != null ? coordinator : random.pick(cluster.machines());
    }

    private void strike(Machine victim) {
        if (!raging || victim.isGone() || active.size() >= MAX_ACTIVE_FAULTS) return;
        FaultKind fault = strikes.get(random.weighted(weights));
        CycleStatus cycle = victim == cluster.leaderOf(Refs.DIRECTORY) ? cluster.cycle() : null;
        if (!strike(fault, victim, random.spread(longestNs / 20, longestNs))) return;
        world.count("fault: " + fault.word());
        if (cycle != null && victim.node() == null) world.count("coordinator lost in " + cycle.phase());
    }

    private boolean strike(FaultKind fault, Machine victim, long durationNs) {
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
            case FULL_DISK, DISK_ERRORS -> machines.spoilDisk(victim, fault == FaultKind.FULL_DISK, durationNs);
            case READ_ERRORS -> machines.readErrors(victim, durationNs);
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
            case DELAY, LOSS, DUPLICATION, REORDERING, CLEAN_OUTAGE, LOST_MAJORITY, DEPOSED_LEADER, LINK_CUT -> false;
            case SECOND_EMPTY_DISK, FORMER_MEMBERS, UNSEEN_DAMAGE, LOST_END, STOP_BESIDE_ABSENCE, FOUNDING -> false;
        };
    }

    private void strikeNetwork(FaultKind fault, Machine victim, long durationNs) {
        SimulatedProcess process = victim.process();
        int[] shards = cluster.openShards();
        if (fault == FaultKind.STALL) network.stall(durationNs / 2);
        else if (fault == FaultKind.CUT) network.cut(victim, durationNs);
        else if (fault == FaultKind.RESET && process != null) process.resetConnections();
        else if (fault == FaultKind.GROUP_OUTAGE && random.chance(50))
            network.hideFromCoordinator(victim, durationNs + SECOND);
        else if (fault == FaultKind.GROUP_OUTAGE && shards.length > 0)
            network.silenceGroup(random.oneOf(shards), durationNs + SECOND / 2);
    }

    private boolean strikeProgram(FaultKind fault, long durationNs) {
        List<SimulatedProgram> programs = workload.programs();
        if (programs.isEmpty()) return false;
        strike(fault, random.pick(programs), durationNs);
        return true;
    }

    private void strike(FaultKind fault, SimulatedProgram program, long durationNs) {
        switch (fault) {
            case PROGRAM_PAUSE -> machines.pause(program.toString(), program.process(), durationNs);
            case PROGRAM_CUT -> network.isolate(program, durationNs);
            case PROGRAM_HALF_CUT -> {
                if (random.chance(50)) network.hideFromShards(program, durationNs + SECOND);
                else network.cutFromSomeNodes(program, durationNs + SECOND);
            }
            case PROGRAM_COORDINATOR_CUT -> network.cutFromCoordinator(program, durationNs + SECOND);
            case PROGRAM_DEATH -> program.die(random.chance(50));
            case PROGRAM_CLOSE -> program.close();
            default -> {
                network.hideFromDirectory(program, durationNs + SECOND);
                if (program.id() != 0 && random.chance(50))
                    world.after(random.below(100 * MS), () -> evict(program.id()));
            }
        }
    }

    /** Whether the cluster has repaired itself. Until it has, the operator repeats commands that may have been lost. */
    public boolean isRepaired() {
        askedOperator.forgetWhatIsMadeGood();
        if (cluster.isRepaired()) return true;
        machines.undrainAll();
        askedOperator.look();
        return false;
    }

    /** As an operator does for a dead program with a long lease. */
    public void evict(int program) {
        operator.ask(AdminCommand.EVICT, Integer.toString(program));
    }

    public DiskScenes diskScenes() {
        return new DiskScenes(world, random, cluster, askedOperator);
    }

    public StopScenes stopScenes() {
        return new StopScenes(world, net, random, cluster, askedOperator);
    }

    public LostMajority lostMajority() {
        return new LostMajority(world, random, cluster, operator, askedOperator, salvaging);
    }

    /** Until {@link #heal}. The reader still reaches that leader, and perhaps nobody else. */
    public void depose(int shard, SimulatedHost reader) {
        Machine leader = cluster.leaderOf(shard);
        if (leader != null) network.cutFromNodes(leader, random.chance(50) ? reader : leader.host(), 3600 * SECOND);
    }

    public SimulatedProgram anyProgram() {
        return random.pick(workload.programs());
    }

    /** Until {@link #heal}. */
    public void beginHalfCut(FaultKind kind, SimulatedProgram program) {
        if (kind == FaultKind.PROGRAM_HALF_CUT) network.cutFromSomeNodes(program, 3600 * SECOND);
        else network.cutFromCoordinator(program, 3600 * SECOND);
    }

    /** Until {@link #heal}. Returns false if some two nodes would then have no third. */
    public boolean beginLinkCut() {
        return network.cutOneLink(anyVictim(), 3600 * SECOND);
    }

    /** Until {@link #heal}, the shard is absent, though deliveries reach it and are acknowledged. */
    public void leaveOnlyDeliveries(int shard) {
        network.leaveOnlyDeliveries(shard, 3600 * SECOND);
    }

    /** Either may be 0. */
    public record Absent(int shard, int program) {}

    /** Until {@link #heal}, a shard or a program is wholly absent, or one of each. */
    public Absent beginCleanOutage() {
        List<SimulatedProgram> patient =
                workload.programs().stream().filter(SimulatedProgram::isPatient).toList();
        int[] shards = cluster.openShards();
        boolean ofProgram = !patient.isEmpty() && workload.programs().size() > 1 && random.chance(50);
        SimulatedProgram program = ofProgram ? random.pick(patient) : null;
        if (program != null) network.isolate(program, 3600 * SECOND);
        int shard = !ofProgram || random.chance(25) ? random.oneOf(shards) : 0;
        if (shard != 0) network.silenceGroup(shard, 3600 * SECOND);
        return new Absent(shard, program == null ? 0 : program.id());
    }
}
