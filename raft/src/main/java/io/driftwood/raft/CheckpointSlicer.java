package io.driftwood.raft;

import io.driftwood.storage.CheckpointPages;
import io.driftwood.storage.Packer;
import io.driftwood.wire.Writer;
import java.util.ArrayDeque;

/**
 * Takes a checkpoint from a state machine, a few chunks at a time, in two steps. To <em>copy</em> a chunk needs the machine. To
 * <em>pack</em> it into the file's pages takes four times as long, and does not. So a follower's thread does both, and a leader's loop
 * only copies, and lends the copies to the other thread (journal/checkpoints-off-the-loop.md).
 */
final class CheckpointSlicer {
    private final StateMachine.Checkpoint source;
    private final int chunkBytes;

    // These belong to whichever thread has the machine.
    private ArrayDeque<Writer> copies = new ArrayDeque<>();
    private final ArrayDeque<Writer> spare = new ArrayDeque<>();
    private int waitingBytes;
    private long copiedBytes;
    private boolean hasMore = true;

    // So do these, but not from lend until takeBack.
    private final CheckpointPages pages;
    private final Packer packer = new Packer();
    private ArrayDeque<Writer> lent = new ArrayDeque<>();
    private long packedBytes;
    private long storedBytes;

    CheckpointSlicer(StateMachine.Checkpoint source, int chunkBytes, CheckpointPages pages) {
        this.source = source;
        this.chunkBytes = chunkBytes;
        this.pages = pages;
    }

    /** Copies so many chunks, or fewer if they are large. */
    void copy(int chunks) {
        long endBytes = copiedBytes + (long) chunks * chunkBytes;
        for (int i = 0; i < chunks && hasMore && copiedBytes < endBytes; i++) copyOne();
    }

    /** The same, and packs each while it is in the processor's cache. Not while any are lent. */
    void copyAndPack(int chunks) {
        long endBytes = copiedBytes + (long) chunks * chunkBytes;
        packCopies();
        for (int i = 0; i < chunks && hasMore && copiedBytes < endBytes; i++) {
            copyOne();
            packCopies();
        }
    }

    private void copyOne() {
        Writer chunk = spare.isEmpty() ? new Writer(chunkBytes + chunkBytes / 4) : spare.pop();
        hasMore = source.writeChunk(chunk, chunkBytes);
        copies.add(chunk);
        waitingBytes += chunk.length();
        copiedBytes += chunk.length();
    }

    private void packCopies() {
        copies.forEach(this::pack);
        recycle(copies);
        waitingBytes = 0;
    }

    private void pack(Writer chunk) {
        storedBytes += pages.add(packer.pack(chunk.array(), 0, chunk.length()));
        packedBytes += chunk.length();
    }

    private void recycle(ArrayDeque<Writer> chunks) {
        while (!chunks.isEmpty()) {
            Writer chunk = chunks.remove();
            // One is kept whatever its size, since a state of large objects has only large chunks.
            if (spare.isEmpty() || chunk.length() <= 8 * chunkBytes) spare.push(chunk.truncate(0));
        }
    }

    /** Returns the packing of all that has been copied, for another thread. It leaves the machine alone, and more may be copied meanwhile. */
    Runnable lend() {
        ArrayDeque<Writer> chunks = copies;
        copies = lent;
        lent = chunks;
        waitingBytes = 0;
        return () -> chunks.forEach(this::pack);
    }

    void takeBack() {
        recycle(lent);
    }

    /** What has been copied, and neither packed nor lent. */
    int waitingBytes() {
        return waitingBytes;
    }

    /** In all, before packing. */
    long copiedBytes() {
        return copiedBytes;
    }

    /** How much of the file each byte has taken so far. Not while any are lent. */
    double storedPerByte() {
        return packedBytes == 0 ? 1 : (double) storedBytes / packedBytes;
    }

    boolean canCopy() {
        return hasMore;
    }

    /** Whether any is left to copy, or to pack or lend. */
    boolean hasMore() {
        return hasMore || !copies.isEmpty();
    }

    int backlogBytes() {
        return source.backlogBytes();
    }

    void abandon() {
        hasMore = false;
        source.abandon();
    }
}
