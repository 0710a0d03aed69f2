package io.driftwood.raft.recovery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.message.RecoveryReport;
import io.driftwood.raft.message.Testimony;
import io.driftwood.raft.message.Testimony.Voucher;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProvenCopiesTest {
    private static final List<Integer> NODES = List.of(1, 2, 3, 4, 5);

    /** Nodes 4 and 5 may know the change to be committed, and have recovered with node 2 and another successor of node 3. */
    @Test
    void aSuccessorThatOnlyTheLatestConfigurationNamesMustVouchToo() {
        Configuration committed = Configuration.founding(
                NODES.stream().map(ProvenCopiesTest::first).toList());
        Configuration latest = committed.withLearner(second(2));
        var end = new LogPosition(9, 2, latest);
        List<Voucher> vouchers = Stream.of(2, 3)
                .map(node -> new Voucher(first(node), second(node), true))
                .toList();
        var testimonies = Map.of(
                1, new Testimony(List.of(first(1), second(1)), vouchers, null),
                2, new Testimony(List.of(second(2)), List.of(), null),
                3, new Testimony(List.of(second(3)), List.of(), null));
        List<RecoveryReport> reports = Stream.of(1, 2, 3)
                .map(node -> new RecoveryReport(
                        second(node),
                        node == 2 ? 3 : 2,
                        RecoveryReport.Standing.RECOVERING,
                        end,
                        new LogPosition(8, 2, committed),
                        NODES,
                        null,
                        List.of(),
                        null,
                        false))
                .toList();

        assertEquals(List.of(1, 2), new ProvenCopies(testimonies, List.of(latest, committed)).among(reports, end));
    }

    /** Node 2 may know the removal to be committed, and later recover with an old disk of node 1 alone. */
    @Test
    void aVoterThatIsBeingDroppedIsNotProved() {
        List<Integer> three = List.of(1, 2, 3);
        Configuration committed = Configuration.founding(
                three.stream().map(ProvenCopiesTest::first).toList());
        Configuration latest = committed.without(3);
        var end = new LogPosition(9, 2, latest);
        var testimonies = Map.of(
                1,
                new Testimony(List.of(first(1)), List.of(), null),
                3,
                new Testimony(List.of(first(3)), List.of(), null));
        List<RecoveryReport> reports = Stream.of(1, 3)
                .map(node -> new RecoveryReport(
                        first(node),
                        2,
                        RecoveryReport.Standing.RECOVERING,
                        end,
                        new LogPosition(8, 2, committed),
                        three,
                        null,
                        List.of(),
                        null,
                        false))
                .toList();

        assertEquals(List.of(1), new ProvenCopies(testimonies, List.of(latest, committed)).among(reports, end));
    }

    private static Identity first(int node) {
        return new Identity(node, 10 + node);
    }

    private static Identity second(int node) {
        return new Identity(node, 20 + node);
    }
}
