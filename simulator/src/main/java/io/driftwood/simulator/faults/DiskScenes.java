package io.driftwood.simulator.faults;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;

import io.driftwood.node.ServerNode;
import io.driftwood.raft.MemberStatus;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.disk.SimulatedDisk;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.World;
import io.driftwood.storage.Disk;
import io.driftwood.storage.GroupLog;
import io.driftwood.storage.Storage;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Runs of faults that a storm is too short or too polite to make. Each begins in a cluster that is whole, strikes the
 * members of one shard, and ends with every node running. A good copy always survives, so no check is relaxed.
 */
public final class DiskScenes {
    private static final long PATIENCE_NS = 40 * SECOND;
    private static final long REPLACEMENT_NS = 10 * SECOND;

    private final World world;
    private final SeededRandom random;
    private final Cluster cluster;
    private final AskedOperator askedOperator;

    DiskScenes(World world, SeededRandom random, Cluster cluster, AskedOperator askedOperator) {
        this.world = world;
        this.random = random;
        this.cluster = cluster;
        this.askedOperator = askedOperator;
    }

    public void playOneOf(List<FaultKind> scenes) {
        FaultKind scene = random.pick(scenes);
        List<Machine> members = new ArrayList<>(cluster.membersOf(random.oneOf(cluster.openShards())));
        if (members.size() < 3) return;
        Machine first = members.remove(random.nextInt(members.size()));
        Machine second = members.remove(random.nextInt(members.size()));
        Machine third = members.getFirst();
        world.log("FAULT: " + scene.word() + " on " + List.of(first, second, third));
        boolean wasPlayed = switch (scene) {
            case SECOND_EMPTY_DISK -> emptyTwoDisks(first, second, third);
            case FORMER_MEMBERS -> bringBackFormerMembers(first, second, third);
            case UNSEEN_DAMAGE -> damageInTurn(List.of(first, second, third));
            case LOST_END -> loseEndOfLog(first);
            default -> throw new IllegalArgumentException(scene + " is no scene of disks");
        };
        if (wasPlayed) world.count("fault: " + scene.word());
        cluster.machines().forEach(Machine::start);
    }

    /** F9. Every node is started on a snapshot, and restarted, with no reboot. Nothing may be served until their own disks are back. */
    public void startAllOnOldDisks() {
        List<Machine> all = cluster.machines();
        if (all.stream().anyMatch(machine -> machine.node() == null)) return;
        boolean isUnrecorded = random.chance(50);
        if (isUnrecorded) restartWithNoRecord(all);
        List<SimulatedDisk> snapshots =
                all.stream().map(machine -> machine.disk().copy()).toList();
        all.forEach(machine -> machine.disk().setHung(Set.of()));
        if (all.stream().anyMatch(machine -> machine.node() == null)) return;
        List<Storage> logs = all.stream()
                .flatMap(machine -> Objects.requireNonNull(machine.node()).logs().stream())
                .toList();
        List<Long> ends = logs.stream().map(Storage::position).toList();
        world.runFor(random.spread(100 * MS, SECOND));
        // The snapshot of a log that has not moved is not old, and its groups may rightly go on.
        if (IntStream.range(0, logs.size())
                .anyMatch(i -> !logs.get(i).groups().isEmpty() && logs.get(i).durable() <= ends.get(i))) return;
        if (isUnrecorded) restart(all, random.below(SECOND));
        world.log("FAULT: every node is started on a snapshot");
        world.count("anchors: every disk goes back");
        all.forEach(machine -> machine.crash(false));
        List<SimulatedDisk> latest = all.stream().map(Machine::disk).toList();
        for (int i = 0; i < all.size(); i++) all.get(i).replaceDisk(snapshots.get(i));
        // A first start this short ends with some of its first writes on the disk, and not others.
        for (long forNs : List.of(random.below(8 * cluster.tuning().diskNs()), random.below(SECOND), 3 * SECOND)) {
            all.forEach(Machine::start);
            world.runFor(forNs);
            if (cluster.map()
                    .groups()
                    .anyMatch(group ->
                            (group.id() == Refs.DIRECTORY || group.open()) && cluster.leaderOf(group.id()) != null))
                world.fail("old disks are served from, though their machines have not rebooted", cluster.describe());
            all.forEach(machine -> machine.crash(false));
        }
        for (int i = 0; i < all.size(); i++) all.get(i).replaceDisk(latest.get(i));
        all.forEach(Machine::start);
    }

    /** The record of starts is written in the bulk queue, and the logs are not. */
    private void restartWithNoRecord(List<Machine> all) {
        world.count("anchors: snapshots are taken before their starts are recorded");
        all.forEach(machine -> machine.disk().setHung(Set.of(Disk.IoQueue.BULK)));
        restart(all, random.spread(10 * MS, 2 * SECOND));
    }

    private void restart(List<Machine> all, long thenRunNs) {
        all.forEach(machine -> machine.crash(false));
        all.forEach(Machine::start);
        world.runFor(thenRunNs);
    }

    /** While one disk is refilled, another node starts without its volume. Until it has that back, the shard must refuse. */
    private boolean emptyTwoDisks(Machine lost, Machine unmounted, Machine third) {
        lost.crash(random.chance(50));
        lost.disk().wipe();
        askedOperator.spoilt(lost);
        lost.start();
        world.runFor(random.spread(10 * MS, SECOND));
        unmounted.crash(random.chance(50));
        SimulatedDisk volume = unmounted.disk().copy();
        unmounted.disk().wipe();
        if (random.chance(50)) third.crash(random.chance(50));
        cluster.machines().forEach(Machine::start);
        world.runFor(random.spread(200 * MS, 3 * SECOND));
        unmounted.crash(random.chance(50));
        unmounted.replaceDisk(volume);
        askedOperator.remounted(unmounted);
        return true;
    }

    /** Two members are replaced in turn, one for losing its disk. After a power cut they are up first, with an old disk. */
    private boolean bringBackFormerMembers(Machine restored, Machine down, Machine lost) {
        if (cluster.tuning().directory().graceNs() > 5 * SECOND) return false;
        SimulatedDisk backup = restored.disk().copy();
        if (!replace(down) || !replace(lost)) return false;
        lost.disk().wipe();
        askedOperator.spoilt(lost);
        cluster.machines().forEach(machine -> machine.crash(true));
        restored.replaceDisk(backup);
        askedOperator.spoilt(restored);
        List.of(restored, down, lost).forEach(Machine::start);
        world.runFor(2 * SECOND);
        return true;
    }

    private boolean replace(Machine machine) {
        machine.crash(true);
        if (cluster.machines().stream().filter(each -> each.node() != null).count() < 3) cluster.addMachine();
        return runUntil(world, cluster::isRepaired, REPLACEMENT_NS);
    }

    /** S10. No node restarts until all have been damaged, and then all do at once. */
    private boolean damageInTurn(List<Machine> machines) {
        for (Machine machine : machines) {
            List<MemberStatus> before = Objects.requireNonNull(machine.node()).members();
            for (int files = random.oneOf(1, 4, 40); files > 0; files--) {
                if (random.chance(50)) machine.disk().rot();
                else machine.disk().loseAFile();
            }
            BooleanSupplier isMended = () -> cluster.isRepaired() && couldRestart(machine, before);
            // A file that the scrubber has just read is found only in its next pass.
            int pageBytes = cluster.tuning().storage().pageBytes();
            if (!runUntil(world, isMended, PATIENCE_NS)
                    && !runUntil(world, isMended, 2 * machine.disk().readingAllNs(pageBytes)))
                world.timedOut("damage under a running node is not mended", machine + cluster.describe());
        }
        if (random.chance(25)) loseAnEndRecord(machines.getLast());
        cluster.machines().forEach(machine -> machine.crash(true));
        return true;
    }

    /** S12. The log must not pass for a whole one. Then the cluster has one lost disk to make good. */
    private boolean loseEndOfLog(Machine victim) {
        SimulatedDisk earlier = victim.disk().copy();
        world.runFor(random.spread(MS, SECOND));
        ServerNode node = victim.node();
        if (node == null) return false;
        // Until then the disk may have more than the node has called durable.
        for (int i = 0; i < 10_000 && isWriting(node); i++) world.runFor(MS / 10);
        if (isWriting(node)) return false;
        List<List<Long>> durable =
                node.logs().stream().map(DiskScenes::lastIndexes).toList();
        victim.crash(true);
        if (random.chance(50)) cluster.machines().forEach(machine -> machine.crash(true));
        String how = victim.disk().loseEndOfLog(earlier);
        askedOperator.spoilt(victim);
        List<Storage> logs = victim.disk().inspect(cluster.tuning().storage());
        for (int number = 0; number < logs.size(); number++) {
            Storage found = logs.get(number);
            if (!lastIndexes(found).equals(durable.get(number)) && found.lost().isEmpty() && !found.hasLostItsEnd())
                world.fail("a log that has lost its end passes for a whole one", victim + ": " + how);
        }
        return true;
    }

    private static boolean isWriting(ServerNode node) {
        return node.logs().stream().anyMatch(log -> log.durable() < log.position());
    }

    private static List<Long> lastIndexes(Storage storage) {
        return storage.groups().stream().map(GroupLog::lastIndex).toList();
    }

    /** Too late for the scrubber. The log may then pass for whole or, one batch later, for lost. */
    private void loseAnEndRecord(Machine victim) {
        victim.disk().lose("record-end-" + random.nextInt(2));
        world.runFor(random.below(cluster.tuning().diskNs()));
        askedOperator.spoilt(victim);
        world.count("power cuts: just after an end's record is lost");
    }

    /** Whether a restart would find every copy, with all that had been applied. */
    private boolean couldRestart(Machine machine, List<MemberStatus> before) {
        List<Storage> found = machine.disk().inspect(cluster.tuning().storage());
        if (found.stream()
                        .anyMatch(log -> !log.quarantine().isEmpty() || log.hasLostItsEnd() || !log.hadWholeEndRecord())
                || found.getFirst().record("cluster") == null) return false;
        for (MemberStatus member : before) {
            if (machine.member(member.group()) != null
                    && found.stream().allMatch(log -> log.group(member.group()).lastIndex() < member.appliedIndex()))
                return false;
        }
        return true;
    }

    static boolean runUntil(World world, BooleanSupplier goal, long limitNs) {
        for (long endNs = world.nowNs() + limitNs; world.nowNs() < endNs && world.violation() == null; ) {
            world.runFor(100 * MS);
            if (goal.getAsBoolean()) return true;
        }
        return false;
    }
}
