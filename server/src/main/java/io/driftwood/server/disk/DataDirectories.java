package io.driftwood.server.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Finds the nodes' data directories in a backup, or in a local cluster's directory. */
public final class DataDirectories {
    private static final int MAX_DEPTH = 8;

    private DataDirectories() {}

    /** In order. One that is inside another is not among them: it has the files from before a conversion. */
    public static List<Path> under(Path top) throws IOException {
        List<Path> found = new ArrayList<>();
        search(top, MAX_DEPTH, found, new ArrayList<>());
        return found;
    }

    /** The same, with those in which a conversion has put all of the node's files aside. */
    public static List<Path> withEmptiedUnder(Path top) throws IOException {
        List<Path> found = new ArrayList<>();
        search(top, MAX_DEPTH, found, found);
        return found;
    }

    private static void search(Path directory, int depth, List<Path> found, List<Path> emptied) throws IOException {
        List<Path> entries = FileTrees.list(directory);
        if (!recordsAmong(entries).isEmpty()) {
            found.add(directory);
        } else if (entries.contains(directory.resolve(DirectoryLock.FILE))
                && entries.stream().anyMatch(DataDirectories::isPutAside)) {
            emptied.add(directory);
        } else if (depth > 0) {
            for (Path entry : entries) if (FileChecks.isDirectory(entry)) search(entry, depth - 1, found, emptied);
        }
    }

    private static boolean isPutAside(Path entry) {
        return String.valueOf(entry.getFileName()).matches("format-\\d+(\\..*)?");
    }

    static List<Path> recordsAmong(List<Path> entries) throws IOException {
        List<Path> records = new ArrayList<>();
        for (Path entry : entries)
            if (String.valueOf(entry.getFileName()).matches("record-.*\\.[01]") && FileChecks.isRegularFile(entry))
                records.add(entry);
        return records;
    }
}
