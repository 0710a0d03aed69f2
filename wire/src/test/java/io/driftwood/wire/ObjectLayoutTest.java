package io.driftwood.wire;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ObjectLayoutTest {
    private record Counts(int refs, int longs, int blobs) {
        static Counts of(long header) {
            return new Counts(ObjectLayout.refs(header), ObjectLayout.longs(header), ObjectLayout.blobs(header));
        }

        long header() {
            return ObjectLayout.header(7, refs, longs, blobs);
        }

        boolean fit() {
            return 8 + 8 * refs + 8 * longs + 4 * blobs <= ObjectLayout.MAX_BYTES;
        }
    }

    /** Every mixture of counts that are near a limit, or near one that the others leave. */
    private static List<Counts> edges() {
        int[] words = IntStream.of(0, 1 << 16, (1 << 17) - 2048, 1 << 17, 3 << 16, (1 << 18) - 2048, 1 << 18)
                .flatMap(edge -> IntStream.rangeClosed(edge - 3, edge + 3))
                .filter(count -> count >= 0 && count < 1 << 18)
                .toArray();
        List<Counts> all = new ArrayList<>();
        for (int refs : words)
            for (int longs : words)
                for (int blobs : new int[] {0, 1, 2, 3, 2048, 4094, 4095}) all.add(new Counts(refs, longs, blobs));
        return all;
    }

    @Test
    void aHeaderHoldsAnyCountsThatFitInAnObject() {
        for (Counts counts : edges()) {
            if (!counts.fit()) continue;
            assertEquals(counts, Counts.of(counts.header()));
            assertEquals(counts, Counts.of(counts.header() | ObjectLayout.IMMUTABLE));
            assertEquals(7, ObjectLayout.type(counts.header()));
            assertFalse(ObjectLayout.isImmutable(counts.header()));
        }
    }

    @Test
    void countsThatDoNotFitAreNeverTakenForOnesThatDo() {
        for (Counts counts : edges())
            assertTrue(
                    counts.fit() || ObjectLayout.dataOffset(counts.header()) > ObjectLayout.MAX_BYTES,
                    counts::toString);
    }

    @Test
    void everyHeaderOfFormatsThreeAndSevenMeansWhatItDid() {
        for (Counts counts : edges()) {
            if (!counts.fit() || counts.longs >= 1 << 17) continue;
            long stored = (7L << 48) | ((long) counts.blobs << 36) | ((long) counts.longs << 18) | counts.refs;
            assertEquals(counts, Counts.of(stored));
            assertEquals(stored, counts.header());
        }
    }
}
