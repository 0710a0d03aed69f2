package io.driftwood.client.typed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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

    @Test
    @Timeout(60)
    void oneThatOutlivesThoseReadWithItIsRememberedAndAllAreLetGoInTheEnd() {
        record Point(int x) {}
        List<Object> held = readMany(Point.class, false);
        List<WeakReference<Object>> all = held.stream().map(WeakReference::new).toList();
        collectAndRead(Point.class);
        held.removeIf(point -> ((Point) point).x % 100 != 0);
        for (int round = 0; round < 3; round++) collectAndRead(Point.class);
        assertTrue(all.stream().filter(each -> !each.refersTo(null)).count() < READ / 2);
        assertEquals(READ / 100, remembered(held));
        held.clear();
        while (!all.stream().allMatch(each -> each.refersTo(null))) collectAndRead(Point.class);
    }

    private static void collectAndRead(Class<?> type) {
        System.gc();
        readMany(type, false);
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
