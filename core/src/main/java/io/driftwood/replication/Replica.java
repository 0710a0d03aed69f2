package io.driftwood.replication;

import io.driftwood.storage.CheckpointReader;
import io.driftwood.storage.StoredCheckpoint;
import io.driftwood.wire.Reader;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps a state machine up with a ledger: loads the checkpoint, then applies what is committed, a slice at a time. */
final class Replica {
    private static final int SLICE_BYTES = 128 << 10;
    private static final int SLICE_ENTRIES = 256;

    private final Context context;
    private final Ledger log;
    private final Supplier<StateMachine> machines;
    private final Checkpointer checkpointer;
    private Cursor cursor;
    private @Nullable StateMachine machine;
    private @Nullable CheckpointReader loading;
    private long appliedIndex;

    Replica(Context context, Ledger log, Supplier<StateMachine> machines) {
        this.context = context;
        this.log = log;
        this.machines = machines;
        checkpointer = new Checkpointer(context, log);
        cursor = new Cursor(log, context);
    }

    /** The state machine, once it is loaded. */
    @Nullable
    StateMachine machine() {
        return loading == null ? machine : null;
    }

    Checkpointer checkpointer() {
        return checkpointer;
    }

    long appliedIndex() {
        return appliedIndex;
    }

    boolean isLoading() {
        return loading != null;
    }

    /** Whether it could lead without a noticeable wait. */
    boolean isReady() {
        return machine() != null && log.bytes(appliedIndex, log.commitIndex()) <= 16 * SLICE_BYTES;
    }

    /** Does a slice of work, and says whether there is more to do at once. */
    boolean advance() {
        if (log.isEmpty()) return false;
        StateMachine target = machine == null ? open() : machine;
        return loading == null ? apply(target) : load(target, loading);
    }

    private StateMachine open() {
        StoredCheckpoint checkpoint = log.checkpoint();
        appliedIndex = log.checkpointIndex();
        loading = checkpoint == null ? null : checkpoint.read();
        machine = machines.get();
        return machine;
    }

    private boolean load(StateMachine target, CheckpointReader reader) {
        Reader chunk = reader.poll();
        if (chunk != null) {
            target.restore(chunk);
            return true;
        }
        String failure = reader.failure();
        if (failure != null) {
            log.damaged(failure);
        } else if (reader.isDone()) {
            reader.close();
            loading = null;
        }
        return failure != null || loading == null;
    }

    private boolean apply(StateMachine target) {
        long from = appliedIndex;
        while (appliedIndex < log.commitIndex()) {
            if (appliedIndex - from >= SLICE_ENTRIES || log.bytes(from, appliedIndex) >= SLICE_BYTES) return true;
            long index = appliedIndex + 1;
            if (Entry.kind(log.tagAt(index)) == Entry.COMMAND) {
                Reader entry = cursor.get(index, log.commitIndex());
                if (entry == null) return false;
                context.tail().lend(log.tailPosition(index));
                target.apply(entry);
                context.tail().lend(Tail.NOWHERE);
            }
            appliedIndex = index;
        }
        return false;
    }

    /** Lets go of the machine, before the ledger is replaced or dropped. The next slice of work starts another. */
    void close() {
        checkpointer.abandon();
        if (loading != null) loading.close();
        if (machine != null) machine.close();
        loading = null;
        machine = null;
        appliedIndex = 0;
        cursor = new Cursor(log, context);
    }
}
