package io.driftwood.directory.status;

import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.ClusterStatus.NodeState;
import io.driftwood.wire.HostWarning;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What nodes say of their hosts. They share one certificate, and often their settings, so each thing is said once. */
final class HostWarnings {
    private HostWarnings() {}

    static List<String> problems(List<ClusterStatus.Node> nodes) {
        return gather(nodes, true);
    }

    static List<String> notices(List<ClusterStatus.Node> nodes) {
        return gather(nodes, false);
    }

    private static List<String> gather(List<ClusterStatus.Node> nodes, boolean problems) {
        Map<String, List<Integer>> byText = new LinkedHashMap<>();
        for (ClusterStatus.Node node : nodes) {
            if (node.state() == NodeState.DEAD || node.state() == NodeState.DRAINED) continue;
            for (HostWarning warning : node.process().warnings()) {
                if (warning.isProblem() == problems)
                    byText.computeIfAbsent(warning.text(), _ -> new ArrayList<>())
                            .add(node.id());
            }
        }
        return byText.entrySet().stream()
                .map(said -> StatusFormat.capital(StatusFormat.nodes(said.getValue())) + ": " + said.getKey())
                .toList();
    }
}
