package io.driftwood.routing;

import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.platform.Network;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeferredMessage;
import io.driftwood.wire.message.PingMessage;
import io.driftwood.wire.message.PongMessage;
import io.driftwood.wire.message.RelayMessage;
import io.driftwood.wire.message.RelayedMessage;
import io.driftwood.wire.message.UnreachableMessage;
import java.util.List;
import java.util.TreeMap;

/** A node's router. It also answers pings, relays for others, and answers a frame by the way that it came. */
public final class NodeRouter extends Router {
    /** A party on a detour says so twice a second. */
    private static final long DETOUR_SHOWN_NS = 1_500_000_000L;

    private static final int MAX_DETOURS_SHOWN = 16;

    private final FrameHandler handler;
    private final RelayQueues queues;
    private final Relay relay;
    private final Deferrals deferrals;
    private final ReturnLinks returnLinks;
    private final TreeMap<Integer, Sighting> detours = new TreeMap<>();

    private record Sighting(Detour detour, long atNs) {}

    /** A node's protocols all repeat themselves on timers, so they are not told of a change of route. */
    public NodeRouter(Loop loop, Network network, MemoryBudget memory, KeyCheck keys, FrameHandler handler) {
        super(loop, network, link -> {});
        this.handler = handler;
        queues = new RelayQueues(loop, envelopes, memory);
        relay = new Relay(routes, envelopes, keys, queues);
        returnLinks = new ReturnLinks(envelopes, queues);
        deferrals = new Deferrals(loop, routes, neighbors, envelopes);
        routes.deferBy(deferrals::take);
    }

    public void identify(int node) {
        envelopes.identify(node, 0, 0);
    }

    /** The link on which to answer what came on one of the platform's, within the budget. */
    public Link answering(Link link) {
        return neighbors.of(link);
    }

    /** Takes a frame of its own. The caller has checked that the sender may send that type. */
    public void receive(MessageType type, Link from, Reader body) {
        switch (type) {
            case PING -> neighbors.of(from).pinged(PingMessage.read(body), loop.nanoTime());
            case RELAY -> {
                RelayMessage message = RelayMessage.read(body);
                relay.forward(neighborOf(from, message.from()), message);
            }
            case DEFERRED -> receiveDeferred(from, DeferredMessage.read(body));
            default -> receiveFromNode(type, from, body);
        }
    }

    /** @param party who a frame says is at the link's far end. A program is not believed */
    private Neighbor neighborOf(Link link, int party) {
        Neighbor neighbor = neighbors.of(link);
        boolean isKnown = neighbor.twin != null && neighbor.twin.node == party;
        if (isKnown || link.role() != Link.Role.NODE) return neighbor;
        RoutedLink route = routes.to(party);
        neighbor.twin = route == null ? null : route.direct;
        return neighbor;
    }

    /** The answer goes by our own route to the sender, where it can share packets with our other frames. */
    private void receiveDeferred(Link through, DeferredMessage message) {
        if (envelopes.self() == 0) return;
        if (message.to() != envelopes.self()) {
            deferrals.forward(neighbors.of(through), message);
            return;
        }
        Link sender = routes.to(message.from());
        Reader inner = message.inner();
        MessageType type = MessageType.read(inner);
        if (type.sender() != MessageType.Sender.NODE || takes(type) || type == MessageType.REPLICATION)
            throw new MalformedException(type + " is not deferred");
        if (sender != null) handler.handle(type, inner.u16(), sender, inner);
    }

    @Override
    void unreachable(UnreachableMessage news) {
        super.unreachable(news);
        deferrals.unreachable(news);
    }

    @Override
    void deliver(MessageType type, int group, Link through, RelayedMessage message) {
        Neighbor back = neighborOf(through, message.relay()).wayBack();
        if (type == MessageType.PING) {
            answer(PingMessage.read(message.inner()), back, message);
            return;
        }
        // N7: the relay vouches for who sent it, and not for what it says. A program shows its token when it joins.
        boolean isForged = type.sender() == MessageType.Sender.NODE && message.from() <= 0;
        if (isForged || takes(type) || type == MessageType.JOIN || type == MessageType.REPLICATION)
            throw new MalformedException(type + " is not relayed");
        handler.handle(type, group, returnLinks.answering(message, back), message.inner());
    }

    private void answer(PingMessage ping, Neighbor back, RelayedMessage message) {
        Reader pong = Reader.of(new PongMessage(ping.link(), ping.sentNs(), 0)
                .frame(new Writer(), Refs.DIRECTORY)
                .toArray());
        var envelope = new RelayMessage(envelopes.self(), message.from(), message.loop(), 0, pong);
        queues.send(back, new Party(message.from(), message.loop()), envelope, pong);
        // A node has a link to its own address too, and after a stall may try a relay for it. That is no cut.
        if (!ping.isDetour() || message.from() == envelopes.self()) return;
        detours.put(message.from(), new Sighting(new Detour(message.from(), message.relay()), loop.nanoTime()));
        // Programs come first, and so give way to nodes: any program can claim a detour.
        if (detours.size() > MAX_DETOURS_SHOWN) detours.pollFirstEntry();
    }

    /** Who reaches this node only through another. */
    public List<Detour> detours() {
        long nowNs = loop.nanoTime();
        detours.values().removeIf(sighting -> nowNs - sighting.atNs > DETOUR_SHOWN_NS);
        return detours.values().stream().map(Sighting::detour).toList();
    }

    /** How many frames it has been asked to pass on. */
    public long framesRelayed() {
        return relay.frames;
    }

    public void disconnected(Link link) {
        Neighbor neighbor = neighbors.disconnected(link);
        if (neighbor == null) return;
        relay.disconnected(neighbor);
        lost(neighbor);
    }

    @Override
    void lost(Neighbor neighbor) {
        super.lost(neighbor);
        relay.lost(neighbor);
    }
}
