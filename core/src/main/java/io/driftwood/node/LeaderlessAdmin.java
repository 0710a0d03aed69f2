package io.driftwood.node;

import io.driftwood.directory.AdminRequest;
import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.NodeReport;
import io.driftwood.directory.coordinator.ForcedRecovery;
import io.driftwood.directory.coordinator.NodeRemoval;
import io.driftwood.directory.coordinator.OperatorsWord;
import io.driftwood.directory.status.StatusBuilder;
import io.driftwood.node.MembershipMessage.ReportRequest;
import io.driftwood.raft.config.Identity;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.DiskStats;
import io.driftwood.wire.ProcessStats;
import io.driftwood.wire.Refs;
import io.driftwood.wire.RemovalPlan;
import io.driftwood.wire.RemovalPlan.Step;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What an operator can ask of any node while there is no coordinator: the status, and to force the directory on. The
 * node asks all the others for their reports itself.
 */
final class LeaderlessAdmin {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderlessAdmin.class);
    private static final int MAX_WAITING = 64;
    private static final int MAX_APPLICANTS = 8;
    private static final int MAX_TICKS = 15;
    private static final int ASKED_EACH_TICK = 200;

    private record Applicant(NodeEntry node, long incarnation, long heardAtNs) {}

    private final NodeContext self;
    private final Supplier<NodeReport> ownReport;
    private final ForcedMapAgreement agreement;
    private final Consumer<Identity> vouch;
    private final List<AdminRequest> waiting = new ArrayList<>();
    private final TreeMap<Integer, NodeReport> reports = new TreeMap<>();
    private final LinkedHashMap<String, Applicant> applicants = new LinkedHashMap<>();
    private int nextToAsk;

    LeaderlessAdmin(
            NodeContext self, Supplier<NodeReport> ownReport, ForcedMapAgreement agreement, Consumer<Identity> vouch) {
        this.vouch = vouch;
        this.agreement = agreement;
        this.self = self;
        this.ownReport = ownReport;
    }

    /** A node that only a coordinator could list. It may be what a recovery needs to make a second copy. */
    void noteApplicant(NodeEntry node, long incarnation) {
        applicants.putLast(node.address(), new Applicant(node, incarnation, self.loop.nanoTime()));
        if (applicants.size() > MAX_APPLICANTS) applicants.pollFirstEntry();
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
        if (agreement.isUnderWay()) return; // The command is resent until it is answered.
        ClusterMap map = withApplicants(ForcedRecovery.skipLostNodes(self.map()));
        if (request.namesGoneNodes()) {
            remove(map, request);
            return;
        }
        if (OperatorsWord.answer(self.map(), map.directoryGroup(), liveness(self.map()), request, vouch)) return;
        ForcedRecovery.RecoveryPlan plan = ForcedRecovery.plan(map, map.directoryGroup(), liveness(map), request);
        if (plan == null) return;
        force(map, plan.group(), plan.explanation(), failure -> {
            if (failure.isEmpty()) request.answerText(plan.explanation());
            else request.refuse(failure);
        });
    }

    /** The plan covers the shards too, but only a coordinator can take their steps. */
    private void remove(ClusterMap map, AdminRequest request) {
        NodeLiveness liveness = liveness(map);
        NodeRemoval removal = NodeRemoval.of(map, liveness, request);
        if (removal == null) return;
        RemovalPlan plan = removal.plan();
        Step first = plan.steps().isEmpty() ? null : plan.steps().getFirst();
        if (first == null || first.group() != Refs.DIRECTORY || !removal.forces(first)) {
            request.answer(plan::write);
            return;
        }
        force(map, ForcedRecovery.successor(map, map.directoryGroup(), liveness), first.text(), failure -> {
            List<Step> steps = new ArrayList<>(plan.steps());
            if (!failure.isEmpty()) steps.set(0, new Step(Refs.DIRECTORY, RemovalPlan.Action.UNDECIDED, failure));
            request.answer(new RemovalPlan(plan.nodes(), steps)::write);
        });
    }

    private void force(ClusterMap map, ShardEntry directory, String explanation, Consumer<String> done) {
        LOG.warn("An operator forces a recovery, if the survivors agree. {}", explanation);
        NodeLiveness liveness = liveness(map);
        agreement.propose(ForcedRecovery.forceDirectory(map, directory, self.id(), liveness), liveness, failure -> {
            if (!failure.isEmpty()) LOG.warn("{}", failure);
            done.accept(failure);
        });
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
            reports.put(
                    node.id(),
                    new NodeReport(
                            node,
                            applicant.incarnation,
                            0,
                            0,
                            ProcessStats.NONE,
                            DiskStats.NONE,
                            "",
                            List.of(),
                            List.of()));
        }
        return map.withNodes(nodes, highest);
    }
}
