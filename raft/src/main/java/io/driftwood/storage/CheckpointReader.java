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

    private final CheckpointStore store;
    private final StoredCheckpoint checkpoint;
    private final ChunkDecoder decoder;
    private final Packer packer = new Packer();
    private final ArrayDeque<Page> ahead = new ArrayDeque<>();
    private @Nullable ByteBuffer decoding;
    private long nextOffset;
    private boolean closed;
    private boolean endsTooSoon;

    CheckpointReader(CheckpointStore store, StoredCheckpoint checkpoint, int chunk, long position) {
        this.store = store;
        this.checkpoint = checkpoint;
        decoder = new ChunkDecoder(checkpoint.file());
        nextOffset = decoder.skipTo(chunk, position, store.pageBytes);
        readAhead();
    }

    /** The next chunk, lent until the next call; or null if it is not here yet, or after the last, or on damage. */
    public @Nullable Reader poll() {
        Packed chunk = pollPacked();
        return chunk == null ? null : packer.unpack(chunk);
    }

    /** The same, as it is stored. */
    public @Nullable Packed pollPacked() {
        while (!closed && !isDone() && damage() == null) {
            if (decoding != null) {
                Packed chunk = decoder.next();
                if (chunk != null) return chunk;
                store.giveBack(decoding);
                decoding = null;
            }
            endsTooSoon = ahead.isEmpty();
            if (endsTooSoon || !ahead.getFirst().isFilled) break;
            decoding = ahead.removeFirst().buffer;
            decoder.feed(decoding);
            readAhead();
        }
        return null;
    }

    /** How many bytes of the file the chunks before the next one take. */
    public long position() {
        return decoder.position();
    }

    /** Whether the last chunk has been handed out. */
    public boolean isDone() {
        return decoder.isDone();
    }

    /** How the bytes that were read differ from those written, or null. A read that fails only takes longer (S6). */
    public @Nullable String damage() {
        String corrupt = decoder.damage();
        return corrupt == null && endsTooSoon ? name() + " is corrupt: it ends too soon" : corrupt;
    }

    private String name() {
        return checkpoint.file().name();
    }

    private void readAhead() {
        for (; nextOffset < checkpoint.bytes() && ahead.size() < PAGES_AHEAD; nextOffset += store.pageBytes) {
            ahead.addLast(new Page(nextOffset));
            ahead.getLast().read();
        }
    }

    private final class Page implements Disk.Completion {
        final ByteBuffer buffer = store.takePage();
        final long offset;
        boolean isFilled;

        Page(long offset) {
            this.offset = offset;
        }

        void read() {
            if (closed) completed(null);
            else store.disk.read(name(), offset, buffer, this);
        }

        @Override
        public void completed(@Nullable String failure) {
            store.health.reportRead(this, closed ? null : failure);
            if (closed) store.giveBack(buffer);
            else if (failure != null) store.loop.schedule(DiskHealth.RETRY_NS, this::read);
            else isFilled = true;
        }
    }

    @Override
    public void close() {
        if (closed) return;
        closed = true;
        if (decoding != null) store.giveBack(decoding);
        for (Page page : ahead) if (page.isFilled) store.giveBack(page.buffer);
        checkpoint.release();
    }
}
