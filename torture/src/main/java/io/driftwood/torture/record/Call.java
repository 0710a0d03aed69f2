package io.driftwood.torture.record;

import java.util.Locale;

/**
 * One line of the record. A later line with the same {@code who} and {@code id} replaces an earlier one.
 *
 * @param who the process that wrote it
 * @param load which check reads it
 * @param key the object, place or victim
 * @param value what was sent
 * @param expect what a compare-and-set expected
 * @param result what came back
 * @param start microseconds since 1970, read before the call
 * @param end the same, read after it
 * @param waited microseconds until the caller was first answered: less than the whole, if "unknown" was then awaited
 * @param shard where the object is, if it is known never to move; otherwise 0
 */
public record Call(
        String who,
        long id,
        String load,
        String op,
        String key,
        long value,
        long expect,
        long result,
        CallOutcome outcome,
        long start,
        long end,
        long waited,
        int shard,
        String note) {

    public boolean isDone() {
        return outcome == CallOutcome.DONE;
    }

    public boolean is(String someLoad, String someOp) {
        return load.equals(someLoad) && op.equals(someOp);
    }

    /** The latest instant at which it can have taken effect. */
    public long latest() {
        return outcome.isOpen() ? Long.MAX_VALUE : end;
    }

    /** Whether its caller was waiting at some time in the interval. */
    public boolean waitedDuring(long from, long to) {
        return start <= to && start + waited >= from;
    }

    /** One line for a person. */
    public String describe() {
        return "%s..%s %s#%d %s %s %s%s%s -> %s%s%s"
                .formatted(
                        Clock.format(start),
                        outcome == CallOutcome.PENDING ? "?" : Clock.format(end),
                        who,
                        id,
                        load,
                        op,
                        key,
                        expect == 0 ? "" : " expect=" + expect,
                        value == 0 ? "" : " value=" + value,
                        outcome.name().toLowerCase(Locale.ROOT),
                        isDone() ? " " + result : "",
                        note.isEmpty() ? "" : " (" + note + ")");
    }
}
