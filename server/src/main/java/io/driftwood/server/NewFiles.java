package io.driftwood.server;

import io.driftwood.founding.FoundingDisk;
import io.driftwood.founding.FoundingPlan;
import io.driftwood.node.SavedCluster;
import io.driftwood.server.disk.FileDisk;
import io.driftwood.storage.Storage;
import io.driftwood.storage.StorageException;
import io.driftwood.storage.StorageSettings;
import io.driftwood.wire.Writer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Predicate;

/** Writes a data directory in the current format, through a node's own storage. The caller's thread stands for the node's loop. */
public final class NewFiles implements AutoCloseable {
    public static final int CHUNK_BYTES = 256 << 10;

    /** It writes a few records to its log, so a small segment will do, and it need hold little room in reserve. */
    private static final StorageSettings SETTINGS = new StorageSettings(1 << 20, 0, 16 << 20, CHUNK_BYTES);

    private final Path directory;
    private final CallersLoop loop = new CallersLoop();
    private final FileDisk disk;
    private final FoundingDisk files;

    /** @param directory empty, or not there */
    public NewFiles(Path directory) {
        this.directory = directory;
        disk = FileDisk.open(directory, loop);
        try {
            files = new FoundingDisk(Storage.open(disk, loop, SETTINGS), loop::turn);
        } catch (RuntimeException e) {
            disk.close();
            throw e;
        }
    }

    /** See {@link FoundingDisk#add}. */
    public void add(int shard, Predicate<Writer> chunks) throws IOException {
        write(() -> files.add(shard, chunks));
    }

    /** Call it last. Only the node at this address can then start on the directory. */
    public void finish(FoundingPlan plan, String address) throws IOException {
        write(() -> files.finish(plan, SavedCluster.awaiting(plan, address)::save));
    }

    private void write(Runnable step) throws IOException {
        try {
            step.run();
        } catch (StorageException e) {
            throw new IOException("cannot write to " + directory + ": " + e.getMessage(), e);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    @Override
    public void close() {
        disk.close();
    }
}
