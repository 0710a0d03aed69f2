package io.driftwood.storage;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A segment is a run of batches. Each is one write: it starts on a block and is padded to the end of one.
 *
 * <pre>
 * batch:  stamp | checksum i32 | sequence i64 | salt i64 | previous end i64 | oldest i64 | offset i32 | length i32 | records
 * record: checksum i32 | payload length i32 | type u8 | kind u8 | packed u16 | group i32 | index i64 | term i64 | payload
 * </pre>
 *
 * A record's checksum is salted with its segment's salt and its position, so an entry can be checked alone. An
 * entry's payload may be packed: see {@link Packer}.
 */
final class LogFormat {
    static final int BATCH_HEADER_BYTES = 56;
    static final int RECORD_HEADER_BYTES = 32;
    static final int MAX_PAYLOAD_BYTES = 8 << 20;
    static final int MAX_BATCH_BYTES = 64 << 20;

    static final int ENTRY = 1;
    /** Its payload is a {@link GroupMetadata}. */
    static final int SUMMARY = 2;

    static final int DROP = 3;

    /** An entry again. A run of these from the checkpoint to the last entry replaces the originals. */
    static final int REPEAT = 4;

    /** Its payload is the whole {@link Quarantine}. */
    static final int QUARANTINE = 5;

    /** Its payload is the {@link DoubtedEnd}. */
    static final int DOUBT = 6;

    private final FileFormat format = new FileFormat();

    record BatchHeader(Segment segment, int offset, int length) {}

    void putBatchHeader(ByteBuffer batch, Segment segment, int offset, int length) {
        format.putStamp(batch);
        batch.putLong(16, segment.sequence()).putLong(24, segment.salt());
        batch.putLong(32, segment.previousEnd()).putLong(40, segment.oldest());
        batch.putInt(48, offset).putInt(52, length);
        batch.putInt(12, format.checksum(batch, 0, 12, 0) ^ format.checksum(batch, 16, 40, 0));
    }

    /** Judges the stamp of a file's first block. Later blocks may hold a client's bytes, which prove nothing. */
    void checkVersion(ByteBuffer firstBlock, String file) {
        format.hasStamp(firstBlock, file);
    }

    /** The header at {@code at} in the buffer, if a sound one is there and was written at this offset of a file. */
    @Nullable
    BatchHeader batchHeader(ByteBuffer buffer, int at, String file, int offset) {
        if (!FileFormat.startsWithMagic(buffer, at) || buffer.getInt(at + 48) != offset) return null;
        int checksum = format.checksum(buffer, at, 12, 0) ^ format.checksum(buffer, at + 16, 40, 0);
        long sequence = buffer.getLong(at + 16);
        int length = buffer.getInt(at + 52);
        if (buffer.getInt(at + 12) != checksum || sequence < 1 || sequence >= Integer.MAX_VALUE) return null;
        if (length < BATCH_HEADER_BYTES || length > MAX_BATCH_BYTES) return null;
        var segment =
                new Segment(file, sequence, buffer.getLong(at + 24), buffer.getLong(at + 32), buffer.getLong(at + 40));
        return new BatchHeader(segment, offset, length);
    }

    static void putRecordHeader(ByteBuffer buffer, int at, int type, int kind, int group, long index, long term) {
        buffer.putInt(at + 8, type | kind << 8).putInt(at + 12, group);
        buffer.putLong(at + 16, index).putLong(at + 24, term);
    }

    static void markPacked(ByteBuffer buffer, int at) {
        buffer.putShort(at + 10, (short) 1);
    }

    private static boolean isPacked(ByteBuffer buffer, int at) {
        return buffer.getShort(at + 10) != 0;
    }

    void sealRecord(ByteBuffer buffer, int at, int payloadBytes, long salt) {
        buffer.putInt(at + 4, payloadBytes);
        buffer.putInt(at, format.checksum(buffer, at + 4, RECORD_HEADER_BYTES - 4 + payloadBytes, salt));
    }

    /** Whether a sound record starts at {@code at} and ends by {@code end}. */
    boolean isRecord(ByteBuffer buffer, int at, int end, long salt) {
        if (end - at < RECORD_HEADER_BYTES) return false;
        int payloadBytes = payloadBytes(buffer, at);
        if (payloadBytes < 0 || payloadBytes > end - at - RECORD_HEADER_BYTES) return false;
        return buffer.getInt(at) == format.checksum(buffer, at + 4, RECORD_HEADER_BYTES - 4 + payloadBytes, salt);
    }

    static long salt(Segment segment, int offset) {
        return segment.salt() + segment.position(offset);
    }

    static int payloadBytes(ByteBuffer buffer, int at) {
        return buffer.getInt(at + 4);
    }

    static int unpackedBytes(ByteBuffer buffer, int at) {
        return isPacked(buffer, at) ? buffer.getInt(at + RECORD_HEADER_BYTES) : payloadBytes(buffer, at);
    }

    static int type(ByteBuffer buffer, int at) {
        return buffer.get(at + 8);
    }

    static int group(ByteBuffer buffer, int at) {
        return buffer.getInt(at + 12);
    }

    static RecoveredEntry entry(ByteBuffer buffer, int at, long handle) {
        int kind = buffer.get(at + 9) & 0xFF;
        return new RecoveredEntry(
                buffer.getLong(at + 16), buffer.getLong(at + 24), kind, handle, unpackedBytes(buffer, at));
    }
}
