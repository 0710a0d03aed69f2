package io.driftwood.storage;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads back a group's checkpoint. */
final class CheckpointCheck implements FileCheck {
    private final GroupLog group;
    private final StoredCheckpoint checkpoint;
    private final ChunkDecoder decoder;
    private long offset;

    CheckpointCheck(GroupLog group, StoredCheckpoint checkpoint) {
        this.group = group;
        this.checkpoint = checkpoint;
        decoder = new ChunkDecoder(checkpoint.file());
    }

    @Override
    public String file() {
        return checkpoint.file().name();
    }

    @Override
    public boolean isWanted() {
        return group.checkpoint() == checkpoint && checkpoint.damage() == null && (offset == 0 || !decoder.isDone());
    }

    @Override
    public long offset() {
        return offset;
    }

    @Override
    public int minBytes() {
        return FileFormat.STAMP_BYTES;
    }

    @Override
    public @Nullable String take(ByteBuffer piece) {
        offset += piece.limit();
        decoder.feed(piece);
        while (decoder.checkNext()) {}
        return decoder.damage();
    }

    @Override
    public void mend(String why) {
        checkpoint.damaged(why);
    }
}
