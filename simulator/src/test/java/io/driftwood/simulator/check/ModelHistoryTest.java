package io.driftwood.simulator.check;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.simulator.check.ModelHistory.Call;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ModelHistoryTest {
    private static final int A = 0;
    private static final int B = 1000;

    private final ModelHistory history = new ModelHistory();

    private Call begin() {
        return history.begin("p");
    }

    private static Call write(Call call, int cell, long value) {
        call.intend(cell + " := " + value, cells -> cells.set(cell, value));
        call.settle();
        return call;
    }

    private static Call read(Call call, int cell, long value) {
        call.expect(cell + " is " + value, cells -> cells.get(cell) == value);
        return call;
    }

    @Test
    void aReadMaySeeAWriteThatItOverlapsButNotMissOneBeforeIt() {
        Call write = write(begin(), A, 1);
        read(begin(), A, 1).answered();
        write.answered();
        assertTrue(history.isLinearizable());
        read(begin(), A, 0).answered();
        assertFalse(history.isLinearizable());
        assertTrue(history.whatIsLeft().contains("but not: 0 is 0"));
    }

    @Test
    void aTransactionSeesItsOwnWritesAndNobodySeesHalfOfIt() {
        Call both = write(read(write(begin(), A, 1), A, 1), B, 1);
        assertTrue(history.isLinearizable());
        read(read(begin(), A, 1), B, 0).answered();
        both.answered();
        assertFalse(history.isLinearizable());
    }

    @Test
    void aScanInAScopeMaySeeHalfOfOneButNotWhatWasGoneBeforeItBegan() {
        Call scan = begin();
        write(write(begin(), A, 1), B, 1).answered();
        scan.sawMeanwhile("new", cells -> cells.get(A) == 1);
        scan.sawMeanwhile("old", cells -> cells.get(B) == 0);
        assertTrue(history.isLinearizable());
        begin().sawMeanwhile("old", cells -> cells.get(B) == 0);
        assertFalse(history.isLinearizable());
    }

    @Test
    void aRefusedWriteIsNeverSeen() {
        write(begin(), A, 1).refused();
        read(begin(), A, 1).answered();
        assertFalse(history.isLinearizable());
    }

    @Test
    void anUnansweredTransactionMayHaveRunBeforeWhatItReadWasOverwrittenUnseen() {
        write(read(begin(), A, 0), B, 1);
        write(begin(), A, 2).answered();
        read(begin(), B, 1).answered();
        assertTrue(history.isLinearizable());
        read(begin(), B, 0).answered();
        assertFalse(history.isLinearizable());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theOrderOfTwoWritesMayShowOnlyAfterManyOtherRaces(int last) {
        for (int cell = 0; cell < 60; cell++) {
            Call one = write(begin(), cell, 1);
            Call two = write(begin(), cell, 2);
            one.answered();
            two.answered();
        }
        for (int cell = 0; cell < 60; cell++)
            read(begin(), cell, cell % 2 == 0 ? last : 3 - last).answered();
        assertTrue(history.isLinearizable());
    }

    @Test
    void manyUnansweredWritesAreNotTriedInEveryCombination() {
        for (int cell = 0; cell < 60; cell++) write(begin(), cell, 1);
        for (int cell = 0; cell < 60; cell++) read(begin(), cell, cell % 2).answered();
        assertTrue(history.isLinearizable());
    }
}
