package io.driftwood.raft;

import io.driftwood.raft.config.Identity;
import io.driftwood.storage.CheckpointWriter;
import io.driftwood.storage.StoredCheckpoint;
import io.driftwood.wire.Reader;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes a checkpoint that the leader sends. What the member had before stays until all of it is on the disk. */
final class SnapshotReceiver {
    private static final int GIVEN_UP = -1;

    private final Member member;
    private final Identity from;
    private final long term;
    private final long id;
    private final Consumer<StoredCheckpoint> install;
    private final TreeMap<Integer, byte[]> waiting = new TreeMap<>();
    private @Nullable CheckpointWriter writer;
    private int lastNumber = -1;
    private int next;
    private boolean finishing;

    SnapshotReceiver(Member member, RaftHeader header, long id, Consumer<StoredCheckpoint> install) {
        this.member = member;
        this.id = id;
        this.install = install;
        from = header.from();
        term = header.term();
    }

    long term() {
        return term;
    }

    long id() {
        return id;
    }

    void receive(int number, boolean last, byte[] bytes) {
        if (next == GIVEN_UP || number < next) {
            acknowledge();
        } else if (number >= next + SnapshotSender.WINDOW) {
            giveUp(); // The sender counts on chunks that went to an earlier receiver.
        } else if (last) {
            lastNumber = number;
        } else {
            if (number == 0) LogPosition.read(Reader.of(bytes));
            waiting.put(number, bytes);
        }
    }

    /** Writes a chunk if it can, and says whether it did. */
    boolean advance() {
        if (next == GIVEN_UP || (writer != null && !writer.hasRoom())) return false;
        if (writer != null && writer.failure() != null) {
            giveUp();
            return false;
        }
        if (writer != null && next == lastNumber && !finishing) {
            finishing = true;
            writer.finish(this::finished);
        }
        if (finishing) return false;
        byte[] bytes = waiting.remove(next);
        if (bytes == null) return false;
        if (writer == null) writer = member.log().beginCheckpoint(LogPosition.read(Reader.of(bytes)));
        else writer.write(bytes, 0, bytes.length);
        next++;
        acknowledge();
        return true;
    }

    private void finished(@Nullable StoredCheckpoint checkpoint) {
        writer = null;
        next = checkpoint == null ? GIVEN_UP : next + 1;
        if (checkpoint != null) install.accept(checkpoint);
        acknowledge();
    }

    private void giveUp() {
        close();
        acknowledge();
    }

    private void acknowledge() {
        member.frame(RaftMessageType.INSTALL_SNAPSHOT_ACK, from, term).i64(id).i32(next);
        member.context().post().send();
    }

    void close() {
        if (writer != null) writer.abandon();
        writer = null;
        waiting.clear();
        next = GIVEN_UP;
    }
}
