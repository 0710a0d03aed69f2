package io.driftwood.client.typed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.typed.TypeRegistry.Entry;
import io.driftwood.testing.KnownBug;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The roots' shard is forced twice into the same epoch, from the same registry. */
class TwoPastsOfTypesTest {
    @Test
    void eachPastSeldomGivesItsNewTypeTheSameNumber() {
        assertTrue(matchesInAThousand() < 20);
    }

    @Test
    @KnownBug("forced-twice-types")
    void orEver() {
        assertEquals(0, matchesInAThousand());
    }

    private static long matchesInAThousand() {
        Random random = new Random(1);
        return IntStream.range(0, 1000)
                .filter(pair -> lineAfterARecovery("Apples", random) == lineAfterARecovery("Pears", random))
                .count();
    }

    private static int lineAfterARecovery(String name, Random random) {
        Entry record = new Entry(name, false, 1, List.of("long count"));
        List<Entry> registry = TypeRegistry.skipLostLines(List.of(), 1, random);
        new TypeLines(registry, 1, 0).declareRecord(record);
        return TypeLines.lineToWrite(registry, record);
    }
}
