package io.driftwood.node;

import io.driftwood.platform.ForwardingLink;
import io.driftwood.platform.Grouping;
import io.driftwood.platform.Link;
import io.driftwood.platform.Network;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Reader;
import io.driftwood.wire.VersionRange;
import io.driftwood.wire.Writer;
import java.util.IdentityHashMap;

/**
 * Ends every frame between nodes with the sender's cluster id, or 0 if it has none yet. Addresses get reused: without
 * this, a node left over from another cluster could append to our logs, or start cycles on our shards.
 */
final class ClusterIdFilter implements Network {
    private static final int BYTES = Long.BYTES;
    private static final int MAX_IDLE_BYTES = 512 << 10;

    private final Network network;
    private final Writer copy = new Writer();
    private final IdentityHashMap<Link, TaggedLink> incoming = new IdentityHashMap<>();
    private final IdentityHashMap<Link, TaggedLink> outgoing = new IdentityHashMap<>();
    private long cluster;

    ClusterIdFilter(Network network) {
        this.network = network;
    }

    void setCluster(long id) {
        cluster = id;
    }

    @Override
    public Link link(String address) {
        Link link = network.link(address);
        TaggedLink tagged = outgoing.get(link);
        return tagged != null ? tagged : outgoing.computeIfAbsent(link, TaggedLink::new);
    }

    @Override
    public void expect(String address) {
        network.expect(address);
    }

    @Override
    public VersionRange versions() {
        return network.versions();
    }

    @Override
    public void offer(VersionRange versions, String name, long id) {
        network.offer(versions, name, id);
    }

    @Override
    public Grouping grouping() {
        return network.grouping();
    }

    /** The link to answer a node on. */
    Link toSender(Link from) {
        TaggedLink tagged = outgoing.get(from);
        if (tagged == null) tagged = incoming.get(from);
        return tagged != null ? tagged : incoming.computeIfAbsent(from, TaggedLink::new);
    }

    /** Returns the link as the rest of the node knows it. */
    Link disconnected(Link link) {
        TaggedLink tagged = outgoing.get(link);
        if (tagged == null) tagged = incoming.remove(link);
        return tagged != null ? tagged : link;
    }

    /** Takes the sender's cluster id off the end of a frame. */
    static long stripClusterId(Reader frame) {
        int length = frame.remaining() - BYTES;
        int at = frame.skip(length);
        frame.wrap(frame.array(), at, length);
        return Bytes.i64(frame.array(), at + length);
    }

    private final class TaggedLink implements ForwardingLink {
        private final Link link;

        TaggedLink(Link link) {
            this.link = link;
        }

        @Override
        public boolean send(Writer frame) {
            boolean sent = link.send(frame.i64(cluster));
            frame.truncate(frame.length() - BYTES);
            return sent;
        }

        @Override
        public boolean send(byte[] frame, int offset, int length) {
            boolean sent = send(copy.raw(frame, offset, length));
            copy.reset(MAX_IDLE_BYTES);
            return sent;
        }

        @Override
        public boolean sendLater(Writer frame) {
            boolean sent = link.sendLater(frame.i64(cluster));
            frame.truncate(frame.length() - BYTES);
            return sent;
        }

        @Override
        public void flush() {
            link.flush();
        }

        @Override
        public Link next() {
            return link;
        }
    }
}
