package io.driftwood.simulator;

import static io.driftwood.simulator.check.Promptness.PROMISED_CYCLES;
import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;

import io.driftwood.shard.Shard;
import io.driftwood.simulator.check.Ghosts;
import io.driftwood.simulator.check.Oracle;
import io.driftwood.simulator.check.Promptness;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.faults.Fault;
import io.driftwood.simulator.faults.LostMajority;
import io.driftwood.simulator.faults.Nemesis;
import io.driftwood.simulator.workload.Duet;
import io.driftwood.simulator.workload.Program;
import io.driftwood.simulator.workload.Workload;
import io.driftwood.simulator.world.Dice;
import io.driftwood.simulator.world.Net;
import io.driftwood.simulator.world.Weather;
import io.driftwood.simulator.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.agrona.collections.LongArrayList;

/** One seed's run: a storm of faults under load, then healing, and then the promises that only a calm can show. */
public final class Simulation {
    /** In virtual time. Nothing that is merely slow takes so long. */
    private static final long PATIENCE_NS = 40 * SECOND;

    private static final long LOOK_EVERY_NS = 20 * MS;

    private final World world;
    private final Scenario scenario;
    private final Net net;
    private final Ghosts ghosts;
    private final Cluster cluster;
    private final Workload workload;
    private final Oracle oracle;
    private final Nemesis nemesis;

    /** How much of an account is kept. It makes no difference to the run. */
    public enum Detail {
        NONE,
        /** Faults, calls, cycles and frees. */
        EVENTS,
        /** And every frame that arrives. */
        FRAMES
    }

    private Simulation(World world, Dice dice, Set<Fault> faults, Detail detail) {
        this.world = world;
        scenario = Scenario.draw(dice.split(), faults);
        net = new Net(world, dice.split(), Weather.fair(scenario.latencyNs()));
        ghosts = new Ghosts(world, scenario.tuning().collector());
        cluster = new Cluster(world, net, dice.split(), scenario.tuning(), ghosts, scenario.nodes());
        workload = new Workload(world, net, dice.split(), cluster, ghosts, scenario.habits());
        oracle = new Oracle(world, ghosts, workload);
        nemesis = new Nemesis(world, net, dice.split(), cluster, workload, scenario.faults(), scenario.latencyNs());
        oracle.tapSweeps(nemesis::sweeping);
        if (detail == Detail.FRAMES) net.tapArrivals(frame -> world.log("    " + frame));
    }

    /**
     * @param faults the kinds that the seed may draw from
     * @param account takes each line of what happens
     */
    public static Result run(long seed, Set<Fault> faults, Detail detail, Consumer<String> account) {
        World world = new World(detail == Detail.NONE ? null : account);
        Simulation simulation = new Simulation(world, new Dice(seed), faults, detail);
        try {
            simulation.run();
        } catch (RuntimeException | AssertionError crash) {
            world.crashed(crash);
        } finally {
            simulation.cluster.close();
            simulation.ghosts.close();
        }
        return new Result(seed, world.violation(), world.hash(), world.events(), world.nowNs(), world.counts());
    }

    private void run() {
        if (world.logging()) world.log(scenario.toString());
        storm();
        heal();
        if (scenario.faults().contains(Fault.CLEAN_OUTAGE)) cleanOutage();
        if (scenario.faults().contains(Fault.LOST_MAJORITY)) loseMajority();
        if (scenario.faults().contains(Fault.PROGRAM_HALF_CUT)) halfCut(Fault.PROGRAM_HALF_CUT, "a shard");
        if (scenario.faults().contains(Fault.PROGRAM_COORDINATOR_CUT))
            halfCut(Fault.PROGRAM_COORDINATOR_CUT, "the coordinator");
        if (scenario.faults().contains(Fault.DEPOSED_LEADER)) readFromDeposedLeader();
        collectUnderLoad();
        audit();
        if (world.violation() == null) workload.checkHistories();
        collectTheRest();
        await("placement never comes to rest", cluster::isAtRest);
    }

    private void storm() {
        if (!scenario.stormWhileForming())
            await("the cluster does not form", () -> cluster.map().rootShard() != 0);
        world.log("THE STORM BEGINS");
        nemesis.begin();
        world.runFor(scenario.stormNs());
    }

    private void heal() {
        if (world.violation() != null) return;
        world.log("EVERYTHING HEALS");
        nemesis.heal();
        await("the cluster does not repair itself", nemesis::isRepaired);
        await("programs do not rejoin or expire", this::evictTheDead);
    }

    /** Returns whether the directory now lists just the programs that are running. */
    private boolean evictTheDead() {
        List<Program> programs = workload.programs();
        if (programs.stream().anyMatch(program -> program.id() == 0)) return false;
        boolean clean = true;
        for (int id : cluster.livePrograms()) {
            if (programs.stream().anyMatch(program -> program.id() == id)) continue;
            nemesis.evict(id);
            clean = false;
        }
        return clean && programs.stream().noneMatch(Program::hasExpired);
    }

    /** Q1 to Q4: with a party absent, cycles go on, and garbage born since the horizon goes as promptly as ever. */
    private void cleanOutage() {
        if (world.violation() != null) return;
        world.log("A CLEAN OUTAGE BEGINS");
        OpenReads reads = new OpenReads(ghosts);
        OutageWatch watch = new OutageWatch(world, cluster, ghosts, oracle, reads, nemesis.beginCleanOutage());
        net.tapSends(_ -> {
            if (!watch.hasSeenEnough()) reads.follow(workload.programs());
        });
        cluster.onCycle(watch);
        await("cycles stop in a clean outage", watch::hasSeenEnough);
        cluster.onCycle(_ -> {});
        heal();
    }

    private void loseMajority() {
        await("the cluster does not repair itself", nemesis::isRepaired);
        LostMajority fault = nemesis.lostMajority();
        if (world.violation() != null || !fault.strike()) return;
        for (long endNs = world.nowNs() + PATIENCE_NS;
                world.nowNs() < endNs && world.violation() == null && !cluster.isRepaired();
                world.runFor(SECOND)) fault.forceWhatIsStuck();
        fault.count();
        heal();
    }

    /** G10, G11: nobody is absent, so these are full cycles, and the usual bound holds. */
    private void halfCut(Fault kind, String lost) {
        if (world.violation() != null || workload.programs().isEmpty()) return;
        Program program = nemesis.anyProgram();
        HalfCutWatch watch = new HalfCutWatch(world, net, ghosts, oracle, program);
        await("a call never ends", watch::isReady);
        nemesis.beginHalfCut(kind, program);
        cluster.onCycle(watch);
        await("cycles stop for a program that can't reach " + lost, () -> evictTheDead() && watch.hasSeenEnough());
        cluster.onCycle(_ -> {});
        heal();
    }

    /** R2. The register's history is checked with the others. */
    private void readFromDeposedLeader() {
        if (world.violation() != null) return;
        Duet duet = workload.duet();
        int shard = duet.prepare();
        if (shard != 0) {
            nemesis.depose(shard, duet.reader());
            duet.write();
            duet.read();
        }
        heal();
        duet.close();
    }

    private void collectUnderLoad() {
        Promptness promptness = new Promptness(world, oracle, "complete");
        cluster.onCycle(full -> {
            if (full) promptness.cycleCompleted(oracle.garbageButBlanks(new LongArrayList()));
        });
        await("cycles do not complete under load", () -> evictTheDead() && promptness.cycles() >= PROMISED_CYCLES);
    }

    private void audit() {
        if (world.violation() != null) return;
        world.log("THE LOAD STOPS");
        workload.stop();
        await("a call never ends", workload::isIdle);
        if (world.violation() == null) workload.audit();
        await("the audit makes no progress", workload::isAudited);
    }

    /** With every program gone, each member must hold exactly what the roots and the tickets lead to. */
    private void collectTheRest() {
        ghosts.compareAlways();
        await("programs do not close", () -> {
            workload.programs().forEach(Program::close);
            for (Program program : workload.programs()) if (program.id() == 0) program.die(false);
            return evictTheDead() && cluster.livePrograms().length == 0;
        });
        Promptness promptness = new Promptness(world, oracle, "complete");
        cluster.onCycle(full -> {
            if (full) promptness.cycleCompleted(oracle.garbage(new LongArrayList()));
        });
        await("a pin is never removed", () -> ghosts.pins().stream().allMatch(workload::mayBePinned));
        // A dead program's request to join may still be on its way.
        await(
                "garbage stays",
                () -> evictTheDead() && oracle.garbage(new LongArrayList()).isEmpty());
        Set<String> agreed = new HashSet<>();
        await("a member does not catch up", () -> haveAllAgreed(agreed));
    }

    /** Cycles never stop, so members need not all agree at the same moment. */
    private boolean haveAllAgreed(Set<String> agreed) {
        boolean all = true;
        for (int id : cluster.openShards()) {
            Shard ghost = ghosts.shard(id);
            for (Machine machine : cluster.membersOf(id)) {
                Shard member = machine.shard(id);
                boolean isExact = member != null
                        && ghost != null
                        && member.digest() == ghost.digest()
                        && member.stats().objects() == ghost.objects().length;
                if (isExact) agreed.add(machine + "/" + id);
                all &= agreed.contains(machine + "/" + id);
            }
        }
        return all;
    }

    private void await(String complaint, BooleanSupplier goal) {
        long endNs = world.nowNs() + PATIENCE_NS;
        while (world.violation() == null && !goal.getAsBoolean()) {
            if (world.nowNs() >= endNs) world.fail(complaint, cluster.describe() + workload.describe());
            world.runFor(LOOK_EVERY_NS);
        }
    }
}
