package io.driftwood.routing;

import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.Network;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.message.ConvoyReplyMessage;
import io.driftwood.wire.message.RelayedMessage;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A program's router. Whichever way a frame comes from a node, it is from the link that leads to that node. */
public final class ProgramRouter extends Router {
    private final FrameHandler handler;

    /** @param rerouted N5: what is unanswered on this link may be lost or overtaken, and is best sent again */
    public ProgramRouter(Loop loop, Network network, FrameHandler handler, Consumer<Link> rerouted) {
        super(loop, network, rerouted);
        this.handler = handler;
    }

    /** Until it has joined, a program's frames all go direct. */
    public void identify(int program, long key, int loop) {
        envelopes.identify(-program, key, loop);
    }

    /** Takes any frame, and hands on those that are not its own. */
    public void receive(Link from, Reader frame) {
        MessageType type = MessageType.read(frame);
        int group = frame.u16();
        if (takes(type)) receiveFromNode(type, from, frame);
        else receiveDirect(type, group, from, frame);
    }

    private void receiveDirect(MessageType type, int group, Link from, Reader body) {
        RoutedLink route = routes.find(from);
        // Only an answer shows that the link works both ways.
        boolean isAnswer = type == MessageType.REPLY || type == MessageType.PROVISIONAL_REPLY;
        if (isAnswer && route != null && route.direct.isSilent()) route.answeredNs = loop.nanoTime();
        handle(type, group, Objects.requireNonNullElse(route, from), body);
    }

    @Override
    void deliver(MessageType type, int group, Link relay, RelayedMessage message) {
        Link from = routes.to(message.from());
        if (from != null) handle(type, group, from, message.inner());
    }

    private void handle(MessageType type, int group, Link from, Reader body) {
        if (from instanceof RoutedLink route) route.bytes += body.remaining();
        if (type == MessageType.CONVOY_REPLY) unload(ConvoyReplyMessage.read(body));
        else handler.handle(type, group, from, body);
    }

    /** I5. The first shard's reply is handed on last, so that each request that it leads to finds its answer waiting. */
    private void unload(ConvoyReplyMessage convoy) {
        Link first = routes.to(convoy.firstNode());
        if (first == null) return;
        for (byte[] reply : convoy.passedReplies()) unload(first, Reader.of(reply));
        unload(first, Reader.of(convoy.firstReply()));
    }

    private void unload(Link from, Reader frame) {
        handler.handle(MessageType.read(frame), frame.u16(), from, frame);
    }

    /** Returns the link that the protocols have lost with it, if any. */
    public @Nullable Link disconnected(Link link) {
        Neighbor neighbor = neighbors.disconnected(link);
        if (neighbor != null) lost(neighbor);
        RoutedLink route = routes.find(link);
        return route != null && route.relay() == null ? route : null;
    }
}
