package io.driftwood.directory;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** M2: what a shard's tables take of each member's Java heap, as its leader counts them. */
public record TableSize(int shard, long bytes) {
    public void write(Writer out) {
        out.u16(shard).i64(bytes);
    }

    public static TableSize read(Reader in) {
        return new TableSize(in.u16(), in.i64());
    }
}
