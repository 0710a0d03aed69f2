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
    void theClustersNameMayComeBeforeTheSeeds() {
        for (String form : List.of(
                "f-1@a:1,[::1]:2",
                "f-1@a:1, f-1@[::1]:2",
                "\"f-1@a:1\"; \"[::1]:2\"",
                "f-1 @ [a:1, [::1]:2]",
                "[f-1@a:1,[::1]:2]")) {
            for (Options options : List.of(Options.seeds(form), Options.seeds(form.split(",", -1)))) {
                assertEquals("f-1", options.cluster, form);
                assertEquals(List.of("a:1", "[::1]:2"), options.seeds, form);
            }
        }
    }

    @Test
    void aNameThatIsMalformedOrContradictedIsRefused() {
        for (String form : List.of("@a:1", "f@", "f@a:1,g@b:2", "user:word@a:1", "my cluster@a:1"))
            assertThrows(BadArgumentException.class, () -> Options.seeds(form), form);
        assertThrows(BadArgumentException.class, () -> Options.seeds("f@a:1").cluster("g"));
        assertThrows(BadArgumentException.class, () -> Options.seeds("a:1").cluster(""));
    }

    @Test
    void anEndlessLeaseIsCappedAsOtherTimesAre() {
        Options options = Options.seeds("localhost:7400").lease(ChronoUnit.FOREVER.getDuration());
        assertEquals(1_000_000_000_000L, options.leaseMs);
    }
}
