package io.driftwood.node;

import io.driftwood.directory.AdminRequest;
import io.driftwood.directory.ClusterIdentity;
import io.driftwood.founding.FoundingPlan;
import io.driftwood.platform.Link;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.message.RecoveryReport;
import io.driftwood.salvage.SalvageOrder;
import io.driftwood.salvage.SalvageRecord;
import io.driftwood.salvage.Standing;
import io.driftwood.salvage.Succession;
import io.driftwood.storage.Storage;
import io.driftwood.wire.ClusterMap.NodeEntry;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part in a salvage. {@link SalvageRecord} has the rules, and this carries them out. The node restarts whenever it is
 * frozen, thawed, switched or left behind, so that each process does just one of these things, and starts from what is on its disk.
 */
final class SalvageParty {
    static final String FROZEN =
            "This node has been frozen by `driftwood salvage`, and serves nothing. Run that again to"
                    + " finish it, or with --cancel to call it off.";

    private static final Logger LOG = LoggerFactory.getLogger(SalvageParty.class);

    private static final int MAX_UNANSWERED = 16;

    private enum State {
        SETTLED,
        /** It takes no order and gives no answer, since what it would say may not be on the disk yet. */
        SAVING,
        /** Its members have stopped, and it waits for its host to restart it. */
        ENDING
    }

    private final NodeContext self;
    private final HostProcess host;

    private final Supplier<SortedMap<Integer, LogPosition>> witnessed;
    private final boolean isFrozen;
    private SalvageRecord record;
    private State state = State.SETTLED;
    private int unanswered;

    SalvageParty(
            NodeContext self,
            SalvageRecord record,
            HostProcess host,
            Supplier<SortedMap<Integer, LogPosition>> witnessed) {
        this.self = self;
        this.record = record;
        this.host = host;

        this.witnessed = witnessed;
        isFrozen = !(record.stage() instanceof SalvageRecord.Running);
        if (isFrozen) self.loops.holdOthers();
    }

    static SalvageRecord load(Storage storage, NodeSettings settings) {
        FoundingPlan plan = FoundingPlan.pending(storage);
        SavedCluster saved = SavedCluster.load(storage);
        ClusterIdentity identity =
                plan != null ? plan.identity() : saved != null ? saved.identity() : ClusterIdentity.NONE;
        return SalvageRecord.load(storage, identity.map().cluster(), settings.cluster());
    }

    /** Whether the node must leave its groups alone, and speak to no program. */
    boolean holdsNode() {
        return isFrozen || state == State.ENDING;
    }

    List<String> formerNames() {
        return current().succession().formerNames();
    }

    List<Long> formerIds() {
        return current().succession().formerIds();
    }

    /** Where a latecomer that has set its data aside can find the new cluster. */
    List<String> contacts() {
        return record.stage() instanceof SalvageRecord.Running(var contacts) ? contacts : List.of();
    }

    /** For a node that starts while it is held. */
    void start() {
        if (record.stage() instanceof SalvageRecord.LeftBehind) end(HostProcess.Restart.SETTING_DATA_ASIDE);
        else LOG.warn("{}", FROZEN);
    }

    void handle(AdminRequest request) {
        if (state != State.SETTLED) return; // The order is repeated until it is answered.
        SalvageOrder order;
        try {
            order = SalvageOrder.decode(request.argument(0));
        } catch (IllegalArgumentException notAnOrder) {
            request.refuse("That is no order of a salvage. Use `driftwood salvage`.");
            return;
        }
        record = current();
        SalvageRecord next = record.after(order, self.map().cluster());
        if (!next.equals(record)) save(next, () -> answer(request));
        else answer(request);
        if (order instanceof SalvageOrder.Switch(long successor)) switchIfPlanned(successor);
    }

    private SalvageRecord current() {
        return record.inCluster(self.map().cluster(), self.settings.cluster());
    }

    private void answer(AdminRequest request) {
        // The order is repeated until it is answered, and a loop that has stalled must not be left a question for each
        // time.
        if (unanswered == MAX_UNANSWERED) return;
        unanswered++;
        self.loops.<Map<Integer, RecoveryReport>>askAll(
                (each, reply) -> reply.accept(each.recoveryReports()), parts -> {
                    unanswered--;
                    if (state != State.SETTLED) return;
                    SortedMap<Integer, RecoveryReport> reports = new TreeMap<>();
                    for (Map<Integer, RecoveryReport> part : parts) reports.putAll(part);
                    request.answer(Standing.of(self.entry(), self.map(), record, reports, witnessed.get())::write);
                });
    }

    /** @param answer run unless the node must restart first */
    private void save(SalvageRecord next, Runnable answer) {
        state = State.SAVING;
        next.save(self.storage, () -> {
            if (next.stage() instanceof SalvageRecord.LeftBehind) {
                end(HostProcess.Restart.SETTING_DATA_ASIDE);
            } else if (isFrozen == (next.stage() instanceof SalvageRecord.Running)) {
                LOG.warn(
                        "An operator's salvage {} this node", isFrozen ? "has been cancelled, which thaws" : "freezes");
                end(HostProcess.Restart.KEEPING_DATA);
            } else {
                record = next;
                state = State.SETTLED;
                answer.run();
            }
        });
    }

    private boolean switchIfPlanned(long successor) {
        FoundingPlan plan = record.planFor(successor);
        if (plan == null) return false;
        LOG.warn("This node switches to the salvaged cluster '{}'", plan.name());
        state = State.SAVING;
        plan.save(self.storage, () -> end(HostProcess.Restart.KEEPING_DATA));
        return true;
    }

    /** Its log is left to come to rest first, since a write that the restart tore would put its end in doubt (S12). */
    private void end(HostProcess.Restart how) {
        state = State.ENDING;
        self.loops.holdOthers();
        self.loops.awaitAll(NodeLoop::end, () -> host.restart(how));
    }

    /** Answers a node of another cluster, and returns true, if this cluster has taken the place of that one. */
    boolean answerIfReplaced(long cluster, String name, Link from) {
        Succession succession = current().succession();
        if (holdsNode() || self.identity().isNone() || !succession.replaces(cluster, name)) return false;
        List<String> contacts = self.map().nodes().stream()
                .filter(node -> self.map().directoryGroup().isOn(node.id()))
                .map(NodeEntry::address)
                .toList();
        from.send(new MembershipMessage.Replaced(
                        succession, !self.map().ancestry().isFounding(), contacts)
                .frame());
        return true;
    }

    void replaced(MembershipMessage.Replaced news) {
        long cluster = self.map().cluster();
        Succession successor = news.successor();
        if (state != State.SETTLED || !successor.replaces(cluster, self.settings.cluster())) return;
        if (switchIfPlanned(successor.cluster())) return;
        // A cluster that has not opened may be a plan that too few nodes carried out, and that another is about to
        // replace. So the data stays. But whatever this node confirmed meanwhile would be lost.
        if (!news.isOpen()) {
            if (isFrozen || cluster == 0) return;
            LOG.warn("This node's cluster is being salvaged without it, as '{}'", successor.name());
            save(current().frozen(), () -> {});
            return;
        }
        LOG.warn(
                "This node's cluster has been salvaged without it, as '{}'. It sets its data aside, and joins that",
                successor.name());
        save(SalvageRecord.leftBehind(cluster, successor, news.contacts()), () -> {});
    }
}
