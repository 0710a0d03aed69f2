package io.driftwood.node;

import io.driftwood.platform.Link;
import io.driftwood.platform.Network;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.IdentityHashMap;

/**
 * Ends every frame between nodes with the sender's cluster id, or 0 if it has none yet. Addresses get reused: without
 * this, a node left over from another cluster could append to our logs, or arm our shards.
 */
final class Stamps implements Network {
    private static final int BYTES = Long.BYTES;

    private final Network network;
    private final IdentityHashMap<Link, Stamped> incoming = new IdentityHashMap<>();
    private final IdentityHashMap<Link, Stamped> outgoing = new IdentityHashMap<>();
    private long cluster;

    Stamps(Network network) {
        this.network = network;
    }

    void setCluster(long id) {
        cluster = id;
    }

    @Override
    public Link link(String address) {
        Link link = network.link(address);
        Stamped stamped = outgoing.get(link);
        return stamped != null ? stamped : outgoing.computeIfAbsent(link, Stamped::new);
    }

    /** The link to answer a node on. */
    Link toSender(Link from) {
        Stamped stamped = outgoing.get(from);
        if (stamped == null) stamped = incoming.get(from);
        return stamped != null ? stamped : incoming.computeIfAbsent(from, Stamped::new);
    }

    /** Returns the link as the rest of the node knows it. */
    Link disconnected(Link link) {
        Stamped stamped = outgoing.get(link);
        if (stamped == null) stamped = incoming.remove(link);
        return stamped != null ? stamped : link;
    }

    /** Takes the stamp off the end of a frame. */
    static long remove(Reader frame) {
        int length = frame.remaining() - BYTES;
        int at = frame.skip(length);
        frame.wrap(frame.array(), at, length);
        return Bytes.i64(frame.array(), at + length);
    }

    private final class Stamped implements Link {
        private final Link link;

        Stamped(Link link) {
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
            return send(new Writer(length + BYTES).raw(frame, offset, length));
        }

        @Override
        public Role role() {
            return link.role();
        }

        @Override
        public boolean isConnected() {
            return link.isConnected();
        }

        @Override
        public int queuedBytes() {
            return link.queuedBytes();
        }
    }
}
