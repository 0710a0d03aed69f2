package io.driftwood.routing;

import io.driftwood.platform.Link;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.RelayMessage;
import io.driftwood.wire.message.RelayedMessage;
import io.driftwood.wire.message.UnreachableMessage;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** A node's passing on of others' frames. It uses only direct links, so a frame is relayed once at most. */
final class Relay {
    private final RouteTable routes;
    private final Envelopes envelopes;
    private final KeyCheck keys;
    private final RelayQueues queues;

    /** For each node, those who have sent to it through us since they were last told that we had lost it. */
    private final Map<Neighbor, Set<Neighbor>> senders = new LinkedHashMap<>();

    /** One for each connection at most. */
    private final Map<Party, Neighbor> programs = new HashMap<>();

    long frames;

    Relay(RouteTable routes, Envelopes envelopes, KeyCheck keys, RelayQueues queues) {
        this.routes = routes;
        this.envelopes = envelopes;
        this.keys = keys;
        this.queues = queues;
    }

    void forward(Neighbor sender, RelayMessage message) {
        Reader inner = message.inner();
        if (!inner.hasMore()) throw new MalformedException("there is nothing to relay");
        if (envelopes.self() == 0) return;
        if (sender.role() != Link.Role.NODE) admit(sender, message);
        // The coordinator counts programs by their tokens, and a shard counts tickets.
        byte type = inner.array()[inner.position()];
        boolean isCounted = type == MessageType.RENEW.code() || type == MessageType.WRITE.code();
        var onward = new RelayedMessage(
                message.from(), message.loop(), envelopes.self(), isCounted ? sender.token() : "", inner);
        frames++;
        if (message.to() < 0) {
            Neighbor program = programs.get(new Party(message.to(), message.loop()));
            if (program != null) envelopes.send(program, onward);
            return;
        }
        toNode(sender, message.to(), onward);
    }

    /** N7: or a program could speak as a node, or have another program's answers sent to itself. */
    private void admit(Neighbor sender, RelayMessage message) {
        int program = -message.from();
        if (program <= 0 || !keys.isValid(program, message.key()))
            throw new MalformedException("that is not the key of program " + program + " in this cluster");
        if (message.to() <= 0) throw new MalformedException("a program's frames are relayed only to nodes");
        if (message.inner().remaining() > MessageType.MAX_REQUEST_BYTES + 1024)
            throw new MalformedException("a frame is too long to relay");
        Party party = new Party(message.from(), message.loop());
        if (!sender.program.equals(party)) programs.remove(sender.program, sender);
        sender.program = party;
        programs.put(party, sender);
    }

    private void toNode(Neighbor sender, int node, RelayedMessage onward) {
        RoutedLink route = node == envelopes.self() ? null : routes.to(node);
        if (route != null)
            senders.computeIfAbsent(route.direct, to -> new LinkedHashSet<>()).add(sender);
        boolean hasGone = route != null && send(route.direct, onward);
        boolean isLost = route == null || routes.hasGivenUpOn(route.direct);
        if (hasGone && !isLost) return;
        var news = new UnreachableMessage(envelopes.self(), node);
        if (isLost) {
            envelopes.send(sender, news);
            return;
        }
        // N5: the link is only crowded. That is said as the node itself would say it, so that a detour is kept.
        Reader inner = Reader.of(news.frame(new Writer(), Refs.DIRECTORY).toArray());
        envelopes.send(sender, new RelayedMessage(node, onward.loop(), envelopes.self(), "", inner));
    }

    private boolean send(Neighbor node, RelayedMessage onward) {
        byte type = onward.inner().array()[onward.inner().position()];
        if (onward.from() < 0 || type == MessageType.PASSED_READ.code()) node.hurry();
        return queues.send(node, new Party(onward.from(), onward.loop()), onward, onward.inner());
    }

    /** N5: senders are told before they next send, so that a write to a dead node is still refused. */
    void lost(Neighbor destination) {
        Set<Neighbor> untold = routes.hasGivenUpOn(destination) ? senders.remove(destination) : null;
        if (untold == null) return;
        var news = new UnreachableMessage(envelopes.self(), destination.node);
        for (Neighbor sender : untold) if (sender != destination) envelopes.send(sender, news);
    }

    void disconnected(Neighbor neighbor) {
        for (Set<Neighbor> each : senders.values()) each.remove(neighbor);
        programs.remove(neighbor.program, neighbor);
    }
}
