package io.driftwood.wire.activity;

import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;

/**
 * The answer to {@link AdminCommand#USAGE}.
 *
 * @param overheadBytes what counts against the shard's limit and is no object's: recorded replies, and gaps between objects
 */
public record ShardUsage(long overheadBytes, List<TypeUsage> types) {
    public static ShardUsage read(Reader in) {
        return new ShardUsage(in.i64(), in.list(TypeUsage::read));
    }

    public void write(Writer out) {
        out.i64(overheadBytes).list(types, TypeUsage::write);
    }
}
