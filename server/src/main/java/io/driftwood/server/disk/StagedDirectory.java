package io.driftwood.server.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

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
        Path stage = claim(to, UNFINISHED);
        try {
            contents.writeTo(stage);
            DurableFiles.syncTree(stage);
            for (Path each : FileTrees.list(stage)) Files.move(each, to.resolve(stage.relativize(each)), ATOMIC_MOVE);
        } finally {
            FileTrees.delete(stage);
        }
        DurableFiles.sync(to);
        // It may have been made for this a moment ago, and its name is not safe until its parent is synced.
        DurableFiles.sync(to.toRealPath().resolve(".."));
    }

    /**
     * Takes an empty directory for one command, by making another inside it, which is returned.
     *
     * @throws IllegalArgumentException if it has something in it, such as another command's claim
     */
    public static Path claim(Path directory, String name) throws IOException {
        var taken = new IllegalArgumentException(directory + " is not empty");
        if (!isEmpty(directory)) throw taken;
        DurableFiles.createDirectories(directory, OwnerOnly.DIRECTORY);
        Path claim = directory.resolve(name);
        try {
            Files.createDirectory(claim, OwnerOnly.DIRECTORY);
        } catch (FileAlreadyExistsException _) {
            throw taken;
        }
        // Another command may have come and gone since the first look.
        if (FileTrees.list(directory).equals(List.of(claim))) return claim;
        Files.delete(claim);
        throw taken;
    }

    private static boolean isEmpty(Path directory) throws IOException {
        return !FileChecks.exists(directory) || FileTrees.list(directory).isEmpty();
    }
}
