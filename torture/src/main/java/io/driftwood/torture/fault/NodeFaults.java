package io.driftwood.torture.fault;

import io.driftwood.torture.load.StatusPoller;
import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import io.driftwood.wire.ClusterStatus;
import java.util.List;
import java.util.Optional;

/** Faults of a node's process, clock and disk. */
final class NodeFaults {
    static final int PAUSE_MS = 10_000;

    private NodeFaults() {}

    static void kill(FaultContext context) {
        context.node().kill();
        context.lastFor(0, 4_000);
        context.node().start();
        if (context.random().nextInt(3) != 0) return;
        context.details().add("and again while it recovered");
        context.lastFor(500, 2_500);
        context.node().kill();
        context.node().start();
    }

    static void reboot(FaultContext context) {
        context.node().reboot();
        context.lastFor(0, 4_000);
        context.node().start();
    }

    static void cleanRestart(FaultContext context) {
        context.node().stop();
        context.lastFor(0, 2_000);
        context.node().start();
    }

    static void pause(FaultContext context) {
        context.node().pause();
        Clock.sleepMs(PAUSE_MS);
        context.node().resume();
    }

    /** It runs about a tenth of the time. The longer stops are near the time that an election takes. */
    static void slow(FaultContext context) {
        int longestMs = context.random().nextBoolean() ? 50 : 500;
        context.details().add("stops of up to " + longestMs + " ms");
        for (var going = StatusPoller.within(5_000); going.getAsBoolean(); context.lastFor(1, longestMs / 10)) {
            context.node().pause();
            context.lastFor(longestMs / 5, longestMs);
            context.node().resume();
        }
    }

    static void clockStep(FaultContext context) {
        NodeProcess node = context.node();
        node.kill();
        node.startWithFalseClock();
        Clock.sleepMs(2_000);
        context.poller().await(StatusPoller::isWhole, 6_000);
        for (long offsetS : new long[] {86_400, -86_400, 30}) {
            node.stepClock(offsetS);
            Clock.sleepMs(2_000);
        }
        node.kill();
        node.start();
    }

    static void powerCut(FaultContext context) {
        context.node().reboot();
        context.node().disk().losePower();
        context.lastFor(0, 3_000);
        context.node().start();
    }

    static void slowDisk(FaultContext context) {
        for (var going = StatusPoller.within(5_000); going.getAsBoolean(); context.lastFor(10, 200)) {
            context.node().disk().freeze();
            context.lastFor(50, 1_500);
            context.node().disk().thaw();
        }
    }

    static void fullDisk(FaultContext context) {
        context.node().setDiskFull(true);
        context.lastFor(5_000, 9_000);
        context.node().setDiskFull(false);
    }

    static void emptyDisk(FaultContext context) {
        context.node().kill();
        context.node().disk().erase();
        context.lastFor(0, 2_000);
        context.node().start();
    }

    static void damagedDisk(FaultContext context) {
        context.node().kill();
        context.details().addAll(context.node().disk().damage(context.random()));
        context.node().start();
    }

    static void oldDisk(FaultContext context) {
        copyDisk(context);
        context.lastFor(4_000, 7_000);
        if (context.random().nextBoolean()) {
            context.details().add("after a reboot");
            context.node().reboot();
        }
        restoreDisk(context);
    }

    /** Every node is started on a snapshot, with no reboot. Nothing may be answered until their own disks are back. */
    static void oldDisksAll(FaultContext context) {
        List<NodeProcess> nodes = context.testbed().nodes();
        killAtOnce(context);
        nodes.forEach(node -> node.disk().keepCopy());
        startAll(context);
        // The snapshot of a node that has written nothing since is not old.
        if (!ClusterRepair.isRepairedWithin(context.testbed(), context.poller(), 60_000)) {
            context.details().add("given up, since the cluster was not whole");
            return;
        }
        context.lastFor(2_000, 4_000);
        swapAllDisks(context);
        nodes.forEach(node -> node.awaitRunning(30_000));
        context.lastFor(8_000, 10_000);
        swapAllDisks(context);
    }

    private static void swapAllDisks(FaultContext context) {
        killAtOnce(context);
        context.testbed().nodes().forEach(node -> node.disk().swapWithCopy());
        startAll(context);
    }

    /**
     * The case that fools plain Raft. One member falls behind while the victim and a third confirm writes. Then the victim
     * forgets them, and only it and the one that fell behind can talk: a majority in which nobody has those writes. It reboots
     * too, or it would know that its disk is old.
     */
    static void oldDiskBehindCut(FaultContext context) {
        List<NodeProcess> members = context.partners();
        copyDisk(context);
        Clock.sleepMs(2_000);
        context.poller().await(StatusPoller::isWhole, 8_000);
        NetworkFaults.whileCutOff(context, members.get(1 % members.size()), () -> {
            context.lastFor(1_500, 2_500);
            context.node().reboot();
        });
        NetworkFaults.whileCutOff(context, members.getLast(), () -> {
            restoreDisk(context);
            context.lastFor(4_000, 6_000);
        });
    }

    /** A copy from a clean stop is the more tempting one: it says that all is well. */
    private static void copyDisk(FaultContext context) {
        boolean clean = context.random().nextBoolean();
        context.details().add(clean ? "copied after a clean stop" : "copied after a kill");
        if (clean) context.node().stop();
        context.node().kill();
        context.node().disk().keepCopy();
        context.node().start();
    }

    private static void restoreDisk(FaultContext context) {
        context.node().kill();
        context.node().disk().restoreCopy();
        context.node().start();
    }

    static void goneForGood(FaultContext context) {
        context.testbed().destroy(context.node());
        NodeProcess fresh = context.testbed().addNode();
        context.details().add(fresh.name() + " is added");
        fresh.start();
    }

    /** One member of a shard is gone and another can't vouch for its disk, so it takes an operator to go on (R4). */
    static void goneAndRestart(FaultContext context) {
        NodeProcess partner = context.partners().getLast();
        context.details().add(partner.name() + " restarts");
        partner.kill();
        goneForGood(context);
        if (partner != context.node()) partner.start();
    }

    static void killShard(FaultContext context) {
        Optional<ClusterStatus> whole = context.poller().await(StatusPoller::isWhole, 500);
        List<NodeProcess> members = context.partners();
        context.details().add(members.stream().map(NodeProcess::name).toList().toString());
        members.forEach(NodeProcess::kill);
        List<Recorder.Entry> blackouts = whole.stream()
                .flatMap(status -> status.shards().stream()
                        .filter(shard -> members.containsAll(FaultContext.members(context.testbed(), status, shard))))
                .map(shard -> context.recorder()
                        .begin(LoadNames.WATCH, "unreachable", "")
                        .shard(shard.id()))
                .toList();
        context.lastFor(3_000, 5_000);
        blackouts.forEach(blackout -> blackout.done(0));
        members.forEach(NodeProcess::start);
    }

    static void killAll(FaultContext context) {
        killAtOnce(context);
        startAll(context);
    }

    /** SIGTERM for all at once, so each tries to hand over to others that are going too. */
    static void stopAll(FaultContext context) {
        context.testbed().nodes().forEach(NodeProcess::askToStop);
        context.testbed().nodes().forEach(NodeProcess::stop);
        startAll(context);
    }

    static void powerCutAll(FaultContext context) {
        killAtOnce(context);
        context.testbed().nodes().forEach(NodeProcess::reboot);
        context.testbed().nodes().forEach(node -> node.disk().losePower());
        startAll(context);
    }

    /** Signals are quicker than deaths, so pausing first makes it one instant for all. */
    static void killAtOnce(FaultContext context) {
        context.testbed().nodes().forEach(NodeProcess::pause);
        context.testbed().nodes().forEach(NodeProcess::kill);
    }

    private static void startAll(FaultContext context) {
        for (NodeProcess node : context.testbed().nodes()) {
            context.lastFor(0, 500);
            node.start();
        }
    }
}
