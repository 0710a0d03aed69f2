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
import java.util.stream.Stream;

/** Says what holds the collector up, and what each silent program costs. What does no harm is only a notice. */
final class CollectionProblems {
    private static final long SLOW_PHASE_MS = 2000;
    private static final int MAX_PROGRAMS = 5;

    /** An outage begins with three that are not completed: one is abandoned, one opens the outage boundary, one is under way. */
    private static final int MAX_UNFINISHED = 4;

    /** A program renews its lease twice a second. */
    private static final long MIN_SILENCE_MS = 1000;

    /** Far longer than a cycle waits for a program that has fallen silent. */
    private static final long STUCK_PHASE_MS = 30_000;

    private final List<String> problems = new ArrayList<>();
    private final List<String> notices = new ArrayList<>();
    private final List<Program> programs;
    private final boolean isShortOfRoom;

    CollectionProblems(StatusSnapshot snapshot) {
        programs = snapshot.programs();
        isShortOfRoom = !snapshot.shortages().isEmpty();
        ofPhase(snapshot.cycle());
        ofAbsent(snapshot.progress());
        ofSilentPrograms(snapshot.progress().boundary());
    }

    List<String> problems() {
        return problems;
    }

    List<String> notices() {
        return notices;
    }

    private void ofPhase(CycleStatus cycle) {
        String waiting = parties(cycle.waitingForShards(), cycle.waitingForPrograms());
        // Marking a large heap takes a while with nothing wrong.
        if (cycle.phaseMs() < SLOW_PHASE_MS
                || waiting.isEmpty()
                || cycle.phase().matches("IDLE|MARK|SWEEP")) return;
        // A program that is heard, and does not report, stops every cycle.
        boolean willGoOn = cycle.waitingForShards().length == 0
                && cycle.phaseMs() < STUCK_PHASE_MS
                && among(cycle.waitingForPrograms()).allMatch(program -> program.silentMs() >= MIN_SILENCE_MS);
        say(
                !willGoOn || isShortOfRoom,
                "Cycle " + cycle.cycle() + " has waited " + StatusFormat.duration(cycle.phaseMs()) + " in "
                        + cycle.phase() + " for " + waiting + ".");
    }

    private void ofAbsent(CycleProgress progress) {
        OutageBoundary boundary = progress.boundary();
        String absent = parties(
                boundary.absentShards(),
                among(boundary.absentPrograms()).mapToInt(Program::id).toArray());
        if (progress.unfinished() > MAX_UNFINISHED && progress.sinceMs() >= SLOW_PHASE_MS) {
            problems.add("No cycle has been completed for " + StatusFormat.duration(progress.sinceMs()) + ", though "
                    + progress.unfinished() + " have begun, so garbage that spans shards is not being freed."
                    + (absent.isEmpty() ? "" : " The latest began without " + absent + "."));
        } else if (!absent.isEmpty()) { // Only a cycle that begins renews the boundary.
            say(
                    boundary.absentShards().length > 0
                            || among(boundary.absentPrograms()).anyMatch(this::doesHarm),
                    (progress.lastCompleted() > boundary.id()
                                    ? "Cycles are going on without " + absent + "."
                                    : "A cycle has begun without " + absent + ", and none such has been completed yet.")
                            + " Garbage from before cycle " + boundary.id() + " stays until nobody is absent.");
        }
    }

    private void ofSilentPrograms(OutageBoundary boundary) {
        programs.stream()
                .filter(program -> boundary.lacksProgram(program.id()) && program.silentMs() >= MIN_SILENCE_MS)
                .sorted(Comparator.comparing(this::doesHarm)
                        .thenComparingLong(Program::silentMs)
                        .reversed())
                .limit(MAX_PROGRAMS)
                .forEach(program -> say(doesHarm(program), cost(program)));
    }

    /** Services are killed every day, and a lease ends the wait by itself. One that never ends needs an operator. */
    private boolean doesHarm(Program absent) {
        return isShortOfRoom || absent.leaseMs() < 0;
    }

    /** Those of them that have not expired. */
    private Stream<Program> among(int[] ids) {
        Set<Integer> wanted = Arrays.stream(ids).boxed().collect(Collectors.toSet());
        return programs.stream().filter(program -> wanted.contains(program.id()));
    }

    private void say(boolean isProblem, String sentence) {
        (isProblem ? problems : notices).add(sentence);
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
