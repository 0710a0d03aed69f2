package io.driftwood.storage;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * All that is known of a group except its entries, which run from after the checkpoint to {@code lastIndex}. A new
 * state, a truncation, a new checkpoint and a reset are each just a new summary in the log.
 */
record GroupMetadata(byte[] state, long lastIndex, @Nullable CheckpointFile checkpoint) {
    long checkpointIndex() {
        return checkpoint == null ? 0 : checkpoint.index();
    }

    byte[] encode() {
        Writer out = new Writer().bytes(state).i64(lastIndex).bool(checkpoint != null);
        if (checkpoint != null) checkpoint.encode(out);
        return out.toArray();
    }

    static GroupMetadata decode(Reader in) {
        return new GroupMetadata(in.bytes(), in.i64(), in.bool() ? CheckpointFile.decode(in) : null);
    }
}
