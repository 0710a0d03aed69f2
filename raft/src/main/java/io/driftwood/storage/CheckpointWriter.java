package io.driftwood.storage;

import io.driftwood.wire.Invariants;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a checkpoint chunk by chunk, whether it is made here or received. End it with {@link #finish} or {@link
 * #abandon}. Every completed write causes a turn, so a caller that found no room need only look again each turn.
 */
public final class CheckpointWriter {
    private static final int PAGES_IN_FLIGHT = 4;

    private enum State {
        OPEN,
        /** It waits for its last writes, and then calls back. */
        FINISHING,
        /** It waits for its last writes, and then gives its file back. */
        ABANDONING,
        CLOSED
    }

    private final CheckpointStore store;
    private final int group;
    private final String name;
    private final long index;
    private final long term;
    private final byte[] metadata;
    private final CheckpointPages pages;
    private boolean isLent;
    private long writtenBytes;
    private int pagesInFlight;
    private State state = State.OPEN;
    private @Nullable String failure;
    private Consumer<@Nullable StoredCheckpoint> whenFinished = _ -> {};

    CheckpointWriter(CheckpointStore store, int group, long lastBytes, long index, long term, byte[] metadata) {
        this.store = store;
        this.group = group;
        this.index = index;
        this.term = term;
        this.metadata = metadata;
        long bytes = lastBytes + store.pageBytes;
        name = store.budget.isTight() ? store.files.takeNearest(bytes) : store.files.takeOwnOrNearest(group, bytes);
        pages = new CheckpointPages(store);
    }

    /** S9. Keeps room for a file of this size, from now until it is finished or abandoned. */
    public void expect(long bytes) {
        store.disk.expect(name, bytes);
    }

    /** Whether the disk keeps up. One chunk more is always taken, whatever its size. */
    public boolean hasRoom() {
        return pagesInFlight < PAGES_IN_FLIGHT;
    }

    /** Why this checkpoint can no longer succeed, or null. Chunks written after a failure are dropped. */
    public @Nullable String failure() {
        return failure;
    }

    /** Copies the next chunk, and returns how many bytes of the file that took. */
    public int write(byte[] chunk, int offset, int length) {
        return write(store.packer.pack(chunk, offset, length));
    }

    /** The same, for a chunk that another member has packed. */
    public int write(Packed stored) {
        Invariants.check(state == State.OPEN, "chunks go into an open checkpoint");
        if (failure != null) return 0;
        int bytes = pages.add(stored);
        flush();
        return bytes;
    }

    /**
     * In place of {@link #write}, for chunks that are added on another thread. While that has the pages, the loop may only ask how the
     * writes are going, or abandon the checkpoint. In between it calls {@link #flush}.
     */
    public CheckpointPages pages() {
        isLent = true;
        return pages;
    }

    /** Begins to write the pages that are full. */
    public void flush() {
        while (!pages.full.isEmpty()) {
            if (failure == null) writePage(pages.full.remove(), store.pageBytes, false);
            else store.giveBack(pages.full.remove());
        }
    }

    /**
     * Makes the file durable and then calls back, never within this call: with a checkpoint to adopt, reset to or
     * discard, or with null after a {@link #failure}.
     */
    public void finish(Consumer<@Nullable StoredCheckpoint> callback) {
        Invariants.check(state == State.OPEN, "a checkpoint is finished once");
        flush();
        state = State.FINISHING;
        whenFinished = callback;
        writePage(pages.open, pages.openBytes, true);
    }

    /** Gives up, even after {@link #finish}, whose callback then never comes. After that callback it does nothing. */
    public void abandon() {
        if (state == State.CLOSED || state == State.ABANDONING) return;
        // Another thread may be filling them, and must not write into the next checkpoint.
        if (state == State.OPEN && !isLent) store.giveBack(pages.open);
        state = State.ABANDONING;
        settle();
    }

    private void writePage(ByteBuffer written, int bytes, boolean sync) {
        int padded = FileFormat.roundUp(bytes, store.disk.blockBytes());
        FileFormat.zero(written, bytes, padded);
        long pageOffset = writtenBytes;
        writtenBytes += bytes;
        pagesInFlight++;
        store.disk.write(Disk.IoQueue.BULK, name, pageOffset, written.limit(padded), sync, (@Nullable String why) -> {
            pagesInFlight--;
            store.giveBack(written);
            if (why != null) {
                failure = why;
                store.health.report(DiskHealth.Part.CHECKPOINTS, why);
            }
            settle();
        });
    }

    private void settle() {
        if (state == State.OPEN || pagesInFlight > 0) return;
        boolean abandoned = state == State.ABANDONING;
        state = State.CLOSED;
        expect(0);
        if (failure != null) {
            store.files.remove(name); // the log needs the space more
            if (!abandoned) whenFinished.accept(null);
        } else if (abandoned) {
            store.files.giveBack(name, group);
        } else {
            long bytes = writtenBytes;
            store.health.report(DiskHealth.Part.CHECKPOINTS, null);
            // The file may have held a far larger checkpoint before.
            long endBytes = bytes - pages.openBytes + store.pageBytes;
            store.disk.shrink(name, store.budget.isTight() ? endBytes : 2 * endBytes, _ -> {});
            store.disk.mark(name, MeteredDisk.Use.KEPT);
            var file = new CheckpointFile(
                    name, pages.salt, bytes, bytes + pages.savedBytes, pages.chunks, index, term, metadata);
            whenFinished.accept(new StoredCheckpoint(store, group, file));
        }
    }
}
