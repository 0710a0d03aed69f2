package io.driftwood.client.collections;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredComponentsTest {
    record Plain(long wide, String text) {}

    record Compact(double wide, String trimmed, int checked, int raised) {
        Compact {
            if (checked < 0) throw new IllegalArgumentException();
            trimmed = trimmed.strip();
            raised++;
        }
    }

    record Explicit(int kept, int chosen, int left, int right) {
        Explicit(int kept, int chosen, int left, int right) {
            this.kept = kept;
            this.chosen = chosen == 0 ? 1 : chosen;
            this.left = Math.min(left, right);
            this.right = kept;
        }
    }

    record Outer(Plain plain, Compact compact, int doubled) {
        @Override
        public int doubled() {
            return 2 * doubled;
        }
    }

    private static List<String> givenAsStored(Class<?> record) {
        return Arrays.stream(record.getRecordComponents())
                .filter(StoredComponents::isGivenAsStored)
                .map(RecordComponent::getName)
                .toList();
    }

    @Test
    void aConstructorMayCheckAComponentButNotChangeIt() {
        assertEquals(List.of("wide", "text"), givenAsStored(Plain.class));
        assertEquals(List.of("wide", "checked"), givenAsStored(Compact.class));
        assertEquals(List.of("kept"), givenAsStored(Explicit.class));
    }

    @Test
    void anAccessorOrANestedRecordMayChangeItToo() {
        assertEquals(List.of("plain"), givenAsStored(Outer.class));
    }
}
