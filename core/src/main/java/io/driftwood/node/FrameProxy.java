package io.driftwood.node;

import io.driftwood.directory.coordinator.Coordinator;
import io.driftwood.platform.Link;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DetourBackMessage;
import io.driftwood.wire.message.DetourOnwardMessage;
import io.driftwood.wire.message.RedirectMessage;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries a program's frames where it can't reach: the coordinator takes them to a shard (G10), and any node to the
 * coordinator (G11). Anything may be dropped: to both ends this is just another link.
 */
final class FrameProxy {
    private static final Logger LOG = LoggerFactory.getLogger(FrameProxy.class);

    /** The rest of a link's queue is for replication. */
    private static final int MAX_QUEUED_BYTES = 1 << 20;

    private static final int MAX_RELAYED = 4096;

    private final NodeContext self;
    private final ClusterMembership membership;
    private final ProgramFrameHandler handler;

    /** The programs that speak to the coordinator through this node. Each says so again several times a second. */
    private final Map<Integer, Link> relayed = new HashMap<>();

    /** Where a node takes the frames of programs. */
    interface ProgramFrameHandler {
        void handle(MessageType type, int group, Link from, Reader body);
    }

    FrameProxy(NodeContext self, ClusterMembership membership, ProgramFrameHandler handler) {
        this.self = self;
        this.membership = membership;
        this.handler = handler;
    }

    /** Only the coordinator takes frames for shards, since its polls and redirects tell it who leads each. */
    void forward(int program, Link from, Reader frame) {
        if (frame.remaining() > MessageType.MAX_REQUEST_BYTES) throw new MalformedException("a detour is too long");
        Reader head = new Reader().wrap(frame.array(), frame.position(), frame.remaining());
        MessageType.read(head);
        int group = head.u16();
        if (group == Refs.DIRECTORY) {
            if (from instanceof ReturnLink) throw new MalformedException("a frame is relayed only once");
            if (relayed.size() == MAX_RELAYED) relayed.clear();
            relayed.put(program, from);
        } else if (membership.coordinator() == null) {
            membership.redirect(from, Refs.DIRECTORY);
            return;
        }
        Link leader = self.routes.toLeader(group);
        if (self.routes.leader(group) == self.id()) deliver(program, null, frame);
        else if (leader != null)
            send(
                    leader,
                    new DetourOnwardMessage(program, frame).frame(new Writer(frame.remaining() + 16), Refs.DIRECTORY));
    }

    /** At the group's leader. The carrier is null if it is this node. */
    void deliver(int program, @Nullable Link carrier, Reader frame) {
        try {
            MessageType type = MessageType.read(frame);
            switch (type) {
                case READ, IMMUTABLE_READ, WRITE, MARK, RENEW, REPORTED, LEAVE, DETOUR -> {}
                default -> throw new MalformedException(type + " takes no detour");
            }
            handler.handle(type, frame.u16(), new ReturnLink(program, carrier), frame);
        } catch (MalformedException e) {
            // The program's fault must not close a link between nodes.
            LOG.debug("Dropping a frame from program {}: {}", program, e.getMessage());
        }
    }

    /** At the carrier again. */
    void answer(DetourBackMessage message) {
        int program = message.program();
        Reader frame = message.inner();
        Reader head = new Reader().wrap(frame.array(), frame.position(), frame.remaining());
        MessageType type = MessageType.read(head);
        int group = head.u16();
        if (type == MessageType.REDIRECT) {
            RedirectMessage redirect = RedirectMessage.read(head);
            // Heartbeats find the coordinator.
            if (group != Refs.DIRECTORY) self.routes.redirect(group, redirect.term(), redirect.leader());
            return;
        }
        Writer back = message.frame(new Writer(frame.remaining() + 16), Refs.DIRECTORY);
        Link link = relayed.get(program);
        Coordinator coordinator = membership.coordinator();
        if (group == Refs.DIRECTORY && link != null) link.send(back);
        else if (group != Refs.DIRECTORY && coordinator != null) coordinator.sendToProgram(program, back);
    }

    void disconnected(Link link) {
        relayed.values().remove(link);
    }

    private static boolean send(Link node, Writer frame) {
        return node.queuedBytes() < MAX_QUEUED_BYTES && node.send(frame);
    }

    private final class ReturnLink implements Link {
        private final int program;
        private final @Nullable Link carrier;

        ReturnLink(int program, @Nullable Link carrier) {
            this.program = program;
            this.carrier = carrier;
        }

        @Override
        public boolean send(byte[] bytes, int offset, int length) {
            var back = new DetourBackMessage(program, new Reader().wrap(bytes, offset, length));
            if (carrier != null) return FrameProxy.send(carrier, back.frame(new Writer(length + 16), Refs.DIRECTORY));
            answer(back);
            return true;
        }

        @Override
        public Role role() {
            return Role.PROGRAM;
        }

        @Override
        public boolean isConnected() {
            return carrier == null || carrier.isConnected();
        }

        @Override
        public int queuedBytes() {
            return carrier == null ? 0 : carrier.queuedBytes();
        }
    }
}
