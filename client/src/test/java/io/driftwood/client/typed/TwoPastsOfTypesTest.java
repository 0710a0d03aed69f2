package io.driftwood.client.typed;

import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.driftwood.client.typed.TypeRegistry.Entry;
import io.driftwood.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The roots' shard is forced twice into the same epoch, from the same registry. */
class TwoPastsOfTypesTest {
    @Test
    @KnownBug("forced-twice-types")
    void eachPastGivesItsNewTypeAnotherNumber() {
        assertNotEquals(lineAfterARecovery("Apples"), lineAfterARecovery("Pears"));
    }

    private static int lineAfterARecovery(String name) {
        Entry record = new Entry(name, false, 1, List.of("long count"));
        List<Entry> registry = TypeRegistry.skipLostLines(List.of(), 1);
        new TypeLines(registry, 1, 0).declareRecord(record);
        return TypeLines.lineToWrite(registry, record);
    }
}
