package io.driftwood.server.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Fills an empty directory by way of another inside it, so that what a crash leaves is not taken for the result. */
public final class StagedDirectory {
    private static final String UNFINISHED = "unfinished-restore";

    public interface Contents {
        void writeTo(Path stage) throws IOException;
    }

    private StagedDirectory() {}

    /** @param from what the contents are made of, which must not have the result inside it */
    public static void fill(Path to, Path from, Contents contents) throws IOException {
        if (to.toAbsolutePath().normalize().startsWith(from.toAbsolutePath().normalize()) && isEmpty(to))
            throw new IllegalArgumentException(to + " is inside the backup");
        createEmpty(to);
        Path stage = Files.createDirectory(to.resolve(UNFINISHED), OwnerOnly.DIRECTORY);
        try {
            contents.writeTo(stage);
            DurableFiles.syncTree(stage);
            for (Path each : list(stage)) Files.move(each, to.resolve(stage.relativize(each)), ATOMIC_MOVE);
        } finally {
            FileTrees.delete(stage);
        }
        DurableFiles.sync(to);
        // It may have been made for this a moment ago, and its name is not safe until its parent is synced.
        DurableFiles.sync(to.toRealPath().resolve(".."));
    }

    /** @throws IllegalArgumentException if it is there, and has something in it */
    public static void createEmpty(Path directory) throws IOException {
        if (!isEmpty(directory)) throw new IllegalArgumentException(directory + " is not empty");
        DurableFiles.createDirectories(directory, OwnerOnly.DIRECTORY);
    }

    private static boolean isEmpty(Path directory) throws IOException {
        return !Files.exists(directory) || list(directory).isEmpty();
    }

    /** Without what a volume has at its top, which only root can read. */
    private static List<Path> list(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.filter(entry -> !entry.endsWith("lost+found"))
                    .sorted()
                    .toList();
        }
    }
}
