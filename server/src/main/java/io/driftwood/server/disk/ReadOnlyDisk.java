package io.driftwood.server.disk;

import io.driftwood.storage.Disk;
import io.driftwood.storage.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A data directory that is only looked at, as recovery does. Whatever would have to wait for the disk never happens. */
public record ReadOnlyDisk(Path directory, SortedMap<String, Long> sizes) implements Disk {
    public static final int BLOCK_BYTES = FileDisk.BLOCK_BYTES;

    @Override
    public int blockBytes() {
        return BLOCK_BYTES;
    }

    @Override
    public ByteBuffer allocate(int bytes) {
        return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    @Override
    public List<String> list() {
        return List.copyOf(sizes.keySet());
    }

    @Override
    public long size(String file) {
        return Objects.requireNonNull(sizes.get(file));
    }

    @Override
    public void readNow(String file, long offset, ByteBuffer into) {
        try (FileChannel channel = FileChannel.open(directory.resolve(file))) {
            OpenFiles.read(channel, offset, into);
        } catch (IOException e) {
            throw new StorageException("cannot read " + directory.resolve(file) + ": " + e, e);
        }
    }

    @Override
    public void read(String file, long offset, ByteBuffer into, Completion completion) {}

    @Override
    public void write(IoQueue queue, String file, long offset, ByteBuffer from, boolean sync, Completion completion) {}

    @Override
    public void shrink(String file, long bytes, Completion completion) {}

    @Override
    public void space(Consumer<@Nullable Space> callback) {}

    @Override
    public Space spaceNow() {
        return Space.UNLIMITED;
    }
}
