package io.driftwood.node;

import io.driftwood.directory.NodeReport;
import io.driftwood.node.MembershipMessage.MapUpdate;
import io.driftwood.node.MembershipMessage.ReportReply;
import io.driftwood.node.MembershipMessage.ReportRequest;
import io.driftwood.platform.Link;
import io.driftwood.raft.MemberStatus;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * F5: holds back a node whose directory was put back from a copy, until it finds the cluster running without it. Then it is
 * an old disk, and its logs are marked so until each is caught up. If the others are copies too, somebody is restoring
 * a backup by hand, and the cluster would go on under its old identity, among nodes, disks and programs from later.
 * A node that is held back answers no other, so then all wait.
 */
final class CopyGate {
    static final String WHY = "This node's directory was put back from a copy, so it waits to hear from most of the"
            + " directory's other members. To restore the whole cluster, stop it and use `driftwood restore`. If this is"
            + " the node's latest data, which has only been moved, remove the file `copied` from it and restart the node.";

    private static final Logger LOG = LoggerFactory.getLogger(CopyGate.class);
    private static final long WARN_AFTER_NS = 5_000_000_000L;

    private final NodeContext self;
    private final Runnable opened;
    private final Set<String> heard = new HashSet<>();

    /** The latest that it has heard of. It is not saved, so that the directory can still be restored from. */
    private ClusterMap map;

    private @Nullable Link caller;
    private long nextAskNs;
    private long nextWarningNs;
    private boolean hasWarned;

    CopyGate(NodeContext self, Runnable opened) {
        this.self = self;
        this.opened = opened;
        map = self.map();
        nextAskNs = self.loop.nanoTime();
        nextWarningNs = nextAskNs + WARN_AFTER_NS;
    }

    void tick() {
        long now = self.loop.nanoTime();
        if (now - nextWarningNs >= 0) {
            nextWarningNs = now + 12 * WARN_AFTER_NS;
            hasWarned = true;
            LOG.warn("{}", WHY);
        }
        if (now - nextAskNs < 0) return;
        nextAskNs = now + self.settings.directory().intervalNs(map.nodes().size());
        partners().forEach(this::ask);
        if (caller != null) caller.send(new ReportRequest(map.version()).frame());
        caller = null;
        // The directory may have moved since the copy was made.
        self.settings.seeds().forEach(this::ask);
        ask(map.nodes().get(self.loop.random().nextInt(map.nodes().size())).address());
    }

    /** It has waited for longer than a running cluster takes to answer. */
    boolean needsOperator() {
        return hasWarned;
    }

    private void ask(String address) {
        if (!address.equals(self.settings.address()))
            self.network.link(address).send(new ReportRequest(map.version()).frame());
    }

    /** The directory's members, but for this node. */
    private List<String> partners() {
        return map.nodes().stream()
                .filter(node -> Arrays.stream(map.directory()).anyMatch(id -> id == node.id()))
                .map(NodeEntry::address)
                .filter(address -> !address.equals(self.settings.address()))
                .toList();
    }

    /** Takes a frame from a node of this cluster. */
    void receive(MessageType type, Link from, Reader body) {
        // Every node that its own map lists may be gone. Then only those that call it can give it a newer one.
        if (type == MessageType.REPLICATION) caller = from;
        if (type != MessageType.MEMBERSHIP) return;
        MembershipMessage message = MembershipMessage.read(body);
        if (message instanceof MapUpdate(var identity) && identity.map().version() > map.version())
            map = identity.map();
        if (!(message instanceof ReportReply(var report))) return;
        heard.add(report.node().address());
        List<String> partners = partners();
        int needed = Math.min(partners.size(), map.directory().length / 2 + 1);
        if (partners.stream().filter(heard::contains).count() >= needed || showsAllVotersHeard(report)) opened.run();
    }

    /**
     * Members that the directory has dropped (R9) need not answer. Only a voter's word on that counts: it has kept running
     * since a leader added it (R4), and so is not itself on a copy that has just been put back.
     */
    private boolean showsAllVotersHeard(NodeReport report) {
        return report.members().stream()
                .map(NodeReport.MemberReport::status)
                .filter(member -> member.group() == Refs.DIRECTORY)
                .filter(member ->
                        member.role() == MemberStatus.Role.FOLLOWER || member.role() == MemberStatus.Role.LEADER)
                .anyMatch(member -> member.voters().stream().allMatch(this::isSelfOrHeard));
    }

    private boolean isSelfOrHeard(int id) {
        NodeEntry node = map.node(id);
        return id == self.id() || (node != null && heard.contains(node.address()));
    }
}
