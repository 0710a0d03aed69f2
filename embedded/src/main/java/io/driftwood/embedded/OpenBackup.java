package io.driftwood.embedded;

import io.driftwood.backup.BackupHeap;
import io.driftwood.backup.Manifest;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.server.BackupFiles;
import io.driftwood.transport.Credentials;
import io.driftwood.transport.EventLoop;
import io.driftwood.wire.Reader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.ObjLongConsumer;

/**
 * What {@code driftwood backup} made, loaded into this process to be read with no cluster and no sockets. Nothing changes in it, so a report agrees with itself.
 *
 * <pre>{@code
 * try (OpenBackup backup = OpenBackup.open(Path.of("monday")); Scope scope = backup.heap().scope()) {
 *     Ref orders = scope.getRoot("orders");
 * }
 * }</pre>
 *
 * Every write fails with a {@code BadArgumentException}. It takes about as much memory as its files, outside the Java heap.
 */
public final class OpenBackup implements AutoCloseable {
    /** A transaction that was undecided at the cut may keep its locks for up to a minute. */
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final EventLoop loop = EventLoop.forClient("driftwood-backup", Link.Role.PROGRAM, Credentials.NONE);
    private final BackupHeap shards;
    private final Driftwood heap;

    private OpenBackup(BackupFiles files, Manifest manifest) {
        shards = new BackupHeap(manifest, loop);
        var program = new CompletableFuture<Driftwood.Embedded>();
        try {
            loop.start(() -> {
                load(files, manifest);
                Link link =
                        shards.linkFrom((from, frame) -> program.join().actor().receive(from, frame));
                program.complete(Driftwood.embed(
                        Options.seeds(BackupHeap.ADDRESS).connectTimeout(PATIENCE), loop, _ -> link, loop::wake));
                return new Both(shards, program.join().actor());
            });
            heap = await(program.join().connected());
        } catch (RuntimeException e) {
            release();
            throw e;
        }
    }

    /** @throws IllegalArgumentException if the backup is damaged or partial */
    public static OpenBackup open(Path directory) {
        var files = new BackupFiles(directory);
        try {
            Manifest manifest = files.read().manifest();
            files.verify(manifest); // A shard trusts what it loads.
            return new OpenBackup(files, manifest);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void load(BackupFiles files, Manifest manifest) {
        for (Manifest.ShardFile file : manifest.shards()) {
            try (BackupFiles.Chunks chunks = files.open(file)) {
                shards.load(file.shard(), chunks);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** They have links only to each other, so the loop has nothing to tell them. */
    private record Both(Actor shards, Actor program) implements Actor {
        @Override
        public void receive(Link from, Reader frame) {}

        @Override
        public void disconnected(Link link) {}

        @Override
        public boolean endTurn() {
            boolean busy = program.endTurn();
            return shards.endTurn() || busy;
        }
    }

    /** It is closed with the backup. */
    public Driftwood heap() {
        return heap;
    }

    /** For tools: gives the image and the id of each object that these ids lead to, once, on the backup's own thread. Other calls wait meanwhile. */
    public void trace(long[] ids, ObjLongConsumer<byte[]> found) {
        var _ = await(CompletableFuture.supplyAsync(
                () -> {
                    shards.trace(ids, found);
                    return true;
                },
                loop));
    }

    private <T> T await(CompletableFuture<T> result) {
        try {
            CompletableFuture.anyOf(result, loop.stopped()).join();
            return result.resultNow();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    @Override
    public void close() {
        try {
            if (!loop.stopped().isDone()) heap.close();
        } finally {
            release();
        }
    }

    private void release() {
        loop.close();
        loop.awaitThread();
        shards.close();
    }
}
