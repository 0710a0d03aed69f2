package io.driftwood.routing;

import io.driftwood.platform.ForwardingLink;
import io.driftwood.platform.Link;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Writer;
import java.util.function.BiPredicate;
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

    /** From when a relay gave up on the node, until a later ping has come back through one. */
    boolean isInDoubt;

    long doubtedNs;
    long probedNs;
    /** When a ping through a relay last showed the direct link to be cut, and not just slow. */
    long foundCutNs;
    /** When the direct link was last pinged only to see that it is up. */
    long checkedNs;

    int probes;

    /** N9: the first hop of its deferred frames, or null if that is to be chosen afresh. */
    @Nullable
    Neighbor entry;

    long shunsRelayUntilNs;

    private final Envelopes envelopes;
    private final BiPredicate<RoutedLink, Writer> deferrals;
    private @Nullable Neighbor relay;

    /** @param deferrals takes a frame that can wait, or returns false */
    RoutedLink(
            String address,
            Neighbor direct,
            Envelopes envelopes,
            BiPredicate<RoutedLink, Writer> deferrals,
            long nowNs) {
        this.deferrals = deferrals;
        this.address = address;
        this.direct = direct;
        this.envelopes = envelopes;
        usedNs = nowNs;
        answeredNs = nowNs;
        doubtedNs = nowNs - 1;
        probedNs = nowNs;
        foundCutNs = nowNs;
        checkedNs = nowNs;
        shunsRelayUntilNs = nowNs;
    }

    int node() {
        return direct.node;
    }

    @Nullable
    Neighbor relay() {
        return relay;
    }

    void doubt(long nowNs) {
        isInDoubt = true;
        doubtedNs = nowNs;
    }

    void goThrough(@Nullable Neighbor next) {
        if (relay != null) relay.routesThrough--;
        if (next != null) next.routesThrough++;
        relay = next;
    }

    @Override
    public boolean send(Writer frame) {
        if (relay != null) return send(frame.array(), 0, frame.length());
        count(frame.array()[0], frame.length());
        return direct.send(frame);
    }

    @Override
    public boolean send(byte[] frame, int offset, int length) {
        count(frame[offset], length);
        if (relay == null) return direct.send(frame, offset, length);
        return envelopes.sendThrough(relay, node(), envelopes.loop(), frame, offset, length);
    }

    @Override
    public boolean defer(Writer frame) {
        if (!deferrals.test(this, frame)) return send(frame);
        frames++;
        return true;
    }

    private void count(byte type, int length) {
        if (type == MessageType.PASSED_READ.code()) (relay == null ? direct : relay).hurry();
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
