package io.driftwood.server.disk;

import io.driftwood.storage.FileFormat;
import io.driftwood.storage.StorageException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Tells a data directory's format from the stamps of its named records, which every release has had. It only reads. */
public final class DirectoryFormat {
    private DirectoryFormat() {}

    /**
     * For a node that starts, before it changes so much as the directory's seal.
     *
     * @throws StorageException if it is in another format
     */
    static void check(Path directory) {
        NavigableSet<Integer> versions;
        try {
            versions = versions(directory);
        } catch (IOException e) {
            // S6: opening the storage tries such a file again, says why it waits, and checks every stamp too.
            return;
        }
        versions.remove(FileFormat.VERSION);
        if (!versions.isEmpty()) throw FileFormat.refusal("the data directory " + directory, versions.first());
    }

    /** There are several only while it is being converted, and none if it is new. */
    public static NavigableSet<Integer> versions(Path directory) throws IOException {
        NavigableSet<Integer> versions = new TreeSet<>();
        for (Path record : DataDirectories.recordsAmong(FileTrees.list(directory))) {
            try (InputStream in = Files.newInputStream(record)) {
                FileFormat.versionOf(in.readNBytes(FileFormat.STAMP_BYTES)).ifPresent(versions::add);
            }
        }
        return versions;
    }
}
