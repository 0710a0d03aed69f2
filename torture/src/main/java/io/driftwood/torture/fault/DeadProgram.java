package io.driftwood.torture.fault;

import io.driftwood.torture.load.Access;
import io.driftwood.torture.load.Ballast;
import io.driftwood.torture.load.Watcher;
import io.driftwood.torture.machine.ProgramProcess;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.Loads;
import io.driftwood.torture.record.Recorder;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.Verb;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/**
 * A program with the default lease is killed while a shard has little room. What was live at its death can't be freed
 * while it is waited for, so the shard would be full in about a minute.
 */
public record DeadProgram(Watcher watcher, Recorder recorder, Access access, SplittableRandom random) {
    private static final double MEMORY_OVER_LIVE = 1.64;
    private static final int LIFE_S = 100;
    private static final int SCENE_MS = 85_000;
    private static final String NAME = "dead-program";

    public void perform(ProgramProcess program) {
        ClusterStatus status = watcher.last();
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
            Recorder.Entry fault = recorder.begin(Loads.FAULT, NAME, program.name());
            Recorder.Entry scene = recorder.begin(Loads.WATCH, "tight-heap", "").shard(shard.id());
            Recorder.Entry listed = recorder.begin(Loads.WATCH, "outlived", Integer.toString(id));
            program.replace();
            long mostBytes = 0;
            boolean expired = false;
            for (BooleanSupplier going = Watcher.within(SCENE_MS); going.getAsBoolean(); Clock.sleepMs(40)) {
                ClusterStatus now = watcher.last();
                mostBytes = Math.max(mostBytes, bytesOn(now, shard.id()));
                if (expired || now.programs().stream().anyMatch(each -> each.id() == id)) continue;
                expired = true;
                listed.done(0);
                fault.note("until it expired, at %d%% of shard %d"
                                .formatted(100 * mostBytes / shard.limitBytes(), shard.id()))
                        .done(0);
            }
            scene.expect(shard.limitBytes()).done(mostBytes);
            if (expired) return;
            fault.note("it never expired, at up to %d%% of shard %d"
                            .formatted(100 * mostBytes / shard.limitBytes(), shard.id()))
                    .done(0);
            Recovery.command(watcher, recorder, Verb.EVICT, Integer.toString(id));
        }
    }

    private static long bytesOn(ClusterStatus status, int shard) {
        return status.shards().stream()
                .filter(group -> group.id() == shard)
                .mapToLong(ClusterStatus.Group::bytes)
                .sum();
    }
}
