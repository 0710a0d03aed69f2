package io.driftwood.routing;

import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.Network;
import io.driftwood.platform.PacketPrice;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.message.PongMessage;
import io.driftwood.wire.message.RelayedMessage;
import io.driftwood.wire.message.UnreachableMessage;
import java.util.List;
import java.util.function.Consumer;

/**
 * What programs and nodes have in common: a {@link Network} whose links choose their own routes. Its owner gives it the
 * frames that it {@link #takes}, tells it of broken links, and calls {@link #flush} at the end of each turn.
 */
public abstract class Router implements Network {
    private static final long PERIOD_NS = 250_000_000;
    private static final long TICK_NS = 50_000_000;
    private static final long RELAYED_TICK_NS = 5_000_000;
    private static final long FAR_ROUND_TRIP_NS = 1_500_000;

    final Loop loop;
    final Neighbors neighbors;
    final Envelopes envelopes = new Envelopes();
    final RouteTable routes;

    private final Network network;
    private long reviewedNs;
    private boolean isTicking;
    private long tickDueNs;

    Router(Loop loop, Network network, Consumer<Link> rerouted) {
        this.loop = loop;
        this.network = network;
        neighbors = new Neighbors(loop);
        routes = new RouteTable(loop, network, neighbors, envelopes, rerouted);
        reviewedNs = loop.nanoTime();
    }

    /** Whether frames of this type are the router's own. */
    public static boolean takes(MessageType type) {
        return switch (type) {
            case PING, PONG, RELAY, RELAYED, UNREACHABLE, DEFERRED -> true;
            default -> false;
        };
    }

    @Override
    public final Link link(String address) {
        return routes.to(address);
    }

    @Override
    public final void expect(String address) {
        network.expect(address);
    }

    @Override
    public final List<String> resolved(String address) {
        return network.resolved(address);
    }

    @Override
    public final PacketPrice packetPrice() {
        return routes.packetPrice();
    }

    /** How far apart a node's turns had better be. On a far network that adds little to a hop, even if it is not congested. */
    public final long turnSpacingNs() {
        PacketPrice price = packetPrice();
        boolean isFar =
                price == PacketPrice.DEAR && !neighbors.budget.isLifted && linkRoundTripNs() >= FAR_ROUND_TRIP_NS;
        return (isFar ? PacketPrice.SCARCE : price).turnSpacingNs();
    }

    public final RoutingMeter meter() {
        return neighbors.meter;
    }

    /** The median of the latest round trips on its far links, with no relay and no wait in line, or 0 if it has timed none lately. */
    public final long linkRoundTripNs() {
        return neighbors.budget.isFresh(loop.nanoTime()) ? neighbors.budget.roundTripNs() : 0;
    }

    public final void update(ClusterMap map) {
        routes.update(map.nodes());
    }

    /** Gives a turn to as many links as the budget allows. The rest have theirs in a later turn of the loop. */
    public final void flush() {
        long nowNs = loop.nanoTime();
        if (nowNs - reviewedNs >= PERIOD_NS) {
            routes.review(nowNs - reviewedNs, nowNs);
            reviewedNs = nowNs;
        }
        neighbors.flush(nowNs);
        if (isTicking || neighbors.watched().isEmpty()) return;
        isTicking = true;
        long delayNs = meter().relayedRoutes() > 0 ? RELAYED_TICK_NS : TICK_NS;
        tickDueNs = nowNs + delayNs;
        loop.schedule(delayNs, this::tick);
    }

    private void tick() {
        isTicking = false;
        long nowNs = loop.nanoTime();
        // N4: after a stall of our own, pongs may lie unread. To count that time would have us leave every relay at
        // once.
        long lateNs = Math.max(0, nowNs - tickDueNs);
        neighbors.tick(this::lost, nowNs - lateNs);
        routes.tick(this::lost, nowNs);
    }

    /** It has fallen silent, or lost its connection. */
    void lost(Neighbor neighbor) {
        routes.bypass(neighbor, loop.nanoTime());
    }

    /** The frames that only a node sends. */
    final void receiveFromNode(MessageType type, Link from, Reader body) {
        switch (type) {
            case PONG -> neighbors.ponged(PongMessage.read(body), loop.nanoTime());
            case UNREACHABLE -> unreachable(UnreachableMessage.read(body));
            case RELAYED -> unwrap(from, RelayedMessage.read(body));
            default -> throw new MalformedException("a program does not take " + type);
        }
    }

    void unreachable(UnreachableMessage news) {
        routes.unreachable(news, loop.nanoTime());
    }

    private void unwrap(Link relay, RelayedMessage message) {
        Reader inner = message.inner();
        try {
            MessageType type = MessageType.read(inner);
            int group = inner.u16();
            if (type == MessageType.PONG)
                routes.ponged(message.from(), message.relay(), PongMessage.read(inner), loop.nanoTime());
            else if (type == MessageType.UNREACHABLE) routes.crowded(message.from(), message.relay(), loop.nanoTime());
            else deliver(type, group, relay, message);
        } catch (MalformedException e) {
            // N7: the sender's fault must not close the relay's link, which others share. The frame is dropped.
        }
    }

    /** The message's inner frame is at its body. */
    abstract void deliver(MessageType type, int group, Link relay, RelayedMessage message);
}
