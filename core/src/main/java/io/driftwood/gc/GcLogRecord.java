package io.driftwood.gc;

import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import org.jspecify.annotations.Nullable;

/** The collector's records in a shard's log. */
public enum GcLogRecord implements Coded {
    /** A {@link GcCommand}: OPEN, BARRIER_ON or TRACE. */
    COMMAND(0),
    /** {@code cycle:i64 slot:i32...}: marks that have arrived (G4). */
    MARK_ROOTS(1),
    /** {@code cycle:i64 first:i32 end:i32}: the slots whose garbage is to be freed now (G6). */
    SWEEP(2),
    /** {@code cycle:i64 phase:u8}: the cycle is over here. */
    END(3),
    /** {@code (word:i32 generation:i32 mask:i64)...}: what a local collection found, when the word had that generation. */
    FREE(4),
    /** Q3: the outage boundary is broken. */
    FORGET(5),
    /** {@code cycle:i64 position:i64}: so much of the remote SATB queue has been acknowledged (G9). */
    SATB_TRIM(6),
    /** {@code cycle:i64 firstWord:i32 word:i64...}: objects that the leader has marked, which become mark roots (G6, G10). */
    MARKED(7),
    /** The same, for objects that no later leader need scan (G10). */
    FINISHED(8),
    /** {@code cycle:i64}: the mark is over, and all that it found is among the mark roots (G6). */
    MARK_COMPLETE(9),
    /** {@code cycle:i64 position:i64}: so many of the unsorted cuts become mark roots, or join the remote SATB queue (G11). */
    SORT_CUTS(10),
    /** {@code cycle:i64 ref:i64...}: a program's marks for several shards, which are taken as if the barrier had caught them (G17). */
    GATHERED(20);

    private static final Codes<GcLogRecord> CODES = Codes.of(GcLogRecord.class);

    private final int code;

    GcLogRecord(int code) {
        this.code = code;
    }

    public static GcLogRecord read(Reader in) {
        return CODES.read(in);
    }

    @Override
    public int code() {
        return code;
    }

    /** Starts this record, with room for so many more bytes. Null if there is no room just now. */
    @Nullable
    public Writer begin(GcLog log, int bytes) {
        Writer out = log.beginRecord(1 + bytes);
        return out == null ? null : out.code(this);
    }
}
