package io.driftwood.founding;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.log.EntryCache;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.storage.CheckpointWriter;
import io.driftwood.storage.Storage;
import io.driftwood.storage.StorageException;
import io.driftwood.storage.StoredCheckpoint;
import io.driftwood.wire.Writer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Fills an empty disk, which no node has open, with states of shards and the plan for founding a cluster on them. */
public final class FoundingDisk {
    /** Where each of those shards' logs begins. */
    public static final LogPosition POSITION = new LogPosition(1, 1, Configuration.NONE);

    private final Storage storage;
    private final Runnable turn;

    /** @param turn waits a moment for the storage's loop to have something to do, and does it */
    public FoundingDisk(Storage storage, Runnable turn) {
        this.storage = storage;
        this.turn = turn;
    }

    /** @param chunks appends the next chunk of a checkpoint, and says whether there are more */
    public void add(int shard, Predicate<Writer> chunks) {
        var log = new RaftLog(shard, storage, new EntryCache(1));
        log.raiseTerm(POSITION.term());
        CheckpointWriter file = log.beginCheckpoint(POSITION);
        Writer chunk = new Writer();
        for (boolean hasMore = true; hasMore && file.failure() == null; ) {
            await(file::hasRoom);
            hasMore = chunks.test(chunk.truncate(0));
            file.write(chunk.array(), 0, chunk.length());
        }
        var finished = new CompletableFuture<Optional<StoredCheckpoint>>();
        file.finish(stored -> finished.complete(Optional.ofNullable(stored)));
        await(finished::isDone);
        log.resetTo(finished.join().orElseThrow(() -> new StorageException(String.valueOf(file.failure()))));
        await(log::isDurable);
    }

    /**
     * Call it last.
     *
     * @param owner saves whose disk this is. A node at another address would give up the shards that it has been given
     */
    public void finish(FoundingPlan plan, BiConsumer<Storage, Runnable> owner) {
        await(() -> storage.durable() >= storage.position());
        var saved = new CompletableFuture<Boolean>();
        owner.accept(storage, () -> plan.save(storage, () -> saved.complete(true)));
        await(saved::isDone);
    }

    /** A node would wait for its disk to mend. Here the operator is told, and runs the command again. */
    private void await(BooleanSupplier isDone) {
        for (storage.flush(); !isDone.getAsBoolean(); storage.flush()) {
            String trouble = storage.writeTrouble();
            if (trouble != null) throw new StorageException(trouble);
            turn.run();
        }
    }
}
