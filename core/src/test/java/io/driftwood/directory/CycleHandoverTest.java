package io.driftwood.directory;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.coordinator.DirectoryView;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Q6 and Q7: what the log lets a new coordinator take over. Program 1 is absent, and program 2 is present. */
class CycleHandoverTest {
    private final DirectoryState state = new DirectoryState();

    private void openBoundary(int protocol) {
        ClusterMap map = new ClusterMap(0, 1, List.of(), new int[] {1}, List.of(), 0).withProtocol(protocol);
        state.apply(new DirectoryRecord.AdoptCluster(new ClusterIdentity(new byte[32], map)));
        for (int nonce = 1; nonce <= 2; nonce++)
            state.apply(new DirectoryRecord.AddProgram(nonce, "", 0, protocol, LeaseRange.NEVER));
        state.apply(new DirectoryRecord.BeginCycle(
                new OutageBoundary(DirectoryView.NEW_BOUNDARY, new int[0], new int[] {1})));
    }

    private void beginPartialCycle() {
        state.apply(new DirectoryRecord.BeginCycle(state.boundary()));
    }

    private DirectoryState restarted() {
        Writer checkpoint = new Writer();
        state.write(checkpoint);
        var restored = new DirectoryState();
        restored.restore(Reader.of(checkpoint.toArray()));
        return restored;
    }

    @Test
    void aBoundaryIsInheritedOnceItsOpeningHasEnded() {
        openBoundary(10);
        assertTrue(restarted().inheritedBoundary().isNone());
        beginPartialCycle();
        state.apply(new DirectoryRecord.ExpireProgram(2, 1));
        assertEquals(1, restarted().inheritedBoundary().id());
    }

    @Test
    void butNotAfterAPresentProgramHasExpired() {
        openBoundary(10);
        beginPartialCycle();
        state.apply(new DirectoryRecord.ExpireProgram(2, 0));
        beginPartialCycle();
        assertTrue(restarted().inheritedBoundary().isNone());
    }

    @Test
    void norUnderAProtocolWhoseCheckpointsLackIt() {
        openBoundary(9);
        beginPartialCycle();
        assertTrue(state.inheritedBoundary().isNone());
    }

    @Test
    void awaitedReportsLastUntilTheNextCycleBegins() {
        openBoundary(10);
        state.apply(new DirectoryRecord.BeginCycle(OutageBoundary.NONE));
        state.apply(new DirectoryRecord.AwaitReports(new int[] {1}));
        assertArrayEquals(new int[] {1}, restarted().awaitedReports());
        state.apply(new DirectoryRecord.BeginCycle(OutageBoundary.NONE));
        assertEquals(0, restarted().awaitedReports().length);
    }
}
