package io.driftwood.directory.coordinator;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.directory.ClusterIdentity;
import io.driftwood.directory.DirectoryRecord;
import io.driftwood.directory.DirectorySettings;
import io.driftwood.directory.DirectoryState;
import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.NodeObservations;
import io.driftwood.directory.NodeReport;
import io.driftwood.directory.TableSize;
import io.driftwood.directory.placement.PlacementPlanner;
import io.driftwood.directory.status.StatusFormat;
import io.driftwood.platform.Loop;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The only writer of the map. One new map is in the log at a time, made from the last by all the edits that have
 * waited and then by the planner. So edits can't race, and a hundred nodes that join together cost a few maps.
 */
final class MapEditor {
    private static final Logger LOG = LoggerFactory.getLogger(MapEditor.class);
    private static final int MAX_WAITING = 4096;

    /** Every node has to parse and save each map, so a larger cluster gets them less often. */
    private static final long SPACING_NS_PER_NODE = 500_000;

    private record Edit(UnaryOperator<ClusterMap> change, Runnable done) {}

    private final DirectoryState state;
    private final ProposalQueue proposals;
    private final NodeLiveness liveness;
    private final DirectorySettings settings;
    private final Loop loop;
    private final LongSupplier clockNs;
    private final Runnable changed;
    private final List<Edit> edits = new ArrayList<>();
    private final Map<String, NodeEntry> applicants = new LinkedHashMap<>();
    private final Map<String, NodeEntry> byAddress = new HashMap<>();
    private boolean committing;
    private boolean planning;
    /** Whether the change that is under way has applicants in it. */
    private boolean admitting;

    private boolean idle;
    private boolean stopped;
    private long plannedAtNs;
    private long firstArrivalNs;
    private long lastArrivalNs;
    private long lastArrivalVersion;

    MapEditor(
            DirectoryState state,
            ProposalQueue proposals,
            NodeLiveness liveness,
            DirectorySettings settings,
            Loop loop,
            LongSupplier clockNs,
            Runnable changed) {
        this.state = state;
        this.proposals = proposals;
        this.liveness = liveness;
        this.settings = settings;
        this.loop = loop;
        this.clockNs = clockNs;
        this.changed = changed;
    }

    /** Call when the state has a new map. */
    void mapChanged() {
        byAddress.clear();
        for (NodeEntry node : state.map().nodes()) byAddress.put(node.address(), node);
        liveness.track(state.map());
        changed.run();
    }

    /** Takes a node's heartbeat. */
    void heard(NodeReport report, List<TableSize> tables) {
        if (admit(report.node())) liveness.record(report, tables);
    }

    /** The task runs once a map with the edit is committed, or the edit has turned out to change nothing. */
    void edit(UnaryOperator<ClusterMap> change, Runnable done) {
        edits.add(new Edit(change, done));
    }

    boolean isBusy() {
        return edits.size() >= MAX_WAITING;
    }

    /** Lists the node as it describes itself, if it isn't already. Returns whether it has the id that it thinks. */
    private boolean admit(NodeEntry node) {
        NodeEntry listed = byAddress.get(node.address());
        boolean current = listed != null
                && listed.site().equals(node.site())
                && listed.memoryLimitBytes() == node.memoryLimitBytes();
        // Twins would each undo the other's description, without end.
        boolean isDisputed = listed != null && liveness.hasTwin(listed.id());
        if (!current && !isDisputed && applicants.size() < MAX_WAITING) applicants.put(node.address(), node);
        return listed != null && listed.id() == node.id();
    }

    void tick() {
        long now = clockNs.getAsLong();
        int nodes = state.map().nodes().size();
        long spacingNs = nodes * SPACING_NS_PER_NODE;
        // With nothing asked and nothing to do last time, only new reports can change the plan.
        if (idle && !isEditing()) spacingNs = settings.intervalNs(nodes);
        if (planning || committing || now - plannedAtNs < spacingNs) return;
        plannedAtNs = now;

        List<Edit> batch = List.copyOf(edits);
        committing = isEditing();
        admitting = !applicants.isEmpty();
        edits.clear();
        ClusterMap edited = admitApplicants(now);
        for (Edit edit : batch) edited = edit.change.apply(edited);
        liveness.detectMassSilence(edited);
        PlanningTask plan = new PlanningTask(state.map(), edited, liveness.snapshot(), isCalm(now));
        planning = true;
        loop.offload(plan, () -> propose(plan, batch));
    }

    void stop() {
        stopped = true;
    }

    /** Run off the loop, which also serves shards: it takes milliseconds in a large cluster or in cold code. */
    private final class PlanningTask implements Runnable {
        private final ClusterMap current;
        private final NodeLiveness seen;
        private final boolean calm;
        private ClusterMap next;
        private boolean changesNothing;

        PlanningTask(ClusterMap current, ClusterMap edited, NodeLiveness seen, boolean calm) {
            this.current = current;
            this.seen = seen;
            this.calm = calm;
            next = edited;
        }

        @Override
        public void run() {
            next = PlacementPlanner.plan(next, seen, settings, calm);
            changesNothing = PlacementPlanner.areSame(next, current);
        }
    }

    private void propose(PlanningTask plan, List<Edit> batch) {
        if (stopped) return;
        check(plan.current == state.map(), "only the editor changes the map");
        planning = false;
        idle = plan.calm && plan.changesNothing;
        committing = !plan.changesNothing;
        if (plan.changesNothing) {
            batch.forEach(edit -> edit.done.run());
            return;
        }
        checkSuccessor(plan.next);
        logMoves(plan.next);
        proposals.commit(new DirectoryRecord.SetMap(plan.next.withVersion(plan.next.version() + 1)), () -> {
            committing = false;
            mapChanged();
            batch.forEach(edit -> edit.done.run());
        });
    }

    /** Before it is proposed: in the log, a bad map would stop every member, and again at each restart. */
    private void checkSuccessor(ClusterMap next) {
        ClusterMap current = state.map();
        check(
                new ClusterIdentity(state.identity().secret(), next).isConsistent(),
                "groups have members, all on listed nodes");
        check(next.cluster() == current.cluster(), "a cluster keeps its id");
        check(next.protocol() >= current.protocol(), "U2: a finished upgrade is never taken back");
        check(
                next.highestNode() >= current.highestNode() && next.highestShard() >= current.highestShard(),
                "no id is given out twice");
        Map<Integer, ShardEntry> after = new HashMap<>();
        for (ShardEntry shard : next.shards()) after.put(shard.id(), shard);
        for (ShardEntry shard : current.shards()) {
            ShardEntry kept = after.get(shard.id());
            check(
                    !shard.open() || (kept != null && kept.open() && kept.epoch() >= shard.epoch()),
                    "an open shard stays open, in its epoch or a later one");
        }
    }

    private void logMoves(ClusterMap next) {
        Map<Integer, ShardEntry> before = new HashMap<>();
        for (ShardEntry shard : state.map().shards()) before.put(shard.id(), shard);
        logMove(state.map().directoryGroup(), next.directoryGroup());
        for (ShardEntry shard : next.shards()) logMove(before.getOrDefault(shard.id(), shard), shard);
    }

    private void logMove(ShardEntry before, ShardEntry after) {
        if (!IntStream.of(after.suspended()).allMatch(before::suspends))
            LOG.warn(
                    "For now {} does without {}, so that its other members can restart",
                    StatusFormat.group(after.id()),
                    StatusFormat.nodes(after.suspended()));
        for (int node : before.nodes()) {
            if (after.isOn(node)) continue;
            boolean dead = liveness.stateOf(node) == NodeObservations.Liveness.DEAD;
            LOG.atLevel(dead ? Level.WARN : Level.INFO)
                    .log(
                            "Moving {} off node {}{}, to be on {}",
                            StatusFormat.group(after.id()),
                            node,
                            dead ? ", which is silent or has a failing disk" : "",
                            StatusFormat.nodes(after.nodes()));
        }
    }

    /** Nodes that start together are placed together, but a steady trickle of them can't put placing off for ever. */
    private boolean isCalm(long now) {
        if (!liveness.isComplete() && now - firstArrivalNs < settings.silenceNs(byAddress.size())) return false;
        if (now - firstArrivalNs >= 20 * settings.heartbeatNs()) return true;
        // A node that has just died still counts as up, and its replacement must not be taken for growth.
        return now - lastArrivalNs >= 2 * settings.heartbeatNs() && liveness.haveAllSeen(lastArrivalVersion);
    }

    boolean isEditing() {
        return committing || !edits.isEmpty() || !applicants.isEmpty();
    }

    /** Whether some node has described itself, and the map does not show that yet. */
    boolean isAdmitting() {
        return (committing && admitting) || !applicants.isEmpty();
    }

    private ClusterMap admitApplicants(long now) {
        ClusterMap map = state.map();
        if (applicants.isEmpty()) return map;
        if (now - lastArrivalNs >= 2 * settings.heartbeatNs()) firstArrivalNs = now;
        lastArrivalNs = now;
        lastArrivalVersion = map.version() + 1;
        List<NodeEntry> nodes = new ArrayList<>(map.nodes());
        int highest = map.highestNode();
        for (NodeEntry applicant : applicants.values()) {
            NodeEntry listed = byAddress.get(applicant.address());
            nodes.remove(listed);
            int id = listed != null ? listed.id() : formerId(applicant, nodes, highest);
            if (id == 0) id = ++highest;
            nodes.add(listed != null ? listed.describedAs(applicant) : applicant.withId(id));
        }
        applicants.clear();
        nodes.sort(Comparator.comparingInt(NodeEntry::id));
        return map.withNodes(nodes, highest);
    }

    /** A node that was forgotten while it ran, or comes back with its disk, keeps the id that it has. */
    private static int formerId(NodeEntry applicant, List<NodeEntry> nodes, int highest) {
        int id = applicant.id();
        return id > 0 && id <= highest && nodes.stream().noneMatch(node -> node.id() == id) ? id : 0;
    }
}
