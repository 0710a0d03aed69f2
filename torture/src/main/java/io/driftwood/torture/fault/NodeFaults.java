package io.driftwood.torture.fault;

import io.driftwood.torture.load.Watcher;
import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.Loads;
import io.driftwood.torture.record.Recorder;
import io.driftwood.wire.ClusterStatus;
import java.util.List;
import java.util.Optional;

/** Faults of a node's process, clock and disk. */
final class NodeFaults {
    static final int PAUSE_MS = 10_000;

    private NodeFaults() {}

    static void kill(Strike strike) {
        strike.node().kill();
        strike.lastFor(0, 4_000);
        strike.node().start();
        if (strike.random().nextInt(3) != 0) return;
        strike.details().add("and again while it recovered");
        strike.lastFor(500, 2_500);
        strike.node().kill();
        strike.node().start();
    }

    static void cleanRestart(Strike strike) {
        strike.node().stop();
        strike.lastFor(0, 2_000);
        strike.node().start();
    }

    static void pause(Strike strike) {
        strike.node().pause();
        Clock.sleepMs(PAUSE_MS);
        strike.node().resume();
    }

    /** It runs about a tenth of the time. The longer stops are near the time that an election takes. */
    static void slow(Strike strike) {
        int longestMs = strike.random().nextBoolean() ? 50 : 500;
        strike.details().add("stops of up to " + longestMs + " ms");
        for (var going = Watcher.within(5_000); going.getAsBoolean(); strike.lastFor(1, longestMs / 10)) {
            strike.node().pause();
            strike.lastFor(longestMs / 5, longestMs);
            strike.node().resume();
        }
    }

    static void clockStep(Strike strike) {
        NodeProcess node = strike.node();
        node.kill();
        node.startWithFalseClock();
        Clock.sleepMs(2_000);
        strike.watcher().await(Watcher::isWhole, 6_000);
        for (long offsetS : new long[] {86_400, -86_400, 30}) {
            node.stepClock(offsetS);
            Clock.sleepMs(2_000);
        }
        node.kill();
        node.start();
    }

    static void powerCut(Strike strike) {
        strike.node().kill();
        strike.node().disk().losePower();
        strike.lastFor(0, 3_000);
        strike.node().start();
    }

    static void slowDisk(Strike strike) {
        for (var going = Watcher.within(5_000); going.getAsBoolean(); strike.lastFor(10, 200)) {
            strike.node().disk().freeze();
            strike.lastFor(50, 1_500);
            strike.node().disk().thaw();
        }
    }

    static void fullDisk(Strike strike) {
        strike.node().setDiskFull(true);
        strike.lastFor(5_000, 9_000);
        strike.node().setDiskFull(false);
    }

    static void emptyDisk(Strike strike) {
        strike.node().kill();
        strike.node().disk().erase();
        strike.lastFor(0, 2_000);
        strike.node().start();
    }

    static void damagedDisk(Strike strike) {
        strike.node().kill();
        strike.details().addAll(strike.node().disk().damage(strike.random()));
        strike.node().start();
    }

    static void oldDisk(Strike strike) {
        copyDisk(strike);
        strike.lastFor(4_000, 7_000);
        restoreDisk(strike);
    }

    /**
     * The case that fools plain Raft. One member falls behind while the victim and a third confirm writes. Then the victim
     * forgets them, and only it and the one that fell behind can talk: a majority in which nobody has those writes.
     */
    static void oldDiskBehindCut(Strike strike) {
        List<NodeProcess> members = strike.partners();
        copyDisk(strike);
        Clock.sleepMs(2_000);
        strike.watcher().await(Watcher::isWhole, 8_000);
        NetworkFaults.whileCutOff(strike, members.get(1 % members.size()), () -> {
            strike.lastFor(1_500, 2_500);
            strike.node().kill();
        });
        NetworkFaults.whileCutOff(strike, members.getLast(), () -> {
            restoreDisk(strike);
            strike.lastFor(4_000, 6_000);
        });
    }

    /** A copy from a clean stop is the more tempting one: it says that all is well. */
    private static void copyDisk(Strike strike) {
        boolean clean = strike.random().nextBoolean();
        strike.details().add(clean ? "copied after a clean stop" : "copied after a kill");
        if (clean) strike.node().stop();
        strike.node().kill();
        strike.node().disk().keepCopy();
        strike.node().start();
    }

    private static void restoreDisk(Strike strike) {
        strike.node().kill();
        strike.node().disk().restoreCopy();
        strike.node().start();
    }

    static void goneForGood(Strike strike) {
        strike.lab().destroy(strike.node());
        NodeProcess fresh = strike.lab().addNode();
        strike.details().add(fresh.name() + " is added");
        fresh.start();
    }

    /** One member of a shard is gone and another can't vouch for its disk, so it takes an operator to go on (R4). */
    static void goneAndRestart(Strike strike) {
        NodeProcess partner = strike.partners().getLast();
        strike.details().add(partner.name() + " restarts");
        partner.kill();
        goneForGood(strike);
        if (partner != strike.node()) partner.start();
    }

    static void killShard(Strike strike) {
        Optional<ClusterStatus> whole = strike.watcher().await(Watcher::isWhole, 500);
        List<NodeProcess> members = strike.partners();
        strike.details().add(members.stream().map(NodeProcess::name).toList().toString());
        members.forEach(NodeProcess::kill);
        List<Recorder.Entry> blackouts = whole.stream()
                .flatMap(status -> status.shards().stream()
                        .filter(shard -> members.containsAll(Strike.members(strike.lab(), status, shard))))
                .map(shard ->
                        strike.recorder().begin(Loads.WATCH, "unreachable", "").shard(shard.id()))
                .toList();
        strike.lastFor(3_000, 5_000);
        blackouts.forEach(blackout -> blackout.done(0));
        members.forEach(NodeProcess::start);
    }

    static void killAll(Strike strike) {
        killAtOnce(strike);
        startAll(strike);
    }

    /** SIGTERM for all at once, so each tries to hand over to others that are going too. */
    static void stopAll(Strike strike) {
        strike.lab().nodes().forEach(NodeProcess::askToStop);
        strike.lab().nodes().forEach(NodeProcess::stop);
        startAll(strike);
    }

    static void powerCutAll(Strike strike) {
        killAtOnce(strike);
        strike.lab().nodes().forEach(node -> node.disk().losePower());
        startAll(strike);
    }

    /** Signals are quicker than deaths, so pausing first makes it one instant for all. */
    static void killAtOnce(Strike strike) {
        strike.lab().nodes().forEach(NodeProcess::pause);
        strike.lab().nodes().forEach(NodeProcess::kill);
    }

    private static void startAll(Strike strike) {
        for (NodeProcess node : strike.lab().nodes()) {
            strike.lastFor(0, 500);
            node.start();
        }
    }
}
