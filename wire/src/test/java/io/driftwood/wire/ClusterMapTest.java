package io.driftwood.wire;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import org.junit.jupiter.api.Test;

class ClusterMapTest {
    /** The pinned samples are of a later version. */
    @Test
    void inVersionNineItEndsWithItsVersion() {
        Writer nine = new Writer();
        ClusterMap.EMPTY.withProtocol(9).withFormer(true).write(nine);
        Writer ten = new Writer();
        ClusterMap.EMPTY.withProtocol(10).withFormer(true).write(ten);
        assertArrayEquals(
                ten.toArray(),
                nine.truncate(nine.length() - Short.BYTES)
                        .u16(10)
                        .bool(true)
                        .i32(0)
                        .toArray());
    }
}
