package io.driftwood.storage;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * What the log says of a checkpoint's file, whose first {@code bytes} are:
 *
 * <pre>stamp | chunks, each: length i32 | checksum i32, salted with the salt and the chunk's number | bytes</pre>
 *
 * A negative length is that of packed bytes: see {@link Packer}.
 */
record CheckpointFile(
        String name, long salt, long bytes, long unpackedBytes, int chunks, long index, long term, byte[] metadata) {
    static final int CHUNK_HEADER_BYTES = 8;
    static final int MAX_CHUNK_BYTES = 8 << 20;

    void encode(Writer out) {
        out.string(name)
                .i64(salt)
                .i64(bytes)
                .i64(unpackedBytes)
                .i32(chunks)
                .i64(index)
                .i64(term)
                .bytes(metadata);
    }

    static CheckpointFile decode(Reader in) {
        return new CheckpointFile(in.string(), in.i64(), in.i64(), in.i64(), in.i32(), in.i64(), in.i64(), in.bytes());
    }
}
