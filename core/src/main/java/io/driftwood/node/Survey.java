package io.driftwood.node;

import io.driftwood.directory.Ask;
import io.driftwood.directory.Census;
import io.driftwood.directory.Charter;
import io.driftwood.directory.NodeReport;
import io.driftwood.directory.Recovery;
import io.driftwood.directory.StatusWriter;
import io.driftwood.node.MembershipMessage.MapUpdate;
import io.driftwood.node.MembershipMessage.ReportRequest;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ProcessStats;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What an operator can ask of any node while there is no coordinator: the status, and to force the directory on. The
 * node asks all the others for their reports itself.
 */
final class Survey {
    private static final Logger LOG = LoggerFactory.getLogger(Survey.class);
    private static final int MAX_WAITING = 64;
    private static final int MAX_APPLICANTS = 8;
    private static final int TICKS = 15;
    private static final int ASKED_EACH_TICK = 200;

    private record Applicant(NodeEntry node, long incarnation, long heardAtNs) {}

    private final Self self;
    private final Supplier<NodeReport> ownReport;
    private final List<Ask> waiting = new ArrayList<>();
    private final TreeMap<Integer, NodeReport> reports = new TreeMap<>();
    private final LinkedHashMap<String, Applicant> applicants = new LinkedHashMap<>();
    private int nextToAsk;

    Survey(Self self, Supplier<NodeReport> ownReport) {
        this.self = self;
        this.ownReport = ownReport;
    }

    /** A node that only a coordinator could list. It may be what a recovery needs to make a second copy. */
    void noteApplicant(NodeEntry node, long incarnation) {
        applicants.putLast(node.address(), new Applicant(node, incarnation, self.loop.nanoTime()));
        if (applicants.size() > MAX_APPLICANTS) applicants.pollFirstEntry();
    }

    void ask(Ask ask) {
        if (waiting.size() == MAX_WAITING) return;
        waiting.add(ask);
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
        if (ticks == TICKS || nodes.stream().allMatch(node -> reports.containsKey(node.id()))) {
            finish();
            return;
        }
        Writer out = new ReportRequest(self.map().version()).frame();
        for (int i = 0; i < Math.min(nodes.size(), ASKED_EACH_TICK); i++) {
            nextToAsk = (nextToAsk + 1) % nodes.size();
            NodeEntry node = nodes.get(nextToAsk);
            if (!reports.containsKey(node.id()))
                self.stamps.link(node.address()).send(out);
        }
        self.loop.schedule(self.settings.directory().tickNs(), () -> tick(ticks + 1));
    }

    private void finish() {
        for (Ask ask : waiting) {
            if (ask.command() == AdminCommand.RECOVER) {
                recover(ask);
            } else {
                ask.answer(new StatusWriter(self.map(), census(self.map())).bySurvey(self.id())::write);
            }
        }
        waiting.clear();
    }

    private Census census(ClusterMap map) {
        return Census.of(map, reports.values(), self.settings.directory());
    }

    /** Every node that answered has also sent its map if that was newer, so this starts from the latest there is. */
    private void recover(Ask ask) {
        ClusterMap map = withApplicants(Recovery.skipLostNodes(self.map()));
        Recovery.Plan plan = Recovery.plan(map, map.directoryGroup(), census(map), ask);
        if (plan == null) return;
        LOG.warn("An operator forces a recovery. {}", plan.account());
        self.learn(new Charter(self.charter().secret(), Recovery.forceDirectory(map, plan.group(), self.id())));
        Writer out = new MapUpdate(self.charter()).frame();
        for (int node : plan.group().nodes()) {
            NodeEntry entry = map.node(node);
            if (entry != null && node != self.id())
                self.stamps.link(entry.address()).send(out);
        }
        ask.say(plan.account());
    }

    private ClusterMap withApplicants(ClusterMap map) {
        List<NodeEntry> nodes = new ArrayList<>(map.nodes());
        int highest = map.highestNode();
        long freshNs = self.settings.directory().silenceNs(nodes.size())
                * self.settings.seeds().size();
        for (Applicant applicant : applicants.values()) {
            NodeEntry node = applicant.node;
            if (self.loop.nanoTime() - applicant.heardAtNs > freshNs || map.nodeAt(node.address()) != null) continue;
            node = new NodeEntry(++highest, node.address(), node.host(), node.memoryLimitBytes(), false);
            nodes.add(node);
            reports.put(node.id(), new NodeReport(node, applicant.incarnation, 0, 0, ProcessStats.NONE, "", List.of()));
        }
        return map.withNodes(nodes, highest);
    }
}
