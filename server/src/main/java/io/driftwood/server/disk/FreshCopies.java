package io.driftwood.server.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/**
 * S1. What a failed sync covered stays in the page cache, where the next process reads it, and no later sync writes it. So it is written
 * again: to a new file, since a crash could tear a block that was written in place.
 */
final class FreshCopies {
    private static final String DRAFT_FILE = "fresh-copy";
    private static final long SLACK_BYTES = 1 << 20;

    private FreshCopies() {}

    /** A checkpoint needs none, since the log names it only after its own sync has succeeded (S4). */
    static boolean isNeededOf(String file) {
        return file.startsWith("log-") || file.startsWith("record-");
    }

    /** Returns whether there was one, as a crash may leave. */
    static boolean removeDraft(Path directory) throws IOException {
        return Files.deleteIfExists(directory.resolve(DRAFT_FILE));
    }

    /** Puts a synced copy in the file's place, or returns false if there is no room for one. The caller syncs the directory. */
    static boolean replace(Path directory, String file) throws IOException {
        Path original = directory.resolve(file);
        Path draft = directory.resolve(DRAFT_FILE);
        File where = directory.toFile();
        if (where.getTotalSpace() > 0 && where.getUsableSpace() < Files.size(original) + SLACK_BYTES) return false;
        try {
            try (InputStream in = Files.newInputStream(original);
                    FileChannel out = FileChannel.open(draft, Set.of(WRITE, CREATE_NEW), OwnerOnly.FILE)) {
                // Not by transferTo, with which a file system may share the very blocks that are in doubt.
                var to = Channels.newOutputStream(out);
                byte[] piece = new byte[1 << 16];
                for (int count = in.read(piece); count >= 0; count = in.read(piece)) to.write(piece, 0, count);
                if (out.size() != Files.size(original)) throw new IOException("a read stopped at byte " + out.size());
                out.force(true);
            }
            Files.move(draft, original, ATOMIC_MOVE);
            return true;
        } finally {
            removeDraft(directory);
        }
    }
}
