package io.driftwood.transport;

import io.driftwood.platform.Link;
import io.driftwood.platform.MemoryBudget.Account;
import io.driftwood.platform.MemoryBudget.Use;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Writer;
import org.jspecify.annotations.Nullable;

/** A link as its actor sees it. Sending only queues: the loop writes at the end of the turn. */
abstract class SocketLink implements Link {
    final SocketContext context;
    final SendBuffer sendBuffer;
    /** Set once the hello has been accepted. */
    @Nullable
    LinkConnection connection;

    /** The other link with the same process, if the two share a connection. Kept by {@link ConnectionDeduper}. */
    @Nullable
    SocketLink twin;

    long process;
    int newestVersion;

    private boolean listed;

    SocketLink(SocketContext context, Role peer) {
        this.context = context;
        Account account = context.memory.open(peer == Role.NODE ? Use.NODE_OUTPUT : Use.CLIENT_OUTPUT);
        this.sendBuffer = new SendBuffer(context.chunks, new BufferCharge(account, peer));
    }

    @Override
    public boolean send(byte[] frame, int offset, int length) {
        boolean isQueued = queue(frame, offset, length);
        if (isQueued && context.isHurrying && connection != null) context.hurriedLinks.add(this);
        else if (isQueued) needsAttention();
        return isQueued;
    }

    @Override
    public boolean sendLater(Writer frame) {
        return queue(frame.array(), 0, frame.length());
    }

    @Override
    public void flush() {
        if (sendBuffer.bytes() > 0) needsAttention();
    }

    private boolean queue(byte[] frame, int offset, int length) {
        if (length == 0 || length > MAX_FRAME_BYTES || isGone() || !sendBuffer.hasRoomFor(length)) {
            context.counters.framesDropped++;
            return false;
        }
        sendBuffer.add(frame, offset, length);
        return true;
    }

    @Override
    public int newestVersion() {
        return newestVersion;
    }

    @Override
    public int queuedBytes() {
        return sendBuffer.bytes() + (connection == null ? 0 : connection.unwrittenBytes());
    }

    @Override
    public void reject(MalformedException why) {
        if (connection == null) return;
        context.complain("closed the link with " + this + ": " + why.getMessage());
        connection.close();
    }

    /** Asks for {@link #endTurn} to be called. */
    final void needsAttention() {
        if (!listed) context.dueLinks.add(this);
        listed = true;
    }

    final void endTurn() {
        listed = false;
        if (connection != null) connection.write(sendBuffer);
        else connect();
    }

    /** A link that is listed twice finds nothing to write the second time. */
    final void writeNow() {
        if (connection != null) connection.write(sendBuffer);
    }

    void opened(LinkConnection opened) {
        connection = opened;
        needsAttention();
    }

    void closed() {
        connection = null;
        sendBuffer.clear();
        context.loop.disconnected(this);
    }

    /** Whether it can never connect again. */
    abstract boolean isGone();

    abstract void connect();
}
