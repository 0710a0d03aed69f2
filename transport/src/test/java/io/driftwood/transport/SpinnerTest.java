package io.driftwood.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SpinnerTest {
    @Test
    void spinsThatComeToNothingGrowRare() {
        Spinner spinner = new Spinner();
        Set<Integer> spun = new LinkedHashSet<>();
        for (int wait = 0; wait < 1024; wait++) {
            int number = wait;
            assertFalse(spinner.spinUntil(() -> {
                spun.add(number);
                return false;
            }));
        }
        assertEquals(List.of(0, 2, 6, 14, 30, 62, 126, 254, 510, 766, 1022), List.copyOf(spun));
    }

    @Test
    void aSpinEndsWhenItsConditionIsMet() {
        assertTrue(new Spinner().spinUntil(() -> true));
    }
}
