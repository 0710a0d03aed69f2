package io.driftwood.raft;

import io.driftwood.raft.pacing.Throttle;
import io.driftwood.raft.pacing.TurnClock;
import io.driftwood.storage.DiskBudget;
import io.driftwood.storage.Storage;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * How fast a node writes checkpoints: a little faster than it writes its log, or at a minimum rate. One is due when the log
 * has grown by as much as the state, so they keep up under any load, and take no more of the loop and disk than that.
 * On a small disk they go faster: fast enough for every group to have had one before the log has used up its room.
 */
final class CheckpointPace {
    /** A slice of so many takes about a quarter of a millisecond. Only a turn that has logged far more is given that. */
    private static final int MAX_SLICE_CHUNKS = 16;

    /** A checkpoint that has had to wait for the disk makes up for no more of the log than this. */
    private static final int MAX_UNPAID_BYTES = 512 << 10;

    private static final double MAX_LOG_PER_BYTE = 0.8;

    private final Storage storage;
    private final Throttle minRate;

    /** Those of a backup's cuts that have chunks left to write, in the order that they began. */
    private final ArrayDeque<Checkpointer> cuts = new ArrayDeque<>();

    private long paidBytes;
    private @Nullable Checkpointer large;

    CheckpointPace(TurnClock clock, Storage storage, long minBytesPerSecond) {
        this.storage = storage;
        minRate = new Throttle(clock, minBytesPerSecond);
    }

    /** What was logged before a checkpoint began is no reason to rush it. */
    void begin() {
        paidBytes = Math.max(paidBytes, storage.writtenBytes());
    }

    /** The busier a node, the fewer its turns. So with one chunk in each, checkpoints would fall behind, and the log would grow for ever. */
    int chunksDue(int chunkBytes) {
        long unpaidBytes = Math.min(MAX_UNPAID_BYTES, storage.writtenBytes() - paidBytes);
        if (unpaidBytes <= 0) return isDueAnyway() ? 1 : 0;
        return Math.clamp((long) (unpaidBytes / (logPerByte() * chunkBytes + 1)), 1, MAX_SLICE_CHUNKS);
    }

    /** Whether a chunk is due though the log has not grown. */
    boolean isDueAnyway() {
        return storage.budget().pressure() == DiskBudget.Pressure.URGENT || minRate.allows();
    }

    /** @param storedBytes what those bytes took on the disk, where the log's are counted too */
    void spend(int bytes, int storedBytes) {
        paidBytes = Math.clamp(paidBytes, storage.writtenBytes() - MAX_UNPAID_BYTES, storage.writtenBytes())
                + (long) (logPerByte() * storedBytes);
        minRate.spend(bytes);
    }

    private double logPerByte() {
        DiskBudget budget = storage.budget();
        return Math.clamp(budget.logRoomBytes() / (budget.stateBytes() + 1.0), 0, MAX_LOG_PER_BYTE);
    }

    boolean claim(Checkpointer checkpointer) {
        if (large == null) large = checkpointer;
        return large == checkpointer;
    }

    /** Cuts begin together. Were they written together, none could be copied until all were done. */
    void queueCut(Checkpointer checkpointer) {
        cuts.add(checkpointer);
    }

    boolean isBehindAnotherCut(Checkpointer checkpointer) {
        return cuts.peekFirst() != checkpointer && cuts.contains(checkpointer);
    }

    void leaveCuts(Checkpointer checkpointer) {
        cuts.remove(checkpointer);
    }

    void release(Checkpointer checkpointer) {
        leaveCuts(checkpointer);
        if (large == checkpointer) large = null;
    }
}
