package io.driftwood.bench;

import static io.driftwood.bench.TrialFigures.ratio;
import static io.driftwood.bench.TrialFigures.round;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.driftwood.bench.load.Effort;
import io.driftwood.bench.load.LoadDriver;
import io.driftwood.bench.load.PlannerAccount;
import io.driftwood.bench.load.Tally.Count;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** A trial's failures, by planner and by kind. Those of starved planners are shown apart, and still count in every other figure. */
record FailureFigures(LoadDriver.Totals totals) {
    private static final int PLANNERS_NAMED = 8;
    private static final int KINDS_NAMED = 8;

    private record Planner(
            String name,
            long ended,
            long failed,
            long failedStarved,
            int starvedS,
            double stolen,
            double stolenAtWorst,
            double loopRunning,
            double loopWaiting,
            double cores) {}

    private record Kind(String kind, long failed, long failedStarved) {}

    ObjectNode json() {
        ObjectNode json = TrialFigures.MAPPER.createObjectNode();
        json.put("of_starved", sum(PlannerAccount::failedStarved)).put("of_others", ofOthers());
        json.set("kinds", TrialFigures.MAPPER.valueToTree(kinds()));
        json.set("shards", TrialFigures.MAPPER.valueToTree(totals.tally().causes()));
        return json.set("planners", TrialFigures.MAPPER.valueToTree(planners()));
    }

    String table() {
        long failed = totals.tally().failed();
        long offered = totals.tally().get(Count.OFFERED);
        StringBuilder text = new StringBuilder(
                "Failed: %,d of %,d (%.4f%%). %,d were starved planners', and %,d others'. %d of %d planners were ever starved, for %,d of all their %,d s."
                        .formatted(
                                failed,
                                offered,
                                100.0 * failed / Math.max(1, offered),
                                sum(PlannerAccount::failedStarved),
                                ofOthers(),
                                sum(account -> Math.min(1, account.starvedSeconds())),
                                totals.accounts().size(),
                                sum(PlannerAccount::starvedSeconds),
                                sum(PlannerAccount::seconds)));
        for (Kind kind : kinds().stream().limit(KINDS_NAMED).toList())
            text.append("%n%,11d, of which %,d starved: %s".formatted(kind.failed, kind.failedStarved, kind.kind));
        text.append("%n%-24s     failed  not starved  starved s  stolen  at worst  loop runs  loop waits  cores"
                .formatted("planner"));
        List<Planner> planners = planners();
        for (int i = 0; i < planners.size(); i++) {
            // The starved may fill the list, so the worst of the others are named too.
            Planner planner = planners.get(i);
            if (i < PLANNERS_NAMED || isAmongWorstOthers(planner, planners)) row(text, planner);
        }
        row(text, median(planners));
        return text.toString();
    }

    private static boolean isAmongWorstOthers(Planner planner, List<Planner> all) {
        long own = planner.failed - planner.failedStarved;
        return own > 0
                && all.stream()
                                .filter(other -> other.failed - other.failedStarved >= own)
                                .count()
                        <= PLANNERS_NAMED / 2;
    }

    private static void row(StringBuilder text, Planner planner) {
        text.append("%n%-24s %,10d %,12d %10d %6.0f%% %8.0f%% %9.0f%% %10.0f%% %6.2f"
                .formatted(
                        planner.name,
                        planner.failed,
                        planner.failed - planner.failedStarved,
                        planner.starvedS,
                        100 * planner.stolen,
                        100 * planner.stolenAtWorst,
                        100 * planner.loopRunning,
                        100 * planner.loopWaiting,
                        planner.cores));
    }

    private static Planner median(List<Planner> all) {
        long failed = (long) median(all, Planner::failed);
        return new Planner(
                "each column's median",
                (long) median(all, Planner::ended),
                failed,
                failed - (long) median(all, planner -> planner.failed - planner.failedStarved),
                (int) median(all, Planner::starvedS),
                median(all, Planner::stolen),
                median(all, Planner::stolenAtWorst),
                median(all, Planner::loopRunning),
                median(all, Planner::loopWaiting),
                median(all, Planner::cores));
    }

    private static double median(List<Planner> all, ToDoubleFunction<Planner> column) {
        return all.stream().mapToDouble(column).sorted().toArray()[all.size() / 2];
    }

    /** A hand-off that was never heard of again is no one planner's, and so counts here. */
    private long ofOthers() {
        return totals.tally().failed() - sum(PlannerAccount::failedStarved);
    }

    private long sum(ToLongFunction<PlannerAccount> figure) {
        return totals.accounts().stream().mapToLong(figure).sum();
    }

    /** The commonest first. */
    private List<Kind> kinds() {
        return totals.tally().failures().entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .map(kind -> new Kind(kind.getKey(), kind.getValue(), sum(each -> each.failedStarved(kind.getKey()))))
                .toList();
    }

    /** Those with the most failures first. */
    private List<Planner> planners() {
        return IntStream.range(0, totals.accounts().size())
                .mapToObj(
                        i -> planner(totals.accounts().get(i), totals.efforts().get(i)))
                .sorted(Comparator.comparingLong(Planner::failed)
                        .thenComparingDouble(Planner::stolen)
                        .reversed())
                .toList();
    }

    private static Planner planner(PlannerAccount account, Effort effort) {
        return new Planner(
                account.name(),
                account.ended(),
                account.failed(),
                account.failedStarved(),
                account.starvedSeconds(),
                round(account.machine().stolenShare()),
                round(account.stolenAtWorst()),
                round(account.machine().loopRunShare()),
                round(account.machine().loopWaitShare()),
                ratio((double) effort.get(Effort.Counter.CPU_NS), (double) effort.get(Effort.Counter.ELAPSED_NS)));
    }
}
