package io.driftwood.server;

import io.driftwood.platform.ReadOnlyFile;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** A backup's file, held open while its objects are read. It is no channel, since an interrupt of the reading thread would close that. */
public final class OpenShardFile implements ReadOnlyFile, AutoCloseable {
    private final Path path;
    private final RandomAccessFile file;

    OpenShardFile(Path path) throws IOException {
        this.path = path;
        file = new RandomAccessFile(path.toFile(), "r");
    }

    @Override
    public void read(long offset, byte[] into, int length) {
        try {
            file.seek(offset);
            file.readFully(into, 0, length);
        } catch (EOFException e) {
            throw damaged();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + path + ": " + e.getMessage(), e);
        }
    }

    @Override
    public RuntimeException damaged() {
        return BackupFiles.damaged(path);
    }

    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
