package io.driftwood.raft.message;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** Every chunk before {@code nextNumber} has been taken. The last is taken when the snapshot is on the disk. */
public record InstallSnapshotAckMessage(long transfer, int nextNumber) implements RaftMessageBody {
    /** In place of a number: the receiver has given this transfer up. */
    public static final int ABANDONED = -1;

    public static InstallSnapshotAckMessage read(Reader in) {
        return new InstallSnapshotAckMessage(in.i64(), in.i32());
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.INSTALL_SNAPSHOT_ACK;
    }

    @Override
    public void write(Writer out) {
        out.i64(transfer).i32(nextNumber);
    }
}
