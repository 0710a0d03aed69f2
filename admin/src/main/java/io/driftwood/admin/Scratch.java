package io.driftwood.admin;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists of longs that may be of any length. They take a set part of the Java heap, and the rest is in a temporary file. */
final class Scratch implements AutoCloseable {
    /** A process may have only some 65,000 mappings, and this makes that 500 GiB. */
    private static final int SEGMENT_BITS = 20;

    private static final int SEGMENT_BYTES = Long.BYTES << SEGMENT_BITS;
    private static final int ZEROS_BYTES = 64 << 10;

    private final Path directory;
    private long heapBytesLeft;
    private @Nullable FileChannel file;

    Scratch(long heapBytes, Path directory) {
        heapBytesLeft = heapBytes;
        this.directory = directory;
    }

    static Scratch usual() {
        return new Scratch(
                Runtime.getRuntime().maxMemory() / 2 - (32 << 20), Path.of(System.getProperty("java.io.tmpdir")));
    }

    final class Longs {
        private final List<LongBuffer> segments = new ArrayList<>();
        private long size;

        long size() {
            return size;
        }

        long get(long index) {
            return segments.get((int) (index >> SEGMENT_BITS)).get(placeOf(index));
        }

        void set(long index, long value) {
            segments.get((int) (index >> SEGMENT_BITS)).put(placeOf(index), value);
        }

        void add(long value) {
            if (size >> SEGMENT_BITS == segments.size()) segments.add(newSegment());
            set(size++, value);
        }

        long removeLast() {
            return get(--size);
        }

        private static int placeOf(long index) {
            return (int) index & ((1 << SEGMENT_BITS) - 1);
        }
    }

    Longs newList() {
        return new Longs();
    }

    private LongBuffer newSegment() {
        heapBytesLeft -= SEGMENT_BYTES;
        if (heapBytesLeft >= 0) return LongBuffer.allocate(1 << SEGMENT_BITS);
        try {
            if (file == null)
                file = FileChannel.open(
                        Files.createTempFile(directory, "driftwood-", ""), READ, WRITE, DELETE_ON_CLOSE);
            long start = file.size();
            // Written first, since a mapping has no way to say that the disk is full.
            ByteBuffer zeros = ByteBuffer.allocate(ZEROS_BYTES);
            for (long at = start; at < start + SEGMENT_BYTES; )
                at += file.write(zeros.clear().limit((int) Math.min(ZEROS_BYTES, start + SEGMENT_BYTES - at)), at);
            return file.map(FileChannel.MapMode.READ_WRITE, start, SEGMENT_BYTES)
                    .order(ByteOrder.nativeOrder())
                    .asLongBuffer();
        } catch (IOException e) {
            throw new CommandException("cannot write a temporary file in " + directory + ": " + e.getMessage()
                    + ". Name a directory with more room, by DRIFTWOOD_JVM_OPTIONS=-Djava.io.tmpdir=DIR");
        }
    }

    @Override
    public void close() {
        try {
            if (file != null) file.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
