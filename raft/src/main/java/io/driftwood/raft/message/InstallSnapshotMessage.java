package io.driftwood.raft.message;

import io.driftwood.raft.log.LogPosition;
import io.driftwood.storage.Packed;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * One chunk of a snapshot. Number 0 is the {@link LogPosition} that it stands for, and then as an {@code i64} its size,
 * or the state's if that has grown since. The last is empty.
 *
 * @param transfer tells one sending of a snapshot from another in the same term; a later one is higher
 * @param bytes as they are in the sender's file, so packed if that is shorter
 */
public record InstallSnapshotMessage(long transfer, int number, boolean isLast, int unpackedBytes, byte[] bytes)
        implements RaftMessageBody {
    public static InstallSnapshotMessage read(Reader in) {
        return new InstallSnapshotMessage(in.i64(), in.i32(), in.bool(), in.i32(), in.bytes());
    }

    public Packed chunk() {
        return new Packed().wrap(bytes, 0, bytes.length, unpackedBytes).check();
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.INSTALL_SNAPSHOT;
    }

    @Override
    public void write(Writer out) {
        out.i64(transfer).i32(number).bool(isLast).i32(unpackedBytes).bytes(bytes);
    }
}
