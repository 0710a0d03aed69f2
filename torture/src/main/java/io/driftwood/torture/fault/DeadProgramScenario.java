package io.driftwood.torture.fault;

import io.driftwood.torture.load.Ballast;
import io.driftwood.torture.load.ClusterAccess;
import io.driftwood.torture.load.StatusPoller;
import io.driftwood.torture.machine.ProgramProcess;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/**
 * A program with the default lease is killed while a shard has little room. What was live at its death can't be freed
 * while it is waited for, so the shard would be full in about a minute.
 */
public record DeadProgramScenario(
        StatusPoller poller, Recorder recorder, ClusterAccess access, SplittableRandom random) {
    private static final double MEMORY_OVER_LIVE = 1.64;
    private static final int LIFE_S = 100;
    private static final int LENGTH_MS = 85_000;
    private static final String NAME = "dead-program";

    public void perform(ProgramProcess program) {
        ClusterStatus status = poller.last();
        ClusterStatus.Group shard =
                status.shards().get(random.nextInt(status.shards().size()));
        int id = status.programs().stream()
                .filter(listed -> listed.name().equals(program.name()))
                .mapToInt(ClusterStatus.Program::id)
                .max()
                .orElseThrow();
        long liveBytes = (long) (shard.limitBytes() / MEMORY_OVER_LIVE) - shard.bytes();
        try (Ballast ballast = new Ballast(access, recorder, shard.id(), liveBytes)) {
            ballast.turnOver(LIFE_S);
            Recorder.Entry fault = recorder.begin(LoadNames.FAULT, NAME, program.name());
            Recorder.Entry scenario =
                    recorder.begin(LoadNames.WATCH, "tight-heap", "").shard(shard.id());
            Recorder.Entry listed = recorder.begin(LoadNames.WATCH, "outlived", Integer.toString(id));
            program.replace();
            long maxBytes = 0;
            boolean expired = false;
            for (BooleanSupplier going = StatusPoller.within(LENGTH_MS); going.getAsBoolean(); Clock.sleepMs(40)) {
                ClusterStatus now = poller.last();
                maxBytes = Math.max(maxBytes, bytesOn(now, shard.id()));
                if (expired || now.programs().stream().anyMatch(each -> each.id() == id)) continue;
                expired = true;
                listed.done(0);
                fault.note("until it expired, at %d%% of shard %d"
                                .formatted(100 * maxBytes / shard.limitBytes(), shard.id()))
                        .done(0);
            }
            scenario.expect(shard.limitBytes()).done(maxBytes);
            if (expired) return;
            fault.note("it never expired, at up to %d%% of shard %d"
                            .formatted(100 * maxBytes / shard.limitBytes(), shard.id()))
                    .done(0);
            ClusterRepair.command(poller, recorder, AdminCommand.EVICT, Integer.toString(id));
        }
    }

    private static long bytesOn(ClusterStatus status, int shard) {
        return status.shards().stream()
                .filter(group -> group.id() == shard)
                .mapToLong(ClusterStatus.Group::bytes)
                .sum();
    }
}
