package io.driftwood.raft;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.Fork;
import io.driftwood.raft.config.Lineage;
import io.driftwood.raft.log.LogPosition;
import java.util.List;
import org.junit.jupiter.api.Test;

/** F7. A log was forced on after entry 10 with no loss, and after entry 20 with one, skipping epoch 2. Its lineage has forgotten both. */
class OlderEpochPlaceTest {
    private final LogPosition committed = new LogPosition(
            100,
            1,
            new Configuration(
                    3,
                    List.of(),
                    List.of(),
                    "",
                    new Lineage(List.of(
                            new Lineage.Recovery(50, 1), new Lineage.Recovery(60, 2), new Lineage.Recovery(70, 3))),
                    List.of(new Fork(0, 1, 10, Lineage.NONE, true), new Fork(1, 1, 20, Lineage.NONE, false))));

    @Test
    void itHasEachEpochUpToWhereItWentOn() {
        assertFalse(committed.lacks(0, 0, 10));
        assertTrue(committed.lacks(0, 0, 11));
        assertFalse(committed.lacks(1, 7, 20));
        assertTrue(committed.lacks(1, 7, 21));
        assertTrue(committed.lacks(2, 7, 15));
    }

    @Test
    void onlyARecoveryThatMayHaveLostEntriesHasGivenAnyUp() {
        assertFalse(committed.hasGivenUp(0, 11));
        assertFalse(committed.hasGivenUp(1, 20));
        assertTrue(committed.hasGivenUp(1, 21));
        assertFalse(committed.hasGivenUp(3, 101));
    }
}
