package io.driftwood.client.collections;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.Driftwood;
import io.driftwood.client.RefusedException;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.embedded.WithDriftwood;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@WithDriftwood
@Timeout(60)
class CheckProgressTest {
    private static final Duration DEADLINE = Duration.ofMinutes(2);

    private final CheckProgress progress = new CheckProgress();

    @Test
    void anOutageThatTheCheckMeetsFailsNoSearchAndDelaysOnlyOne(Driftwood heap) {
        AtomicInteger spells = new AtomicInteger();
        for (int search = 0; search < 3; search++)
            progress.goOn(heap, DEADLINE, _ -> {
                spells.incrementAndGet();
                throw new RefusedException("a shard is away");
            });
        assertEquals(1, spells.get());
    }

    @Test
    void aMismatchFailsEverySearch(Driftwood heap) {
        for (int search = 0; search < 3; search++)
            assertThrows(
                    DeclarationException.class,
                    () -> progress.goOn(heap, DEADLINE, _ -> {
                        throw new DeclarationException("another function");
                    }));
    }
}
