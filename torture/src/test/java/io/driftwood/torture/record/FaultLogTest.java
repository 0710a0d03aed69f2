package io.driftwood.torture.record;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import org.junit.jupiter.api.Test;

class FaultLogTest {
    @Test
    void readsUnixSeconds() {
        Call fault = FaultLog.parse(1, "1799078400.25  1799078414 partition a b / c");
        assertEquals(1_799_078_400_250_000L, fault.start());
        assertEquals(1_799_078_414_000_000L, fault.latest());
        assertEquals("partition", fault.op());
        assertEquals("a b / c", fault.note());
    }

    @Test
    void refusesWhatItCannotRead() {
        assertThrows(IllegalArgumentException.class, () -> FaultLog.parse(1, "17:01:28 17:01:42 partition"));
        assertThrows(IllegalArgumentException.class, () -> FaultLog.parse(1, "20 10 partition"));
        assertThrows(IllegalArgumentException.class, () -> FaultLog.parse(1, "10 20"));
    }
}
