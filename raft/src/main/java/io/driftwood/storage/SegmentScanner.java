package io.driftwood.storage;

import io.driftwood.storage.LogFormat.BatchHeader;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Finds the batches in segment files during recovery. It blocks. */
final class SegmentScanner {
    interface Records {
        void accept(ByteBuffer buffer, int at, long position);
    }

    private final Disk disk;
    private final int blockBytes;
    private final int windowBytes;
    private final LogFormat format = new LogFormat();
    private ByteBuffer window;
    private String windowFile = "";
    private int windowOffset;

    SegmentScanner(Disk disk, int windowBytes) {
        this.disk = disk;
        this.windowBytes = windowBytes;
        blockBytes = disk.blockBytes();
        window = disk.allocate(blockBytes);
    }

    /** The file's first header; or, if that is unsound, the one of the latest segment that has left any in it. */
    @Nullable
    BatchHeader identify(String file) {
        load(file, 0, blockBytes, blockBytes);
        format.checkVersion(window, file);
        BatchHeader latest = format.batchHeader(window, 0, file, 0);
        if (latest != null) return latest;
        for (int offset = blockBytes, size = size(file); offset < size; offset += blockBytes) {
            BatchHeader header = header(file, offset);
            if (header == null) continue;
            if (latest == null || header.segment().sequence() > latest.segment().sequence()) latest = header;
        }
        return latest;
    }

    /** Passes on the records of sound batches up to an offset, and returns where the last such batch ends, or 0. */
    int replay(Segment segment, int upTo, Records records) {
        int end = 0;
        while (end < upTo) {
            int offset = FileFormat.roundUp(end, blockBytes);
            BatchHeader header = header(segment.file(), offset);
            if (header == null || !header.segment().equals(segment)) break;
            int start = load(segment.file(), offset, header.length(), windowBytes);
            if (!isWhole(header, start)) break;
            for (int at = LogFormat.BATCH_HEADER_BYTES; at < header.length(); at += recordBytes(start + at)) {
                records.accept(window, start + at, segment.position(offset + at));
            }
            end = offset + header.length();
        }
        return end;
    }

    /** Passes on the records of a copy that is known to be sound. */
    static void replay(EndRecord.Copy copy, Records records) {
        BatchHeader header = copy.header();
        for (int at = LogFormat.BATCH_HEADER_BYTES; at < header.length(); ) {
            records.accept(copy.bytes(), at, header.segment().position(header.offset() + at));
            at += LogFormat.RECORD_HEADER_BYTES + LogFormat.payloadBytes(copy.bytes(), at);
        }
    }

    /**
     * Whether the segment went on after the unsound batch that follows {@code end}. By S1 that batch was durable
     * before a later one was written, so it is then corrupt and not just torn.
     */
    boolean continuesAfter(Segment segment, int end) {
        int size = size(segment.file());
        for (int offset = FileFormat.roundUp(end, blockBytes) + blockBytes; offset < size; offset += blockBytes) {
            BatchHeader header = header(segment.file(), offset);
            if (header != null && header.segment().equals(segment)) return true;
        }
        return false;
    }

    private boolean isWhole(BatchHeader header, int start) {
        for (int at = LogFormat.BATCH_HEADER_BYTES; at < header.length(); at += recordBytes(start + at)) {
            long salt = LogFormat.salt(header.segment(), header.offset() + at);
            if (!format.isRecord(window, start + at, start + header.length(), salt)) return false;
        }
        return true;
    }

    private int recordBytes(int at) {
        return LogFormat.RECORD_HEADER_BYTES + LogFormat.payloadBytes(window, at);
    }

    private int size(String file) {
        return (int) Math.min(disk.size(file), 1 << 30);
    }

    private @Nullable BatchHeader header(String file, int offset) {
        int at = load(file, offset, blockBytes, windowBytes);
        return format.batchHeader(window, at, file, offset);
    }

    /** Brings some bytes into the window, which it may replace, and returns where in it they are. */
    private int load(String file, int offset, int length, int minBytes) {
        if (file.equals(windowFile) && offset >= windowOffset && offset + length <= windowOffset + window.limit()) {
            return offset - windowOffset;
        }
        int bytes = FileFormat.roundUp(Math.max(length, minBytes), blockBytes);
        if (window.capacity() < bytes) window = disk.allocate(Math.max(bytes, 2 * window.capacity()));
        disk.readNow(file, offset, window.limit(bytes));
        windowFile = file;
        windowOffset = offset;
        return 0;
    }
}
