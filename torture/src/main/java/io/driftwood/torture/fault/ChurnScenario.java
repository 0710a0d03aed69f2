package io.driftwood.torture.fault;

import io.driftwood.torture.load.Ballast;
import io.driftwood.torture.load.ClusterAccess;
import io.driftwood.torture.load.StatusPoller;
import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.torture.machine.ProgramProcess;
import io.driftwood.torture.machine.Testbed;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * A node is restarted every 5 s and a program killed every 20 s, so some silent program is always within its minimum lease.
 * That goes on for longer than a shard has room for without a full cycle.
 */
public record ChurnScenario(Testbed testbed, StatusPoller poller, Recorder recorder, ClusterAccess access) {
    private static final double MEMORY_OVER_LIVE = 1.67;
    private static final int LIFE_S = 220;
    private static final int STEPS = 34;
    private static final int STEP_MS = 5_000;
    private static final int STEPS_PER_DEATH = 4;

    public void perform(ProgramProcess program) {
        ClusterStatus.Group shard = poller.last().shards().getFirst();
        long liveBytes = (long) (shard.limitBytes() / MEMORY_OVER_LIVE) - shard.bytes();
        Map<Integer, Recorder.Entry> dead = new TreeMap<>();
        try (Ballast ballast = new Ballast(access, recorder, shard.id(), liveBytes)) {
            ballast.turnOver(LIFE_S);
            long cycles = poller.last().fullCycles();
            Recorder.Entry fault = recorder.begin(LoadNames.FAULT, "churn", program.name());
            Recorder.Entry scenario =
                    recorder.begin(LoadNames.WATCH, "tight-heap", "").shard(shard.id());
            for (int step = 0; step < STEPS; step++) {
                BooleanSupplier going = StatusPoller.within(STEP_MS);
                if (step % STEPS_PER_DEATH == 0) kill(program, dead);
                restart(step);
                for (; going.getAsBoolean(); Clock.sleepMs(40)) noteExpiries(dead);
                // A restarted member is a new one. Until it has caught up, its shard can't do without another.
                poller.await(StatusPoller::isWhole, 60_000);
            }
            scenario.done(0);
            fault.note(poller.last().fullCycles() - cycles + " full cycles").done(0);
        }
        for (int id : dead.keySet()) ClusterRepair.command(poller, recorder, AdminCommand.EVICT, Integer.toString(id));
    }

    private void kill(ProgramProcess program, Map<Integer, Recorder.Entry> dead) {
        for (ClusterStatus.Program listed : poller.last().programs()) {
            if (listed.name().equals(program.name()))
                dead.computeIfAbsent(listed.id(), id -> recorder.begin(LoadNames.WATCH, "outlived", id.toString()));
        }
        program.replace();
    }

    private void noteExpiries(Map<Integer, Recorder.Entry> dead) {
        List<ClusterStatus.Program> listed = poller.last().programs();
        dead.entrySet().removeIf(death -> {
            if (listed.stream().anyMatch(each -> each.id() == death.getKey())) return false;
            death.getValue().done(0);
            return true;
        });
    }

    /** The coordinator is spared, as it nearly always is among hundreds of nodes. A new one starts every lease afresh. */
    private void restart(int step) {
        ClusterStatus status = poller.last();
        List<NodeProcess> nodes = new ArrayList<>(testbed.nodes());
        FaultContext.find(testbed, status, status.coordinator()).forEach(nodes::remove);
        NodeProcess node = nodes.get(step % nodes.size());
        Recorder.Entry fault = recorder.begin(LoadNames.FAULT, Fault.KILL.word(), node.name());
        ClusterRepair.reviveIfDead(node, recorder);
        node.kill();
        node.start();
        fault.done(0);
    }
}
