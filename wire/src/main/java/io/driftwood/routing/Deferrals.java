package io.driftwood.routing;

import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.PacketPrice;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeferredMessage;
import io.driftwood.wire.message.UnreachableMessage;

/**
 * N9: the way of the frames that nobody waits for, where packets are dear or scarce.
 *
 * <ol>
 *   <li>The sender puts one on its link to the node at which it enters the destination's relay group.
 *   <li>It waits there until the link carries something else, or for {@link Neighbors#DEFERRAL_NS}.
 *   <li>That node puts it on its own link to the destination, where it waits likewise.
 * </ol>
 *
 * <p>A node then uses twice the square root of the links that it would use going direct, so even a short wait fills packets. Nothing
 * is tried out beforehand, as a route is. Whoever misses an answer sends its frame again, and does not defer that.
 */
final class Deferrals {

    private static final int MAX_QUEUED_BYTES = 512 << 10;

    /** For so long after a relay has said that it can't reach a node, frames for that node go direct. */
    private static final long SHUN_NS = 5_000_000_000L;

    private final Loop loop;
    private final RouteTable routes;
    private final Neighbors neighbors;
    private final Envelopes envelopes;
    private final Reader inner = new Reader();

    Deferrals(Loop loop, RouteTable routes, Neighbors neighbors, Envelopes envelopes) {
        this.loop = loop;
        this.routes = routes;
        this.neighbors = neighbors;
        this.envelopes = envelopes;
    }

    /** Returns false if the frame is to be sent in the usual way after all. */
    boolean take(RoutedLink route, Writer frame) {
        int self = envelopes.self();
        if (routes.packetPrice() == PacketPrice.CHEAP || frame.length() > Link.MAX_DEFERRED_BYTES) return false;
        if (self == 0 || route.node() == 0 || route.node() == self || route.direct.isSilent()) return false;
        Neighbor entry = routes.entryOf(route);
        if (entry.isSilent() || loop.nanoTime() - route.shunsRelayUntilNs < 0) return false;
        neighbors.defer(
                entry, new DeferredMessage(self, route.node(), false, inner.wrap(frame.array(), 0, frame.length())));
        return true;
    }

    /** The second hop. */
    void forward(Neighbor sender, DeferredMessage message) {
        // Maps may disagree about which node has an address, and the frame must not then go round for ever.
        if (message.isRelayed()) return;
        RoutedLink route = routes.to(message.to());
        boolean hasRoom = route != null && route.direct.queuedBytes() < MAX_QUEUED_BYTES;
        if (route != null && hasRoom)
            neighbors.defer(route.direct, new DeferredMessage(message.from(), message.to(), true, message.inner()));
        // N10: the news has the sender leave its relay, so a node that has only stalled would hear from everybody.
        if (route == null || !hasRoom || routes.hasGivenUpOn(route.direct))
            envelopes.send(sender, new UnreachableMessage(envelopes.self(), message.to()));
    }

    void unreachable(UnreachableMessage news) {
        RoutedLink route = routes.to(news.node());
        if (route != null) route.shunsRelayUntilNs = loop.nanoTime() + SHUN_NS;
    }
}
