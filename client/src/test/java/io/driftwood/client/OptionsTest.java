package io.driftwood.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;

class OptionsTest {
    @Test
    void seedsMayBeJoinedByCommasAsTheCommandsPrintThem() {
        assertEquals(List.of("a:1", "b:2", "[::1]:3", "c:4"), Options.seeds("a:1,b:2, [::1]:3", "c:4").seeds);
        assertThrows(BadArgumentException.class, () -> Options.seeds("a,b:2"));
        assertThrows(BadArgumentException.class, () -> Options.seeds(","));
    }

    @Test
    void anEndlessLeaseIsCappedAsOtherTimesAre() {
        Options options = Options.seeds("localhost:7400").lease(ChronoUnit.FOREVER.getDuration());
        assertEquals(1_000_000_000_000L, options.leaseMs);
    }
}
