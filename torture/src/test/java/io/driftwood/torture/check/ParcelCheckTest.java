package io.driftwood.torture.check;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class ParcelCheckTest {
    private static final String ONE_OF_TWO_TAKEN = """
            0-1 parcel send done value=1
            2-3 parcel send done value=2
            4-5 parcel take done result=2
            90-91 parcel audit done
            """;

    @Test
    void aMessageMayBeMissingOnlyForATakeThatWasInDoubt() {
        assertEquals(List.of(Promise.CHANNELS), Script.broken(ONE_OF_TWO_TAKEN + "3-4 parcel take refused"));
        assertEquals(List.of(), Script.broken(ONE_OF_TWO_TAKEN + "3-4 parcel take unknown"));
    }

    @Test
    void aMessageThatWentBackArrivesOnce() {
        assertEquals(List.of(), Script.broken(ONE_OF_TWO_TAKEN + "6-7 parcel take done result=1"));
        assertEquals(List.of(Promise.CHANNELS), Script.broken(ONE_OF_TWO_TAKEN + "6-7 parcel take done result=2"));
    }
}
