package io.driftwood.gc.coordinator;

import io.driftwood.gc.ShardGcStatus;
import io.driftwood.gc.coordinator.GcCycle.Stage;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** For the log: when each party finished each stage of one cycle, as far as its answers show, and why the last were last. */
final class CycleTimes {
    private static final int LAST_SHOWN = 3;

    private final Map<Stage, StageTimes> stages = new EnumMap<>(Stage.class);
    private final Map<Integer, ShardGcStatus> latest = new TreeMap<>();

    private static final class StageTimes {
        final long beganNs;
        final Map<Integer, Party> parties = new TreeMap<>();
        long tookNs;

        StageTimes(long beganNs) {
            this.beganNs = beganNs;
        }
    }

    /** Its times are from the start of the stage. */
    private static final class Party {
        final int id;
        boolean hasFinished;
        long finishedNs;
        long slowestAnswerNs;

        /** When it was last found to have done marking work, and to have a new leader. They are 0 if it never was. */
        long workedNs;

        long newLeaderNs;

        Party(int id) {
            this.id = id;
        }
    }

    void begin(Stage stage, long nowNs) {
        stages.put(stage, new StageTimes(nowNs));
    }

    void end(Stage stage, long nowNs) {
        StageTimes times = stages.get(stage);
        if (times != null) times.tookNs = nowNs - times.beganNs;
    }

    void reported(int program, long nowNs) {
        StageTimes times = stages.get(Stage.ROOTS);
        if (times != null) times.parties.computeIfAbsent(program, Party::new).finishedNs = nowNs - times.beganNs;
    }

    /** A shard has finished the mark at the first answer after which no poll finds it active. */
    void answered(Stage stage, ShardGcStatus answer, long askedNs, long nowNs) {
        StageTimes times = stages.get(stage);
        if (times == null) return;
        long atNs = nowNs - times.beganNs;
        Party shard = times.parties.computeIfAbsent(answer.shard(), Party::new);
        ShardGcStatus before = latest.put(answer.shard(), answer);
        if (before != null && before.slices() != answer.slices()) shard.workedNs = atNs;
        if (before != null && before.term() != answer.term()) shard.newLeaderNs = atNs;
        shard.slowestAnswerNs = Math.max(shard.slowestAnswerNs, nowNs - askedNs);
        if (!shard.hasFinished) shard.finishedNs = atNs;
        shard.hasFinished = stage == Stage.MARK
                ? answer.passive()
                : stage != Stage.SWEEP || answer.phase().isOver();
    }

    long tookNs() {
        return stages.values().stream().mapToLong(times -> times.tookNs).sum();
    }

    /** All in milliseconds. */
    @Override
    public String toString() {
        return stages.entrySet().stream()
                .map(stage -> describe(stage.getKey(), stage.getValue()))
                .collect(Collectors.joining("; "));
    }

    private static String describe(Stage stage, StageTimes times) {
        List<Party> inOrder = times.parties.values().stream()
                .sorted(Comparator.comparingLong(party -> party.finishedNs))
                .toList();
        if (inOrder.isEmpty()) return stage + " " + ms(times.tookNs);
        return "%s %d: half %d, 90%% %d, all %d, last %s"
                .formatted(
                        stage,
                        ms(times.tookNs),
                        finishedMs(inOrder, 50),
                        finishedMs(inOrder, 90),
                        finishedMs(inOrder, 100),
                        inOrder.reversed().stream()
                                .limit(LAST_SHOWN)
                                .map(party -> describe(stage, party))
                                .collect(Collectors.joining(", ")));
    }

    private static String describe(Stage stage, Party party) {
        if (stage == Stage.ROOTS) return "program " + party.id + " at " + ms(party.finishedNs);
        return "shard %d at %d (%s%sslowest answer %d)"
                .formatted(
                        party.id,
                        ms(party.finishedNs),
                        party.newLeaderNs > 0 ? "new leader at " + ms(party.newLeaderNs) + ", " : "",
                        stage == Stage.MARK ? "worked until " + ms(party.workedNs) + ", " : "",
                        ms(party.slowestAnswerNs));
    }

    private static long finishedMs(List<Party> inOrder, int percent) {
        return ms(inOrder.get(Math.ceilDiv(inOrder.size() * percent, 100) - 1).finishedNs);
    }

    private static long ms(long ns) {
        return ns / 1_000_000;
    }
}
