package io.driftwood.simulator.check;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

/** The check must reject each anomaly, and nothing else. */
class TransactionHistoryTest {
    private final TransactionHistory history = new TransactionHistory(2);

    @Test
    void writeSkewIsRejected() {
        var first = history.begin("a").read(0, 0).write(1, 1);
        var second = history.begin("b").read(1, 0).write(0, 1);
        first.answered();
        assertTrue(history.isLinearizable());
        second.answered();
        assertFalse(history.isLinearizable());
    }

    @Test
    void halfATransactionIsRejected() {
        history.begin("a").write(0, 1).write(1, 1);
        history.begin("b").read(0, 1).read(1, 0).answered();
        assertFalse(history.isLinearizable());
    }

    @Test
    void anOrderThatIsSerialButAgainstTimeIsRejected() {
        history.begin("a").write(0, 1).answered();
        history.begin("b").read(0, 0).answered();
        assertFalse(history.isLinearizable());
    }

    @Test
    void anUnansweredTransactionMayRunLateButOnlyOnce() {
        history.begin("a").write(0, 1);
        history.begin("b").read(0, 0).answered();
        history.begin("b").read(0, 1).write(0, 2).answered();
        assertTrue(history.isLinearizable());
        history.begin("b").read(0, 1).answered();
        assertFalse(history.isLinearizable());
    }

    @Test
    void anUnansweredTransactionRunsOnlyOnWhatItRead() {
        history.begin("a").read(1, 0).write(0, 1);
        history.begin("b").read(0, 0).write(1, 1).answered();
        history.begin("b").read(0, 1).answered();
        assertFalse(history.isLinearizable());
    }

    @Test
    void aRefusedTransactionHasNoEffect() {
        history.begin("a").write(0, 1).refused();
        history.begin("b").read(0, 1).answered();
        assertFalse(history.isLinearizable());
    }
}
