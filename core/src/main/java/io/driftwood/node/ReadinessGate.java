package io.driftwood.node;

import io.driftwood.directory.coordinator.Coordinator;
import io.driftwood.directory.status.StatusFormat;
import io.driftwood.node.MembershipMessage.VotersReply;
import io.driftwood.node.MembershipMessage.VotersRequest;
import io.driftwood.platform.Link;
import io.driftwood.wire.Refs;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node that has started from being called ready until the cluster could do without the next one.
 *
 * <p>That its own members have caught up is not enough. If it was away for the grace period, its groups are being copied to
 * other nodes, and are a voter short until that ends. With a new disk it can't even know which groups those were. So it
 * asks the coordinator about all of them.
 *
 * <p>The gate opens once. If it shut whenever some other node was down, one failure would make every node unready, and a
 * supervisor would take them all out of service.
 */
final class ReadinessGate {
    private static final int ASKS_PER_HEARTBEAT = 5;

    private final NodeContext self;
    private @Nullable String obstacle = "This node has yet to hear that every group has three voters.";
    private long nextAskNs;

    ReadinessGate(NodeContext self) {
        this.self = self;
        nextAskNs = self.loop.nanoTime();
    }

    /** Null once it is open. */
    @Nullable
    String obstacle() {
        return obstacle;
    }

    /** Call it only while this node's own members are up to date, or the answer could be overtaken by their replacement. */
    void ask(@Nullable Coordinator local) {
        long nowNs = self.loop.nanoTime();
        if (nowNs - nextAskNs < 0) return;
        nextAskNs =
                nowNs + self.settings.directory().intervalNs(self.map().nodes().size()) / ASKS_PER_HEARTBEAT;
        var request = new VotersRequest(self.id(), self.incarnation);
        Link link = self.routes.toNode(self.routes.leader(Refs.DIRECTORY));
        if (local != null) heard(answer(local, request));
        else if (link != null) link.send(request.frame());
    }

    /** Null if the coordinator's latest report of that node is from an earlier process, and so shows members that are gone. */
    static @Nullable VotersReply answer(Coordinator coordinator, VotersRequest request) {
        int[] groups = coordinator.groupsShortOfVoters(request.node(), request.incarnation());
        return groups == null ? null : new VotersReply(request.incarnation(), groups);
    }

    void heard(@Nullable VotersReply reply) {
        if (reply == null || reply.incarnation() != self.incarnation || obstacle == null) return;
        obstacle = reply.shortGroups().length == 0
                ? null
                : "It is not safe to stop another node, since a voter is missing from "
                        + Arrays.stream(reply.shortGroups())
                                .mapToObj(StatusFormat::group)
                                .collect(Collectors.joining(", "))
                        + ". See `driftwood status`.";
    }
}
