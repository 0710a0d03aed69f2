package io.driftwood.gc.global;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.gc.BlackObjects;
import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.CycleState;
import io.driftwood.gc.GcLog;
import io.driftwood.gc.GcLogRecord;
import io.driftwood.gc.Tracer;
import io.driftwood.heap.Bitmap;
import io.driftwood.heap.Heap;
import io.driftwood.platform.Alarm;
import io.driftwood.wire.Writer;

/**
 * Puts one leader's mark bits into the log, so that the mark outlives it. Now and then it logs its progress (G10):
 *
 * <ol>
 *   <li>It notes which objects have been marked and which scanned, at one instant.
 *   <li>It logs the marked ones as mark roots. That includes all that the scanned ones point to in this shard.
 *   <li>It waits until all that they point to in other shards has been acknowledged.
 *   <li>It logs them as finished, and no later leader scans them.
 * </ol>
 *
 * <p>A leader may be deposed between any two records. In this order, each record is true as soon as it is applied.
 *
 * <p>When the mark is over it takes step 2 once more, and logs that the mark roots are complete (G6). The garbage then follows
 * from replicated state, so any leader can sweep it.
 */
final class MarkRecorder {
    /** A shard with this many words, which is 4 million slots, waits twice as long between two records of its progress. */
    private static final int WORDS_PER_PERIOD = 1 << 16;

    private static final int MAX_RECORD_WORDS = 1024;

    private enum Stage {
        RESTING,
        LOGGING_MARKED,
        AWAITING_ACKNOWLEDGEMENTS,
        LOGGING_FINISHED,
        LOGGING_RESULT,
        DONE
    }

    private final Heap heap;
    private final CycleState state;
    private final Tracer tracer;
    private final MarkOutbox outbox;
    private final GcLog log;
    private final CollectorSettings settings;
    private Stage stage = Stage.RESTING;
    private Bitmap marked = new Bitmap();
    private BlackObjects scanned = BlackObjects.NONE;
    private boolean hasNews;
    private long notedAtNs;
    private int nextWord;
    private int endWord;

    MarkRecorder(
            Heap heap,
            CycleState state,
            Tracer tracer,
            MarkOutbox outbox,
            GcLog log,
            CollectorSettings settings,
            long nowNs) {
        this.heap = heap;
        this.state = state;
        this.tracer = tracer;
        this.outbox = outbox;
        this.log = log;
        this.settings = settings;
        this.notedAtNs = nowNs;
    }

    /** More objects have been scanned. */
    void noteScanning() {
        hasNews = true;
    }

    /** Takes the next step in logging the mark's progress, if one is due. Returns whether it did. */
    boolean logProgress(long nowNs, Alarm alarm) {
        return switch (stage) {
            case RESTING -> isDue(nowNs, alarm) && noteScanned(nowNs);
            case LOGGING_MARKED ->
                nextWord < endWord ? logMarked() : scanned.workOutMore() || enter(Stage.AWAITING_ACKNOWLEDGEMENTS);
            // A mark that is only on its way dies with this leader, and the next must scan its source again.
            case AWAITING_ACKNOWLEDGEMENTS -> !outbox.isFlushing() && enter(Stage.LOGGING_FINISHED);
            case LOGGING_FINISHED ->
                nextWord < endWord
                        ? logWords(GcLogRecord.FINISHED, scanned.bits(), state.finished())
                        : enter(Stage.RESTING);
            case LOGGING_RESULT, DONE -> false;
        };
    }

    private boolean isDue(long nowNs, Alarm alarm) {
        if (!hasNews || !tracer.hasTakenRoots() || tracer.isLent()) return false;
        long periodNs = settings.progressNs() + settings.progressNs() * heap.words() / WORDS_PER_PERIOD;
        long leftNs = periodNs - (nowNs - notedAtNs);
        if (leftNs > 0) alarm.ringWithin(leftNs, nowNs);
        return leftNs <= 0;
    }

    private boolean noteScanned(long nowNs) {
        marked = tracer.marked().snapshot();
        scanned = tracer.scannedSoFar();
        outbox.flush();
        hasNews = false;
        notedAtNs = nowNs;
        return enter(Stage.LOGGING_MARKED);
    }

    /** Whether {@link #logResult} has been called. */
    boolean hasResult() {
        return stage == Stage.LOGGING_RESULT || stage == Stage.DONE;
    }

    /** Takes the next step in logging a mark that is over, in place of any progress. Returns whether it did. */
    boolean logResult() {
        if (!hasResult()) {
            // Nothing is lent any more.
            marked = tracer.marked();
            return enter(Stage.LOGGING_RESULT);
        }
        if (stage == Stage.DONE) return false;
        if (nextWord < endWord) return logMarked();
        Writer record = GcLogRecord.MARK_COMPLETE.begin(log, Long.BYTES);
        if (record == null) return false;
        record.i64(state.cycle());
        log.endRecord();
        return enter(Stage.DONE);
    }

    /** Any word that the heap gains later has only objects that were allocated black. */
    private boolean enter(Stage next) {
        check(next != stage, "G10: each stage leads to another");
        stage = next;
        nextWord = 0;
        endWord = heap.words();
        return true;
    }

    private boolean logMarked() {
        return logWords(GcLogRecord.MARKED, marked, state.markRoots());
    }

    /** It leaves out what the members know, and free slots, since zeros take little room on a disk. */
    private boolean logWords(GcLogRecord kind, Bitmap bits, Bitmap known) {
        int words = Math.min(endWord - nextWord, Math.clamp(settings.sliceWork() / 8, 1, MAX_RECORD_WORDS));
        Writer record = kind.begin(log, Long.BYTES + Integer.BYTES + Long.BYTES * words);
        if (record == null) return false;
        record.i64(state.cycle()).i32(nextWord);
        for (int stop = nextWord + words; nextWord < stop; nextWord++)
            record.i64(bits.word(nextWord) & heap.live().word(nextWord) & ~known.word(nextWord));
        log.endRecord();
        return true;
    }
}
