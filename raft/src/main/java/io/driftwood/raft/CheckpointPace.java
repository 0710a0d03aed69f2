package io.driftwood.raft;

import io.driftwood.raft.pacing.Throttle;
import io.driftwood.raft.pacing.TurnClock;
import io.driftwood.storage.DiskBudget;
import io.driftwood.storage.Storage;
import org.jspecify.annotations.Nullable;

/**
 * How fast a node writes checkpoints: half as fast as it writes its log, or at a minimum rate. One is due when the log
 * has grown by three times the state, so they keep up under any load, and take no more of the loop and disk than that.
 * On a small disk they go faster: fast enough for every group to have had one before the log has used up its room.
 */
final class CheckpointPace {
    private final Storage storage;
    private final Throttle minRate;
    private long paidBytes;
    private @Nullable Checkpointer large;

    CheckpointPace(TurnClock clock, Storage storage, long minBytesPerSecond) {
        this.storage = storage;
        minRate = new Throttle(clock, minBytesPerSecond);
    }

    boolean allows() {
        return paidBytes < storage.writtenBytes()
                || storage.budget().pressure() == DiskBudget.Pressure.URGENT
                || minRate.allows();
    }

    /** @param storedBytes what those bytes took on the disk, where the log's are counted too */
    void spend(int bytes, int storedBytes) {
        DiskBudget budget = storage.budget();
        double logPerByte = Math.clamp(budget.logRoomBytes() / (budget.stateBytes() + 1.0), 0, 2);
        // What was logged while no checkpoint was being written is no reason to rush now.
        paidBytes = Math.clamp(paidBytes, storage.writtenBytes() - (256 << 10), storage.writtenBytes())
                + (long) (logPerByte * storedBytes);
        minRate.spend(bytes);
    }

    boolean claim(Checkpointer checkpointer) {
        if (large == null) large = checkpointer;
        return large == checkpointer;
    }

    void release(Checkpointer checkpointer) {
        if (large == checkpointer) large = null;
    }
}
