package io.driftwood.server.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Changes to files that a power cut can't take back once the call has returned. To sync a file is not enough for that:
 * its name is kept in its directory, which has to be synced too, as has the directory above any that is new.
 */
public final class DurableFiles {
    private DurableFiles() {}

    /** @param attributes for that directory alone, and not for any above it that has to be made too */
    public static void createDirectories(Path directory, FileAttribute<?>... attributes) throws IOException {
        if (FileChecks.isDirectory(directory)) return;
        createDirectories(parent(directory));
        Files.createDirectories(directory, attributes);
        sync(parent(directory));
    }

    public static void write(Path file, String text) throws IOException {
        write(file, text.getBytes(UTF_8));
    }

    /** A crash leaves either what was there before or all of this. Only its owner can read it. */
    public static void write(Path file, byte[] bytes) throws IOException {
        Path draft = draftOf(file);
        Files.deleteIfExists(draft);
        sync(Files.write(Files.createFile(draft, OwnerOnly.FILE), bytes));
        move(draft, file);
    }

    /** What an interrupted {@link #write} may leave beside the file. */
    public static Path draftOf(Path file) {
        return file.resolveSibling(file.getFileName() + ".draft");
    }

    /** Renames in one step, within a file system. What is moved must have been synced already. */
    public static void move(Path from, Path to) throws IOException {
        Files.move(from, to, ATOMIC_MOVE);
        sync(parent(to));
        if (!parent(from).equals(parent(to))) sync(parent(from));
    }

    /** Deletes a file or an empty directory, if it is there. */
    public static void delete(Path path) throws IOException {
        if (Files.deleteIfExists(path)) sync(parent(path));
    }

    /** Syncs a file's contents, or the names in a directory. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, READ)) {
            channel.force(true);
        }
    }

    /** Syncs a directory, all that is in it, and its own name. */
    public static void syncTree(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.toList()) sync(path);
        }
        sync(parent(directory));
    }

    private static Path parent(Path path) {
        Path absolute = path.toAbsolutePath();
        return Objects.requireNonNullElse(absolute.getParent(), absolute);
    }
}
