package io.driftwood.storage;

import static io.driftwood.storage.CheckpointFile.CHUNK_HEADER_BYTES;

import io.driftwood.wire.Bytes;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Turns the pages of a checkpoint's file, fed in order, into checked chunks. */
final class ChunkDecoder {
    private final CheckpointFile file;
    private final FileFormat format = new FileFormat();
    private final Packed view = new Packed();
    private final byte[] header = new byte[CHUNK_HEADER_BYTES];
    private byte[] chunk = {};
    private ByteBuffer page = ByteBuffer.allocate(0);
    private int pageAt;
    private int headerFilled;
    private int chunkFilled;
    private int chunksDone;
    private long fedBytes;
    private long position;
    private @Nullable String damage;

    ChunkDecoder(CheckpointFile file) {
        this.file = file;
    }

    /** Before the first page, which must then be the one at the offset that this returns. */
    long skipTo(int chunks, long chunksBytes, int pageBytes) {
        chunksDone = chunks;
        position = chunksBytes;
        fedBytes = (FileFormat.STAMP_BYTES + position) / pageBytes * pageBytes;
        return fedBytes;
    }

    /** How many bytes the chunks that are done take. */
    long position() {
        return position;
    }

    /** Call first, and whenever {@link #next} has returned null. The page is in use until it does so again. */
    void feed(ByteBuffer next) {
        page = next;
        pageAt = (int) Math.max(0, FileFormat.STAMP_BYTES + position - fedBytes);
        if (fedBytes == 0 ? !format.hasStamp(next, file.name()) : fedBytes >= file.bytes()) fail();
        fedBytes += next.limit();
    }

    /** The next chunk, lent until the next call; or null if it needs another page, is done or has failed. */
    @Nullable
    Packed next() {
        if (!checkNext()) return null;
        int length = Bytes.i32(header, 0);
        return length < 0 ? view.wrap(chunk, 0, -length, Bytes.i32(chunk, 0)).check() : view.plain(chunk, 0, length);
    }

    /** The same, but only says whether there was one. */
    boolean checkNext() {
        if (isDone() || damage != null) return false;
        headerFilled += take(header, headerFilled, CHUNK_HEADER_BYTES);
        if (headerFilled < CHUNK_HEADER_BYTES) return false;
        int length = Math.abs(Bytes.i32(header, 0));
        if (length < 0 || length > Math.min(file.bytes(), CheckpointFile.MAX_CHUNK_BYTES)) return fail();
        if (chunk.length < length) chunk = new byte[length + length / 4];
        chunkFilled += take(chunk, chunkFilled, length);
        if (chunkFilled < length) return false;
        if (Bytes.i32(header, 4) != format.checksum(chunk, 0, length, file.salt() + chunksDone)) return fail();
        headerFilled = 0;
        chunkFilled = 0;
        chunksDone++;
        position += CHUNK_HEADER_BYTES + length;
        return true;
    }

    private int take(byte[] into, int from, int to) {
        int count = Math.min(to - from, page.limit() - pageAt);
        page.get(pageAt, into, from, count);
        pageAt += count;
        return count;
    }

    private boolean fail() {
        damage = file.name() + " is corrupt at chunk " + chunksDone;
        return false;
    }

    boolean isDone() {
        return chunksDone == file.chunks() && damage == null;
    }

    @Nullable
    String damage() {
        return damage;
    }
}
