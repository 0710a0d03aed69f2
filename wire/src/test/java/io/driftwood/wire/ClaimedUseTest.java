package io.driftwood.wire;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** X9. The shard's model asks {@link ClaimedUse} which uses clash, so it can't notice a mistake there. */
class ClaimedUseTest {
    private static final List<ClaimedUse> USES = List.of(
            ClaimedUse.WRITE,
            ClaimedUse.READ,
            ClaimedUse.READ_NO_LONG,
            ClaimedUse.readOf(0),
            ClaimedUse.readOf(1),
            ClaimedUse.addTo(0),
            ClaimedUse.addTo(0).and(ClaimedUse.readOf(0)));

    @Test
    void aWriteClashesWithAnyUseAndAnAddWithAReadOfItsField() {
        assertEquals(
                List.of("xxxxxxx", "x....xx", "x......", "x....xx", "x......", "xx.x..x", "xx.x.xx"),
                USES.stream().map(ClaimedUseTest::clashes).toList());
    }

    private static String clashes(ClaimedUse use) {
        return USES.stream().map(other -> use.clashesWith(other) ? "x" : ".").collect(Collectors.joining());
    }
}
