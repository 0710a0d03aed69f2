package io.driftwood.server.views;

import io.driftwood.backup.BackupRun;
import io.driftwood.backup.Manifest;
import io.driftwood.backup.views.ViewStore;
import io.driftwood.server.BackupFiles;
import io.driftwood.server.OpenShardFile;
import io.driftwood.server.disk.DirectoryLock;
import io.driftwood.server.disk.DurableFiles;
import io.driftwood.server.disk.FileChecks;
import io.driftwood.server.disk.FileTrees;
import io.driftwood.server.disk.OwnerOnly;
import io.driftwood.wire.ClusterMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A view server's directory. Each view is a backup in {@code view-MILLISECONDS}, with a file {@code kept} if an operator keeps it. A
 * view gets its name once it is whole, and loses it before its files go, so a crash leaves only what the next start clears away.
 */
final class ViewFiles implements ViewStore, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ViewFiles.class);
    private static final String VIEW = "view-";
    private static final String NEXT = "next-view";
    private static final String ENDED = "ended-view";
    private static final String KEPT = "kept";

    /** One sync at the end would add seconds to the wait for a view, and stall whoever shares the disk. */
    private static final int SYNC_EVERY_BYTES = 4 << 20;

    private final Path directory;
    private final ViewServer.Source source;
    private final Executor loop;
    private final DirectoryLock lock;
    private volatile long usualDiskBytes;

    // A cut must not wait for a load or a deletion, since the shards stand still meanwhile.
    private final ExecutorService taker = thread("driftwood-view-taker");
    private final ExecutorService loader = thread("driftwood-view-loader");
    private final ExecutorService cleaner = thread("driftwood-view-cleaner");
    private final ExecutorService syncer = thread("driftwood-view-syncer");

    ViewFiles(Path directory, ViewServer.Source source, Executor loop) throws IOException {
        this.directory = directory;
        this.source = source;
        this.loop = loop;
        lock = DirectoryLock.take(directory);
    }

    private static ExecutorService thread(String name) {
        return Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name(name).daemon().factory());
    }

    static Path directoryOf(Path all, long instantMs) {
        return all.resolve(VIEW + instantMs);
    }

    /** The views that an earlier run has left. */
    List<Stored> find(String cluster) throws IOException {
        FileTrees.delete(directory.resolve(NEXT));
        FileTrees.delete(directory.resolve(ENDED));
        List<Stored> found = new ArrayList<>();
        try (Stream<Path> entries = Files.list(directory)) {
            for (Path path : entries.toList()) {
                String name = path.getFileName().toString();
                if (!name.matches(VIEW + "[1-9]\\d{0,17}")) continue;
                long instantMs = Long.parseLong(name.substring(VIEW.length()));
                boolean isKept = FileChecks.exists(path.resolve(KEPT));
                try {
                    found.add(new Stored(instantMs, new BackupFiles(path).read().manifest(), isKept));
                } catch (IllegalArgumentException e) {
                    // It keeps its place, or whoever asked for its instant would be given an earlier view.
                    if (isKept)
                        found.add(new Stored(instantMs, new Manifest(cluster, ClusterMap.EMPTY, List.of()), true));
                    LOG.error("{} is not served, and stays until you delete it: {}", path, e.getMessage());
                }
            }
        }
        for (Stored view : found) {
            Manifest of = view.manifest();
            if (!cluster.equals(of.cluster())
                    && !cluster.equals(Long.toString(of.map().cluster())))
                throw new IllegalArgumentException(directory + " has views of the cluster '" + of.cluster() + "', not '"
                        + cluster + "'. Give this server another directory");
        }
        return found;
    }

    @Override
    public long nowMs() {
        return System.currentTimeMillis();
    }

    @Override
    public CompletableFuture<Stored> take(long afterMs, LongUnaryOperator room, Runnable beforeCut) {
        return on(taker, () -> {
            Path next = directory.resolve(NEXT);
            try {
                FileTrees.delete(next);
                var copy = new Copy(new BackupFiles(next), room, beforeCut);
                copy.files.create();
                Manifest manifest = source.backUp(copy);
                await(copy.synced);
                copy.files.finish(manifest);
                long instantMs = Math.max(copy.cutMs, afterMs + 1);
                DurableFiles.move(next, directoryOf(directory, instantMs));
                return new Stored(instantMs, manifest, false);
            } finally {
                FileTrees.delete(next);
            }
        });
    }

    private final class Copy implements BackupRun.Destination {
        final BackupFiles files;
        private final LongUnaryOperator room;
        private final Runnable beforeCut;
        private long allowedBytes;
        private long bytes;
        private final Map<Integer, Integer> unsyncedBytes = new HashMap<>();
        CompletableFuture<Void> synced = CompletableFuture.completedFuture(null);
        long cutMs;

        Copy(BackupFiles files, LongUnaryOperator room, Runnable beforeCut) {
            this.files = files;
            this.room = room;
            this.beforeCut = beforeCut;
        }

        @Override
        public void begin(long expectedBytes) {
            bytes = 0;
            await(synced);
            try {
                files.clear();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            await(CompletableFuture.runAsync(ViewFiles.this::measureDisk, cleaner));
            makeRoom(expectedBytes);
            await(CompletableFuture.runAsync(beforeCut, loop));
        }

        private void makeRoom(long neededBytes) {
            allowedBytes = await(CompletableFuture.supplyAsync(() -> room.applyAsLong(neededBytes), loop));
            await(CompletableFuture.runAsync(() -> {}, cleaner));
        }

        @Override
        public void cut() {
            cutMs = nowMs();
        }

        @Override
        public void append(int shard, byte[] more) {
            bytes += more.length;
            if (bytes > allowedBytes) makeRoom(bytes);
            try {
                files.append(shard, more);
            } catch (IOException e) {
                throw cannotWrite(e);
            }
            if (unsyncedBytes.merge(shard, more.length, Integer::sum) < SYNC_EVERY_BYTES) return;
            unsyncedBytes.remove(shard);
            synced = synced.thenRunAsync(() -> sync(shard), syncer);
        }

        private void sync(int shard) {
            try {
                files.sync(shard);
            } catch (IOException e) {
                throw cannotWrite(e);
            }
        }

        private UncheckedIOException cannotWrite(IOException e) {
            return new UncheckedIOException("cannot write to " + directory + ": " + e.getMessage(), e);
        }

        @Override
        public void retrying(String why) {
            LOG.debug("The view is begun again: {}", why);
        }
    }

    /** A loop that has ended runs nothing, so this must heed the interrupt of a close. */
    private static <T> T await(CompletableFuture<T> step) {
        try {
            return step.get();
        } catch (ExecutionException e) {
            throw new CompletionException(e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("the server is stopping", e);
        }
    }

    @Override
    public CompletableFuture<OpenFiles> open(Stored view) {
        return on(loader, () -> {
            if (view.manifest().shards().isEmpty())
                throw new IllegalArgumentException("its manifest could not be read. Mend that, and restart the server");
            var backup = new BackupFiles(directoryOf(directory, view.instantMs()));
            List<OpenShardFile> opened = new ArrayList<>();
            Runnable close = () -> opened.forEach(OpenShardFile::close);
            try {
                return new OpenFiles(backup.index(view.manifest(), opened::add), close);
            } catch (IOException | RuntimeException e) {
                close.run();
                throw e;
            }
        });
    }

    @Override
    public CompletableFuture<?> keep(long instantMs) {
        return on(cleaner, () -> {
            DurableFiles.write(directoryOf(directory, instantMs).resolve(KEPT), "");
            return true;
        });
    }

    @Override
    public CompletableFuture<?> delete(long instantMs) {
        return on(cleaner, () -> {
            Path ended = directory.resolve(ENDED);
            FileTrees.delete(ended);
            Path view = directoryOf(directory, instantMs);
            if (FileChecks.exists(view)) DurableFiles.move(view, ended);
            FileTrees.delete(ended);
            return true;
        });
    }

    private <T> CompletableFuture<T> on(ExecutorService thread, Callable<T> work) {
        var done = new CompletableFuture<T>();
        thread.execute(() -> {
            try {
                T result = work.call();
                loop.execute(() -> done.complete(result));
            } catch (IOException e) {
                loop.execute(() -> done.completeExceptionally(new UncheckedIOException(e.toString(), e)));
            } catch (Exception | OutOfMemoryError e) {
                loop.execute(() -> done.completeExceptionally(e));
            }
        });
        return done;
    }

    @Override
    public void close() throws IOException {
        for (ExecutorService thread : List.of(taker, loader, syncer)) {
            thread.shutdownNow();
            thread.close();
        }
        cleaner.close();
        lock.close();
    }

    /** What may be used if no limit is given: half of the room that the views would have if they took all. */
    long usualDiskBytes() {
        return usualDiskBytes;
    }

    /** Before each view, or a server that started on a full disk would stay small. */
    void measureDisk() {
        try (Stream<Path> entries = Files.list(directory)) {
            long ownBytes = entries.filter(path -> path.getFileName().toString().startsWith(VIEW))
                    .mapToLong(ViewFiles::bytesIn)
                    .sum();
            usualDiskBytes = (Files.getFileStore(directory).getUsableSpace() + ownBytes) / 2;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** One view that can't be read must not keep others from being taken. */
    private static long bytesIn(Path view) {
        long bytes = 0;
        try {
            for (Path file : FileTrees.list(view)) bytes += Files.size(file);
        } catch (IOException e) {
            LOG.warn("{} can't be measured, so the views may get less of the disk: {}", view, e.toString());
        }
        return bytes;
    }

    static void create(Path directory) throws IOException {
        DurableFiles.createDirectories(directory, OwnerOnly.DIRECTORY);
    }
}
