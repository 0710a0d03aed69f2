package io.driftwood.storage;

import io.driftwood.platform.Loop;
import io.driftwood.storage.LogFormat.BatchHeader;
import io.driftwood.wire.Invariants;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * S12. Where the log ends, kept outside the log. A batch is durable only once this names it. So a log that ends sooner has
 * lost something, where by itself it would look like one whose last write was torn.
 *
 * <p>A crash must never leave a record of a batch that is nowhere. So the record either follows the batch's sync, or holds a
 * copy of the batch and is written at the same time. There are two files, written in turn, so that a crash tears only one.
 * Every batch gets a record of its own, so a file that is lost can have named only one batch more than the other.
 *
 * <pre>stamp | checksum of the rest i32 | end i64 | length of the copy, or 0 i32 | the segment's file, padded to 24 | copy</pre>
 */
final class EndRecord {
    static final List<String> FILES = List.of("record-end-0", "record-end-1");

    private static final int NAME_OFFSET = 28;
    private static final int HEADER_BYTES = 52;

    /** So that a named record's file never passes for one of these, nor the other way round. */
    private static final long SALT = 1;

    /**
     * A record takes a block of 4 KiB anyway, so a copy within that costs nothing. A larger one would double what the log writes, and
     * a power cut could tear it together with its batch, which leaves the end in doubt (journal/writing-once.md).
     */
    private static final int MAX_FREE_COPY_BYTES = 4096 - HEADER_BYTES;

    /** Where the record takes longer than this, to wait for it costs more than a copy does, as long as the log writes little. */
    private static final long SLOW_SYNC_NS = 5_000_000;

    /** That is 8 MB/s, so copies are not what makes a disk slow. */
    private static final long NS_PER_COPIED_BYTE = 125;

    private static final int MAX_COPY_BYTES = 2 << 20;

    /** So that the two files take little of a small disk, which has small segments (S9). */
    private static final int COPIES_PER_SEGMENT = 4;

    private static final int COPIES_PER_DISK = 256;

    /** In place of an end: a file that fails its checksum, as after a crash; and one with nothing there, as after none. */
    private static final long TORN = 0;

    private static final long BLANK = -1;

    /** Fills the first of two files that were both unsound. It vouches for nothing, so a crash then hides no loss. */
    private static final long UNKNOWN = 1;

    /** A batch, with the file of its segment. */
    record Copy(BatchHeader header, ByteBuffer bytes) {}

    private final DiskBudget budget;
    private final MeteredDisk disk;
    private final Loop loop;
    private final DiskHealth health;
    private final FileFormat format = new FileFormat();
    private final Disk.Completion onWritten = this::written;
    private final long foundEnd;
    private final long foundOther;

    /** What each file is known to hold, or 0. */
    private final long[] ends = new long[2];

    private final int[] lengths = new int[2];
    private ByteBuffer buffer;
    private int next;

    // The write that is under way, or the last.
    private @Nullable Runnable whenOver;
    private int copyBytes;
    private long end;
    private long beganNs;

    /** How long the latest write that succeeded took. */
    private long tookNs;

    /** The end of the latest batch that is recorded, or that start-up found; or {@link #UNKNOWN}. */
    private long recorded;

    /** Whether that is to be written once more, before the next batch's end is. */
    private boolean needsBothFiles;

    private boolean hasBegun;

    EndRecord(DiskBudget budget, Loop loop, DiskHealth health) {
        this.budget = budget;
        this.loop = loop;
        this.health = health;
        disk = budget.disk();
        buffer = disk.allocate(disk.blockBytes());
        long first = load(0);
        long second = load(1);
        next = first <= second ? 0 : 1;
        foundEnd = Math.max(first, second);
        foundOther = Math.min(first, second);
    }

    /** Takes the end that recovery has found. A crash can leave that two batches beyond the record, which must then catch up. */
    void goOnFrom(long logEnd) {
        needsBothFiles = foundEnd <= UNKNOWN || logEnd > foundEnd;
        recorded = foundEnd <= UNKNOWN ? UNKNOWN : Math.max(logEnd, foundEnd);
    }

    private long load(int index) {
        String file = FILES.get(index);
        if (!disk.list().contains(file)) return BLANK;
        size(Math.clamp(disk.size(file), HEADER_BYTES, HEADER_BYTES + MAX_COPY_BYTES));
        disk.readNow(file, 0, buffer);
        long found = endIn(buffer, file);
        ends[index] = Math.max(0, found);
        lengths[index] = buffer.limit();
        return found;
    }

    private void size(int bytes) {
        int padded = FileFormat.roundUp(bytes, disk.blockBytes());
        if (buffer.capacity() < padded) buffer = disk.allocate(Math.max(padded, 2 * buffer.capacity()));
        buffer.limit(padded);
    }

    private long endIn(ByteBuffer bytes, String file) {
        if (bytes.getLong(0) == 0) return BLANK;
        int length = bytes.getInt(24);
        if (!format.hasStamp(bytes, file) || length < 0 || length > bytes.limit() - HEADER_BYTES) return TORN;
        return bytes.getInt(12) == checksum(bytes, length) ? bytes.getLong(16) : TORN;
    }

    private int checksum(ByteBuffer bytes, int length) {
        return format.checksum(bytes, 16, HEADER_BYTES - 16 + length, SALT);
    }

    /** The segment that it named at start-up, or 0. */
    long foundSequence() {
        return Segment.sequenceOf(Math.max(0, foundEnd));
    }

    /** For recovery only: the last batch, if it has a copy of it. */
    @Nullable
    Copy foundCopy() {
        long copyEnd = load(1 - next);
        int length = buffer.getInt(24);
        if (copyEnd <= 0 || length == 0) return null;
        byte[] name = new byte[HEADER_BYTES - NAME_OFFSET];
        buffer.get(NAME_OFFSET, name);
        String file = new String(name, StandardCharsets.US_ASCII).trim();
        ByteBuffer bytes = disk.allocate(FileFormat.roundUp(length, disk.blockBytes()));
        bytes.put(0, buffer, HEADER_BYTES, length);
        BatchHeader header = new LogFormat().batchHeader(bytes, 0, file, Segment.offsetOf(copyEnd) - length);
        return header == null ? null : new Copy(header, bytes);
    }

    /**
     * Whether a log that was found to end there is sure to have all that was durable.
     *
     * @param isExpected whether both files are known to have been written before
     */
    boolean vouchesFor(long logEnd, boolean isExpected) {
        if (foundEnd <= UNKNOWN) return !isExpected;
        // A file that is blank may have named one batch more than the other.
        return isExpected && foundOther == BLANK ? logEnd > foundEnd : logEnd >= foundEnd;
    }

    boolean foundBothFilesSound() {
        return foundOther >= UNKNOWN;
    }

    /** Whether a file that is torn may have named a batch after all those that a log which ends there has. */
    boolean mayHaveNamedMoreThan(long logEnd) {
        // With no log at all, the disk is new or lost, and there is nothing to doubt.
        return foundOther == TORN && logEnd > 0 && logEnd <= foundEnd;
    }

    boolean isWriting() {
        return whenOver != null;
    }

    boolean names(WriteBuffer batch) {
        return recorded == batch.end();
    }

    /** For a batch whose own write has just begun, with all before it durable. Does what can be done meanwhile, if anything. */
    void putBeside(WriteBuffer batch, Runnable then) {
        if (needsBothFiles && !hasBegun) begin(batch, recorded, 0, then);
        else if (canCopy(batch)) begin(batch, batch.end(), batch.length, then);
    }

    boolean canCopy(WriteBuffer batch) {
        // A start's first batch says which copies it has set aside. An operator who mends those takes it away (S7).
        if (!hasBegun || needsBothFiles) return false;
        if (batch.length > maxCopyBytes()) return false;
        int bytes = HEADER_BYTES + batch.length;
        return bytes <= disk.bytes(FILES.get(next)) || budget.hasUnused(bytes);
    }

    private long maxCopyBytes() {
        if (tookNs < SLOW_SYNC_NS) return Math.min(MAX_FREE_COPY_BYTES, budget.segmentBytes() / COPIES_PER_SEGMENT);
        return Math.min(tookNs / NS_PER_COPIED_BYTE, Math.min(MAX_COPY_BYTES, budget.limitBytes() / COPIES_PER_DISK));
    }

    /** For a batch that has been synced. Call it again when it calls back, until it {@link #names} the batch. */
    void put(WriteBuffer batch, Runnable then) {
        hasBegun = true;
        begin(batch, needsBothFiles ? recorded : batch.end(), 0, then);
    }

    private void begin(WriteBuffer batch, long position, int bytes, Runnable then) {
        Invariants.check(!isWriting(), "S12: one file of the record is written at a time");
        Invariants.check(position >= recorded, "S12: the recorded end never goes back");
        needsBothFiles = false;
        whenOver = then;
        copyBytes = bytes;
        end = position;
        size(HEADER_BYTES + bytes);
        format.putStamp(buffer);
        String file = batch.segment.file();
        for (int i = 0; i < HEADER_BYTES - NAME_OFFSET; i++)
            buffer.put(NAME_OFFSET + i, i < file.length() ? (byte) file.charAt(i) : 0);
        buffer.putLong(16, end).putInt(24, bytes).put(HEADER_BYTES, batch.buffer, 0, bytes);
        buffer.putInt(12, checksum(buffer, bytes));
        write();
    }

    private void write() {
        ends[next] = 0;
        beganNs = loop.nanoTime();
        disk.write(Disk.IoQueue.LOG_END, FILES.get(next), 0, buffer, true, onWritten);
    }

    private void written(@Nullable String failure) {
        if (failure == null) {
            recorded = end;
            tookNs = loop.nanoTime() - beganNs;
            ends[next] = end;
            lengths[next] = HEADER_BYTES + copyBytes;
            next = 1 - next;
        }
        // A copy may only have had no room. It can be done without.
        if (copyBytes == 0) health.report(DiskHealth.Part.LOG_END, failure);
        if (failure != null && copyBytes == 0) {
            loop.schedule(DiskHealth.RETRY_NS, this::write);
            return;
        }
        Runnable then = Objects.requireNonNull(whenOver);
        whenOver = null;
        then.run();
    }

    /** @param endSegment makes the log write a batch */
    List<FileCheck> checks(Runnable endSegment) {
        return List.of(new Check(0, endSegment), new Check(1, endSegment));
    }

    /** A busy log writes both files again long before they could be read. */
    private final class Check implements FileCheck {
        private final int index;
        private final long expected;
        private final Runnable endSegment;
        private boolean isRead;

        Check(int index, Runnable endSegment) {
            this.index = index;
            this.endSegment = endSegment;
            expected = ends[index];
        }

        @Override
        public String file() {
            return FILES.get(index);
        }

        @Override
        public boolean isWanted() {
            return !isRead && expected > 0 && ends[index] == expected;
        }

        @Override
        public long offset() {
            return 0;
        }

        @Override
        public int minBytes() {
            return lengths[index];
        }

        @Override
        public @Nullable String take(ByteBuffer piece) {
            isRead = true;
            return endIn(piece, file()) == expected ? null : file() + " is corrupt or out of date";
        }

        @Override
        public void mend(String why) {
            needsBothFiles = true;
            endSegment.run();
        }
    }
}
