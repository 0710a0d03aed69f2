package io.driftwood.server.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One thread's blocking access to the directory. It keeps open the files that it used last. */
final class OpenFiles {
    /** Freeing a large file at once stalls every sync on the disk for tens of milliseconds, so it goes in steps. */
    private static final long SHRINK_STEP_BYTES = 4 << 20;

    private static final long SHRINK_PAUSE_NS = 10_000_000;

    static final long LOOK_EVERY_NS = 500_000_000;

    private record Open(
            String name,
            boolean writable,
            FileChannel channel,
            @Nullable Object key) {}

    private final Path directory;
    private final boolean direct;
    private final boolean syncsEveryWrite;
    private final int maxOpen;
    private final List<Open> open = new ArrayList<>();

    /** Files whose names this thread has made durable. */
    private final Set<String> named = new HashSet<>();

    /** Files that it has made, and never synced. Nothing in them has been confirmed. */
    private final Set<String> unnamed = new HashSet<>();

    /** Those of them whose sync has failed. */
    private final Set<String> inDoubt = new HashSet<>();

    private long lookedNs = System.nanoTime();

    OpenFiles(Path directory, boolean direct, boolean syncsEveryWrite, int maxOpen) {
        this.maxOpen = maxOpen;
        this.syncsEveryWrite = syncsEveryWrite;
        this.directory = directory;
        this.direct = direct;
    }

    void read(String file, long offset, ByteBuffer into) throws IOException {
        try {
            read(open(file, false), offset, into);
        } catch (IOException e) {
            close(); // The descriptor may be what is wrong.
            throw e;
        }
    }

    /** S6. A file that the directory is known to lack is damage, and no reason to try again for ever. */
    void readIfThere(String file, long offset, ByteBuffer into) throws IOException {
        try {
            read(file, offset, into);
        } catch (NoSuchFileException e) {
            if (!isKnownToLack(file)) throw e;
            for (into.position(0); into.hasRemaining(); ) into.put((byte) 0);
        }
    }

    private boolean isKnownToLack(String file) throws IOException {
        return FileChecks.isDirectory(directory) && !FileChecks.exists(directory.resolve(file), NOFOLLOW_LINKS);
    }

    static void read(FileChannel from, long offset, ByteBuffer into) throws IOException {
        into.position(0);
        while (into.hasRemaining()) {
            int count = from.read(into, offset + into.position());
            if (!into.hasRemaining() || offset + into.position() >= from.size()) break;
            // S6: zeros in place of the rest would look like damage, or like the end of the log.
            if (count <= 0)
                throw new IOException("a read stopped at byte " + (offset + into.position()) + " of " + from.size());
        }
        while (into.hasRemaining()) into.put((byte) 0);
    }

    void write(String file, long offset, ByteBuffer from, boolean sync) throws IOException {
        if (maxOpen > 1) closeIfReplaced();
        deleteIfInDoubt(file);
        try {
            writeAndName(file, offset, from, sync);
        } catch (IOException e) {
            if (unnamed.remove(file)) inDoubt.add(file);
            deleteIfInDoubt(file);
            throw e;
        }
    }

    /** S1. The kernel takes a block that it has failed to write for clean, so only a new entry makes the next sync write it. */
    private void deleteIfInDoubt(String file) throws IOException {
        if (!inDoubt.contains(file)) return;
        close();
        if (!isKnownToLack(file)) Files.delete(directory.resolve(file));
        inDoubt.remove(file);
    }

    private void writeAndName(String file, long offset, ByteBuffer from, boolean sync) throws IOException {
        FileChannel to = open(file, true);
        for (from.position(0); from.hasRemaining(); ) to.write(from, offset + from.position());
        // A new name can't wait: the kernel would write it by itself, and no later sync would hear of a failure.
        if (!sync && !unnamed.contains(file)) return;
        if (!syncsEveryWrite) to.force(false);
        if (named.contains(file)) return;
        DurableFiles.sync(directory);
        if (named.size() >= 4096) named.clear();
        named.add(file);
        unnamed.remove(file);
    }

    /** S10. Files that stay open for good would still be written to after someone had deleted them. */
    private void closeIfReplaced() throws IOException {
        if (System.nanoTime() - lookedNs < LOOK_EVERY_NS) return;
        lookedNs = System.nanoTime();
        if (open.stream().anyMatch(this::isReplaced)) close();
    }

    /** S6. Not if it can't tell, since then the file might not open again. */
    private boolean isReplaced(Open file) {
        Object key = keyOf(file.name);
        try {
            return key == null ? isKnownToLack(file.name) : !key.equals(file.key);
        } catch (IOException e) {
            return false;
        }
    }

    private @Nullable Object keyOf(String file) {
        try {
            return Files.readAttributes(directory.resolve(file), BasicFileAttributes.class)
                    .fileKey();
        } catch (IOException e) {
            return null;
        }
    }

    void shrink(String file, long bytes) throws IOException {
        FileChannel shrinking = open(file, true);
        for (long size = shrinking.size(); size > bytes; ) {
            size = Math.max(bytes, size - SHRINK_STEP_BYTES);
            shrinking.truncate(size);
            if (size > bytes) pause();
        }
        if (bytes > 0) return;
        close();
        named.remove(file);
        unnamed.remove(file);
        Files.delete(directory.resolve(file));
    }

    private static void pause() throws InterruptedIOException {
        try {
            Thread.sleep(Duration.ofNanos(SHRINK_PAUSE_NS));
        } catch (InterruptedException e) {
            throw new InterruptedIOException("interrupted");
        }
    }

    /** O_DIRECT. It is looked up by name because it is in {@code jdk.unsupported}, which a runtime may leave out. */
    static OpenOption directOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new UnsupportedOperationException("this Java runtime has no direct I/O", e);
        }
    }

    private FileChannel open(String file, boolean write) throws IOException {
        for (int i = 0; i < open.size(); i++) {
            Open each = open.get(i);
            if (each.name.equals(file) && each.writable == write) return each.channel;
        }
        if (open.size() == maxOpen) close();
        Set<OpenOption> options = new HashSet<>(write ? Set.of(WRITE, CREATE) : Set.of(READ));
        if (write && syncsEveryWrite) options.add(DSYNC);
        if (direct) options.add(directOption());
        // If someone has deleted it, it is made anew, and its name is not durable.
        boolean isNew = write && !FileChecks.exists(directory.resolve(file));
        if (isNew) {
            named.remove(file);
            options.add(CREATE_NEW);
        }
        FileChannel channel = FileChannel.open(directory.resolve(file), options, OwnerOnly.FILE);
        if (isNew) unnamed.add(file);
        open.add(new Open(file, write, channel, maxOpen > 1 ? keyOf(file) : null));
        return channel;
    }

    void close() throws IOException {
        while (!open.isEmpty()) open.removeLast().channel.close();
    }
}
