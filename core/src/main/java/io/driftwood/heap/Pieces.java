package io.driftwood.heap;

import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.List;

/** Bytes that grow with a shard, written in small arrays, for the reason that {@link Bitmap} gives. */
public final class Pieces {
    private static final int PIECE_BYTES = 8 << 10;

    private final List<byte[]> full = new ArrayList<>();
    private final Writer latest = new Writer(1024);

    /** Where to write the next few kilobytes. Ask again before writing more. */
    public Writer next() {
        if (latest.length() < PIECE_BYTES) return latest;
        full.add(latest.toArray());
        return latest.truncate(0);
    }

    /** Ends the writing. */
    public List<byte[]> all() {
        full.add(latest.toArray());
        return full;
    }
}
