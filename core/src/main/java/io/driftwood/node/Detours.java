package io.driftwood.node;

import io.driftwood.directory.Leadership;
import io.driftwood.platform.Link;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Message;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * G10: carries frames between a program and a shard that it can't reach, by way of the coordinator. Nothing is kept
 * here, and anything may be dropped: to both ends this is just another link.
 */
final class Detours {
    private static final Logger LOG = LoggerFactory.getLogger(Detours.class);

    /** The rest of a link's queue is for replication. */
    private static final int MAX_QUEUED_BYTES = 1 << 20;

    private final Self self;
    private final Membership membership;
    private final Door door;

    /** Where a node takes the frames of programs. */
    interface Door {
        void enter(Message type, int group, Link from, Reader body);
    }

    Detours(Self self, Membership membership, Door door) {
        this.self = self;
        this.membership = membership;
        this.door = door;
    }

    /** At the coordinator, whose polls and redirects tell it who leads each shard. */
    void forward(int program, Reader frame) {
        if (frame.remaining() > Message.MAX_REQUEST_BYTES) throw new MalformedException("a detour is too long");
        Reader head = new Reader().wrap(frame.array(), frame.position(), frame.remaining());
        Message.read(head);
        int shard = head.u16();
        Link leader = self.routes.toLeader(shard);
        if (self.routes.leader(shard) == self.id()) deliver(program, null, frame);
        else if (leader != null) send(leader, wrap(Message.DETOUR_ONWARD, program, frame));
    }

    /** At the shard's leader. The coordinator is null if it is this node. */
    void deliver(int program, @Nullable Link coordinator, Reader frame) {
        try {
            Message type = Message.read(frame);
            if (type != Message.READ && type != Message.WRITE && type != Message.MARK)
                throw new MalformedException(type + " takes no detour");
            door.enter(type, frame.u16(), new WayBack(program, coordinator), frame);
        } catch (MalformedException e) {
            // The program's fault must not close a link between nodes.
            LOG.debug("Dropping a frame from program {}: {}", program, e.getMessage());
        }
    }

    /** At the coordinator again. */
    void answer(int program, Reader frame) {
        Leadership leadership = membership.leadership();
        Reader head = new Reader().wrap(frame.array(), frame.position(), frame.remaining());
        if (Message.read(head) == Message.REDIRECT) self.routes.redirect(head.u16(), head.i64(), head.i32());
        else if (leadership != null) leadership.sendToProgram(program, wrap(Message.DETOUR_BACK, program, frame));
    }

    private static Writer wrap(Message type, int program, Reader frame) {
        Writer out = new Writer(frame.remaining() + 16).begin(type, Refs.DIRECTORY);
        return out.i32(program).raw(frame.array(), frame.position(), frame.remaining());
    }

    private static boolean send(Link node, Writer frame) {
        return node.queuedBytes() < MAX_QUEUED_BYTES && node.send(frame);
    }

    private final class WayBack implements Link {
        private final int program;
        private final @Nullable Link coordinator;

        WayBack(int program, @Nullable Link coordinator) {
            this.program = program;
            this.coordinator = coordinator;
        }

        @Override
        public boolean send(byte[] bytes, int offset, int length) {
            Reader frame = new Reader().wrap(bytes, offset, length);
            if (coordinator != null) return Detours.send(coordinator, wrap(Message.DETOUR_BACK, program, frame));
            answer(program, frame);
            return true;
        }

        @Override
        public Role role() {
            return Role.PROGRAM;
        }

        @Override
        public boolean isConnected() {
            return coordinator == null || coordinator.isConnected();
        }

        @Override
        public int queuedBytes() {
            return coordinator == null ? 0 : coordinator.queuedBytes();
        }
    }
}
