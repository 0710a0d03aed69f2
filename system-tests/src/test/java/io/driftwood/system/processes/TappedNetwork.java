package io.driftwood.system.processes;

import io.driftwood.platform.Actor;
import io.driftwood.platform.ForwardingLink;
import io.driftwood.platform.Grouping;
import io.driftwood.platform.Link;
import io.driftwood.platform.Network;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import java.util.IdentityHashMap;

/** A program's real network, of which a test sees each frame that leaves, and may lose it. */
final class TappedNetwork implements Network {
    private final Network real;
    private final Grouping grouping;
    private final Tap tap;
    private final IdentityHashMap<Link, Link> tapped = new IdentityHashMap<>();

    interface Tap {
        boolean passes(String address, MessageType type, int length);
    }

    TappedNetwork(Network real, Grouping grouping, Tap tap) {
        this.real = real;
        this.grouping = grouping;
        this.tap = tap;
    }

    @Override
    public Grouping grouping() {
        return grouping;
    }

    @Override
    public Link link(String address) {
        return tapped.computeIfAbsent(real.link(address), link -> new ForwardingLink() {
            @Override
            public boolean send(byte[] frame, int offset, int length) {
                return !tap.passes(address, MessageType.of(frame[offset]), length) || link.send(frame, offset, length);
            }

            @Override
            public Link next() {
                return link;
            }
        });
    }

    /** The actor, hearing from the links that it was given. */
    Actor around(Actor actor) {
        return new Actor() {
            @Override
            public void receive(Link from, Reader frame) {
                actor.receive(tapped.getOrDefault(from, from), frame);
            }

            @Override
            public void disconnected(Link link) {
                actor.disconnected(tapped.getOrDefault(link, link));
            }

            @Override
            public boolean endTurn() {
                return actor.endTurn();
            }
        };
    }
}
