package io.driftwood.raft;

import io.driftwood.platform.Link;
import io.driftwood.raft.config.Identity;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Writer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Builds and sends a node's REPLICATION frames, one at a time in one buffer. */
final class RaftSender {
    /** Bulk waits while a link has this much queued, so that other groups' small frames stay quick. */
    private static final int BUSY_BYTES = 1 << 20;

    private final IntFunction<@Nullable Link> links;
    private final Writer frame = new Writer(4096);
    private int destination;

    RaftSender(IntFunction<@Nullable Link> links) {
        this.links = links;
    }

    Writer begin(int group, RaftMessageType signal, Identity from, Identity to, long term) {
        destination = to.node();
        from.write(frame.begin(MessageType.REPLICATION, group).code(signal));
        return frame.i64(to.incarnation()).i64(term);
    }

    /** Sends the frame that was begun last. False means that it was certainly lost. */
    boolean send() {
        Link link = links.apply(destination);
        return link != null && link.send(frame);
    }

    boolean isBusy(int node) {
        Link link = links.apply(node);
        return link == null || link.queuedBytes() > BUSY_BYTES;
    }

    boolean leadsTo(Link link, int node) {
        return links.apply(node) == link;
    }

    static Identity anyoneOn(int node) {
        return new Identity(node, 0);
    }
}
