package io.driftwood.node;

import io.driftwood.platform.ForwardingLink;
import io.driftwood.platform.Link;
import io.driftwood.platform.Network;
import io.driftwood.routing.Router;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * N8. The links by which one of a node's other loops replicates. Each is a connection of the loop's own while that is wanted and open, and
 * otherwise goes through the main loop, which knows more ways to find a node.
 */
final class MemberLinks {
    private final Network platform;
    private final ClusterIdFilter own;
    private final Network shared;
    private final Map<String, MemberLink> byAddress = new TreeMap<>();
    private boolean usesOwn;

    MemberLinks(Network own, Network shared) {
        platform = own;
        this.own = new ClusterIdFilter(own);
        this.shared = shared;
    }

    void update(ClusterMap map) {
        usesOwn = Router.spreadsOverLoops(map);
        own.setCluster(map.cluster());
        own.spreadOverLoops(usesOwn);
    }

    Link to(String address) {
        MemberLink link = byAddress.get(address);
        return link != null ? link : byAddress.computeIfAbsent(address, MemberLink::new);
    }

    /** Null unless this loop has dialled it. */
    @Nullable
    String addressOf(Link link) {
        for (String address : byAddress.keySet()) if (platform.link(address) == link) return address;
        return null;
    }

    /** Takes a link of either kind that has lost its connection, and tells of any that was going by it. */
    void disconnected(Link link, Consumer<Link> lost) {
        Link known = own.disconnected(link);
        for (MemberLink member : List.copyOf(byAddress.values())) if (member.lastUsed == known) lost.accept(member);
    }

    private final class MemberLink implements ForwardingLink {
        private final Link direct;
        private final Link throughMain;
        Link lastUsed;

        MemberLink(String address) {
            direct = own.link(address);
            throughMain = shared.link(address);
            lastUsed = throughMain;
        }

        private Link choose() {
            lastUsed = usesOwn && direct.isConnected() ? direct : throughMain;
            return lastUsed;
        }

        @Override
        public boolean send(Writer frame) {
            return choose().send(frame);
        }

        @Override
        public boolean send(byte[] frame, int offset, int length) {
            return choose().send(frame, offset, length);
        }

        @Override
        public Link next() {
            return lastUsed;
        }
    }
}
