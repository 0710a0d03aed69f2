package io.driftwood.convert;

import io.driftwood.founding.FoundingPlan;
import io.driftwood.platform.Loop;
import io.driftwood.raft.StateMachine;
import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.log.EntryCache;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.server.disk.FileDisk;
import io.driftwood.storage.CheckpointWriter;
import io.driftwood.storage.Storage;
import io.driftwood.storage.StorageSettings;
import io.driftwood.storage.StoredCheckpoint;
import io.driftwood.wire.Writer;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Writes a data directory in the current format, through a node's own storage. The caller's thread stands for the node's loop. */
final class NewFiles implements AutoCloseable {
    /** Where every converted shard's log begins. */
    static final LogPosition POSITION = new LogPosition(1, 1, Configuration.NONE);

    private static final int CHUNK_BYTES = 256 << 10;

    /** It writes a few records to its log, so a small segment will do, and it need hold little room in reserve. */
    private static final StorageSettings SETTINGS = new StorageSettings(1 << 20, 0, 16 << 20, CHUNK_BYTES);

    private final Path directory;
    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final FileDisk disk;
    private final Storage storage;

    /** @param directory empty, or not there */
    NewFiles(Path directory) {
        this.directory = directory;
        disk = FileDisk.open(directory, tasks::add);
        try {
            storage = Storage.open(disk, new QueueLoop(tasks, new SecureRandom()), SETTINGS);
        } catch (RuntimeException e) {
            disk.close();
            throw e;
        }
    }

    private record QueueLoop(BlockingQueue<Runnable> tasks, RandomGenerator random) implements Loop {
        @Override
        public long nanoTime() {
            return System.nanoTime();
        }

        @Override
        public void schedule(long delayNs, Runnable task) {
            CompletableFuture.delayedExecutor(delayNs, TimeUnit.NANOSECONDS, tasks::add)
                    .execute(task);
        }
    }

    void add(int shard, StateMachine.Checkpoint state) throws IOException {
        var log = new RaftLog(shard, storage, new EntryCache(1));
        log.raiseTerm(POSITION.term());
        CheckpointWriter file = log.beginCheckpoint(POSITION);
        Writer chunk = new Writer();
        for (boolean hasMore = true; hasMore && file.failure() == null; ) {
            await(file::hasRoom);
            hasMore = state.writeChunk(chunk.truncate(0), CHUNK_BYTES);
            file.write(chunk.array(), 0, chunk.length());
        }
        var finished = new CompletableFuture<Optional<StoredCheckpoint>>();
        file.finish(stored -> finished.complete(Optional.ofNullable(stored)));
        await(finished::isDone);
        log.resetTo(finished.join().orElseThrow(() -> failure(String.valueOf(file.failure()))));
        await(log::isDurable);
    }

    /** Call it last. */
    void finish(FoundingPlan plan) throws IOException {
        await(() -> storage.durable() >= storage.position());
        var saved = new CompletableFuture<Boolean>();
        plan.save(storage, () -> saved.complete(true));
        await(saved::isDone);
    }

    /** A node would wait for its disk to mend. Here the operator is told, and runs the command again. */
    private void await(BooleanSupplier isDone) throws IOException {
        for (storage.flush(); !isDone.getAsBoolean(); storage.flush()) {
            String trouble = storage.writeTrouble();
            if (trouble != null) throw failure(trouble);
            try {
                Runnable task = tasks.poll(100, TimeUnit.MILLISECONDS);
                if (task != null) task.run();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException();
            }
        }
    }

    private IOException failure(String why) {
        return new IOException("cannot write to " + directory + ": " + why);
    }

    @Override
    public void close() {
        disk.close();
    }
}
