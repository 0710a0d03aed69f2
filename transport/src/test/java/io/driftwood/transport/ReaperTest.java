package io.driftwood.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.wire.Reader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReaperTest {
    private final EventLoop loop = EventLoop.forClient(null, Link.Role.PROGRAM, Credentials.NONE);
    private final List<Long> reapedAtUs = new ArrayList<>();

    @Test
    void afterALongTurnTheDiskIsReapedOnlyOnceInAMillisecond() {
        loop.runHere(LongThenReaping::new);
        assertEquals(List.of(0L, 1000L, 2000L), reapedAtUs);
    }

    /** The second turn is told the time, so a busy machine changes nothing. */
    private final class LongThenReaping implements Actor {
        private boolean hasHadLongTurn;
        private long atUs;

        @Override
        public boolean endTurn() {
            long startNs = System.nanoTime();
            if (!hasHadLongTurn) {
                while (System.nanoTime() - startNs < 3_000_000) Thread.onSpinWait();
                hasHadLongTurn = true;
                return true;
            }
            for (; atUs <= 2000; atUs += 100) loop.reap(startNs + 1_000_000_000 + 1000 * atUs);
            loop.close();
            return true;
        }

        @Override
        public void afterReap() {
            reapedAtUs.add(atUs);
        }

        @Override
        public void receive(Link from, Reader frame) {}

        @Override
        public void disconnected(Link link) {}
    }
}
