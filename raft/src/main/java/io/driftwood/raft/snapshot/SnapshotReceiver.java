package io.driftwood.raft.snapshot;

import io.driftwood.raft.config.Identity;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.raft.message.InstallSnapshotAckMessage;
import io.driftwood.raft.message.InstallSnapshotMessage;
import io.driftwood.raft.message.MemberSender;
import io.driftwood.raft.message.RaftHeader;
import io.driftwood.storage.CheckpointWriter;
import io.driftwood.storage.StoredCheckpoint;
import io.driftwood.wire.Reader;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** InstallSnapshot, on the follower. What the member had before stays until all of the new one is on the disk (R8). */
public final class SnapshotReceiver {
    private enum State {
        RECEIVING,
        /** Every chunk is written. The last is acknowledged when they are durable. */
        SYNCING,
        INSTALLED,
        ABANDONED
    }

    private final RaftLog log;
    private final MemberSender sender;
    private final Identity leader;
    private final long term;
    private final long transfer;
    private final Consumer<StoredCheckpoint> install;

    /** Chunks that have come out of order, or ahead of the disk. At most a window. */
    private final TreeMap<Integer, byte[]> waiting = new TreeMap<>();

    private State state = State.RECEIVING;
    private @Nullable CheckpointWriter writer;
    private int lastNumber = -1;
    private int nextNumber;

    public SnapshotReceiver(
            RaftLog log, MemberSender sender, RaftHeader header, long transfer, Consumer<StoredCheckpoint> install) {
        this.log = log;
        this.sender = sender;
        this.transfer = transfer;
        this.install = install;
        leader = header.from();
        term = header.term();
    }

    public long term() {
        return term;
    }

    public long transfer() {
        return transfer;
    }

    public void receive(InstallSnapshotMessage chunk) {
        if (state == State.ABANDONED || chunk.number() < nextNumber) {
            acknowledge();
        } else if (chunk.number() >= nextNumber + SnapshotSender.WINDOW) {
            giveUp(); // The sender counts on chunks that went to an earlier receiver.
        } else if (chunk.isLast()) {
            lastNumber = chunk.number();
        } else {
            // A malformed one is refused now, while that can only cost its sender the connection.
            if (chunk.number() == 0) LogPosition.read(Reader.of(chunk.bytes()));
            waiting.put(chunk.number(), chunk.bytes());
        }
    }

    /** Writes a chunk if it can, and says whether it did. */
    public boolean advance() {
        if (state == State.ABANDONED || (writer != null && !writer.hasRoom())) return false;
        if (writer != null && writer.failure() != null) {
            giveUp();
            return false;
        }
        if (state == State.RECEIVING && writer != null && nextNumber == lastNumber) {
            state = State.SYNCING;
            writer.finish(this::finished);
        }
        byte[] bytes = state == State.RECEIVING ? waiting.remove(nextNumber) : null;
        if (bytes == null) return false;
        if (writer == null) writer = log.beginCheckpoint(LogPosition.read(Reader.of(bytes)));
        else writer.write(bytes, 0, bytes.length);
        nextNumber++;
        acknowledge();
        return true;
    }

    private void finished(@Nullable StoredCheckpoint checkpoint) {
        writer = null;
        state = checkpoint == null ? State.ABANDONED : State.INSTALLED;
        nextNumber++;
        if (checkpoint != null) install.accept(checkpoint);
        acknowledge();
    }

    private void giveUp() {
        close();
        acknowledge();
    }

    private void acknowledge() {
        int number = state == State.ABANDONED ? InstallSnapshotAckMessage.ABANDONED : nextNumber;
        sender.send(leader, term, new InstallSnapshotAckMessage(transfer, number));
    }

    public void close() {
        if (writer != null) writer.abandon();
        writer = null;
        waiting.clear();
        state = State.ABANDONED;
    }
}
