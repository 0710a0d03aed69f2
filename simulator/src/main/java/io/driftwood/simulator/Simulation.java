package io.driftwood.simulator;

import static io.driftwood.simulator.check.ReclamationCheck.PROMISED_CYCLES;
import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;

import io.driftwood.shard.Shard;
import io.driftwood.simulator.check.MoveCheck;
import io.driftwood.simulator.check.Oracle;
import io.driftwood.simulator.check.ReclamationCheck;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.collections.CollectionsWorkload;
import io.driftwood.simulator.faults.FaultInjector;
import io.driftwood.simulator.faults.FaultKind;
import io.driftwood.simulator.faults.LostMajority;
import io.driftwood.simulator.founding.FoundingScene;
import io.driftwood.simulator.founding.HoldScene;
import io.driftwood.simulator.workload.SimulatedProgram;
import io.driftwood.simulator.workload.StagedRace;
import io.driftwood.simulator.workload.StaleAttemptScenario;
import io.driftwood.simulator.workload.StaleReadScenario;
import io.driftwood.simulator.workload.Workload;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** One seed's run: a storm of faults under load, then healing, and then the promises that only a calm can show. */
public final class Simulation {
    private static final int SEVERAL_LOOPS_PERCENT = 40;

    /** One seed in so many has a rolling upgrade, unless it ends by founding another cluster. */
    private static final int UPGRADE_EVERY = 3;

    private static final int PROTECTED_ROOT_PERCENT = 25;
    private static final int STACK_PERCENT = 15;
    private static final int WIDE_OBJECT_PERCENT = 15;
    private static final int STAGED_RACE_PERCENT = 30;
    private static final int SHARED_DOMAINS_PERCENT = 25;
    private static final int ANCHORS_PERCENT = 50;

    /** In virtual time. Nothing that is merely slow takes so long. */
    private static final long PATIENCE_NS = 40 * SECOND;

    private static final long LOOK_EVERY_NS = 20 * MS;

    private final World world;
    private final SeedPlan plan;
    private final SimulatedNetwork net;
    private final ShadowShards shadows;
    private final Cluster cluster;
    private final Workload workload;
    private final @Nullable CollectionsWorkload collections;
    private final Oracle oracle;
    private final FaultInjector injector;
    private final SeededRandom holdRandom;
    private final @Nullable FoundingScene founding;
    private final @Nullable UpgradeScene upgrade;
    private final @Nullable StagedRace race;

    /** How much of an account is kept. It makes no difference to the run. */
    public enum Detail {
        NONE,
        /** Faults, calls, cycles and frees. */
        EVENTS,
        /** And every frame that arrives. */
        FRAMES
    }

    private Simulation(World world, long seed, Subject subject, Set<FaultKind> faults, Detail detail) {
        var random = new SeededRandom(seed);
        holdRandom = new SeededRandom(~seed);
        this.world = world;
        SeedPlan drawn = SeedPlan.draw(random.split(), faults);
        plan = subject == Subject.COLLECTIONS ? drawn.forCollections(random.split()) : drawn;
        net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(plan.latencyNs()));
        net.groupings(plan.groupings());
        shadows = new ShadowShards(world, plan.tuning().collector());
        cluster = new Cluster(world, net, random.split(), plan.tuning(), shadows, plan.nodes());
        cluster.loops(plan.loops());
        boolean upgrades = seed % UPGRADE_EVERY == 0
                && subject == Subject.OBJECTS
                && !plan.faults().contains(FaultKind.FOUNDING);
        upgrade = upgrades ? new UpgradeScene(world, net, new SeededRandom(~seed), cluster) : null;
        workload = new Workload(world, net, random.split(), cluster, shadows, plan.mix());
        collections = subject == Subject.COLLECTIONS
                ? new CollectionsWorkload(world, random.split(), workload, plan.tuning())
                : null;
        oracle = new Oracle(world, shadows, workload);
        injector = new FaultInjector(world, net, random.split(), cluster, workload, plan.faults(), plan.latencyNs());
        oracle.tapSweeps(this::sweeping);
        if (plan.relinks()) workload.beginRelinking();
        founding = collections == null && plan.faults().contains(FaultKind.FOUNDING)
                ? new FoundingScene(world, net, random.split(), cluster, shadows, plan.latencyNs())
                : null;
        if (random.chance(SEVERAL_LOOPS_PERCENT)) workload.useSeveralLoops(random.split());
        if (collections == null && random.chance(PROTECTED_ROOT_PERCENT)) workload.beginProtecting(random.split());
        boolean isRoomy = collections == null && plan.hasRoomForWideObjects();
        if (isRoomy && random.chance(WIDE_OBJECT_PERCENT)) workload.beginRewritingAWideObject(random.split());
        race = isRoomy && random.chance(STAGED_RACE_PERCENT)
                ? new StagedRace(net, random.split(), shadows, workload)
                : null;
        if (random.chance(SHARED_DOMAINS_PERCENT)) cluster.shareDomains(random.split());
        if (random.chance(ANCHORS_PERCENT)) cluster.keepAnchors();
        // With luck of its own, so that the other seeds' runs are as they were.
        SeededRandom stackLuck = new SeededRandom(31 * seed + 17);
        if (isRoomy && stackLuck.chance(STACK_PERCENT)) workload.beginStacking(stackLuck);
        if (detail == Detail.FRAMES) net.tapArrivals(frame -> world.log("    " + frame));
    }

    /**
     * @param faults the kinds that the seed may draw from
     * @param account takes each line of what happens
     */
    public static SeedResult run(
            long seed, Subject subject, Set<FaultKind> faults, Detail detail, Consumer<String> account) {
        World world = new World(detail == Detail.NONE ? null : account);
        world.watchForSpins();
        Simulation simulation = new Simulation(world, seed, subject, faults, detail);
        try {
            if (simulation.collections == null) simulation.run();
            else simulation.run(simulation.collections);
        } catch (RuntimeException | AssertionError crash) {
            world.crashed(crash);
        } finally {
            simulation.workload.close();
            simulation.cluster.close();
            simulation.shadows.close();
        }
        return new SeedResult(seed, world.violation(), world.hash(), world.events(), world.nowNs(), world.counts());
    }

    private void sweeping(int shard) {
        injector.sweeping(shard);
        Machine leader = cluster.leaderOf(shard);
        Shard member = leader == null ? null : leader.shard(shard);
        if (member == null) return;
        if (member.isTracingLocally()) world.count("sweeps: under a local trace");
        if (member.isInSnapshot()) world.count("sweeps: under a checkpoint");
    }

    private void run() {
        if (world.logging()) world.log(plan.toString());
        storm();
        heal();
        if (upgrade != null) roll(upgrade);
        if (plan.faults().contains(FaultKind.CLEAN_OUTAGE)) cleanOutage();
        playADiskScene();
        if (plan.faults().contains(FaultKind.OLD_DISK) && cluster.keepsAnchors()) startAllOnOldDisks();
        if (plan.faults().contains(FaultKind.STOP_BESIDE_ABSENCE)) stopBesideAnAbsence();
        if (plan.faults().contains(FaultKind.LOST_MAJORITY)) loseMajority();
        if (plan.faults().contains(FaultKind.PROGRAM_HALF_CUT)) halfCut(FaultKind.PROGRAM_HALF_CUT, "a shard");
        if (plan.faults().contains(FaultKind.PROGRAM_COORDINATOR_CUT))
            halfCut(FaultKind.PROGRAM_COORDINATOR_CUT, "the coordinator");
        if (plan.faults().contains(FaultKind.LINK_CUT)) cutOneLink();
        if (plan.faults().contains(FaultKind.DEPOSED_LEADER)) {
            readFromDeposedLeader();
            transactAtDeposedLeader();
        }
        if (shadows.hasHold()) {
            collectUnderLoad("cycles do not complete under a hold");
            releaseHold();
        }
        ReclamationCheck underLoad = collectUnderLoad("cycles do not complete under load");
        auditInAnyCase(this::audit);
        underLoad.judge(Set.of());
        world.despiteTimeOut(workload::checkHistories);
        collectTheRest();
        await("placement never comes to rest", cluster::isAtRest);
        if (race != null) stage(race);
        if (founding != null) founding.play();
    }

    /** It leaves out the scenes that judge garbage under load, since the books cannot say which handles a collection holds. */
    private void run(CollectionsWorkload programs) {
        if (world.logging()) world.log(plan + "\n" + programs);
        storm();
        heal();
        playADiskScene();
        if (plan.faults().contains(FaultKind.LOST_MAJORITY)) loseMajority();
        if (shadows.hasHold()) releaseHold();
        auditInAnyCase(() -> audit(programs));
        world.despiteTimeOut(programs::checkHistory);
        if (world.violation() == null) programs.closeCollections();
        await("garbage stays", () -> evictTheDead() && programs.isGarbageGone(oracle, shadows));
        if (world.violation() == null) programs.checkNothingElseIsKept(shadows);
    }

    private void releaseHold() {
        cluster.onCycle(_ -> {});
        new HoldScene(world, net, holdRandom, cluster, shadows).release();
    }

    private void storm() {
        if (!plan.stormWhileForming())
            await("the cluster does not form", () -> cluster.map().rootShard() != 0);
        world.log("THE STORM BEGINS");
        injector.begin();
        world.runFor(plan.stormNs());
        if (founding != null) founding.stormIsOver();
    }

    private void heal() {
        if (world.violation() != null) return;
        world.log("EVERYTHING HEALS");
        injector.heal();
        await("the cluster does not repair itself", injector::isRepaired);
        await("programs do not rejoin or expire", this::evictTheDead);
    }

    private void roll(UpgradeScene scene) {
        await("the cluster does not repair itself", () -> injector.isRepaired() && cluster.knowsWhoIsGone());
        if (world.violation() != null) return;
        Machine first = scene.sendOneForward();
        heal();
        scene.sendBack(first);
        heal();
        while (world.violation() == null && scene.hasEarlierBuilds()) {
            await("a node's build is never known", scene::areBuildsKnown);
            scene.finishTooSoon();

            scene.upgradeOneNode();
            heal();
        }
        if (world.violation() != null) return;
        world.log("THE UPGRADE IS FINISHED, IN A STORM");
        injector.begin();
        for (int tries = 0; tries < 4; tries++) {
            world.runFor(400 * MS);
            scene.finish();
        }
        heal();
        await("an upgrade never finishes", scene::finish);
        world.count("upgrade: finished");
    }

    /** Returns whether the directory now lists just the programs that are running. */
    private boolean evictTheDead() {
        List<SimulatedProgram> programs = workload.programs();
        if (programs.stream().anyMatch(program -> program.id() == 0)) return false;
        boolean clean = true;
        for (int id : cluster.livePrograms()) {
            if (programs.stream().anyMatch(program -> program.id() == id)) continue;
            injector.evict(id);
            clean = false;
        }
        return clean && programs.stream().noneMatch(SimulatedProgram::hasExpired);
    }

    /** Q1 to Q4: with a party absent, cycles go on, and garbage born since the outage boundary goes as promptly as ever. */
    private void cleanOutage() {
        if (world.violation() != null) return;
        world.log("A CLEAN OUTAGE BEGINS");
        OpenReads reads = new OpenReads(shadows);
        FaultInjector.Absent absent = injector.beginCleanOutage();
        workload.shardIsAbsent(absent.shard() != 0);
        OutageCheck watch = new OutageCheck(world, cluster, shadows, oracle, reads, absent);
        net.tapSends(_ -> {
            if (!watch.hasSeenEnough()) reads.follow(workload.programs());
        });
        cluster.onCycle(watch);
        awaitCycles("cycles stop in a clean outage", watch::hasSeenEnough);
        cluster.onCycle(_ -> {});
        heal();
        workload.shardIsAbsent(false);
    }

    private void playADiskScene() {
        List<FaultKind> scenes =
                plan.faults().stream().filter(FaultKind::isDiskScene).toList();
        if (scenes.isEmpty()) return;
        await("the cluster does not repair itself", injector::isRepaired);
        if (world.violation() == null) injector.diskScenes().playOneOf(scenes);
        heal();
    }

    private void startAllOnOldDisks() {
        await("the cluster does not repair itself", injector::isRepaired);
        if (world.violation() == null) injector.diskScenes().startAllOnOldDisks();
        heal();
    }

    private void stopBesideAnAbsence() {
        await("the cluster does not repair itself", injector::isRepaired);
        if (world.violation() == null) injector.stopScenes().playOne();
        heal();
        await(
                "a member that was away is not taken back",
                () -> injector.isRepaired() && cluster.map().groups().allMatch(group -> group.suspended().length == 0));
    }

    private void loseMajority() {
        await("the cluster does not repair itself", injector::isRepaired);
        LostMajority fault = injector.lostMajority();
        if (world.violation() != null || !fault.strike()) return;
        for (long endNs = world.nowNs() + PATIENCE_NS;
                world.nowNs() < endNs && world.violation() == null && !cluster.isRepaired();
                world.runFor(SECOND)) fault.recoverWhatIsStuck();
        heal();
    }

    /** N6: nobody is absent, so these are full cycles, and the usual bound holds. */
    private void halfCut(FaultKind kind, String lost) {
        if (world.violation() != null || workload.programs().isEmpty()) return;
        SimulatedProgram program = injector.anyProgram();
        // N6 takes a third party that both know of. The one node that the cut leaves may have only just joined, after a
        // salvage.
        if (cluster.salvages() > 0) await("a node does not join", cluster::listsEveryMachine);
        await("a program does not learn the map", () -> program.hasEnded() || program.knows(cluster.map()));
        HalfCutCheck watch = new HalfCutCheck(world, net, shadows, oracle, program);
        await("a call never ends", watch::isReady);
        injector.beginHalfCut(kind, program);
        cluster.onCycle(watch);
        awaitCycles(
                "cycles stop for a program that can't reach " + lost, () -> evictTheDead() && watch.hasSeenEnough());
        cluster.onCycle(_ -> {});
        heal();
    }

    /** N6, between two nodes. */
    private void cutOneLink() {
        // After a salvage a group may have only two members for a while, and can't do without the link between those.
        if (cluster.salvages() > 0) await("a group stays short of members", cluster::hasThreeMembersEverywhere);
        if (world.violation() != null || !injector.beginLinkCut()) return;
        world.log("ONE LINK IS CUT");
        collectUnderLoad("cycles stop for one cut link");
        cluster.onCycle(_ -> {});
        heal();
    }

    /** R2. The register's history is checked with the others. */
    private void readFromDeposedLeader() {
        if (world.violation() != null) return;
        StaleReadScenario staleRead = workload.staleReadScenario();
        int shard = staleRead.prepare();
        if (shard != 0) {
            injector.depose(shard, staleRead.reader());
            staleRead.write();
            staleRead.read();
        }
        heal();
        staleRead.close();
    }

    /** X11. */
    private void transactAtDeposedLeader() {
        if (world.violation() != null) return;
        StaleAttemptScenario scenario = workload.staleAttemptScenario();
        int shard = scenario.prepare();
        if (shard != 0) {
            injector.depose(shard, scenario.reader());
            scenario.write();
            scenario.read();
        }
        heal();
        scenario.close();
    }

    private void stage(StagedRace staged) {
        if (world.violation() != null) return;
        cluster.onCycle(_ -> {});
        staged.playOne(injector::leaveOnlyDeliveries);
        injector.heal();
        collectTheRest();
    }

    private ReclamationCheck collectUnderLoad(String complaint) {
        ReclamationCheck reclamation = new ReclamationCheck(world, oracle, "complete");
        cluster.onCycle(full -> {
            if (full) reclamation.cycleCompleted(oracle.garbageButBlanks(new LongArrayList()), openReads());
        });
        awaitCycles(
                complaint,
                () -> evictTheDead() && reclamation.cycles() >= PROMISED_CYCLES && reclamation.judge(openReads()));
        return reclamation;
    }

    private Set<Object> openReads() {
        Set<Object> reads = new HashSet<>();
        for (SimulatedProgram program : workload.programs())
            reads.addAll(program.pathReads().keySet());
        return reads;
    }

    /** A cluster that is slow may have lost something too, and that would be the worse news. */
    private void auditInAnyCase(Runnable audit) {
        boolean wasCutShort = world.violation() != null;
        world.despiteTimeOut(() -> {
            if (wasCutShort) {
                cluster.onCycle(_ -> {});
                injector.heal();
            }
            audit.run();
        });
    }

    private void audit(CollectionsWorkload programs) {
        world.log("THE LOAD STOPS");
        programs.stop();
        await("a call never ends", () -> evictTheDead() && programs.isIdle());
        await("a lock or a delivery is left", () -> evictTheDead() && shadows.haveNoTransactions());
        if (world.violation() == null) programs.audit();
        await("the audit makes no progress", programs::isAudited);
    }

    private void audit() {
        world.log("THE LOAD STOPS");
        workload.stop();
        await("a call never ends", workload::isIdle);
        await("a lock or a delivery is left", shadows::haveNoTransactions);
        await("a message's lease never ends", () -> evictTheDead() && shadows.haveNoLeases());
        if (world.violation() == null) workload.audit();
        await("the audit makes no progress", workload::isAudited);
        await("a watch never sees the latest value", workload::areWatchersUpToDate);
    }

    /** With every program gone, each member must hold exactly what the roots and the tickets lead to. */
    private void collectTheRest() {
        shadows.compareAlways();
        await("programs do not close", () -> {
            workload.programs().forEach(SimulatedProgram::close);
            for (SimulatedProgram program : workload.programs()) if (program.id() == 0) program.die(false);
            return evictTheDead() && cluster.livePrograms().length == 0;
        });
        ReclamationCheck reclamation = new ReclamationCheck(world, oracle, "complete");
        cluster.onCycle(full -> {
            if (full) reclamation.cycleCompleted(oracle.garbage(new LongArrayList()));
        });
        await("a pin is never removed", () -> shadows.pins().stream().allMatch(workload::mayBePinned));
        // A dead program's request to join may still be on its way.
        await(
                "garbage stays",
                () -> evictTheDead() && oracle.garbage(new LongArrayList()).isEmpty());
        awaitCycles("a migrant lacks its id", () -> MoveCheck.haveAllTheirIds(shadows));
        Set<String> agreed = new HashSet<>();
        await("a member does not catch up", () -> haveAllAgreed(agreed));
    }

    /** Cycles never stop, so members need not all agree at the same moment. */
    private boolean haveAllAgreed(Set<String> agreed) {
        boolean all = true;
        for (int id : cluster.openShards()) {
            Shard shadow = shadows.shard(id);
            for (Machine machine : cluster.membersOf(id)) {
                Shard member = machine.shard(id);
                boolean isExact = member != null
                        && shadow != null
                        && member.digest() == shadow.digest()
                        && member.stats().objects() == shadow.objects().length;
                if (isExact) agreed.add(machine + "/" + id);
                all &= agreed.contains(machine + "/" + id);
            }
        }
        return all;
    }

    private void await(String complaint, BooleanSupplier goal) {
        await(complaint, goal, () -> 0);
    }

    private void awaitCycles(String complaint, BooleanSupplier goal) {
        RestClock rests = new RestClock();
        await(complaint, goal, () -> {
            rests.look(cluster.cycle(), cluster.fullCycles());
            return rests.restedNs();
        });
    }

    /** @param excusedNs is asked at each look how much of the time so far does not count */
    private void await(String complaint, BooleanSupplier goal, LongSupplier excusedNs) {
        long endNs = world.nowNs() + PATIENCE_NS;
        while (world.violation() == null && !goal.getAsBoolean()) {
            if (world.nowNs() - excusedNs.getAsLong() >= endNs)
                world.timedOut(complaint, cluster.describe() + workload.describe());
            world.runFor(LOOK_EVERY_NS);
        }
    }
}
