package io.driftwood.torture.check;

import static io.driftwood.torture.check.Verdict.BROKEN;
import static io.driftwood.torture.check.Verdict.INCONCLUSIVE;
import static io.driftwood.torture.check.Verdict.KEPT;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Promise 5, on made-up spells of five seconds. */
class PauseCheckTest {
    private static final String CALM = "0-5000 watch calm done result=4";
    private static final String UNSTEADY = "0-5000 control sleep done result=2000";
    private static final String CROWDED = "0-5000 control crowded done";
    private static final String READS = probes("read", 0, 5_000, _ -> 1);
    private static final String WRITES = probes("write", 0, 5_000, _ -> 2);
    private static final String USUAL_SYNCS = "0-1 control synced done\n3-4 control synced done";

    private static String probes(String op, int fromMs, int toMs, IntUnaryOperator waitMs) {
        return IntStream.range(fromMs, toMs)
                .mapToObj(ms -> "%d-%d probe %s done".formatted(ms, ms + waitMs.applyAsInt(ms), op))
                .collect(Collectors.joining("\n"));
    }

    private static Verdict verdict(String... lines) {
        Checker checker = new Checker(0);
        List<Violation> violations = checker.check(Script.history(String.join("\n", lines)));
        Verdict verdict = checker.timing().verdict();
        assertEquals(verdict == BROKEN, !violations.isEmpty());
        return verdict;
    }

    @Test
    void eachVerdictHasItsOwnExitStatus() {
        assertEquals(
                List.of(0, 1, 3),
                Stream.of(KEPT, BROKEN, INCONCLUSIVE).map(Verdict::exitStatus).toList());
    }

    @Test
    void quickProbesKeepThePromiseOnAnyMachine() {
        assertEquals(KEPT, verdict(CALM, READS, WRITES));
        assertEquals(KEPT, verdict(CALM, READS, WRITES, UNSTEADY, CROWDED, "10-16 probe read done"));
    }

    @Test
    void aPauseOf95MsEachSecondNeverPasses() {
        String paused = probes("read", 0, 5_000, ms -> 1 + Math.max(0, 95 - ms % 1_000));
        assertEquals(BROKEN, verdict(CALM, paused, WRITES));
        assertEquals(BROKEN, verdict(CALM, paused, WRITES, UNSTEADY, CROWDED));
        assertEquals(INCONCLUSIVE, verdict(CALM, paused, WRITES, "0-5000 control sleep done result=20000", CROWDED));
        assertEquals(INCONCLUSIVE, verdict(CALM, paused, WRITES, UNSTEADY, "0-0 watch busy_machine done"));
    }

    @Test
    void noProbesIsNotAPass() {
        assertEquals(INCONCLUSIVE, verdict(CALM));
        assertEquals(INCONCLUSIVE, verdict(CALM, READS));
        assertEquals(INCONCLUSIVE, verdict(CALM, WRITES));
        assertEquals(INCONCLUSIVE, verdict(CALM, READS, WRITES.replace("done", "refused")));
        assertEquals(INCONCLUSIVE, verdict(READS, WRITES));
    }

    @Test
    void aRecordMaySayThatItMeasuresNothing() {
        Checker checker = new Checker(0);
        checker.check(Script.history("0-0 watch untimed done"));
        assertEquals("not checked", checker.timing().report().get("promise_5"));
    }

    @Test
    void aPauseCouldHideWhereNobodyLooked() {
        String withGap = probes("read", 0, 100, _ -> 1) + "\n" + probes("read", 120, 5_000, _ -> 1);
        assertEquals(INCONCLUSIVE, verdict(CALM, withGap, WRITES));
        assertEquals(KEPT, verdict(CALM, withGap, WRITES, UNSTEADY, "100-119 control late done"));
        assertEquals(INCONCLUSIVE, verdict(CALM, probes("read", 0, 4_900, _ -> 1), WRITES));
        assertEquals(INCONCLUSIVE, verdict(CALM, probes("read", 0, 5_000, _ -> 50), WRITES));
        assertEquals(INCONCLUSIVE, verdict("0-5000 watch calm done", READS, WRITES));
    }

    @Test
    void aDiskExcusesOnlyAWriteThatItsStallOverlaps() {
        String stall = USUAL_SYNCS + "\n100-120 control synced done";
        assertEquals(KEPT, verdict(CALM, READS, WRITES, stall, "100-120 probe write done"));
        assertEquals(BROKEN, verdict(CALM, READS, WRITES, stall, "100-120 probe read done"));
        assertEquals(BROKEN, verdict(CALM, READS, WRITES, stall, "115-135 probe write done"));
        String nearby = "100-200 control sync done result=50000";
        assertEquals(BROKEN, verdict(CALM, READS, WRITES, nearby, "100-120 probe read done"));
        assertEquals(BROKEN, verdict(CALM, READS, WRITES, nearby, "100-120 probe write done"));
    }

    @Test
    void aDiskThatIsAlwaysSlowHasNotStalled() {
        String syncs = "80-100 control synced done\n100-120 control synced done";
        assertEquals(BROKEN, verdict(CALM, READS, WRITES, syncs, "100-120 probe write done"));
    }

    @Test
    void stallsExplainNothingIfTheyAreEverywhere() {
        String slow = "100-120 probe read done";
        assertEquals(KEPT, verdict(CALM, READS, WRITES, UNSTEADY, slow, "100-120 control late done"));
        assertEquals(INCONCLUSIVE, verdict(CALM, READS, WRITES, UNSTEADY, slow, "0-1000 control late done"));
    }

    @Test
    void neitherCrowdingNorABusyMachineMakesASlowProbeAPass() {
        String slow = "100-110 probe read done";
        assertEquals(INCONCLUSIVE, verdict(CALM, READS, WRITES, UNSTEADY, CROWDED, slow));
        assertEquals(BROKEN, verdict(CALM, READS, WRITES, CROWDED, "0-0 watch busy_machine done", slow));
    }
}
