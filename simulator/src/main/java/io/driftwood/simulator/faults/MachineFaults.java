package io.driftwood.simulator.faults;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;

import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.SimulatedOperator;
import io.driftwood.simulator.disk.SimulatedDisk;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.AdminCommand;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Crashes, and what happens to disks. They stay within what the cluster promises to survive by itself (R4): one lost,
 * old or corrupt disk at a time, and no crash while a node that is gone for good has yet to be replaced.
 */
final class MachineFaults {
    private static final int MAX_ADDED = 2;

    private final World world;
    private final SeededRandom random;
    private final Cluster cluster;
    private final SimulatedOperator operator;
    private final AskedOperator askedOperator;
    private final ActiveFaults active;
    private final Map<Machine, SimulatedDisk> oldDisks = new HashMap<>();
    private final Set<String> drained = new TreeSet<>();
    private boolean awaitsReplacement;

    /** Its node is running, and may not have noticed. */
    private @Nullable Machine rotting;

    /** It was the last of its domain, which stays lost until the storm is over. */
    private @Nullable Machine unreplaced;

    private int stopping;
    private int added;

    MachineFaults(
            World world,
            SeededRandom random,
            Cluster cluster,
            SimulatedOperator operator,
            AskedOperator askedOperator,
            ActiveFaults active) {
        this.world = world;
        this.random = random;
        this.cluster = cluster;
        this.operator = operator;
        this.askedOperator = askedOperator;
        this.active = active;
    }

    private boolean mayCrash(Machine victim) {
        askedOperator.forgetWhatIsMadeGood();
        // A node that had no member may yet be given some, until the directory knows that it has gone.
        if (awaitsReplacement && cluster.isRepaired() && cluster.knowsWhoIsGone()) awaitsReplacement = false;
        return !awaitsReplacement && victim.node() != null;
    }

    private boolean mayLoseDisk(Machine victim) {
        return mayCrash(victim) && rotting == null && cluster.isRepaired();
    }

    boolean crash(Machine victim, long durationNs) {
        if (!mayCrash(victim)) return false;
        takeDown(victim, "crashes", durationNs);
        return true;
    }

    private void takeDown(Machine victim, String how, long durationNs) {
        victim.crash(random.chance(50));
        active.add(victim + " " + how, durationNs, victim::start);
    }

    boolean restart(Machine victim, long durationNs) {
        if (!mayCrash(victim)) return false;
        stopping++;
        var node = victim.node();
        victim.stop(() -> {});
        active.add(victim + " is stopped", durationNs, () -> {
            stopping--;
            if (victim.node() == node) victim.crash(false);
            victim.start();
        });
        return true;
    }

    boolean powerCut(Machine any, long durationNs) {
        if (!mayCrash(any)) return false;
        for (Machine machine : cluster.machines()) {
            machine.crash(true);
            active.add(machine + " has no power", random.below(durationNs), machine::start);
        }
        return true;
    }

    boolean emptyDisk(Machine victim, long durationNs) {
        if (!mayLoseDisk(victim)) return false;
        takeDown(victim, "crashes and loses its disk", durationNs);
        if (random.chance(50)) oldDisks.put(victim, victim.disk().copy());
        int log = oneLogOf(victim);
        if (log < 0) victim.disk().wipe();
        else victim.disk().loseLog(log);
        askedOperator.spoilt(victim);
        return true;
    }

    /** The first one only takes the copy that a later one goes back to. That may be the very disk that it went without. */
    boolean oldDisk(Machine victim, long durationNs) {
        if (!oldDisks.containsKey(victim) || !mayLoseDisk(victim)) {
            for (Machine machine : cluster.machines())
                oldDisks.computeIfAbsent(machine, _ -> machine.disk().copy());
            return false;
        }
        takeDown(victim, "crashes and goes back to an old disk", durationNs);
        askedOperator.spoilt(victim);
        SimulatedDisk takenOut = victim.disk().copy();
        SimulatedDisk old = Objects.requireNonNull(oldDisks.remove(victim));
        int log = oneLogOf(victim);
        if (log < 0) victim.replaceDisk(old);
        else victim.disk().takeLog(log, old);
        if (random.chance(50)) oldDisks.put(victim, takenOut);
        return true;
    }

    /** On a disk with several logs, the one that a fault strikes alone; or -1 if it strikes all. */
    private int oneLogOf(Machine victim) {
        int logs = victim.disk().logs();
        if (logs == 1 || random.chance(30)) return -1;
        int log = random.nextInt(logs);
        world.log("  but only its log " + log);
        world.count("loops: one log of several is lost or old");
        return log;
    }

    boolean corrupt(Machine victim, long durationNs) {
        if (!mayLoseDisk(victim)) return false;
        for (int bits = random.oneOf(1, 1, 5); bits > 0; bits--) victim.disk().rot();
        rotting = victim;
        askedOperator.spoilt(victim);
        active.add(victim + " runs on a corrupt disk", random.chance(50) ? 0 : durationNs, () -> {
            rotting = null;
            askedOperator.spoilt(victim);
            takeDown(victim, "crashes", random.below(300 * MS));
        });
        return true;
    }

    boolean spoilDisk(Machine victim, boolean full, long durationNs) {
        SimulatedDisk disk = victim.disk();
        if (full) disk.setFull(true);
        else disk.setFailing(true);
        active.add(victim + (full ? " has a full disk" : " cannot write"), durationNs, () -> {
            if (full) disk.setFull(false);
            else disk.setFailing(false);
        });
        return true;
    }

    /** A healthy cluster seldom reads its disks, so most of these come with a crash, of the victim or of all. */
    boolean readErrors(Machine victim, long durationNs) {
        int percent = random.oneOf(20, 100, 100);
        boolean atStart = random.chance(30);
        boolean writesToo = random.chance(25); // as when no file can be opened
        List<Machine> struck =
                cluster.machines().stream().filter(_ -> random.chance(80)).toList();
        List<SimulatedDisk> disks = struck.stream().map(Machine::disk).toList();
        for (SimulatedDisk disk : disks) {
            disk.setReadErrors(percent, atStart);
            if (writesToo) disk.setFailing(true);
        }
        active.add(struck + " cannot read" + (writesToo ? " or write" : ""), durationNs, () -> {
            for (SimulatedDisk disk : disks) {
                disk.setReadErrors(0, false);
                if (writesToo) disk.setFailing(false);
            }
        });
        if (random.chance(50)) crash(victim, durationNs / 2);
        else if (random.chance(60)) powerCut(victim, durationNs / 2);
        return true;
    }

    boolean destroy(Machine victim) {
        boolean isReplacedInTime = cluster.tuning().directory().graceNs() <= 5 * SECOND;
        // Three seeds are all that a new node or program knows, so one of them has to stay.
        boolean isLastSeed = cluster.machines().stream()
                .noneMatch(other ->
                        other != victim && cluster.seeds().contains(other.host().address()));
        if (unreplaced != null) return false;
        if (!isReplacedInTime || isLastSeed || stopping > 0 || added >= MAX_ADDED || !mayLoseDisk(victim)) return false;
        if (cluster.machines().stream().anyMatch(machine -> machine.node() == null)) return false;
        world.log("FAULT: " + victim + " is gone for good");
        victim.destroy();
        awaitsReplacement = true;
        // The directory will not overfill the nodes that are left.
        boolean isCramped = cluster.tuning().memoryLimitBytes() < 1 << 20;
        if (cluster.machines().size() < 3 || isCramped || random.chance(30)) replace(victim);
        else if (cluster.hasLostDomainOf(victim)) unreplaced = victim;
        return true;
    }

    /** R15. No repair can end without it. */
    void replaceLostDomain() {
        if (unreplaced == null) return;
        world.count("domains: one is lost for the rest of a storm");
        replace(unreplaced);
        unreplaced = null;
    }

    private void replace(Machine gone) {
        added++;
        world.log("FAULT: " + cluster.replaceMachine(gone) + " joins");
    }

    boolean join() {
        if (added >= MAX_ADDED) return false;
        added++;
        world.log("FAULT: " + cluster.addMachine() + " joins");
        return true;
    }

    boolean drain(Machine victim, long durationNs) {
        if (cluster.machines().size() < 4) return false;
        String address = victim.host().address();
        drained.add(address);
        operator.ask(AdminCommand.DRAIN, address);
        active.add(victim + " is drained", durationNs, () -> operator.ask(AdminCommand.UNDRAIN, address));
        return true;
    }

    void undrainAll() {
        for (String address : drained) operator.ask(AdminCommand.UNDRAIN, address);
    }

    boolean pause(String who, @Nullable SimulatedProcess process, long durationNs) {
        if (process == null || process.isPaused()) return false;
        List<SimulatedProcess> loops = process.loops();
        if (loops.size() > 1 && random.chance(70)) {
            SimulatedProcess loop = random.pick(loops);
            loop.stall();
            world.count("loops: one of several stalls");
            active.add(who + "'s loop " + loops.indexOf(loop) + " stalls", durationNs, loop::resume);
        } else {
            process.pause();
            active.add(who + " is paused", durationNs, process::resume);
        }
        return true;
    }

    boolean slow(Machine victim, long durationNs) {
        int turns = random.oneOf(1, 10, 40);
        int disk = random.oneOf(1, 10, 60);
        victim.slowDown(turns, disk);
        active.add(
                victim + " has turns " + turns + " and a disk " + disk + " times as slow",
                durationNs,
                () -> victim.slowDown(1, 1));
        return true;
    }
}
