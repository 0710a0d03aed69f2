package io.driftwood.shard.access;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import org.junit.jupiter.api.Test;

class DelegatedRootsTest {
    private static final long MAP = 7;

    private final DelegatedRoots roots = new DelegatedRoots();

    @Test
    void aPausedProgramCannotEndARecallThatALaterPromiseHasOvertaken() {
        roots.delegate("orders", MAP, 0);
        long overtaken = roots.beginRecall("orders", MAP, 100);
        assertFalse(roots.delegate("orders", MAP, 0));
        roots.beginEntry(100);
        assertTrue(roots.delegate("orders", MAP, 0));

        roots.endRecall("orders", overtaken);
        assertThrows(RequestFailure.class, () -> roots.checkRecalled("orders"));
        long next = roots.beginRecall("orders", MAP, 100);
        roots.endRecall("orders", overtaken);
        assertThrows(RequestFailure.class, () -> roots.checkRecalled("orders"));
        roots.endRecall("orders", next);
        roots.checkRecalled("orders");
    }

    @Test
    void aShardVouchesOnlyForTheRecallsThatItRemembers() {
        for (int i = 0; i <= DelegatedRoots.MAX_REMEMBERED; i++) {
            roots.delegate("map " + i, MAP, 0);
            roots.beginRecall("map " + i, MAP, 0);
        }
        roots.expectUnrecalled(NamedRoots.key("orders"), 1);
        assertThrows(RequestFailure.class, () -> roots.expectUnrecalled(NamedRoots.key("orders"), 0));
        assertThrows(RequestFailure.class, () -> roots.expectUnrecalled(NamedRoots.key("map 1"), 1));
        roots.expectUnrecalled(NamedRoots.key("map 1"), 2);
    }

    @Test
    void aLieDoesNotUseUpTheNumbers() {
        assertFalse(roots.note(Long.MAX_VALUE, new long[0]));
        roots.delegate("orders", MAP, Long.MAX_VALUE);
        assertEquals((2L << 24) + 1, roots.beginRecall("orders", MAP, 0));
    }

    @Test
    void aCheckpointKeepsARecallThatIsUnderWay() {
        roots.delegate("orders", MAP, 0);
        long recall = roots.beginRecall("orders", MAP, 100);
        Writer out = new Writer();
        roots.write(out);
        DelegatedRoots loaded = new DelegatedRoots();
        loaded.read(Reader.of(out.toArray()));
        assertFalse(loaded.delegate("orders", MAP, 0));
        assertEquals(recall, loaded.beginRecall("orders", MAP, 100));
        assertThrows(RequestFailure.class, () -> loaded.expectUnrecalled(NamedRoots.key("orders"), 0));
    }
}
