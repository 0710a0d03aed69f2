package io.driftwood.raft.recovery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.message.RecoveryReport;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RecoveryDecisionTest {
    private static final GroupPlacement PLACEMENT = new GroupPlacement(List.of(3, 1, 2), 0, List.of());

    /** Node 3 founded the group, and had sent node 2 its checkpoint but no entry when the power failed. */
    @Test
    void aCopyOfOnlyTheFoundingStateWaitsForTheFounder() {
        var reports = Map.of(
                1, report(1, LogPosition.START),
                2, report(2, new LogPosition(1, 1, Configuration.NONE)));

        RecoveryDecision decision = RecoveryDecision.of(reports, 0, PLACEMENT);

        assertFalse(decision.isReady());
        assertFalse(decision.best().isEmpty(), "a salvage must still use that copy");
        assertEquals(Outlook.Verdict.MAY_LOSE, decision.outlook().verdict());
    }

    private static RecoveryReport report(int node, LogPosition end) {
        return new RecoveryReport(
                new Identity(node, 10 + node),
                4,
                RecoveryReport.Standing.RECOVERING,
                end,
                end,
                List.of(),
                PLACEMENT,
                List.of(7L),
                null,
                false);
    }
}
