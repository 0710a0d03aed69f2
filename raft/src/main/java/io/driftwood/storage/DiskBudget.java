package io.driftwood.storage;

import io.driftwood.platform.Loop;
import io.driftwood.storage.MeteredDisk.Use;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares out a node's disk (S8, S9). Its <em>limit</em> is the {@code disk} setting, or what its files take and the file
 * system has free, if that is less:
 *
 * <pre>| checkpoints | log | room for the log | reserve: for the next checkpoints | slack: for records |</pre>
 *
 * Spare files count as free, and are removed when another file has to grow.
 */
public final class DiskBudget {
    /** How much of the log's share is gone. */
    public enum Pressure {
        NONE,
        /** Half: whoever holds the oldest segment should checkpoint. */
        HIGH,
        /** Seven eighths: nothing should hold up a checkpoint, or the trimming after it. */
        URGENT
    }

    /**
     * What the node's groups need, all together.
     *
     * @param stateBytes what a checkpoint of each would take
     * @param largestBytes what the largest of those would
     * @param unlimitedBytes how much of them counts against no limit on memory
     * @param reserveBytes the most that the files would grow by, if each group in turn wrote one
     * @param unappliedBytes the entries that are committed, and in none of these sums yet
     */
    public record Needs(
            long stateBytes, long largestBytes, long unlimitedBytes, long reserveBytes, long unappliedBytes) {}

    /**
     * How a log stands with its disk, or several together do.
     *
     * @param freeBytes what the file system has free
     * @param refusedBytes how much more state there would be, if a copy from another member had found room
     * @param growthBytes see {@link DiskBudget#growthBytes}
     * @param recordsBytes what its fewest segments take, if that is set by the number of its groups, so that they can't be made smaller
     */
    public record Figures(
            long usedBytes,
            long setAsideBytes,
            long freeBytes,
            long stateBytes,
            long refusedBytes,
            long growthBytes,
            long recordsBytes) {
        public Figures plus(Figures other) {
            return new Figures(
                    usedBytes + other.usedBytes,
                    setAsideBytes + other.setAsideBytes,
                    Math.min(freeBytes, other.freeBytes),
                    stateBytes + other.stateBytes,
                    refusedBytes + other.refusedBytes,
                    Math.min(growthBytes + other.growthBytes, Disk.Space.UNLIMITED_BYTES),
                    recordsBytes + other.recordsBytes);
        }
    }

    /** With this many times its objects, garbage included, a node runs at full speed. */
    public static final int FULL_SPEED_FACTOR = 3;

    /** The head, the next, and one that waits to be trimmed. */
    private static final long MIN_LOG_SEGMENTS = 3;

    private static final long SLACK_SEGMENTS = 4;

    /** Of a group of three members that has a checkpoint, with the record's header. */
    private static final long SUMMARY_BYTES = 256;

    /** So those seven segments take less than the fifth that {@link #stateLimitBytes} leaves. */
    private static final long FEWEST_SEGMENTS = 40;

    /** Those seven at their smallest, twice over since a record may overrun one, and the margin that is left free. */
    private static final long SMALL_RESERVE_PAGES = 20;

    /** That fifth also has room for this part of the disk to be state that no limit on memory counts. */
    private static final long UNLIMITED_PART = 64;

    /** An entry may become as much state, in one checkpoint and then in its successor, before its segment can go. */
    private static final long ROOM_PER_UNAPPLIED_BYTE = 2;

    /** Longer than a leader waits before it offers a copy again. */
    private static final long REFUSAL_COUNTS_NS = 30_000_000_000L;

    private static final long MEASURE_EVERY_NS = 200_000_000;

    /** A shorter wait for a checkpoint is only back-pressure. */
    private static final long FULL_AFTER_NS = 1_000_000_000;

    /** Coordinators of other releases look for it. */
    private static final String END_OF_TROUBLE = " MB for checkpoints)";

    private final Loop loop;
    private final MeteredDisk disk;
    private final ReserveFile reserveFile;
    private final StorageSettings settings;
    private final long sizeBytes;
    private BooleanSupplier removeSpare = () -> false;
    private LongSupplier pendingLogBytes = () -> 0;

    /** What the files took and the file system had free, when it was last asked. */
    private long availableBytes;

    /** What the files took at the start. A node whose setting was lowered needs that room to get below it. */
    private long inheritedBytes;

    private long inheritedSpareBytes;

    /** Its part of the {@code disk} setting, which is all of it unless the node has other logs. */
    private long shareBytes;
    /** How much more state a copy that was lately refused would have made, and when that was. */
    private long refusedBytes;

    private long refusedNs;

    private int segmentBytes;
    private long summariesBytes;
    private long reserveBytes;
    private long stateBytes;
    private long largestBytes;
    private long unlimitedBytes;
    private long unappliedBytes;
    private long measuredNs;
    private long hadRoomNs;
    private long largeEntrySinceNs;
    private long largeEntryAskedNs;
    private boolean hasLargeEntryWaiting;
    private boolean isReviewed;
    private boolean isMeasuring;
    private boolean isFull;

    /** From when the file system is found full until it has room again. See {@link MeteredDisk.Quota#isContested}. */
    private boolean isContested;

    /** The most that it has meant to leave free in that time. */
    private long marginBytes;

    DiskBudget(Disk unmetered, Loop loop, StorageSettings wanted) {
        this.loop = loop;
        disk = new MeteredDisk(unmetered, loop, new Rules());
        Disk.Space space = disk.spaceNow();
        inheritedBytes = disk.usedBytes();
        availableBytes = inheritedBytes + space.freeBytes();
        sizeBytes = Math.min(wanted.diskBytes(), space.totalBytes());
        settings = wanted.scaledTo(sizeBytes, disk.blockBytes());
        shareBytes = settings.diskBytes();
        segmentBytes = settings.segmentBytes();
        scaleSegments();
        reserveFile = new ReserveFile(disk, settings.pageBytes());
        isContested = space.freeBytes() < slackBytes() / 4;
        if (isContested) marginBytes = slackBytes() / 2; // Or each start would cost one.
        measuredNs = loop.nanoTime();
        hadRoomNs = measuredNs;
    }

    MeteredDisk disk() {
        return disk;
    }

    StorageSettings settings() {
        return settings;
    }

    /** Where a segment that begins now should end. */
    int segmentBytes() {
        return segmentBytes;
    }

    private long slackBytes() {
        return SLACK_SEGMENTS * Math.max(segmentBytes, summariesBytes);
    }

    /**
     * S9. Nothing holds back a group's record of a term, a recovery or a checkpoint, and all may write one at once. Any of those may begin a
     * segment, which opens with one for each (S3). So the slack must hold a few rounds of them, however small segments are.
     */
    void setGroups(int count) {
        summariesBytes = count * SUMMARY_BYTES;
    }

    /** What a node keeps for records, however little room it has. */
    public long leastSlackBytes() {
        return SLACK_SEGMENTS * settings.pageBytes();
    }

    /**
     * S9. Segments suit the room that the node has, not the size of its file system. Or once something else had filled that,
     * the slack could be all that was left, and neither the log nor the state could ever grow again.
     */
    private void scaleSegments() {
        long ownBytes = ownBytes();
        while (ownBytes < FEWEST_SEGMENTS * segmentBytes && segmentBytes / 2 >= settings.pageBytes()) segmentBytes /= 2;
        while (ownBytes >= 3 * FEWEST_SEGMENTS * segmentBytes && segmentBytes < settings.segmentBytes())
            segmentBytes = (int) Math.min(settings.segmentBytes(), 2L * segmentBytes);
    }

    /** Whether a file that the log has used held a larger segment or a large entry, so that another would waste scarce room. */
    boolean isOversized(String segmentFile) {
        return (segmentBytes < settings.segmentBytes() || isTight()) && disk.bytes(segmentFile) > 3L * segmentBytes / 2;
    }

    /** @param remover starts removing one spare file, and says whether there was any */
    void takeSparesFrom(BooleanSupplier remover) {
        removeSpare = remover;
        inheritedSpareBytes = disk.bytes(Use.SPARE);
    }

    /** @param bytes says how much the log has taken and not yet written */
    void leaveRoomFor(LongSupplier bytes) {
        pendingLogBytes = bytes;
    }

    /** How often the setting has stopped a write of the log or of a checkpoint. By S9 it never should. */
    public long refusedWrites() {
        return disk.refusals();
    }

    public long usedBytes() {
        return disk.usedBytes() + disk.freeingBytes();
    }

    /** Copies that are set aside don't count against the setting: they could leave no room for their replacements (S7). */
    public long limitBytes() {
        return Math.min(allowedBytes(), availableBytes);
    }

    private long ownBytes() {
        return limitBytes() - disk.bytes(Use.SET_ASIDE);
    }

    private long allowedBytes() {
        return shareBytes + disk.bytes(Use.SET_ASIDE);
    }

    /** Sets its part of the setting. Once anything has been written, only {@link #giveUp} may lower that. */
    public void allow(long bytes) {
        shareBytes = bytes;
        scaleSegments();
    }

    /**
     * Lowers its part of the setting by at most so much, for another of the node's logs, and says by how much. It gives only room that no
     * file takes (S8) and that nothing has been promised (S9). Spare files make way meanwhile, so ask again.
     */
    public long giveUp(long mostBytes) {
        long wantedBytes = Math.min(mostBytes, (logRoomBytes() - pendingLogBytes.getAsLong() - segmentBytes) / 2);
        // Until its first review it does not know what its groups need.
        if (wantedBytes <= 0 || !isReviewed) return 0;
        long keptBytes = pendingLogBytes.getAsLong() + slackBytes();
        removeSparesBeyond(allowedBytes() - wantedBytes - keptBytes);
        long givenBytes = Math.clamp(allowedBytes() - usedBytes() - keptBytes, 0, wantedBytes);
        allow(shareBytes - givenBytes);
        if (givenBytes > 0) inheritedBytes = 0;
        return givenBytes;
    }

    public long shareBytes() {
        return shareBytes;
    }

    public Figures figures() {
        return new Figures(
                usedBytes(),
                disk.bytes(Use.SET_ASIDE),
                availableBytes - usedBytes(),
                stateBytes,
                refusedBytes,
                growthBytes(),
                summariesBytes <= segmentBytes ? 0 : 2 * (SLACK_SEGMENTS + MIN_LOG_SEGMENTS) * summariesBytes);
    }

    /** The setting, or the size of the file system if that is less. It does not change while the node runs. */
    public long sizeBytes() {
        return sizeBytes;
    }

    /** The most state that so much disk can always hold: two checkpoints of it, with a fifth left for the log and slack. */
    public static long stateLimitBytes(long diskBytes) {
        return diskBytes / 5 * 2;
    }

    /** What a checkpoint of every group would take, as last {@link #review}ed. */
    public long stateBytes() {
        return stateBytes;
    }

    /**
     * How much the state may grow, and still leave a few segments for the log. It is unlimited while the node has nearly all
     * of {@link #sizeBytes} to itself, and the limits on memory count nearly all of the state, since those keep within
     * {@link #stateLimitBytes} of that.
     */
    public long growthBytes() {
        long ownBytes = ownBytes();
        if (ownBytes >= sizeBytes - sizeBytes / 16 && unlimitedBytes <= sizeBytes / UNLIMITED_PART)
            return Disk.Space.UNLIMITED_BYTES;
        // A byte more may take two: one in its checkpoint, and one in the reserve.
        return Math.max(0, ownBytes - stateBytes - largestBytes - slackBytes() - MIN_LOG_SEGMENTS * segmentBytes) / 2;
    }

    /**
     * S9. Counts a copy from another member in place of a group's state, if the node could then still checkpoint every
     * group. One that is no larger always may be taken, since that is how a node comes by room.
     */
    public boolean admitCopy(long heldBytes, long copyBytes) {
        if (copyBytes <= heldBytes) return true;
        long growthBytes = copyBytes - heldBytes;
        if (stateBytes + growthBytes + Math.max(largestBytes, copyBytes) + slackBytes() > ownBytes()) {
            refusedBytes = growthBytes;
            refusedNs = loop.nanoTime();
            return false;
        }
        refusedBytes = 0;
        // Another may come before the next review.
        stateBytes += growthBytes;
        reserveBytes += growthBytes;
        largestBytes = Math.max(largestBytes, copyBytes);
        return true;
    }

    /** How much more the log may take. It is negative if the log has taken some of the slack, or applying may. */
    public long logRoomBytes() {
        long forCheckpointsBytes = Math.max(disk.promisedBytes(), reserveBytes - disk.bytes(Use.UNFINISHED));
        return freeBytes() - forCheckpointsBytes - slackBytes() - ROOM_PER_UNAPPLIED_BYTE * unappliedBytes;
    }

    /** How many bytes of entries can be taken at once, with half of the slack still left when they have been applied. */
    long entryRoomBytes() {
        return (logRoomBytes() + slackBytes() / 2 - pendingLogBytes.getAsLong()) / (1 + ROOM_PER_UNAPPLIED_BYTE);
    }

    /**
     * S9. An entry that is larger than that waits while the log is trimmed. Then it only has to fit, since there may never be
     * more room. One that doesn't fit would keep every later record from the disk, so it waits on, and the disk counts as full.
     */
    boolean admitsEntry(int bytes) {
        if (bytes <= entryRoomBytes()) return true;
        largeEntryAskedNs = loop.nanoTime();
        if (!hasLargeEntryWaiting) largeEntrySinceNs = largeEntryAskedNs;
        boolean hasWaited = disk.bytes(Use.LOG) <= MIN_LOG_SEGMENTS * segmentBytes
                || largeEntryAskedNs - largeEntrySinceNs > FULL_AFTER_NS;
        hasLargeEntryWaiting = !hasWaited || !fits(pendingLogBytes.getAsLong() + bytes);
        return !hasLargeEntryWaiting;
    }

    /** Whether the log could take so much at the cost of the reserve, and then still the records that free it. */
    private boolean fits(long bytes) {
        return bytes <= freeBytes() - disk.promisedBytes() - slackBytes() / 4;
    }

    /** A burst can be far larger than the room, so an entry counts at once, and not only from the next review. */
    void appended(int entryBytes) {
        unappliedBytes += entryBytes;
    }

    /** Whether a file may grow by so much with nothing removed for it, and at no cost to the log. */
    boolean hasUnused(long bytes) {
        return usedBytes() + pendingLogBytes.getAsLong() + bytes + segmentBytes <= limitBytes()
                && logRoomBytes() > bytes;
    }

    private long freeBytes() {
        return limitBytes() - disk.usedBytes() + disk.bytes(Use.SPARE);
    }

    /**
     * S9. The reserve is for one checkpoint at a time. Another that doesn't fit beside those that are coming or going waits
     * for them. With none to wait for it is worth a try, since it may pack well.
     */
    public boolean mayBeginCheckpoint(long bytes) {
        long passingBytes =
                disk.promisedBytes() + disk.bytes(Use.UNFINISHED) + disk.bytes(Use.SUPERSEDED) + disk.bytes(Use.CUT);
        return passingBytes == 0 || hasRoomForFile(bytes);
    }

    public boolean hasRoomForFile(long bytes) {
        return fits(pendingLogBytes.getAsLong() + bytes + slackBytes() / 4);
    }

    public Pressure pressure() {
        if (hasLargeEntryWaiting) return Pressure.URGENT;
        // No haste frees a checkpoint that a follower is being sent, and that follower needs the log after it.
        // A backup's cut is no room, though: the log must make do without it.
        long roomBytes = logRoomBytes() + disk.bytes(Use.SUPERSEDED);
        long logBytes = disk.bytes(Use.LOG);
        return roomBytes >= logBytes
                ? Pressure.NONE
                : 7 * Math.max(0, roomBytes) > logBytes ? Pressure.HIGH : Pressure.URGENT;
    }

    /** Whether there is too little room for each group to keep a spare checkpoint file, or for two to write at once. */
    public boolean isTight() {
        return limitBytes() < 8 * stateBytes + 4 * slackBytes() || pressure() != Pressure.NONE;
    }

    /** Whether the slack can take a write that lets the log be trimmed. A small one may even borrow from the reserve. */
    boolean hasSlackFor(long bytes) {
        return bytes <= logRoomBytes() + slackBytes() / 2 || (bytes <= segmentBytes && fits(bytes));
    }

    /** Whether the log has had no room for some time. */
    public boolean isFull() {
        return isFull;
    }

    /** Why no entry has been taken for some time, or null. */
    @Nullable
    String trouble() {
        if (!isFull) return null;
        String limit = allowedBytes() <= availableBytes ? "its `disk` setting is used up" : MeteredDisk.NO_SPACE;
        return limit + " (it keeps the rest of its " + (limitBytes() >> 20) + END_OF_TROUBLE;
    }

    /** Whether a node's account of its {@link Storage#trouble} is of a disk that works, and can still take a record. */
    public static boolean isOnlyLackOfRoom(String trouble) {
        return trouble.endsWith(END_OF_TROUBLE);
    }

    /** Call it several times a second, and more often under {@link #pressure}. */
    public void review(Needs needs) {
        long grownBytes = Math.max(0, needs.stateBytes - stateBytes);
        isReviewed = true;
        stateBytes = needs.stateBytes;
        largestBytes = needs.largestBytes;
        unlimitedBytes = needs.unlimitedBytes;
        reserveBytes = needs.reserveBytes;
        unappliedBytes = needs.unappliedBytes;
        long nowNs = loop.nanoTime();
        if (nowNs - refusedNs > REFUSAL_COUNTS_NS) refusedBytes = 0;
        if (nowNs - largeEntryAskedNs > FULL_AFTER_NS / 2) hasLargeEntryWaiting = false;
        boolean hasRoom = logRoomBytes() > 0 && !(hasLargeEntryWaiting && nowNs - largeEntrySinceNs > FULL_AFTER_NS);
        if (hasRoom) hadRoomNs = nowNs;
        isFull = nowNs - hadRoomNs > FULL_AFTER_NS;
        if (pressure() == Pressure.NONE && stateBytes > 0) inheritedBytes = 0;
        removeSparesBeyond(allowedBytes());
        adjustReserveFile(grownBytes);
        if (!isMeasuring && nowNs - measuredNs >= MEASURE_EVERY_NS) measure();
    }

    /** S9. Spare files hold room just as well, so under steady load the file is left alone. */
    private void adjustReserveFile(long grownBytes) {
        long lackingBytes = wantedSpareBytes() - disk.bytes(Use.SPARE);
        long unusedBytes = limitBytes() - slackBytes() - usedBytes() - pendingLogBytes.getAsLong();
        if (!isContested) reserveFile.growBy(Math.min(lackingBytes, unusedBytes), grownBytes);
        long mostBytes = Math.max(2 * (stateBytes + 2 * slackBytes()), isContested ? guardedBytes() : 0);
        if (reserveFile.bytes() > mostBytes) reserveFile.shrinkBy(settings.pageBytes());
    }

    private long wantedSpareBytes() {
        long heldBytes = disk.bytes(Use.LOG) + stateBytes;
        // One that holds next to nothing has nothing to trim, and needs only enough for the smallest segments.
        if (heldBytes <= segmentBytes) return reserveBytes + heldBytes / 4 + SMALL_RESERVE_PAGES * settings.pageBytes();
        return reserveBytes + slackBytes() + MIN_LOG_SEGMENTS * segmentBytes - disk.bytes(Use.UNFINISHED);
    }

    /**
     * The spare room that it keeps while that is contested. It counts segments at their full size, or each loss would make them smaller, and
     * more room seem needless. After a start, all of the log may have yet to become state.
     */
    private long guardedBytes() {
        return reserveBytes + disk.bytes(Use.LOG) + (2 * SLACK_SEGMENTS + MIN_LOG_SEGMENTS) * settings.segmentBytes();
    }

    private void measure() {
        isMeasuring = true;
        // The answer comes after all that is in the bulk queue now, removals included.
        long usedBytes = disk.usedBytes() - reserveFile.holeBytes();
        disk.space((Disk.@Nullable Space space) -> {
            isMeasuring = false;
            measuredNs = loop.nanoTime();
            if (space == null) return;
            availableBytes = usedBytes + space.freeBytes();
            scaleSegments();
            if (space.freeBytes() < slackBytes() / 4) {
                isContested = true;
                leaveMargin(slackBytes() / 2 - space.freeBytes());
            } else if (space.freeBytes() > marginBytes + slackBytes()) {
                isContested = false;
                marginBytes = 0;
                reserveFile.cutOffHoles();
            }
        });
    }

    /**
     * A file system works badly with nothing free, and the node's other logs may need some. But whatever filled it may take that too,
     * so after the first time the reserve is not touched for this.
     */
    private void leaveMargin(long bytes) {
        long surplusBytes = disk.bytes(Use.SPARE) - reserveFile.holeBytes() - guardedBytes();
        release(marginBytes == 0 ? bytes : Math.min(bytes, surplusBytes));
        marginBytes = Math.max(marginBytes, bytes);
    }

    /** While room is contested, a spare that is removed passes to the reserve file. */
    private void release(long bytes) {
        while (reserveFile.bytes() - reserveFile.holeBytes() < bytes && removeSpare.getAsBoolean()) {}
        reserveFile.release(bytes);
    }

    private void removeSparesBeyond(long bytes) {
        if (isContested) {
            release(disk.usedBytes() - bytes);
            return;
        }
        if (disk.usedBytes() > bytes) reserveFile.shrinkBy(Math.max(disk.usedBytes() - bytes, segmentBytes));
        while (disk.usedBytes() > bytes && removeSpare.getAsBoolean()) {}
    }

    private final class Rules implements MeteredDisk.Quota {
        /** Removing takes time, so it begins early. */
        @Override
        public void makeRoom(long bytes) {
            removeSparesBeyond(limitBytes() - slackBytes() / 2 - pendingLogBytes.getAsLong() - bytes);
        }

        @Override
        public boolean isContested() {
            return isContested;
        }

        @Override
        public void release(long bytes) {
            DiskBudget.this.release(bytes);
        }

        @Override
        public void absorb(String file, long bytes, Disk.Completion completion) {
            long lackingBytes = Math.max(0, guardedBytes() - reserveFile.bytes() + reserveFile.holeBytes());
            reserveFile.absorb(file, bytes, isReviewed ? lackingBytes : disk.bytes(file), completion);
        }

        @Override
        public void foundFull() {
            isContested = true;
        }

        @Override
        public long limitBytes() {
            return DiskBudget.this.limitBytes();
        }

        /**
         * Other files leave room for the record that makes a checkpoint current (S4), and for all that is ahead of it in
         * the log. Nothing is freed until that is durable (S5), so a log that was refused would stay so.
         */
        @Override
        public long ceilingBytes(Disk.IoQueue queue, Use use) {
            long bytes = allowedBytes();
            // With no spare to make way, it could not write even the records that free its files.
            if (inheritedBytes > bytes) bytes = inheritedBytes + Math.max(0, slackBytes() - inheritedSpareBytes);
            if (queue == Disk.IoQueue.LOG || use == Use.KEPT) return bytes;
            return bytes - pendingLogBytes.getAsLong() - slackBytes() / 8;
        }
    }
}
