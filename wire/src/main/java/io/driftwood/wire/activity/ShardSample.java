package io.driftwood.wire.activity;

import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;

/** The answer to {@link AdminCommand#SAMPLE}: what a shard's leader has seen in so long. */
public record ShardSample(long spanMs, long requests, List<HotSpot> spots) {
    public static final int MAX_SPAN_MS = 300_000;

    /** It lists so many objects that were read, so many that were written, and so many that were contended. */
    public static final int MAX_LISTED = 100;

    public static ShardSample read(Reader in) {
        return new ShardSample(in.i64(), in.i64(), in.list(HotSpot::read));
    }

    public void write(Writer out) {
        out.i64(spanMs).i64(requests).list(spots, HotSpot::write);
    }
}
