package io.driftwood.wire;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class SizeClassesTest {
    @Test
    void eachSizeGetsTheSmallestCellThatHoldsIt() {
        for (int size = ObjectLayout.HEADER_BYTES; size <= SizeClasses.MAX_CELL_BYTES; size++) {
            int sizeClass = SizeClasses.of(size);
            assertTrue(SizeClasses.isValid(sizeClass), size + " bytes");
            assertTrue(SizeClasses.cellBytes(sizeClass) >= size, size + " bytes");
            assertTrue(SizeClasses.cellBytes(sizeClass - 1) < size, size + " bytes");
        }
        assertEquals(SizeClasses.UNSIZED, SizeClasses.of(SizeClasses.MAX_CELL_BYTES + 1));
    }
}
