package io.driftwood.gc;

import io.driftwood.wire.Writer;
import org.jspecify.annotations.Nullable;

/** The shard's log, as its collector sees it during one term of leadership. Waiting tasks are dropped with the term. */
public interface GcLog {
    long term();

    /** How large the heap may grow: the map's limit, or less if the members' disks are short (S9). */
    long limitBytes();

    /** Starts a record of at most so many bytes for every member's collector. Null if there is no room just now. */
    @Nullable
    Writer beginRecord(int bytes);

    void endRecord();

    /** Runs the task once every record so far has been applied, which may be at once. */
    void afterApply(Runnable task);

    /** R2. */
    void confirm(Runnable task);
}
