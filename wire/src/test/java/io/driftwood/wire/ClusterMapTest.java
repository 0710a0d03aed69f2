package io.driftwood.wire;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterMapTest {
    @Test
    void whatSalvagesHaveLeftFollowsAFlagAndOnlyFromVersionEleven() {
        var salvages = new Salvages(new Salvages.Hold(true, 5, 80), new long[] {77});
        ClusterMap plain = ClusterMap.EMPTY.withProtocol(11);
        ClusterMap holding = plain.withAncestry(Ancestry.NONE.with(salvages));
        Writer expected = written(plain);
        salvages.write(expected.truncate(expected.length() - Integer.BYTES - 1).u8(2));
        byte[] bytes = expected.i32(0).toArray();
        assertArrayEquals(bytes, written(holding).toArray());
        assertArrayEquals(bytes, written(ClusterMap.read(Reader.of(bytes))).toArray());
        assertArrayEquals(
                written(plain.withProtocol(10)).toArray(),
                written(holding.withProtocol(10)).toArray());
    }

    @Test
    void loneDeathsEndTheMapAndOnlyFromVersionEleven() {
        var deaths = new LoneDeaths(List.of(7));
        ClusterMap plain = ClusterMap.EMPTY.withProtocol(11);
        Writer expected = written(plain);
        byte[] bytes = expected.truncate(expected.length() - Integer.BYTES - 1)
                .u8(4)
                .i32(0)
                .i32(1)
                .i32(7)
                .toArray();
        assertArrayEquals(bytes, written(plain.withLoneDeaths(deaths)).toArray());
        assertArrayEquals(bytes, written(ClusterMap.read(Reader.of(bytes))).toArray());
        ClusterMap ten = plain.withProtocol(10);
        assertArrayEquals(
                written(ten).toArray(), written(ten.withLoneDeaths(deaths)).toArray());
    }

    @Test
    void aClusterThatVersionTenFoundedCountsAsRestoredUnlessItHadALoss() {
        ClusterMap restored = ClusterMap.EMPTY.withProtocol(10).withFormer(true);
        ClusterMap salvaged = restored.withAncestry(new Ancestry(1, 0, 0, false, new int[] {1}, new int[0]));
        assertTrue(restored.isRestored() && restored.withProtocol(11).isRestored());
        assertFalse(salvaged.isRestored() || salvaged.withProtocol(11).isRestored());
    }

    /** The programs of that version take a seed with one of these hashes for their own cluster's. */
    @Test
    void fromVersionTenItEndsWithTheHashesOfTheAddressesThatItHasForgotten() {
        var first = new ClusterMap.NodeEntry(1, "a:1", "a");
        var second = new ClusterMap.NodeEntry(2, "b:1", "b");
        var third = new ClusterMap.NodeEntry(3, "c:1", "c");
        ClusterMap all = ClusterMap.EMPTY.withProtocol(10).withNodes(List.of(first, second, third), 3);
        assertEquals(List.of(), all.forgotten().hashes());
        ClusterMap fewer = all.withNodes(List.of(first, second), 3).withNodes(List.of(first), 3);
        assertEquals(
                List.of("b:1".hashCode(), "c:1".hashCode()),
                ClusterMap.read(Reader.of(written(fewer).toArray())).forgotten().hashes());
    }

    private static Writer written(ClusterMap map) {
        Writer out = new Writer();
        map.write(out);
        return out;
    }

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
