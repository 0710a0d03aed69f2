package io.driftwood.raft;

import io.driftwood.storage.CheckpointReader;
import io.driftwood.storage.StoredCheckpoint;
import io.driftwood.wire.Reader;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps a state machine up with a ledger: loads the checkpoint, then applies what is committed, a slice at a time. */
final class Applier {
    private static final int SLICE_BYTES = 128 << 10;
    private static final int SLICE_ENTRIES = 256;

    private final RaftContext context;
    private final RaftLog log;
    private final Supplier<StateMachine> machines;
    private final Checkpointer checkpointer;
    private LogCursor cursor;
    private @Nullable StateMachine machine;
    private @Nullable CheckpointReader loading;
    private @Nullable AsyncApplier errand;
    private long appliedIndex;
    private long sentAsideNs;
    private boolean awaitsDisk;

    Applier(RaftContext context, RaftLog log, Supplier<StateMachine> machines) {
        this.context = context;
        this.log = log;
        this.machines = machines;
        checkpointer = new Checkpointer(context, log);
        cursor = new LogCursor(log, context);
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
    boolean advance(boolean leads) {
        if (log.isEmpty() || isAway()) return false;
        StateMachine target = machine == null ? open() : machine;
        if (loading != null) return load(target, loading);
        if (leads || errand == null) return apply(target);
        applyAside(errand, target);
        return false;
    }

    /** Whether the machine is applying entries on another thread, and must be left alone. */
    boolean isAway() {
        return errand != null && errand.isAway();
    }

    /** Does a slice of a checkpoint and of the machine's own housekeeping, and says whether there was any. */
    boolean tidy() {
        StateMachine loaded = machine();
        if (loaded == null || isAway()) return false;
        boolean wrote = checkpointer.advance();
        return loaded.tidy() || wrote;
    }

    private StateMachine open() {
        StoredCheckpoint checkpoint = log.checkpoint();
        appliedIndex = log.checkpointIndex();
        loading = checkpoint == null ? null : checkpoint.read();
        machine = machines.get();
        errand = machine.allowsOffload() ? new AsyncApplier(context.loop(), machine) : null;
        return machine;
    }

    private boolean load(StateMachine target, CheckpointReader reader) {
        Reader chunk = reader.poll();
        if (chunk != null && errand != null) {
            // Faulting in a shard's memory takes seconds, and the loop may be serving other shards.
            errand.add(chunk);
            while (errand.bytes() < SLICE_BYTES && (chunk = reader.poll()) != null) errand.add(chunk);
            errand.start(target::restore, () -> {});
            return false;
        }
        if (chunk != null) {
            target.restore(chunk);
            return true;
        }
        String damage = reader.damage();
        if (damage != null) {
            log.damaged(damage);
        } else if (reader.isDone()) {
            reader.close();
            loading = null;
        }
        return damage != null || loading == null;
    }

    private boolean apply(StateMachine target) {
        appliedIndex = takeSlice(target::apply);
        return appliedIndex < log.commitIndex() && !awaitsDisk;
    }

    /** Waits for enough entries to be worth waking another thread for. */
    private void applyAside(AsyncApplier aside, StateMachine target) {
        if (appliedIndex == log.commitIndex()) return;
        boolean isEnough = log.bytes(appliedIndex, log.commitIndex()) >= SLICE_BYTES / 4;
        if (!isEnough
                && !context.pacer().reached(sentAsideNs + context.settings().lazyNs())) return;
        long endIndex = takeSlice(aside::add);
        if (endIndex == appliedIndex) return;
        sentAsideNs = context.nowNs();
        aside.start(target::apply, () -> {
            if (errand == aside) appliedIndex = endIndex;
        });
    }

    /** Hands over the next committed entries, and returns the index of the last. */
    private long takeSlice(Consumer<Reader> taker) {
        long index = appliedIndex;
        awaitsDisk = false;
        for (; index < log.commitIndex(); index++) {
            if (index - appliedIndex >= SLICE_ENTRIES || log.bytes(appliedIndex, index) >= SLICE_BYTES) break;
            if (Entry.kind(log.tagAt(index + 1)) != Entry.COMMAND) continue;
            Reader entry = cursor.get(index + 1, log.commitIndex());
            awaitsDisk = entry == null;
            if (entry == null) break;
            context.tail().lend(log.tailPosition(index + 1));
            taker.accept(entry);
            context.tail().lend(EntryCache.NOWHERE);
        }
        return index;
    }

    /** Lets go of the machine, before the ledger is replaced or dropped. The next slice of work starts another. */
    void close() {
        checkpointer.close();
        if (loading != null) loading.close();
        if (errand != null) errand.closeMachine();
        else if (machine != null) machine.close();
        errand = null;
        loading = null;
        machine = null;
        appliedIndex = 0;
        cursor = new LogCursor(log, context);
    }
}
