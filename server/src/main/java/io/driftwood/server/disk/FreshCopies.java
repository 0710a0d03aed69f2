package io.driftwood.server.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.driftwood.storage.ReserveFile;
import io.driftwood.storage.StorageException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.LongSupplier;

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

    /**
     * Puts a synced copy in the file's place. The caller syncs the directory.
     *
     * @throws StorageException if there is no room for the copy, even without the reserve
     */
    static void replace(Path directory, String file, LongSupplier freeBytes) throws IOException {
        Path original = directory.resolve(file);
        Path draft = directory.resolve(DRAFT_FILE);
        long neededBytes = Files.size(original) + SLACK_BYTES;
        while (freeBytes.getAsLong() < neededBytes) {
            if (!shrinkReserve(directory, neededBytes))
                throw new StorageException(
                        "cannot start: the file system of " + directory + " is full. It allows no direct I/O, so a node"
                                + " must copy each file of its log when it starts, in case the last sync of it failed. Free "
                                + Math.ceilDiv(neededBytes, 1 << 20)
                                + " MiB there, and start it again. No data has been changed");
        }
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
        } finally {
            removeDraft(directory);
        }
    }

    /** Returns false if there is none left. It gives up little at a time, since other writers could take whatever is free (S9). */
    private static boolean shrinkReserve(Path directory, long bytes) throws IOException {
        Path reserve = directory.resolve(ReserveFile.FILE);
        if (!FileChecks.exists(reserve) || Files.size(reserve) == 0) return false;
        try (FileChannel channel = FileChannel.open(reserve, WRITE)) {
            channel.truncate(Math.max(0, channel.size() - bytes) & -FileDisk.BLOCK_BYTES);
            // Some file systems free the blocks only at their next commit.
            channel.force(true);
        }
        return true;
    }
}
