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
import io.driftwood.storage.Packed;
import io.driftwood.storage.StoredCheckpoint;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** InstallSnapshot, on the follower. What the member had before stays until all of the new one is on the disk (R8). */
public final class SnapshotReceiver {
    /** The member that it is for. */
    public interface Host {
        /** S9. Whether the node could go on with a state of this size. If so, it counts from now. */
        boolean admits(long copyBytes);

        /** Whether the file has room just now. */
        boolean mayBegin(long copyBytes);

        void install(StoredCheckpoint checkpoint);
    }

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
    private final Host host;

    /** Chunks that have come out of order, or ahead of the disk. At most a window. */
    private final TreeMap<Integer, Packed> waiting = new TreeMap<>();

    private State state = State.RECEIVING;
    private @Nullable CheckpointWriter writer;
    private int lastNumber = -1;
    private int nextNumber;
    private boolean isAdmitted;
    private long incomingBytes;

    public SnapshotReceiver(RaftLog log, MemberSender sender, RaftHeader header, long transfer, Host host) {
        this.log = log;
        this.sender = sender;
        this.transfer = transfer;
        this.host = host;
        leader = header.from();
        term = header.term();
    }

    public long term() {
        return term;
    }

    public long transfer() {
        return transfer;
    }

    /** The size of the copy from when it is admitted until it is installed or given up, and otherwise 0. */
    public long incomingBytes() {
        return state == State.RECEIVING || state == State.SYNCING ? incomingBytes : 0;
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
            waiting.put(chunk.number(), chunk.chunk());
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
        Packed chunk = state == State.RECEIVING ? waiting.get(nextNumber) : null;
        if (chunk == null) return false;
        if (writer != null) writer.write(chunk);
        else if (!begin(Opening.of(chunk.array()))) return false;
        waiting.remove(nextNumber++);
        acknowledge();
        return true;
    }

    private boolean begin(Opening opening) {
        if (!isAdmitted && !host.admits(opening.bytes)) {
            giveUp();
            return false;
        }
        isAdmitted = true;
        incomingBytes = opening.bytes;
        if (!host.mayBegin(opening.bytes)) return false;
        writer = log.beginCheckpoint(opening.position);
        writer.expect(opening.bytes);
        return true;
    }

    private void finished(@Nullable StoredCheckpoint checkpoint) {
        writer = null;
        state = checkpoint == null ? State.ABANDONED : State.INSTALLED;
        nextNumber++;
        if (checkpoint != null) host.install(checkpoint);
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
