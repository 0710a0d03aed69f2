package io.driftwood.server.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

public final class FileTrees {
    private FileTrees() {}

    /** In order, and without what a volume has at its top, which only root can read. */
    public static List<Path> list(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.filter(entry -> !entry.endsWith("lost+found"))
                    .sorted()
                    .toList();
        }
    }

    /** Deletes a directory and all that is in it, if it is there. */
    public static void delete(Path tree) throws IOException {
        if (!FileChecks.exists(tree)) return;
        try (Stream<Path> paths = Files.walk(tree)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) Files.delete(path);
        }
    }
}
