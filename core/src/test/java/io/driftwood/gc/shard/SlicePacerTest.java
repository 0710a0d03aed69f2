package io.driftwood.gc.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.CollectorSettings;
import java.util.IntSummaryStatistics;
import org.junit.jupiter.api.Test;

class SlicePacerTest {
    private static final long US = 1000;

    private final SlicePacer pacer = new SlicePacer(CollectorSettings.DEFAULT.sliceWork(), 0, 0);
    private long nowNs;
    private long allocated;

    @Test
    void burstsOfAllocationGiveEvenSlices() {
        run(500 * US, 800, 10);
        IntSummaryStatistics slices = run(500 * US, 800, 10);
        assertEquals(22 * 800_000, (double) slices.getSum(), 500_000);
        assertTrue(slices.getMax() < 2 * slices.getMin(), slices::toString);
    }

    @Test
    void longTurnsDoNotLeaveATraceBehind() {
        run(2500 * US, 800, 10);
        assertTrue(pacer.backlog() < 30_000);
    }

    @Test
    void aTraceThatIsTooSlowSaysSo() {
        run(500 * US, 800, 100);
        assertTrue(pacer.backlog() > 500_000);
    }

    @Test
    void aLoanIsPaidForByAllocationOrByTurnsThatHaveNothingElseToDo() {
        pacer.end(pacer.begin(0, 0), 25_600, true, 0);
        int turns = 0;
        for (; pacer.isInDebt(); turns++) pacer.end(pacer.begin(0, 0), 0, true, 0);
        assertEquals(100, turns);
        pacer.end(pacer.begin(0, 0), 25_600, true, 0);
        pacer.begin(25_600, 2000 * US);
        assertFalse(pacer.isInDebt());
    }

    @Test
    void loansThatEachTakeLongStillKeepTheLeastPace() {
        assertTrue(lendUntilScanned(5_000_000, 120_000 * US) < 6_500_000 * US);
    }

    @Test
    void quickLoansStaySmall() {
        lendUntilScanned(5_000_000, 2000 * US);
        assertEquals(8192, pacer.loanObjects(5_000_000));
    }

    /** Returns how long that took. */
    private long lendUntilScanned(int objects, long loanNs) {
        for (int left = objects; left > 0; nowNs += loanNs) {
            pacer.begin(0, nowNs);
            int lent = pacer.isInDebt() ? 0 : pacer.loanObjects(objects);
            pacer.end(0, 3 * lent, true, nowNs);
            left -= lent;
        }
        return nowNs;
    }

    /** One second of an endless trace, in which references are leased every 10 ms. */
    private IntSummaryStatistics run(long turnNs, int allocationsPerMs, int nsPerWork) {
        var slices = new IntSummaryStatistics();
        for (long leaseNs = nowNs, endNs = nowNs + 1_000_000 * US; nowNs < endNs; nowNs += turnNs) {
            for (; leaseNs <= nowNs; leaseNs += 10_000 * US) allocated += 10L * allocationsPerMs;
            int work = (int) Math.min(pacer.begin(allocated, nowNs), pacer.lengthNs(1000 * US) / nsPerWork);
            nowNs += (long) work * nsPerWork;
            pacer.end(work, 0, true, nowNs);
            slices.accept(work);
        }
        return slices;
    }
}
