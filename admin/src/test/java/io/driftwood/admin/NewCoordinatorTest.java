package io.driftwood.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.BadArgumentException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class NewCoordinatorTest {
    private final AtomicInteger asked = new AtomicInteger();

    @Test
    void aCommandThatComesTooSoonIsAskedAgain() throws InterruptedException {
        assertEquals(
                3, afterTwoRefusals("Shard 1 can't be judged until every node has had time to report. Try again."));
    }

    @Test
    void noOtherIs() {
        assertThrows(BadArgumentException.class, () -> afterTwoRefusals("Shard 1 has a leader."));
        assertEquals(1, asked.get());
    }

    @Test
    void oneThatIsStillBeingElectedIsWaitedFor() throws InterruptedException {
        assertTrue(NewCoordinator.appears(() -> asked.incrementAndGet() > 2));
    }

    private int afterTwoRefusals(String why) throws InterruptedException {
        return NewCoordinator.waitFor(() -> {
            if (asked.incrementAndGet() <= 2) throw new BadArgumentException(why);
            return asked.get();
        });
    }
}
