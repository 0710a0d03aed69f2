package io.driftwood.server;

import static java.nio.file.StandardOpenOption.APPEND;

import io.driftwood.backup.Manifest;
import io.driftwood.backup.Manifest.ShardFile;
import io.driftwood.backup.RestorePlan;
import io.driftwood.server.disk.DurableFiles;
import io.driftwood.server.disk.FileChecks;
import io.driftwood.server.disk.FileTrees;
import io.driftwood.server.disk.OwnerOnly;
import io.driftwood.server.disk.Seal;
import io.driftwood.server.disk.StagedDirectory;
import io.driftwood.server.disk.TitledFile;
import io.driftwood.shard.PagedShards.IndexedFile;
import io.driftwood.storage.FileFormat;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.VersionRange;
import io.driftwood.wire.Writer;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** The directory that {@code driftwood backup} makes: a file for each shard, and a manifest. What is wrong with one is an {@link IllegalArgumentException}. */
public record BackupFiles(Path directory) {
    private static final String MANIFEST = "manifest";
    private static final String UNFINISHED = "unfinished-backup";
    private static final String SHARD = "shard-";
    private static final String TITLE = "A backup in Driftwood's format ";
    private static final int MAX_CHUNK_BYTES = 16 << 20;
    private static final int INDEXING_THREADS = 4;

    public record Contents(Instant finished, Manifest manifest) {}

    public static String nameOf(ShardFile file) {
        return SHARD + file.shard();
    }

    /** Whether it has any file of a backup, finished or not. */
    public boolean exists() throws IOException {
        return FileChecks.isDirectory(directory)
                && (FileChecks.isRegularFile(directory.resolve(MANIFEST))
                        || FileChecks.exists(directory.resolve(UNFINISHED))
                        || !shardFiles().isEmpty());
    }

    private List<Path> shardFiles() throws IOException {
        List<Path> files = new ArrayList<>();
        for (Path entry : FileTrees.list(directory))
            if (entry.getFileName().toString().matches(SHARD + "\\d+") && FileChecks.isRegularFile(entry))
                files.add(entry);
        return files;
    }

    public void create() throws IOException {
        StagedDirectory.claim(directory, UNFINISHED);
    }

    public void giveUp() throws IOException {
        clear();
        Files.delete(directory.resolve(UNFINISHED));
    }

    /** Of a backup that is being written. */
    public void clear() throws IOException {
        for (Path file : shardFiles()) Files.delete(file);
    }

    public void append(int shard, byte[] bytes) throws IOException {
        Path file = directory.resolve(SHARD + shard);
        Files.write(FileChecks.exists(file) ? file : Files.createFile(file, OwnerOnly.FILE), bytes, APPEND);
    }

    /** What has been appended to it so far. */
    public void sync(int shard) throws IOException {
        DurableFiles.sync(directory.resolve(SHARD + shard));
    }

    public void finish(Manifest manifest) throws IOException {
        for (ShardFile file : manifest.shards()) DurableFiles.sync(pathOf(file));
        TitledFile.write(
                directory.resolve(MANIFEST),
                TITLE + formatOf(manifest.map().protocol()),
                out -> manifest.write(out.i64(System.currentTimeMillis())));
        Files.delete(directory.resolve(UNFINISHED));
    }

    /** A manifest's layout depends on the protocol, and the title is all that the release of protocol 9 checks. */
    private static String formatOf(int protocol) {
        return FileFormat.VERSION + (protocol > VersionRange.FIRST ? " with protocol " + protocol : "");
    }

    public Contents read() throws IOException {
        Path path = directory.resolve(MANIFEST);
        if (!FileChecks.exists(path))
            throw new IllegalArgumentException(
                    "the backup is partial: " + directory + " has no `" + MANIFEST + "`, which is written last");
        TitledFile file = TitledFile.read(path);
        if (!file.title().startsWith(TITLE)) throw new IllegalArgumentException(path + " is damaged");
        String format = file.title().substring(TITLE.length());
        int newest = VersionRange.SPOKEN.newest();
        if (IntStream.rangeClosed(VersionRange.FIRST, newest).noneMatch(protocol -> format.equals(formatOf(protocol))))
            throw new IllegalArgumentException("this backup is in format " + format + ", and this release reads "
                    + FileFormat.VERSION + " with protocols up to " + newest);
        return new Contents(
                Instant.ofEpochMilli(file.body().i64()).truncatedTo(ChronoUnit.SECONDS), Manifest.read(file.body()));
    }

    private Path pathOf(ShardFile file) throws IOException {
        Path path = directory.resolve(nameOf(file));
        if (!FileChecks.exists(path)) throw new IllegalArgumentException("the backup is partial: there is no " + path);
        if (Files.size(path) != file.bytes())
            throw new IllegalArgumentException(path + " is damaged, or of another backup: it has " + Files.size(path)
                    + " bytes, and should have " + file.bytes());
        return path;
    }

    /** Reads every byte. */
    public void verify(Manifest manifest) throws IOException {
        Writer chunk = new Writer();
        for (ShardFile file : manifest.shards()) {
            try (Chunks chunks = open(file)) {
                while (chunks.test(chunk)) chunk.truncate(0);
            }
        }
    }

    /** Makes the data directory of one node of the plan. It needs only that node's files. */
    public void restore(RestorePlan plan, String address, Path data) throws IOException {
        try (var files = new NewFiles(data)) {
            for (ShardFile file : plan.filesOf(address)) {
                try (Chunks chunks = open(file)) {
                    files.add(file.shard(), chunks);
                }
            }
            files.finish(plan.founding(), address);
        }
        Seal.writeRestored(data);
    }

    public Chunks open(ShardFile file) throws IOException {
        return new Chunks(pathOf(file), file);
    }

    /**
     * Reads every byte, and notes where the objects are. The result is in the manifest's order.
     *
     * @param opened is given each file that the caller must close, even if this throws
     */
    public List<IndexedFile> index(Manifest manifest, Consumer<OpenShardFile> opened) throws IOException {
        List<Callable<IndexedFile>> passes = new ArrayList<>();
        for (ShardFile file : manifest.shards()) {
            var paged = new OpenShardFile(pathOf(file));
            opened.accept(paged);
            passes.add(() -> {
                try (Chunks chunks = open(file)) {
                    return new IndexedFile(chunks, paged);
                }
            });
        }
        try (ExecutorService threads = Executors.newFixedThreadPool(INDEXING_THREADS)) {
            List<IndexedFile> all = new ArrayList<>();
            for (Future<IndexedFile> pass : threads.invokeAll(passes)) all.add(pass.get());
            return all;
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RuntimeException unchecked) throw unchecked;
            throw new IOException(e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    static IllegalArgumentException damaged(Path path) {
        return new IllegalArgumentException(path + " is damaged, or of another backup");
    }

    /** Appends the next chunk, and says whether there are more. Nothing is known to be sound until it has given the last. */
    public static final class Chunks implements Predicate<Writer>, AutoCloseable {
        private final Path path;
        private final int checksum;
        private final CheckedInputStream in;
        private long leftBytes;

        private Chunks(Path path, ShardFile file) throws IOException {
            this.path = path;
            checksum = file.checksum();
            leftBytes = file.bytes();
            in = new CheckedInputStream(new BufferedInputStream(Files.newInputStream(path)), new CRC32C());
        }

        @Override
        public boolean test(Writer out) {
            int start = out.length();
            take(Integer.BYTES, out);
            take(Bytes.i32(out.array(), start), out.truncate(start));
            if (leftBytes == 0 && (int) in.getChecksum().getValue() != checksum) throw damaged(path);
            return leftBytes > 0;
        }

        private void take(int length, Writer out) {
            if (length < 0 || length > Math.min(leftBytes, MAX_CHUNK_BYTES)) throw damaged(path);
            leftBytes -= length;
            int at = out.reserve(length);
            try {
                if (in.readNBytes(out.array(), at, length) < length) throw damaged(path);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void close() throws IOException {
            in.close();
        }
    }
}
