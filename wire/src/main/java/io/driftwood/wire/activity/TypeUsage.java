package io.driftwood.wire.activity;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** A shard's objects of one type, and what they count for against its limit. */
public record TypeUsage(int type, long objects, long bytes) {
    public static TypeUsage read(Reader in) {
        return new TypeUsage(in.u16(), in.i64(), in.i64());
    }

    public void write(Writer out) {
        out.u16(type).i64(objects).i64(bytes);
    }
}
