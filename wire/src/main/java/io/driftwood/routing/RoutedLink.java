package io.driftwood.routing;

import io.driftwood.platform.ForwardingLink;
import io.driftwood.platform.Link;
import io.driftwood.wire.Writer;
import org.jspecify.annotations.Nullable;

/** The link to a node, as the protocols see it. It stays the same object while {@link RouteTable} changes its route. */
final class RoutedLink implements ForwardingLink {
    final String address;
    final Neighbor direct;

    // In this period.
    int frames;
    long bytes;

    /** The relay that its group should be entered at, or null if it should go direct. */
    @Nullable
    Neighbor wanted;

    long usedNs;
    /** When the node last answered a program's request over the direct link, while that was silent. */
    long answeredNs;

    long doubtedNs;
    long probedNs;
    /** When the direct link was last pinged only to see that it is up. */
    long checkedNs;

    int probes;

    private final Envelopes envelopes;
    private @Nullable Neighbor relay;

    RoutedLink(String address, Neighbor direct, Envelopes envelopes, long nowNs) {
        this.address = address;
        this.direct = direct;
        this.envelopes = envelopes;
        usedNs = nowNs;
        answeredNs = nowNs;
        doubtedNs = nowNs - 1;
        probedNs = nowNs;
        checkedNs = nowNs;
    }

    int node() {
        return direct.node;
    }

    @Nullable
    Neighbor relay() {
        return relay;
    }

    void goThrough(@Nullable Neighbor next) {
        if (relay != null) relay.routesThrough--;
        if (next != null) next.routesThrough++;
        relay = next;
    }

    @Override
    public boolean send(Writer frame) {
        if (relay != null) return send(frame.array(), 0, frame.length());
        count(frame.length());
        return direct.send(frame);
    }

    @Override
    public boolean send(byte[] frame, int offset, int length) {
        count(length);
        if (relay == null) return direct.send(frame, offset, length);
        return envelopes.sendThrough(relay, node(), envelopes.loop(), frame, offset, length);
    }

    private void count(int length) {
        frames++;
        bytes += length;
    }

    /** N5: a relay is kept only while it reaches the node, so a write to a dead one can still be refused (R6). */
    @Override
    public Link next() {
        return relay == null ? direct : relay;
    }

    @Override
    public String toString() {
        return relay == null ? direct.toString() : direct + " through " + relay;
    }
}
