package io.driftwood.client.typed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadRecordsTest {
    private static final int READ = 50_000;

    @Test
    void aProgramWithOneVersionKeepsLittleForTheRecordsThatItHolds() {
        record Point(int x) {}
        record Copied(int x) {}
        for (List<Object> held : List.of(readMany(Point.class, false), readMany(Copied.class, true))) {
            assertEquals(4096, remembered(held.subList(READ - 4096, READ)));
            assertTrue(remembered(held) <= 2 * 4096);
        }
    }

    @Test
    void allAreKeptOnceALongerOneHasBeenMet() {
        record Point(int x) {}
        RecordShape.of(Point.class).restore(List.of(1L, 0L));
        assertEquals(READ, remembered(readMany(Point.class, true)));
    }

    private static List<Object> readMany(Class<?> type, boolean asksOfEach) {
        List<Object> held = new ArrayList<>();
        for (long x = 0; x < READ; x++) {
            Object record = RecordShape.of(type).restore(List.of(x));
            if (asksOfEach) assertEquals(1, remembered(List.of(record)));
            held.add(record);
        }
        return held;
    }

    private static long remembered(List<Object> records) {
        return records.stream()
                .filter(record -> RecordShape.of(record.getClass()).read.has(record))
                .count();
    }
}
