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

/** Keeps every other node, in this process or another, out of a data directory. */
public final class DirectoryLock implements Closeable {
    static final String FILE = "lock";

    /** It is locked too, since somebody may take {@link #FILE} for stale and delete it. Earlier releases know only that one. */
    private static final String SECOND_FILE = "in-use";

    /** A process gives up its lock by closing any channel on the file. So it never opens a second, not even to try it. */
    private static final Set<Object> HELD = ConcurrentHashMap.newKeySet();

    private final Object key;
    private final FileChannel channel;
    private final FileChannel second;
    private boolean closed;

    private DirectoryLock(Object key, FileChannel channel, FileChannel second) {
        this.key = key;
        this.channel = channel;
        this.second = second;
    }

    static boolean isOwn(String file) {
        return file.equals(FILE) || file.equals(SECOND_FILE);
    }

    /** @throws StorageException if a node has it */
    public static DirectoryLock take(Path directory) throws IOException {
        Object key = Objects.requireNonNullElse(
                Files.readAttributes(directory, BasicFileAttributes.class).fileKey(), directory.toRealPath());
        if (!HELD.add(key)) throw inUse(directory, "this process");
        FileChannel channel = null;
        try {
            channel = lock(directory, FILE);
            return new DirectoryLock(key, channel, lock(directory, SECOND_FILE));
        } catch (IOException | RuntimeException e) {
            try {
                if (channel != null) channel.close();
            } finally {
                HELD.remove(key);
            }
            throw e;
        }
    }

    private static FileChannel lock(Path directory, String file) throws IOException {
        FileChannel channel = FileChannel.open(directory.resolve(file), Set.of(WRITE, CREATE), OwnerOnly.FILE);
        OwnerOnly.restrict(directory.resolve(file));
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
        try (channel) {
            second.close();
        } finally {
            HELD.remove(key);
        }
    }
}
