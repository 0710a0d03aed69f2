package io.driftwood.directory.status;

import io.driftwood.wire.ClusterStatus.Program;
import io.driftwood.wire.CycleStatus;
import io.driftwood.wire.OutageBoundary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Says what holds the collector up, and what each silent program's lease is costing. */
final class CollectionProblems {
    private static final long SLOW_PHASE_MS = 2000;
    private static final int MAX_PROGRAMS = 5;

    /** An outage begins with three that are not completed: one is abandoned, one opens the outage boundary, one is under way. */
    private static final int MAX_UNFINISHED = 4;

    /** A program renews its lease twice a second. */
    private static final long MIN_SILENCE_MS = 1000;

    private CollectionProblems() {}

    static List<String> of(CycleStatus cycle, CycleProgress progress, List<Program> programs) {
        List<String> found = new ArrayList<>();
        String waiting = parties(cycle.waitingForShards(), cycle.waitingForPrograms());
        // Marking a large heap takes a while with nothing wrong.
        if (cycle.phaseMs() >= SLOW_PHASE_MS
                && !waiting.isEmpty()
                && !cycle.phase().matches("IDLE|MARK|SWEEP")) {
            found.add("Cycle " + cycle.cycle() + " has waited " + StatusFormat.duration(cycle.phaseMs()) + " in "
                    + cycle.phase() + " for " + waiting + ".");
        }
        OutageBoundary boundary = progress.boundary();
        Set<Integer> live = programs.stream().map(Program::id).collect(Collectors.toSet());
        String absent = parties(
                boundary.absentShards(),
                Arrays.stream(boundary.absentPrograms()).filter(live::contains).toArray());
        if (progress.unfinished() > MAX_UNFINISHED && progress.sinceMs() >= SLOW_PHASE_MS) {
            found.add("No cycle has been completed for " + StatusFormat.duration(progress.sinceMs()) + ", though "
                    + progress.unfinished() + " have begun, so garbage that spans shards is not being freed."
                    + (absent.isEmpty() ? "" : " The latest began without " + absent + "."));
        } else if (!absent.isEmpty()) {
            found.add((progress.lastCompleted() > boundary.id()
                            ? "Cycles are going on without " + absent + "."
                            : "A cycle has begun without " + absent + ", and none such has been completed yet.")
                    + " Garbage from before cycle " + boundary.id() + " stays until nobody is absent.");
        }
        programs.stream()
                .filter(program -> boundary.lacksProgram(program.id()) && program.silentMs() >= MIN_SILENCE_MS)
                .sorted(Comparator.comparingLong(Program::silentMs).reversed())
                .limit(MAX_PROGRAMS)
                .forEach(program -> found.add(cost(program)));
        return found;
    }

    private static String cost(Program program) {
        String lease;
        if (program.leaseMs() < 0) lease = "never ends, even if the heap fills";
        else if (program.minLeaseMs() == program.leaseMs())
            lease = "ends after " + StatusFormat.duration(program.leaseMs()) + ", and no sooner even if the heap fills";
        else
            lease = "ends after " + StatusFormat.duration(program.leaseMs()) + ", or after as little as "
                    + StatusFormat.duration(program.minLeaseMs()) + " if the heap runs out of room";
        return "The coordinator has not heard from program " + program.id() + " (" + program.name() + ") for "
                + StatusFormat.duration(program.silentMs())
                + ". Older garbage waits for it, and meanwhile the heap has grown by "
                + StatusFormat.bytes(program.heapGrowthBytes()) + ". Its lease " + lease
                + ". If you know that it is dead, 'driftwood evict " + program.id() + "' ends the wait.";
    }

    static String parties(int[] shards, int[] programs) {
        List<String> parts = new ArrayList<>();
        if (shards.length > 0) parts.add(StatusFormat.list("shard", shards));
        if (programs.length > 0) parts.add(StatusFormat.list("program", programs));
        return String.join(" and ", parts);
    }
}
