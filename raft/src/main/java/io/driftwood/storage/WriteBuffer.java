package io.driftwood.storage;

import java.nio.ByteBuffer;

/** Records that go to the disk in one write. Batches are reused, and their buffers grow with the load. */
final class WriteBuffer {
    /** A batch ends with the record that passes this size. */
    static final int FULL_BYTES = 1_750_000;

    private final Disk disk;
    ByteBuffer buffer;
    Segment segment;
    int offset;
    int length;
    int unpackedBytes;
    long beganNs;

    /** When it was first given to the disk. */
    long writtenNs;

    WriteBuffer(Disk disk, Segment segment) {
        this.disk = disk;
        this.segment = segment;
        buffer = disk.allocate(disk.blockBytes());
    }

    void begin(Segment in, int at) {
        segment = in;
        offset = at;
        length = LogFormat.BATCH_HEADER_BYTES;
        unpackedBytes = length;
        buffer.clear();
    }

    /** Makes room for some bytes and returns where in the buffer they begin. */
    int reserve(int bytes) {
        int at = length;
        length += bytes;
        if (length > buffer.capacity()) {
            int capacity = FileFormat.roundUp(Math.max(length, 2 * buffer.capacity()), disk.blockBytes());
            buffer = disk.allocate(capacity).put(0, buffer, 0, at);
        }
        return at;
    }

    int paddedLength() {
        return FileFormat.roundUp(length, disk.blockBytes());
    }

    long end() {
        return segment.position(offset + length);
    }

    boolean holds(long position) {
        return position >= segment.position(offset) && position < end();
    }
}
