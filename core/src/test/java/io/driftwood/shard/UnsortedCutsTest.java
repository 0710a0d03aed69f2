package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** G5 and G11, with the default settings: a wide object loses all its references to another shard in one write. */
class UnsortedCutsTest {
    private static final int WIDTH = 50_000;

    private final Rig rig = new Rig(1 << 30);
    private final long wide = rig.allocate(IntStream.range(0, WIDTH)
            .mapToLong(slot -> Refs.of(Rig.OTHER_SHARD, slot, 1))
            .toArray());

    @BeforeEach
    void beginMark() {
        rig.setRoot(wide);
        rig.barrierOn(1);
        rig.collects = false;
        rig.trace(1);
    }

    @AfterEach
    void close() {
        rig.close();
    }

    /** A program may have read them first, and stored them where the mark does not look. */
    @Test
    void thoseCutBeforeItsScanAreAcknowledgedBeforeTheLeaderIsPassive() {
        emptyWideObject();
        assertEquals(WIDTH, markUntilPassive().size());
    }

    @Test
    void thoseCutAfterTheLatestActivityDoNotHoldUpTheMark() {
        markUntilPassive();
        emptyWideObject();
        assertTrue(rig.poll().passive());
    }

    private void emptyWideObject() {
        rig.results(new Writer().code(Op.SET_IMAGE).i64(wide).i64(ObjectLayout.header(0, 0, 0, 0)));
    }

    private Set<Long> markUntilPassive() {
        Set<Long> acknowledged = new HashSet<>();
        rig.collects = true;
        for (rig.settle(); !rig.poll().passive(); rig.nowNs += 1_000_000) acknowledged.addAll(rig.acknowledgeMarks());
        return acknowledged;
    }
}
