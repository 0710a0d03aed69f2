package io.driftwood.raft;

import io.driftwood.storage.CheckpointWriter;
import io.driftwood.storage.Packed;
import io.driftwood.storage.Packer;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** Takes a checkpoint from a state machine, a few chunks at a time. It belongs to whichever thread has the machine. */
final class CheckpointSlicer {
    private final StateMachine.Checkpoint source;
    private final int chunkBytes;
    private final Packer packer = new Packer();
    private final Writer chunk = new Writer();
    private final Writer slice = new Writer();
    private final Reader reader = new Reader();
    private final Packed view = new Packed();
    private int sliceBytes;
    private boolean hasMore = true;

    CheckpointSlicer(StateMachine.Checkpoint source, int chunkBytes) {
        this.source = source;
        this.chunkBytes = chunkBytes;
    }

    /** Copies and packs so many chunks, or fewer if they are large. Nearly all of a checkpoint's time is spent here. */
    void copy(int chunks) {
        for (int i = 0; i < chunks && hasMore && sliceBytes < chunks * chunkBytes; i++) {
            hasMore = source.writeChunk(chunk.truncate(0), chunkBytes);
            packer.pack(chunk.array(), 0, chunk.length()).write(slice);
            sliceBytes += chunk.length();
        }
    }

    /** What has been copied and not yet written, before packing. */
    int sliceBytes() {
        return sliceBytes;
    }

    /** On the loop: writes what has been copied, and returns how many bytes of the file that took. */
    int writeTo(CheckpointWriter writer) {
        int storedBytes = 0;
        reader.wrap(slice.array(), 0, slice.length());
        while (reader.hasMore()) storedBytes += writer.write(view.read(reader));
        slice.truncate(0);
        sliceBytes = 0;
        return storedBytes;
    }

    boolean hasMore() {
        return hasMore;
    }

    int backlogBytes() {
        return source.backlogBytes();
    }

    void abandon() {
        hasMore = false;
        source.abandon();
    }
}
