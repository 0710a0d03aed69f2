package io.driftwood.storage;

import io.driftwood.wire.Reader;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Reads a checkpoint's chunks in order, a few pages ahead. Every completed read causes a turn, so poll it each turn.
 * Close it, or its file is never reused.
 */
public final class CheckpointReader implements AutoCloseable {
    private static final int PAGES_AHEAD = 4;

    private final Checkpoints store;
    private final StoredCheckpoint checkpoint;
    private final ChunkDecoder decoder;
    private final ArrayDeque<ByteBuffer> ready = new ArrayDeque<>();
    private @Nullable ByteBuffer decoding;
    private long nextOffset;
    private int pagesInFlight;
    private boolean closed;
    private @Nullable String readFailure;

    CheckpointReader(Checkpoints store, StoredCheckpoint checkpoint) {
        this.store = store;
        this.checkpoint = checkpoint;
        decoder = new ChunkDecoder(checkpoint.file());
        readAhead();
    }

    /** The next chunk, lent until the next call; or null if it is not here yet, or after the last, or on failure. */
    public @Nullable Reader poll() {
        while (!closed && !isDone() && failure() == null) {
            if (decoding != null) {
                Reader chunk = decoder.next();
                if (chunk != null) return chunk;
                store.giveBack(decoding);
            }
            decoding = ready.pollFirst();
            if (decoding == null) {
                if (pagesInFlight == 0 && failure() == null) readFailure = name() + " is corrupt: it ends too soon";
                break;
            }
            decoder.feed(decoding);
            readAhead();
        }
        return null;
    }

    /** Whether the last chunk has been handed out. */
    public boolean isDone() {
        return decoder.isDone();
    }

    /** Why the rest can't be read, or null. */
    public @Nullable String failure() {
        return readFailure != null ? readFailure : decoder.failure();
    }

    private String name() {
        return checkpoint.file().name();
    }

    private void readAhead() {
        for (; nextOffset < checkpoint.bytes() && pagesInFlight + ready.size() < PAGES_AHEAD; pagesInFlight++) {
            ByteBuffer page = store.takePage();
            store.disk.read(name(), nextOffset, page, (@Nullable String failure) -> {
                pagesInFlight--;
                if (failure != null) readFailure = failure;
                if (closed) store.giveBack(page);
                else ready.addLast(page);
            });
            nextOffset += store.pageBytes;
        }
    }

    @Override
    public void close() {
        if (closed) return;
        closed = true;
        if (decoding != null) store.giveBack(decoding);
        while (!ready.isEmpty()) store.giveBack(ready.removeFirst());
        checkpoint.release();
    }
}
