package io.driftwood.node;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.storage.Disk;
import io.driftwood.storage.DiskBudget;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;

/**
 * S8. Divides the {@code disk} setting among a node's logs, by the state that each has. Room passes from one to another only once
 * the first has given it up, so their parts never come to more than the setting. The file system's own free space needs no dividing:
 * each log holds its reserve against the others as it does against any other program (S9).
 */
final class DiskSharing {
    /** This part of the setting is divided equally, so that a log with little state can still be written. */
    private static final int EQUAL_PART = 8;
    /** A log that is above its due by less than this part of it is left alone. */
    private static final int TOLERATED_PART = 16;

    /** Puts a question to a log's budget on its own loop, and brings the answer back. */
    interface Asker {
        void ask(int log, ToLongFunction<DiskBudget> question, LongConsumer answer);
    }

    private final long totalBytes;
    private final Asker logs;
    private final long[] shareBytes;
    private final boolean[] isAsked;

    /** @param budgets of logs that have yet to be written, or given to their loops */
    DiskSharing(long totalBytes, List<DiskBudget> budgets, Asker logs) {
        this.totalBytes = totalBytes;
        this.logs = logs;
        shareBytes = divide(
                totalBytes,
                budgets.stream()
                        .map(DiskBudget::figures)
                        .mapToLong(log -> log.usedBytes() - log.setAsideBytes())
                        .toArray());
        isAsked = new boolean[shareBytes.length];
        if (!isNeeded()) return;
        for (int log = 0; log < shareBytes.length; log++) budgets.get(log).allow(shareBytes[log]);
    }

    private boolean isNeeded() {
        return shareBytes.length > 1 && totalBytes < Disk.Space.UNLIMITED_BYTES;
    }

    /** Each gets what it needs and an equal part of the rest, or if there is too little, in proportion to its need. */
    private static long[] divide(long bytes, long[] needs) {
        long sum = Arrays.stream(needs).sum();
        return Arrays.stream(needs)
                .map(need -> sum <= bytes ? need + (bytes - sum) / needs.length : (long) ((double) need / sum * bytes))
                .toArray();
    }

    void review(List<DiskBudget.Figures> figures) {
        if (!isNeeded()) return;
        long equalBytes = totalBytes / EQUAL_PART;
        // A state takes room twice: in its checkpoint, and in the next.
        long[] needed = divide(
                totalBytes - equalBytes,
                figures.stream()
                        .mapToLong(log -> 2 * (log.stateBytes() + log.refusedBytes()) + log.recordsBytes())
                        .toArray());
        for (int log = 0; log < shareBytes.length; log++) {
            long dueBytes = equalBytes / shareBytes.length + needed[log];
            if (shareBytes[log] > dueBytes + dueBytes / TOLERATED_PART) lower(log, shareBytes[log] - dueBytes);
            else
                raise(
                        log,
                        Math.min(
                                dueBytes - shareBytes[log],
                                totalBytes - Arrays.stream(shareBytes).sum()));
        }
        check(Arrays.stream(shareBytes).sum() <= totalBytes, "S8: the logs' parts come to no more than the setting");
    }

    private void lower(int log, long mostBytes) {
        if (isAsked[log]) return;
        isAsked[log] = true;
        logs.ask(log, budget -> budget.giveUp(mostBytes), givenBytes -> {
            isAsked[log] = false;
            shareBytes[log] -= givenBytes;
        });
    }

    private void raise(int log, long moreBytes) {
        if (moreBytes <= 0) return;
        shareBytes[log] += moreBytes;
        logs.ask(
                log,
                budget -> {
                    budget.allow(budget.shareBytes() + moreBytes);
                    return moreBytes;
                },
                _ -> {});
    }
}
