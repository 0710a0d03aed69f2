package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.wire.Limit;
import io.driftwood.wire.MoveOutcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import org.junit.jupiter.api.Test;

class FailedMovesTest {
    @Test
    void aFailureThatIsNoLongerKeptIsNeverTakenForASuccess() {
        FailedMoves before = new FailedMoves();
        for (long id = 2; id <= 2L * (Limit.FAILED_MIGRATIONS.max() + 1); id += 2) before.add(id, MoveOutcome.NO_ROOM);
        // A move that was held up can fail after many later ones have.
        before.add(1, MoveOutcome.CALLED_OFF);
        Writer checkpoint = new Writer();
        before.write(checkpoint);
        FailedMoves after = new FailedMoves();
        after.read(Reader.of(checkpoint.toArray()));

        assertEquals(MoveOutcome.FORGOTTEN, after.outcomeOf(1));
        assertEquals(MoveOutcome.FORGOTTEN, after.outcomeOf(2));
        assertEquals(MoveOutcome.MADE, after.outcomeOf(3));
        assertEquals(MoveOutcome.NO_ROOM, after.outcomeOf(4));
    }
}
