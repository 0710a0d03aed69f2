package io.driftwood.server.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.driftwood.storage.StorageException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps every other node, in this process or another, out of a data directory. It locks a file, which earlier releases and other machines
 * on a network file system see too. It also locks the directory, since somebody may delete that file.
 */
public final class DirectoryLock implements Closeable {
    static final String FILE = "lock";

    /** A process gives up its lock by closing any channel on the file. So it never opens a second, not even to try it. */
    private static final Set<Object> HELD = ConcurrentHashMap.newKeySet();

    private final Object key;
    private final FileChannel channel;
    private final Flock whole;
    private boolean closed;

    private DirectoryLock(Object key, FileChannel channel, Flock whole) {
        this.whole = whole;
        this.key = key;
        this.channel = channel;
    }

    /** @throws StorageException if a node has it */
    public static DirectoryLock take(Path directory) throws IOException {
        Object key = Objects.requireNonNullElse(
                Files.readAttributes(directory, BasicFileAttributes.class).fileKey(), directory.toRealPath());
        if (!HELD.add(key)) throw inUse(directory, "this process");
        Flock whole = null;
        try {
            whole = Flock.tryTake(directory);
            if (whole == null) throw inUse(directory, "another process");
            return new DirectoryLock(key, lock(directory), whole);
        } catch (IOException | RuntimeException e) {
            if (whole != null) whole.close();
            HELD.remove(key);
            throw e;
        }
    }

    private static FileChannel lock(Path directory) throws IOException {
        FileChannel channel = FileChannel.open(directory.resolve(FILE), Set.of(WRITE, CREATE), OwnerOnly.FILE);
        OwnerOnly.restrict(directory.resolve(FILE));
        if (channel.tryLock() != null) return channel;
        channel.close();
        throw inUse(directory, "another process");
    }

    private static StorageException inUse(Path directory, String holder) {
        return new StorageException("the data directory " + directory + " is in use by a node in " + holder);
    }

    @Override
    public synchronized void close() throws IOException {
        if (closed) return;
        closed = true;
        try (whole) {
            channel.close();
        } finally {
            HELD.remove(key);
        }
    }
}
