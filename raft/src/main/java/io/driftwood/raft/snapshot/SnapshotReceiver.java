package io.driftwood.raft.snapshot;

import io.driftwood.raft.config.Identity;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.raft.message.InstallSnapshotAckMessage;
import io.driftwood.raft.message.InstallSnapshotMessage;
import io.driftwood.raft.message.MemberSender;
import io.driftwood.raft.message.RaftHeader;
import io.driftwood.storage.CheckpointWriter;
import io.driftwood.storage.Disk;
import io.driftwood.storage.StoredCheckpoint;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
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

    private record Opening(LogPosition position, long bytes) {
        static Opening of(byte[] chunk) {
            Reader in = Reader.of(chunk);
            var opening = new Opening(LogPosition.read(in), in.i64());
            if (opening.bytes < 0 || opening.bytes > Disk.Space.UNLIMITED_BYTES)
                throw new MalformedException("a snapshot of " + opening.bytes + " bytes");
            return opening;
        }
    }

    private final RaftLog log;
    private final MemberSender sender;
    private final Identity leader;
    private final long term;
    private final long transfer;
    private final LongPredicate admits;
    private final Consumer<StoredCheckpoint> install;

    /** Chunks that have come out of order, or ahead of the disk. At most a window. */
    private final TreeMap<Integer, byte[]> waiting = new TreeMap<>();

    private State state = State.RECEIVING;
    private @Nullable CheckpointWriter writer;
    private int lastNumber = -1;
    private int nextNumber;
    private long bytes;

    /** @param admits says whether the disk has room for a copy of so many bytes (S9) */
    public SnapshotReceiver(
            RaftLog log,
            MemberSender sender,
            RaftHeader header,
            long transfer,
            LongPredicate admits,
            Consumer<StoredCheckpoint> install) {
        this.admits = admits;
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

    /** The size of the copy while it is being written, and otherwise 0. */
    public long incomingBytes() {
        return writer == null ? 0 : bytes;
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
            if (chunk.number() == 0) Opening.of(chunk.bytes());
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
        byte[] chunk = state == State.RECEIVING ? waiting.remove(nextNumber) : null;
        if (chunk == null) return false;
        if (writer == null) begin(Opening.of(chunk));
        else writer.write(chunk, 0, chunk.length);
        nextNumber++;
        acknowledge();
        return true;
    }

    private void begin(Opening opening) {
        bytes = opening.bytes;
        if (!admits.test(bytes)) {
            close();
            return;
        }
        writer = log.beginCheckpoint(opening.position);
        writer.expect(bytes);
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
