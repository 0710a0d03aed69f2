package io.driftwood.raft.message;

import io.driftwood.platform.Link;
import io.driftwood.raft.config.Identity;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Builds and sends a node's REPLICATION frames, one at a time in one buffer. Any of them may be lost. */
public final class RaftSender {
    /** Bulk waits while a link has this much queued, so that other groups' small frames stay quick. */
    private static final int BUSY_BYTES = 1 << 20;

    private final IntFunction<@Nullable Link> links;
    private final Writer frame = new Writer(4096);
    private final Bridges bridges = new Bridges();
    private int destination;

    public RaftSender(IntFunction<@Nullable Link> links) {
        this.links = links;
    }

    public void send(int group, Identity from, Identity to, long term, RaftMessageBody body) {
        begin(group, from, to, term, body);
        finish();
    }

    Writer begin(int group, Identity from, Identity to, long term, RaftMessageBody body) {
        destination = bridges.nextHop(group, to.node());
        frame.begin(MessageType.REPLICATION, group);
        if (destination != to.node()) {
            RaftHeader.write(frame, RaftMessageType.FORWARD, from, 0, term);
            new ForwardMessage(to.node()).write(frame);
        }
        RaftHeader.write(frame, body.type(), from, to.incarnation(), term);
        body.write(frame);
        return frame;
    }

    void finish() {
        Link link = links.apply(destination);
        if (link != null) link.send(frame);
    }

    public Bridges bridges() {
        return bridges;
    }

    /** R12. Takes the body of a {@link ForwardMessage}. It goes direct, or not at all. */
    public void forward(int group, Reader body) {
        destination = ForwardMessage.read(body).node();
        if (isLinkBusy(destination)) return;
        frame.begin(MessageType.REPLICATION, group).raw(body.array(), body.position(), body.remaining());
        finish();
    }

    boolean isBusy(int group, int node) {
        return isLinkBusy(bridges.nextHop(group, node));
    }

    private boolean isLinkBusy(int node) {
        Link link = links.apply(node);
        return link == null || link.queuedBytes() > BUSY_BYTES;
    }

    public boolean leadsTo(Link link, int node) {
        return links.apply(node) == link;
    }
}
