package io.driftwood.torture.check;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class WatchCheckTest {
    private static final String BEHIND_FOUR_TIMES = """
            1000-1001 follow is_behind done result=1
            2000-2001 follow is_behind done result=1
            3000-3001 follow is_behind done result=1
            4000-4001 follow is_behind done result=1
            """;

    @Test
    void aWatchMayNotStayBehindWhatItsProgramCanRead() {
        assertEquals(List.of(), Script.broken(BEHIND_FOUR_TIMES));
        assertEquals(
                List.of(Promise.WATCHES),
                Script.broken(BEHIND_FOUR_TIMES + "5000-5001 follow is_behind done result=1"));
    }

    @Test
    void aValueOrAnOutageStartsTheCountAgain() {
        for (String between : List.of("next done", "is_behind refused", "is_behind done result=0"))
            assertEquals(
                    List.of(),
                    Script.broken(BEHIND_FOUR_TIMES + "4500-4501 follow " + between
                            + "\n5000-5001 follow is_behind done result=1"));
    }

    @Test
    void collectionsThatDisagreeBreakTheirOwnPromise() {
        assertEquals(List.of(Promise.COLLECTIONS), Script.broken("0-1 yard survey wrong"));
    }
}
