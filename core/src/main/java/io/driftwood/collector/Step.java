package io.driftwood.collector;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import org.jspecify.annotations.Nullable;

/** The collector's records in a shard's log. */
enum Step {
    /** A {@link Command}: OPEN, ARM or TRACE. */
    COMMAND,
    /** {@code cycle:i64 slot:i32...}: marks that have arrived (G4). */
    SEED,
    /** {@code cycle:i64 firstWord:i32 word:i64...}: a stretch of the bitmap of garbage (G6). */
    SWEEP,
    /** {@code cycle:i64 phase:u8}: the cycle is over here. */
    END,
    /** {@code ref...}: what a local collection found. */
    FREE,
    /** Q3: the horizon is broken. */
    FORGET,
    /** {@code cycle:i64 position:i64}: so much of {@code owed} has been acknowledged (G9). */
    PAID;

    private static final Step[] ALL = values();

    static Step read(Reader in) {
        return in.oneOf(ALL);
    }

    /** Starts this record, with room for so many more bytes. Null if there is no room just now. */
    @Nullable
    Writer begin(Proposer log, int bytes) {
        Writer out = log.beginRecord(1 + bytes);
        return out == null ? null : out.code(this);
    }
}
