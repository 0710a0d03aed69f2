package io.driftwood.client.typed;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadRecordsTest {
    private static final int READ = 50_000;

    @Test
    void noRecordThatIsHeldIsForgotten() {
        record Point(int x) {}
        record Copied(int x) {}
        assertEquals(READ, remembered(readMany(Point.class, false)));
        assertEquals(READ, remembered(readMany(Copied.class, true)));
        assertEquals(0, remembered(List.of(new Point(0), new Copied(0))));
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
