package io.driftwood.node;

import io.driftwood.directory.DirectorySettings;
import io.driftwood.node.MembershipMessage.LinkProbe;
import io.driftwood.platform.Link;
import io.driftwood.routing.Detour;
import io.driftwood.wire.ClusterMap.NodeEntry;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tries the direct link to each node that shares a group with this one. Two followers send each other nothing else, and
 * they need that link as soon as their leader stops, since replication takes a detour only through a member that has restarted (R12).
 */
final class PartnerLinks {
    private static final int HEARTBEATS_PER_PROBE = 2;

    /** It counts probes and not time, so a pause of this node condemns no link. */
    private static final int MAX_UNANSWERED = 3;

    private final NodeContext self;
    private final TreeMap<Integer, Integer> unanswered = new TreeMap<>();
    private final TreeSet<Integer> proven = new TreeSet<>();
    private final TreeSet<Integer> retried = new TreeSet<>();
    private long dueNs;
    private int probesOutOfTouch;

    PartnerLinks(NodeContext self) {
        this.self = self;
        dueNs = self.loop.nanoTime();
    }

    void tick(long nowNs, boolean isInTouch) {
        if (nowNs - dueNs < 0 || self.id() == 0) return;
        dueNs = nowNs + HEARTBEATS_PER_PROBE * self.settings.directory().heartbeatNs();
        TreeSet<Integer> partners = new TreeSet<>();
        self.map()
                .groups()
                .filter(group -> group.isOn(self.id()))
                .flatMapToInt(group -> IntStream.of(group.nodes()))
                .forEach(partners::add);
        self.loops
                .views()
                .flatMap(view -> view.members().stream())
                .forEach(member -> partners.addAll(member.members()));
        partners.remove(self.id());
        unanswered.keySet().retainAll(partners);
        proven.retainAll(partners);
        retried.clear();
        for (int partner : partners) if (probe(partner)) unanswered.merge(partner, 1, Integer::sum);
        // A change of coordinator is no reason for a leader to drop a member that may only be behind a cut link.
        probesOutOfTouch = isInTouch ? 0 : probesOutOfTouch + 1;
        boolean hasCoordinator = probesOutOfTouch <= MAX_UNANSWERED;
        List<Integer> silent = partners.stream().filter(this::isSilent).toList();
        self.loops.tellMembersNews("silent links", members -> members.silentLinks(silent));
        List<Integer> outwaited = partners.stream().filter(this::isOutwaited).toList();
        self.loops.tellMembersNews("outwaited", members -> members.outwaited(outwaited, hasCoordinator));
    }

    private boolean isOutwaited(int partner) {
        DirectorySettings settings = self.settings.directory();
        long probeNs = HEARTBEATS_PER_PROBE * settings.heartbeatNs();
        return isSilent(partner) && (unanswered.getOrDefault(partner, 0) - 1) * probeNs >= settings.graceNs();
    }

    private boolean probe(int partner) {
        NodeEntry node = self.map().node(partner);
        if (node != null) self.network.link(node.address()).send(new LinkProbe(self.id(), false).frame());
        return node != null;
    }

    void heard(Link from, LinkProbe probe) {
        if (probe.isAnswer()) {
            unanswered.remove(probe.node());
            proven.add(probe.node());
            return;
        }
        from.send(new LinkProbe(self.id(), true).frame());
        // A partner that is back is tried at once, so that its link is out of doubt by the time that it is ready.
        if (isSilent(probe.node()) && retried.add(probe.node())) probe(probe.node());
    }

    private boolean isSilent(int partner) {
        return unanswered.getOrDefault(partner, 0) > MAX_UNANSWERED;
    }

    /** The partners that do not answer, or never have, whether they are down or the link is. */
    Stream<Detour> silent() {
        return unanswered.keySet().stream()
                .filter(partner -> isSilent(partner) || !proven.contains(partner))
                .map(partner -> new Detour(partner, isSilent(partner) ? Detour.NO_RELAY : Detour.UNPROVEN));
    }
}
