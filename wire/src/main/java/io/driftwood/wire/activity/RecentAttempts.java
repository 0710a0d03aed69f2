package io.driftwood.wire.activity;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** What the coordinator has heard from one program in the last few seconds. */
public record RecentAttempts(int program, long spanMs, AttemptCounts counts) {
    public static RecentAttempts read(Reader in) {
        return new RecentAttempts(in.i32(), in.i64(), AttemptCounts.read(in));
    }

    public void write(Writer out) {
        counts.write(out.i32(program).i64(spanMs));
    }
}
