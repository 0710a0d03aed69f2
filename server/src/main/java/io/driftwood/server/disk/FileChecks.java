package io.driftwood.server.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;

/**
 * S6. Whether a file is there. {@link Files#exists} and its kin answer false after any error, so one bad moment of a disk would pass for a
 * missing marker or a partial backup. These throw unless the system has said which it is.
 */
public final class FileChecks {
    private FileChecks() {}

    public static boolean exists(Path path, LinkOption... options) throws IOException {
        return find(path, options).isPresent();
    }

    public static boolean isDirectory(Path path) throws IOException {
        return find(path).filter(BasicFileAttributes::isDirectory).isPresent();
    }

    public static boolean isRegularFile(Path path) throws IOException {
        return find(path).filter(BasicFileAttributes::isRegularFile).isPresent();
    }

    private static Optional<BasicFileAttributes> find(Path path, LinkOption... options) throws IOException {
        try {
            return Optional.of(Files.readAttributes(path, BasicFileAttributes.class, options));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (FileSystemException e) {
            // A path that leads through a plain file has no exception of its own.
            Path parent = path.getParent();
            if (parent != null && !isDirectory(parent)) return Optional.empty();
            throw e;
        }
    }

    /** The same, for commands and streams. */
    public static final class Unchecked {
        private Unchecked() {}

        public static boolean exists(Path path) {
            return find(path).isPresent();
        }

        public static boolean isDirectory(Path path) {
            return find(path).filter(BasicFileAttributes::isDirectory).isPresent();
        }

        public static boolean isRegularFile(Path path) {
            return find(path).filter(BasicFileAttributes::isRegularFile).isPresent();
        }

        private static Optional<BasicFileAttributes> find(Path path) {
            try {
                return FileChecks.find(path);
            } catch (IOException e) {
                throw new UncheckedIOException("cannot tell whether there is " + path + ": " + e, e);
            }
        }
    }
}
