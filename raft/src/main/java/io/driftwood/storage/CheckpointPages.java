package io.driftwood.storage;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.Invariants;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/**
 * Lays a checkpoint's chunks out in the pages of its file, each behind its checksum. It does no I/O, so any one thread at a time may
 * fill it. See {@link CheckpointWriter#pages}.
 */
public final class CheckpointPages {
    private final CheckpointStore store;
    private final int pageBytes;
    private final FileFormat format = new FileFormat();
    private final byte[] header = new byte[CheckpointFile.CHUNK_HEADER_BYTES];

    final long salt;
    final ArrayDeque<ByteBuffer> full = new ArrayDeque<>();
    ByteBuffer open;
    int openBytes = FileFormat.STAMP_BYTES;
    long savedBytes;
    int chunks;

    CheckpointPages(CheckpointStore store) {
        this.store = store;
        pageBytes = store.pageBytes;
        salt = store.loop.random().nextLong();
        open = store.takePage();
        format.putStamp(open);
    }

    /** Copies the next chunk, and returns how many bytes of the file that takes. */
    public int add(Packed stored) {
        int length = stored.unpackedBytes();
        Invariants.check(length <= CheckpointFile.MAX_CHUNK_BYTES, "a chunk fits a checkpoint");
        int bytes = stored.storedBytes();
        Bytes.putI32(header, 0, bytes < length ? -bytes : bytes);
        Bytes.putI32(header, 4, format.checksum(stored.array(), stored.offset(), bytes, salt + chunks++));
        put(header, 0, header.length);
        put(stored.array(), stored.offset(), bytes);
        savedBytes += length - bytes;
        return header.length + bytes;
    }

    private void put(byte[] bytes, int offset, int length) {
        for (int done = 0; done < length; ) {
            if (openBytes == pageBytes) {
                full.add(open);
                open = store.takePage();
                openBytes = 0;
            }
            int count = Math.min(length - done, pageBytes - openBytes);
            open.put(openBytes, bytes, offset + done, count);
            openBytes += count;
            done += count;
        }
    }
}
