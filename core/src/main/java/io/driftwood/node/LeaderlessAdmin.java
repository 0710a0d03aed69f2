package io.driftwood.node;

import io.driftwood.directory.AdminRequest;
import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.NodeReport;
import io.driftwood.directory.coordinator.NodeRemoval;
import io.driftwood.directory.status.StatusBuilder;
import io.driftwood.node.MembershipMessage.ReportRequest;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.RemovalPlan;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * What an operator can ask of any node while there is no coordinator: the status, and to let groups go on without some nodes. The
 * node asks all the others for their reports itself.
 */
final class LeaderlessAdmin {
    private static final int MAX_WAITING = 64;
    private static final int MAX_TICKS = 15;
    private static final int ASKED_EACH_TICK = 200;

    private final NodeContext self;
    private final Supplier<NodeReport> ownReport;
    private final NodeRemoval.Excuser excuser;
    private final List<AdminRequest> waiting = new ArrayList<>();
    private final TreeMap<Integer, NodeReport> reports = new TreeMap<>();
    private int nextToAsk;

    LeaderlessAdmin(NodeContext self, Supplier<NodeReport> ownReport, NodeRemoval.Excuser excuser) {
        this.excuser = excuser;
        this.self = self;
        this.ownReport = ownReport;
    }

    void handle(AdminRequest request) {
        if (!request.fitsBehind(waiting.size(), MAX_WAITING)) return;
        waiting.add(request);
        if (waiting.size() > 1) return;
        reports.clear();
        tick(0);
    }

    void reported(NodeReport report) {
        if (!waiting.isEmpty() && report.node().id() != 0)
            reports.put(report.node().id(), report);
    }

    private void tick(int ticks) {
        reported(ownReport.get());
        List<NodeEntry> nodes = self.map().nodes();
        if (ticks == MAX_TICKS || nodes.stream().allMatch(node -> reports.containsKey(node.id()))) {
            finish();
            return;
        }
        Writer out = new ReportRequest(self.map().version()).frame();
        for (int i = 0; i < Math.min(nodes.size(), ASKED_EACH_TICK); i++) {
            nextToAsk = (nextToAsk + 1) % nodes.size();
            NodeEntry node = nodes.get(nextToAsk);
            if (!reports.containsKey(node.id()))
                self.network.link(node.address()).send(out);
        }
        self.loop.schedule(self.settings.directory().tickNs(), () -> tick(ticks + 1));
    }

    private void finish() {
        for (AdminRequest request : waiting) {
            if (request.command() == AdminCommand.RECOVER) {
                recover(request);
            } else {
                request.answer(new StatusBuilder(self.map(), liveness(self.map())).bySurvey(self.id())::write);
            }
        }
        waiting.clear();
    }

    private NodeLiveness liveness(ClusterMap map) {
        return NodeLiveness.of(map, reports.values(), self.settings.directory());
    }

    /** Every node that answered has also sent its map if that was newer, so this starts from the latest there is. */
    private void recover(AdminRequest request) {
        ClusterMap map = self.map();
        if (!request.namesGoneNodes()) {
            NodeRemoval.recoverGroup(map, map.directoryGroup(), liveness(map), request, excuser);
            return;
        }
        NodeRemoval removal = NodeRemoval.of(map, liveness(map), request);
        if (removal == null) return;
        RemovalPlan plan = removal.plan();
        if (removal.isToBeDone(plan)) removal.carryOut(plan, excuser);
        request.answer(plan::write);
    }
}
