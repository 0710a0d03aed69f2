package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliveryKind;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** X2: when a shard logs what is delivered to it. */
class DeliveryReceiverTest {
    private final Rig rig = new Rig(1 << 30);
    private final long[] blanks = rig.leaseUnsized(2);

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void anObjectRidesInTheNextEntry() {
        deliver(0);
        assertFalse(isFilled(0));
        rig.allocate();
        assertTrue(isFilled(0));
    }

    @Test
    void orHasItsOwnAfterTwoMilliseconds() {
        deliver(0);
        rig.nowNs += 1_500_000;
        deliver(1);
        assertFalse(isFilled(0));
        rig.nowNs += 500_000;
        rig.settle();
        assertTrue(isFilled(0) && isFilled(1));
    }

    @Test
    void aDecisionGoesAtOnceAndTakesAlongWhatWaits() {
        deliver(0);
        rig.fromOtherShard(MessageType.DELIVER, CommitRequests.decision(DeliveryKind.COMMIT, 1));
        assertTrue(isFilled(0));
        assertEquals(2, rig.otherShard.frames.size());
    }

    @Test
    void nothingWaitsOnceACallHasMetABlank() {
        deliver(0);
        rig.submit(
                MessageType.READ,
                List.of(new Writer().code(Op.READ).i64(blanks[1]).toArray()));
        rig.settle();
        assertEquals(Outcome.UNDELIVERED, Outcome.read(rig.nextReply()));
        assertTrue(isFilled(0));
        deliver(1);
        assertTrue(isFilled(1));
    }

    private void deliver(int blank) {
        Writer delivery = CommitRequests.delivery(DeliveryKind.OBJECT).i64(blanks[blank]);
        rig.fromOtherShard(MessageType.DELIVER, ModelObject.empty(0, 1, 0).write(delivery));
    }

    private boolean isFilled(int blank) {
        return rig.follower.edges(blanks[blank]).length == 1;
    }
}
