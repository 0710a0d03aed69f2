package io.driftwood.server.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.driftwood.storage.Disk;
import io.driftwood.storage.StorageException;
import io.driftwood.transport.EventLoop;
import io.driftwood.wire.DiskWrites;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A locked data directory, with a thread for each queue. It bypasses the page cache where the file system allows, so
 * that a checkpoint leaves no heap of dirty pages for the log's next sync to wait behind.
 */
public final class FileDisk implements Disk, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FileDisk.class);
    static final int BLOCK_BYTES = 4096;
    private static final long RETRY_NS = 100_000_000;
    private static final int MAX_RETRIES = 200;

    private final Path directory;
    /** Null if another loop's disk holds it. */
    private final @Nullable DirectoryLock lock;

    private final boolean direct;
    private final OpenFiles recovering;
    private final List<IoThread> threads;
    private final Map<IoQueue, AioQueue> aioQueues = new EnumMap<>(IoQueue.class);
    private @Nullable LinuxAio aio;
    private boolean wasSealed;
    private boolean isClosed;

    /**
     * Makes the directory if need be, locks it and syncs what it holds.
     *
     * @param loop runs completions on the node's loop, each followed by the end of a turn
     * @throws StorageException if it can't be used, or another node is using it
     */
    public static FileDisk open(Path directory, Executor loop) {
        return open(directory.toAbsolutePath(), loop, true);
    }

    static FileDisk open(Path directory, Executor loop, boolean preferDirect) {
        try {
            DirectoryFormat.check(directory);
            DurableFiles.createDirectories(directory, OwnerOnly.DIRECTORY);
            OwnerOnly.restrict(directory);
            DirectoryLock lock = DirectoryLock.take(directory);
            var disk = new FileDisk(directory, lock, preferDirect && allowsDirect(directory), loop);
            try {
                SetAside.finishIfOrdered(directory);
                disk.wasSealed = patiently(directory, () -> Seal.takeAway(directory));
                disk.syncAll();
            } catch (IOException | RuntimeException e) {
                disk.close();
                throw e;
            }
            return disk;
        } catch (IOException e) {
            throw new StorageException("cannot use the data directory " + directory + ": " + e, e);
        }
    }

    /** R1: a killed process leaves writes that can be read but that a power cut would still take back. */
    private void syncAll() throws IOException {
        patiently(directory, () -> FreshCopies.removeDraft(directory));
        for (String file : list()) {
            Path path = directory.resolve(file);
            OwnerOnly.restrict(path);
            sync(path);
            // A direct read sees only what the device has.
            if (direct || !FreshCopies.isNeededOf(file)) continue;
            patiently("copy", path, () -> {
                FreshCopies.replace(directory, file, () -> spaceNow().freeBytes());
                return path;
            });
        }
        sync(directory);
    }

    /** Only the opening is tried again: after a sync has failed, another would prove nothing (S1). */
    private static void sync(Path path) throws IOException {
        try (FileChannel channel = patiently(path, () -> FileChannel.open(path, READ))) {
            channel.force(true);
        }
    }

    /** The same directory for another of the node's loops, with queues of its own. Close it before this one. */
    public FileDisk forLoop(Executor other) {
        return new FileDisk(directory, null, direct, other);
    }

    private FileDisk(Path directory, @Nullable DirectoryLock lock, boolean direct, Executor loop) {
        this.directory = directory;
        this.lock = lock;
        this.direct = direct;
        recovering = new OpenFiles(directory, direct, false, 1);
        threads = Arrays.stream(IoQueue.values())
                .map(queue -> threadFor(queue, loop))
                .toList();
    }

    private IoThread threadFor(IoQueue queue, Executor loop) {
        // The record of the log's end has two files, which are written in turn.
        int maxOpen = queue == IoQueue.LOG_END ? 2 : 1;
        boolean isOfLog = queue == IoQueue.LOG || queue == IoQueue.LOG_END;
        // Without direct I/O, syncing each page of a checkpoint is what keeps dirty pages from piling up.
        var files = new OpenFiles(directory, direct, isOfLog || !direct, maxOpen);
        return new IoThread("disk-" + queue.name().toLowerCase(Locale.ROOT), files, loop);
    }

    /** Probes with a file of its own: closing any channel on the lock file would give up the lock. */
    private static boolean allowsDirect(Path directory) {
        Path probe = directory.resolve("probe");
        try (FileChannel channel = FileChannel.open(probe, READ, WRITE, CREATE, OpenFiles.directOption())) {
            channel.read(aligned(BLOCK_BYTES), 0);
            return true;
        } catch (IOException | UnsupportedOperationException e) {
            LOG.info("{} allows no direct I/O ({}), so the page cache is used", directory, e.getMessage());
            return false;
        } finally {
            patiently(probe, () -> Files.deleteIfExists(probe));
        }
    }

    private static ByteBuffer aligned(int bytes) {
        ByteBuffer buffer = ByteBuffer.allocateDirect(bytes + BLOCK_BYTES).alignedSlice(BLOCK_BYTES);
        return buffer.slice(0, bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    @Override
    public int blockBytes() {
        return BLOCK_BYTES;
    }

    @Override
    public ByteBuffer allocate(int bytes) {
        return aligned(bytes);
    }

    @Override
    public List<String> list() {
        return patiently(directory, this::listOnce);
    }

    /** {@link Files#isRegularFile} would not do: it says no when it can't tell, and the file would count as lost. */
    private List<String> listOnce() throws IOException {
        List<String> names = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
            for (Path file : files) {
                if (Files.readAttributes(file, BasicFileAttributes.class).isRegularFile())
                    names.add(file.getFileName().toString());
            }
        } catch (DirectoryIteratorException e) {
            throw e.getCause();
        }
        return names.stream()
                .filter(name -> !DirectoryLock.isOwn(name) && !Seal.isOwn(name))
                .sorted()
                .toList();
    }

    @Override
    public long size(String file) {
        return patiently(directory.resolve(file), () -> Files.size(directory.resolve(file)));
    }

    @Override
    public void readNow(String file, long offset, ByteBuffer into) {
        patiently(directory.resolve(file), () -> {
            recovering.read(file, offset, into);
            return into;
        });
    }

    private interface Attempt<T> {
        T run() throws IOException;
    }

    /** S6, at start-up. The node is not listening yet, so only its log can say why it waits; in the end it gives up. */
    private static <T> T patiently(Path path, Attempt<T> attempt) {
        return patiently("read", path, attempt);
    }

    private static <T> T patiently(String verb, Path path, Attempt<T> attempt) {
        for (int failures = 0; ; failures++) {
            try {
                return attempt.run();
            } catch (IOException e) {
                String why = "cannot " + verb + " " + path + ": " + e;
                if (failures == MAX_RETRIES) throw new StorageException(why + ". Nothing has been changed", e);
                if (failures == 0) LOG.error("{}; trying again", why);
                LockSupport.parkNanos(RETRY_NS);
            }
        }
    }

    @Override
    public void read(String file, long offset, ByteBuffer into, Completion completion) {
        ByteBuffer view = into.duplicate();
        threads.get(IoQueue.READ.ordinal()).submit(file, files -> files.readIfThere(file, offset, view), completion);
    }

    @Override
    public void write(IoQueue queue, String file, long offset, ByteBuffer from, boolean sync, Completion completion) {
        AioQueue own = aioQueues.get(queue);
        if (own != null) own.write(file, offset, from, completion);
        else threads.get(queue.ordinal()).write(file, offset, from, sync, completion);
    }

    /**
     * Lets the loop submit the log's writes itself, where the system allows that, and says whether it does. Elsewhere the threads go on
     * making them. Call it on that loop before the first write, and close the loop before this disk.
     */
    public boolean submitFrom(EventLoop loop) {
        List<IoQueue> kinds = List.of(IoQueue.LOG, IoQueue.LOG_END);
        LinuxAio context = direct ? LinuxAio.open(kinds.size()) : null;
        if (context == null) return false;
        aio = context;
        List<AioQueue> queues = kinds.stream()
                .map(kind -> new AioQueue(directory, context, kinds.indexOf(kind), threads.get(kind.ordinal())))
                .toList();
        LinuxAio.Completions completions = (tag, result) -> queues.get(tag).completed(result);
        if (!loop.watch(context.eventFd(), () -> context.reap(completions))) return false;
        for (IoQueue kind : kinds) aioQueues.put(kind, queues.get(kinds.indexOf(kind)));
        return true;
    }

    /** On the loop. */
    public DiskWrites writes() {
        DiskWrites log = threads.get(IoQueue.LOG.ordinal()).writes();
        long otherBytes = threads.get(IoQueue.BULK.ordinal()).writes().bytes()
                + threads.get(IoQueue.LOG_END.ordinal()).writes().bytes();
        return new DiskWrites(log.bytes() + otherBytes, log.syncs(), log.syncNs(), log.stalledNs());
    }

    @Override
    public void shrink(String file, long bytes, Completion completion) {
        threads.get(IoQueue.BULK.ordinal()).submit(file, files -> files.shrink(file, bytes), completion);
    }

    @Override
    public Space spaceNow() {
        return patiently(directory, this::measure);
    }

    @Override
    public void space(Consumer<@Nullable Space> callback) {
        var found = new AtomicReference<Space>();
        threads.get(IoQueue.BULK.ordinal()).submit(".", _ -> found.set(measure()), _ -> callback.accept(found.get()));
    }

    /** Some file systems, such as a tmpfs with no limit, give their size as 0. */
    private Space measure() throws IOException {
        File where = directory.toFile();
        long freeBytes = where.getUsableSpace();
        long totalBytes = where.getTotalSpace();
        if (totalBytes > 0)
            return new Space(Math.min(totalBytes, Space.UNLIMITED_BYTES), Math.min(freeBytes, Space.UNLIMITED_BYTES));
        if (!FileChecks.isDirectory(directory)) throw new NoSuchFileException(directory.toString());
        return Space.UNLIMITED;
    }

    /** Whether the last node to use the directory stopped cleanly. */
    public boolean wasSealed() {
        return wasSealed;
    }

    /** Whether the directory was put back from a copy of a stopped node's, and has not been accepted since. */
    public boolean isCopy() {
        return patiently(directory, () -> FileChecks.exists(directory.resolve(Seal.COPIED_FILE)));
    }

    /** If it fails, or a crash undoes it, the next start only checks again. */
    public void acceptCopy() {
        threads.get(IoQueue.BULK.ordinal()).submit(Seal.COPIED_FILE, _ -> Seal.accept(directory), _ -> {});
    }

    /** Has the next node that opens the directory first move the data out of its way. See {@link SetAside}. */
    public void setAsideAtNextOpening() {
        try {
            SetAside.order(directory);
        } catch (IOException e) {
            throw new StorageException("cannot set the data in " + directory + " aside: " + e, e);
        }
    }

    /** Stops the threads and unlocks the directory. What has not completed is lost, as in a crash. */
    @Override
    public void close() {
        close(false);
    }

    /** The same, and leaves a {@link Seal}. */
    public void closeSealed() {
        close(true);
    }

    private synchronized void close(boolean sealed) {
        if (isClosed) return;
        isClosed = true;
        try (lock) {
            for (IoThread thread : threads) thread.close();
            if (aio != null) aio.close();
            aioQueues.values().forEach(AioQueue::close);
            recovering.close();
            if (sealed) Seal.write(directory);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (IOException e) {
            LOG.warn("Could not close {}", directory, e);
        }
    }
}
