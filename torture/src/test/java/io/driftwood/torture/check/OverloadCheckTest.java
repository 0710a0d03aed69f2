package io.driftwood.torture.check;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class OverloadCheckTest {
    private static final String KEPT = """
            0-1000 watch before_overload done
            10-20 counter add done key=flood-1 result=0
            1000-2000 watch overload done expect=1 value=0 result=900000
            1010-1500 counter add done key=flood-1 result=1
            1020-1021 counter add refused key=flood-1
            7000-8000 watch after_overload done
            7010-7025 counter add done key=flood-1 result=2
            """;

    @Test
    void anOverloadThatIsRefusedAtOnceAndPassesBreaksNothing() {
        assertEquals(List.of(), Script.broken(KEPT));
    }

    @Test
    void eachClauseIsChecked() {
        breaks("expect=1", "expect=2");
        breaks("1020-1021", "1020-1100");
        breaks("value=0", "value=1");
        breaks("result=900000", "result=11000000");
        breaks("7010-7025", "7010-7040");
        breaks("done key=flood-1 result=2", "refused key=flood-1");
    }

    @Test
    void aRefusedAddThatRanIsFound() {
        assertEquals(List.of(Promise.OUTCOMES), Script.broken(KEPT.replace("result=2", "result=3")));
    }

    private static void breaks(String kept, String broken) {
        assertEquals(List.of(Promise.OVERLOAD), Script.broken(KEPT.replace(kept, broken)), broken);
    }
}
