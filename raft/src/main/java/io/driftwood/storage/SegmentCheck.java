package io.driftwood.storage;

import static io.driftwood.storage.LogFormat.BATCH_HEADER_BYTES;
import static io.driftwood.storage.LogFormat.RECORD_HEADER_BYTES;

import io.driftwood.storage.LogFormat.BatchHeader;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads back what was durable of a segment when the check began: every header and record, as a restart would. */
final class SegmentCheck implements FileCheck {
    private final Storage storage;
    private final LogFormat format;
    private final Segment segment;
    private final int blockBytes;
    private final int end;

    /** Where the next record or batch begins. */
    private int next;

    private int batchEnd;

    /** How long that is, as far as is known. */
    private int nextBytes = BATCH_HEADER_BYTES;

    SegmentCheck(Storage storage, LogFormat format, Segment segment, int blockBytes) {
        this.storage = storage;
        this.format = format;
        this.segment = segment;
        this.blockBytes = blockBytes;
        end = storage.log().durableBytes(segment);
    }

    @Override
    public String file() {
        return segment.file();
    }

    @Override
    public boolean isWanted() {
        return next < end && storage.log().segment(segment.sequence()) != null && !storage.isGivingUp(segment);
    }

    @Override
    public long offset() {
        return next & -blockBytes;
    }

    @Override
    public int minBytes() {
        return next - (int) offset() + nextBytes;
    }

    @Override
    public @Nullable String take(ByteBuffer piece) {
        int start = (int) offset();
        while (next < end && next - start + nextBytes <= piece.limit()) {
            boolean isSound = next < batchEnd ? takeRecord(piece, next - start) : takeHeader(piece, next - start);
            if (!isSound) return segment.file() + " is corrupt at byte " + next;
        }
        return null;
    }

    private boolean takeHeader(ByteBuffer piece, int at) {
        BatchHeader header = format.batchHeader(piece, at, segment.file(), next);
        if (header == null || !header.segment().equals(segment)) return false;
        batchEnd = next + header.length();
        skip(BATCH_HEADER_BYTES);
        return true;
    }

    private boolean takeRecord(ByteBuffer piece, int at) {
        int payloadBytes = LogFormat.payloadBytes(piece, at);
        if (payloadBytes < 0 || payloadBytes > batchEnd - next - RECORD_HEADER_BYTES) return false;
        nextBytes = RECORD_HEADER_BYTES + payloadBytes;
        if (at + nextBytes > piece.limit()) return true;
        if (!format.isRecord(piece, at, at + nextBytes, LogFormat.salt(segment, next))) return false;
        skip(nextBytes);
        return true;
    }

    private void skip(int bytes) {
        next += bytes;
        nextBytes = next < batchEnd ? RECORD_HEADER_BYTES : BATCH_HEADER_BYTES;
        if (next == batchEnd) next = FileFormat.roundUp(next, blockBytes);
    }

    @Override
    public void mend(String why) {
        storage.giveUp(segment, why);
    }
}
