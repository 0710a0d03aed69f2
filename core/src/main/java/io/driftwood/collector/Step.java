package io.driftwood.collector;

import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import org.jspecify.annotations.Nullable;

/** The collector's records in a shard's log. */
enum Step implements Coded {
    /** A {@link Command}: OPEN, ARM or TRACE. */
    COMMAND(0),
    /** {@code cycle:i64 slot:i32...}: marks that have arrived (G4). */
    SEED(1),
    /** {@code cycle:i64 firstWord:i32 word:i64...}: a stretch of the bitmap of garbage (G6). */
    SWEEP(2),
    /** {@code cycle:i64 phase:u8}: the cycle is over here. */
    END(3),
    /** {@code ref...}: what a local collection found. */
    FREE(4),
    /** Q3: the horizon is broken. */
    FORGET(5),
    /** {@code cycle:i64 position:i64}: so much of {@code owed} has been acknowledged (G9). */
    PAID(6);

    private static final Codes<Step> CODES = Codes.of(Step.class);

    private final int code;

    Step(int code) {
        this.code = code;
    }

    static Step read(Reader in) {
        return CODES.read(in);
    }

    @Override
    public int code() {
        return code;
    }

    /** Starts this record, with room for so many more bytes. Null if there is no room just now. */
    @Nullable
    Writer begin(Proposer log, int bytes) {
        Writer out = log.beginRecord(1 + bytes);
        return out == null ? null : out.code(this);
    }
}
