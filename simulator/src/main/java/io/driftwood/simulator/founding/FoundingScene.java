package io.driftwood.simulator.founding;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;

import io.driftwood.founding.ShardCopy;
import io.driftwood.node.ServerNode;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.simulator.check.ExternalRoots;
import io.driftwood.simulator.check.Oracle;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.disk.SimulatedDisk;
import io.driftwood.simulator.founding.Moments.Moment;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.Ancestry;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Findings;
import io.driftwood.wire.FoundingPhase;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The last act of a run. */
public final class FoundingScene {
    private static final long PATIENCE_NS = 60 * SECOND;

    private final World world;
    private final SeededRandom random;
    private final Cluster first;
    private final ShadowShards firstShadows;
    private final long latencyNs;
    private final Moments moments;
    private final @Nullable BackupTaker backups;

    /** A map of the cluster that the copies are of, and whether any founding on them has been a restore. */
    private ClusterMap formerMap = ClusterMap.EMPTY;

    private boolean hasRestored;

    public FoundingScene(
            World world,
            SimulatedNetwork net,
            SeededRandom random,
            Cluster cluster,
            ShadowShards shadows,
            long latencyNs) {
        this.world = world;
        this.random = random;
        this.latencyNs = latencyNs;
        first = cluster;
        firstShadows = shadows;
        moments = new Moments(world, random.split(), cluster, shadows);
        net.tapSends(moments::sent);
        backups = random.chance(50) ? new BackupTaker(world, net, random.split(), cluster, shadows) : null;
    }

    public void stormIsOver() {
        moments.end();
        if (backups != null) backups.end();
    }

    /** It ends the run's own cluster. */
    public void play() {
        if (world.violation() != null) return;
        List<Moment> chosen = moments.choose();
        if (chosen.isEmpty()) return;
        first.close();
        formerMap = chosen.getLast().map();
        try {
            Remains restored = backups == null ? null : backups.restore();
            if (restored != null) found(restored, firstShadows, false);
            else found(Remains.of(chosen, first.tuning().storage(), random), firstShadows, random.chance(35));
        } catch (FoundingAudit.Over over) {
            world.log("the audit is over");
        }
        if (backups != null) compareOtherViews(backups);
    }

    /** Every view must equal its restore. These have no faults and no audit, which would take several times as long. */
    private void compareOtherViews(BackupTaker views) {
        for (Remains remains; world.violation() == null && (remains = views.restore()) != null; ) {
            var net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(latencyNs));
            try (ShadowShards shadows = firstShadows.successor();
                    Cluster cluster = start(net, shadows, remains)) {
                if (world.runUntil(() -> isOpen(cluster), PATIENCE_NS)) views.compareWith(shadows);
                else world.fail("a founding never ends", cluster.describe());
            }
        }
    }

    private static boolean isOpen(Cluster cluster) {
        return cluster.map().version() > 0 && !cluster.map().ancestry().isFounding();
    }

    /** @param isInterrupted whether this founding is given up half way, for another */
    private void found(Remains remains, ShadowShards former, boolean isInterrupted) {
        Ancestry ancestry = remains.plan().map().ancestry();
        world.log("A CLUSTER IS FOUNDED on " + remains.disks().keySet() + ": "
                + remains.plan().sources());
        world.count(ancestry.hasLoss() ? "founding: with a loss" : "founding: with no loss");
        hasRestored |= remains.isRestore();
        if (ancestry.emptied().length > 0) world.count("founding: a shard starts empty");
        remains.mustHave().forEach((shard, end) -> {
            ShardCopy source = remains.plan().sourceOf(shard);
            if (source == null || LogPosition.ORDER.compare(source.end(), end) != 0)
                world.fail("a founding passes over the best copy", "shard " + shard);
        });
        var net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(latencyNs));
        try (ShadowShards shadows = former.successor();
                Cluster cluster = start(net, shadows, remains)) {
            var check = new FoundingCheck(
                    world, firstShadows, shadows, remains.plan().map());
            var faults = new FoundingFaults(world, net, random.split(), cluster, latencyNs);
            FoundingPhase phase =
                    isInterrupted ? random.pick(phasesOf(remains.plan().map())) : FoundingPhase.OPEN;
            FoundingPhase last = isInterrupted && random.chance(50) ? null : phase;
            if (!world.runUntil(() -> isOpen(cluster) || (faults.phase() == last && hasSwitched(cluster)), PATIENCE_NS))
                world.fail("a founding never ends", cluster.describe());
            faults.end();
            if (world.violation() != null) return;
            if (isOpen(cluster)) {
                audit(net, cluster, shadows, check);
                return;
            }
            world.count("founding: on one that was interrupted");
            Moment interrupted = Moment.of(cluster);
            cluster.machines().forEach(Machine::destroy);
            checkSecondCopies(remains, interrupted);
            found(Remains.of(List.of(interrupted), first.tuning().storage(), random), shadows, false);
        }
    }

    private static List<FoundingPhase> phasesOf(ClusterMap map) {
        var phases = EnumSet.range(FoundingPhase.DROP, FoundingPhase.SURVEY);
        if (!map.ancestry().hasLoss()) phases.removeAll(EnumSet.of(FoundingPhase.RELINK, FoundingPhase.RELINK_OLDER));
        return List.copyOf(phases);
    }

    /** R1: what was on two disks is still, so the loss of a source loses none of it. */
    private void checkSecondCopies(Remains remains, Moment interrupted) {
        List<ShardCopy> copies = Remains.copies(interrupted, first.tuning().storage());
        remains.secondCopies().forEach((shard, committed) -> {
            if (committed.index() == 0) return;
            world.count("founding: a second copy must last");
            long disks = copies.stream()
                    .filter(copy -> copy.shard() == shard && !committed.isAfter(copy.end()))
                    .count();
            if (disks < 2) world.fail("a founding leaves a shard on one disk", "shard " + shard);
        });
    }

    /** A node that is absent comes back with an empty disk, or never. */
    private Cluster start(SimulatedNetwork net, ShadowShards shadows, Remains remains) {
        var cluster = new Cluster(world, net, random.split(), first.tuning(), shadows, first.machinesEver());
        cluster.beginOnGivenDisks();
        for (Machine machine : cluster.machines()) {
            SimulatedDisk disk = remains.disks().get(machine.host().address());
            if (disk != null) machine.replaceDisk(disk);
            else if (random.chance(50)) machine.destroy();
        }
        return cluster;
    }

    /** A node has no members until its switch is over. */
    private static boolean hasSwitched(Cluster cluster) {
        return cluster.machines().stream()
                .allMatch(machine ->
                        machine.node() != null && !machine.node().members().isEmpty());
    }

    private void audit(SimulatedNetwork net, Cluster cluster, ShadowShards shadows, FoundingCheck check) {
        Findings findings = cluster.machines().stream()
                .map(Machine::node)
                .filter(node -> node != null && !node.map().ancestry().isFounding())
                .map(ServerNode::directory)
                .filter(Objects::nonNull)
                .filter(directory -> directory.founding().phase() == FoundingPhase.OPEN)
                .findFirst()
                .orElseThrow()
                .founding()
                .findings();
        check.opened(findings);
        if (backups != null) backups.compareWith(shadows);
        new BackupComparison(world, shadows).compareWithOwnBackup(cluster.map());
        Oracle oracle = new Oracle(world, shadows, ExternalRoots.NONE);
        oracle.excuse(check.lost);
        oracle.garbage(new LongArrayList());
        var program = new FoundingAudit("auditor", world, net, random.split(), cluster, shadows);
        Ancestry ancestry = cluster.map().ancestry();
        if (ancestry.era() == 0) program.checkTransactionsAreWhole();
        program.readAll();
        program.checkIds(formerMap, hasRestored);
        // H2, H9. What the first cluster made once the run had salvaged it is left out: that was a third cluster, whose
        // own
        // founding passed over at least so many generations.
        program.allocate(ref -> (ancestry.hasLoss() || check.hasSkippedGenerations(Refs.shard(ref)))
                && Refs.generation(ref) < Character.MAX_VALUE
                && firstShadows.hasEverHad(ref));
        program.fillLostSlots();
        long orphan = shadows.hasHold() ? program.orphanAnOldObject() : Refs.NULL;
        program.close();
        if (shadows.hasHold()) holdAndRelease(orphan, net, cluster, shadows, oracle);
        awaitNoGarbage(oracle, cluster);
        for (long ref : shadows.objects())
            if (shadows.typeOf(ref) == ObjectLayout.MESSAGE)
                world.fail("a founded cluster withholds a message", Refs.format(ref));
    }

    /** H10. The oracle takes what is held for roots, so it is newer garbage that must go first. */
    private void holdAndRelease(
            long orphan, SimulatedNetwork net, Cluster cluster, ShadowShards shadows, Oracle oracle) {
        var hold = new HoldScene(world, net, random.split(), cluster, shadows);
        if (random.chance(50)) hold.restartALeader();
        long cycles = cluster.fullCycles();
        awaitNoGarbage(oracle, cluster);
        if (!world.runUntil(() -> cluster.fullCycles() >= cycles + 2, PATIENCE_NS))
            world.fail("cycles do not complete under a hold", cluster.describe());
        if (orphan != Refs.NULL && world.violation() == null) {
            var program = new FoundingAudit("attacher", world, net, random.split(), cluster, shadows);
            program.attach(orphan, hold);
            program.close();
        }
        hold.release();
    }

    private void awaitNoGarbage(Oracle oracle, Cluster cluster) {
        for (long endNs = world.nowNs() + PATIENCE_NS;
                world.violation() == null
                        && !oracle.garbage(new LongArrayList()).isEmpty();
                world.runFor(50 * MS)) {
            if (world.nowNs() >= endNs) world.fail("garbage stays in a founded cluster", cluster.describe());
        }
    }
}
