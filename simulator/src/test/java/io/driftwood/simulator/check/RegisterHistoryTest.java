package io.driftwood.simulator.check;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.simulator.check.RegisterHistory.Call;
import io.driftwood.simulator.check.RegisterHistory.Kind;
import org.junit.jupiter.api.Test;

class RegisterHistoryTest {
    private final RegisterHistory history = new RegisterHistory();

    private Call begin(Kind kind, long argument) {
        return history.begin("p", kind, 0, argument);
    }

    @Test
    void overlappingCallsMayGoInEitherOrder() {
        Call first = begin(Kind.SWAP, 1);
        begin(Kind.SWAP, 2).answered(0);
        first.answered(2);
        begin(Kind.GET, 0).answered(1);
        assertTrue(history.isLinearizable());
    }

    @Test
    void aStaleReadIsCaught() {
        begin(Kind.SET, 1).answered(0);
        begin(Kind.GET, 0).answered(0);
        assertFalse(history.isLinearizable());
    }

    @Test
    void anAddThatRanTwiceIsCaught() {
        begin(Kind.ADD, 5);
        begin(Kind.GET, 0).answered(10);
        assertFalse(history.isLinearizable());
    }

    @Test
    void aRefusedWriteThatTookEffectIsCaught() {
        begin(Kind.SET, 7).refused();
        begin(Kind.GET, 0).answered(7);
        assertFalse(history.isLinearizable());
    }

    @Test
    void anUnansweredWriteMayHappenLateOrNeverButNotBeUndone() {
        begin(Kind.SET, 7);
        begin(Kind.GET, 0).answered(0);
        assertTrue(history.isLinearizable());
        begin(Kind.GET, 0).answered(7);
        assertTrue(history.isLinearizable());
        begin(Kind.GET, 0).answered(0);
        assertFalse(history.isLinearizable());
    }
}
