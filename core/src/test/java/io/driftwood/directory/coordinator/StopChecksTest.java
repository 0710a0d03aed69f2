package io.driftwood.directory.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.directory.ClusterIdentity;
import io.driftwood.directory.DirectoryRecord;
import io.driftwood.directory.DirectorySettings;
import io.driftwood.directory.DirectoryState;
import io.driftwood.directory.MemberReports;
import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.NodeSelector;
import io.driftwood.raft.MemberStatus.Role;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Fullness;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The directory is placed on hosts a, a, b, b and c. Host a is down, and its members have been dropped. */
class StopChecksTest {
    private static final List<Integer> VOTERS = List.of(3, 4, 5);

    private long nowNs;

    @Test
    void theOnlyVoterOutsideAHostMayNotStopThoughTheRestAreAMajority() {
        assertEquals(List.of("Without node 5, too few members would be in service in the directory."), whyNotStop(5));
    }

    @Test
    void eitherOfTheOthersMay() {
        assertEquals(List.of(""), whyNotStop(4));
    }

    private List<String> whyNotStop(int node) {
        List<NodeEntry> nodes = IntStream.rangeClosed(1, 5)
                .mapToObj(id -> new NodeEntry(id, "n" + id, "aabbc".substring(id - 1, id)))
                .toList();
        int[] placed = {1, 2, 3, 4, 5};
        ClusterMap map = new ClusterMap(1, 1, nodes, placed, List.of(), 0)
                .withDirectory(new ShardEntry(
                        Refs.DIRECTORY, placed, true, 0, 0, 0, new long[0], Fullness.ROOMY, new int[] {1, 2}));
        var state = new DirectoryState();
        state.apply(new DirectoryRecord.AdoptCluster(new ClusterIdentity(new byte[32], map)));
        var liveness = new NodeLiveness(map, () -> nowNs, DirectorySettings.DEFAULT);
        var checks = new StopChecks(state, liveness, () -> nowNs);
        List<String> answers = new ArrayList<>();
        checks.askIfSafe(NodeSelector.of(List.of("node", "" + node)), answers::add);
        nowNs += DirectorySettings.DEFAULT.graceNs();
        for (int voter : VOTERS)
            liveness.record(MemberReports.of(
                    nodes.get(voter - 1),
                    Refs.DIRECTORY,
                    voter == 3 ? Role.LEADER : Role.FOLLOWER,
                    1,
                    VOTERS,
                    List.of(),
                    ""));
        checks.tick();
        return answers;
    }
}
