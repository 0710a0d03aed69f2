package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.Driftwood;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.typed.HeapName;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** An older program sees fewer digits of a map's numbers than are stored. */
class OlderViewsTest extends IndexCase {
    @HeapName("Tariff")
    record OldTariff(Map<String, Float> rates) {}

    @HeapName("Tariff")
    record NewTariff(Map<String, Double> rates) {}

    OlderViewsTest(Driftwood heap) {
        super(heap);
    }

    private @Nullable NewTariff rewritten(Map<String, Double> stored, Map<String, Float> written) {
        Program<OldTariff> older = open(OldTariff.class);
        Program<NewTariff> newer = open(NewTariff.class);
        newer.put("k", new NewTariff(stored));
        older.put("k", new OldTariff(written));
        return newer.map().get(newer.scope(), "k");
    }

    @Test
    void aNumberThatMayHaveMovedToAnotherKeyNeitherLosesNorGainsDigits() {
        assertThrows(WrongTypeException.class, () -> rewritten(Map.of("a", 0.1), Map.of("b", 0.1f)));
        assertThrows(
                WrongTypeException.class, () -> rewritten(Map.of("a", 0.1, "b", 0.2), Map.of("a", 0.2f, "b", 0.1f)));
        assertThrows(
                WrongTypeException.class,
                () -> rewritten(Map.of("a", 0.99999999999, "b", 5.0), Map.of("a", 7f, "b", 1f)));
        assertEquals(
                new NewTariff(Map.of("a", 0.1, "c", 2.0)),
                rewritten(Map.of("a", 0.1, "b", 2.0), Map.of("a", 0.1f, "c", 2f)));
        assertEquals(new NewTariff(Map.of("b", (double) 0.3f)), rewritten(Map.of("a", 0.1), Map.of("b", 0.3f)));
    }

    @Test
    void theWriteIsRefusedIfEitherOfTwoMayHaveMoved() {
        Map<String, Double> alike = Map.of("a", 0.1, "b", Math.nextUp(0.1));
        assertThrows(WrongTypeException.class, () -> rewritten(alike, Map.of("c", 0.1f)));
    }
}
