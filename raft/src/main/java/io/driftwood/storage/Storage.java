package io.driftwood.storage;

import io.driftwood.platform.Loop;
import io.driftwood.platform.StillLoop;
import io.driftwood.platform.TimeHistogram;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All that one node keeps on its disk. It is used on the node's loop, and only {@link #open} blocks. */
public final class Storage {
    private static final Logger LOG = LoggerFactory.getLogger(Storage.class);

    private static final String UNREADABLE = "can't read its disk, and keeps trying: ";

    /** The record of the newest segment's sequence number. It follows that segment's first sync, so with it there is an {@link EndRecord}. */
    private static final String HEAD_RECORD = "head";

    private static final long MAX_BEHIND_NS = 1_000_000_000;

    private final Loop loop;
    private final StorageSettings settings;
    private boolean hasLostItsEnd;
    private final boolean hadHeadRecord;
    private final long foundEnd;
    private final DiskBudget budget;
    private final DiskHealth health = new DiskHealth();
    private final TreeMap<Integer, GroupLog> groups = new TreeMap<>();
    private final SortedMap<Integer, String> lost;
    private final Quarantine quarantine = new Quarantine();
    private final DoubtedEnd doubtedEnd = new DoubtedEnd();
    private final FilePool segmentFiles;
    private final NamedRecords records;
    private final CheckpointStore checkpoints;
    private final KeptCuts cuts;
    private final IntHashSet releasing = new IntHashSet();
    private final EndRecord end;
    private final SharedLog log;
    private final LogReader reader;
    private final Scrubber scrubber;

    /** The latest segment that has not read back as it was written, or 0; and how. */
    private long damagedSequence;

    private String segmentDamage = "";
    private boolean isInOneBatch;

    /**
     * Recovers what the disk holds, and checks every entry and checkpoint that is still needed. What it finds is
     * durable already. Nothing is written before the first {@link #flush}.
     *
     * @throws StorageException if the disk can't be read or is in another version's format. Nothing on it has changed
     */
    public static Storage open(Disk disk, Loop loop, StorageSettings settings) {
        var storage = new Storage(disk, loop, settings);
        storage.summarise();
        storage.noteHead();
        storage.quarantine.groups().forEach(storage::announce);
        storage.trim();
        return storage;
    }

    /** Every log in a node's directory, by number, for looking at. */
    public static List<Storage> openAll(Disk disk, Loop still, StorageSettings settings) {
        return IntStream.range(0, DiskPart.count(disk))
                .mapToObj(number -> open(new DiskPart(disk, number), still, settings))
                .toList();
    }

    private Storage(Disk unmetered, Loop loop, StorageSettings wanted) {
        this.loop = loop;
        budget = new DiskBudget(unmetered, loop, wanted);
        settings = budget.settings();
        MeteredDisk disk = budget.disk();
        records = new NamedRecords(disk, loop, health);
        checkpoints = new CheckpointStore(budget, loop, health, settings.pageBytes(), quarantine);
        segmentFiles = new FilePool(disk, loop, "log-", MeteredDisk.Use.LOG, settings.spareSegments(), quarantine);
        List<String> unusedSegments = new ArrayList<>(segmentFiles.existing());
        List<String> unusedCheckpoints = new ArrayList<>(checkpoints.files.existing());

        end = new EndRecord(budget, loop, health);
        LogRecovery.Result found =
                LogRecovery.of(disk, unusedSegments, end, settings.pageBytes(), quarantine, doubtedEnd);
        lost = Collections.unmodifiableSortedMap(found.lost());
        // S7. A damaged log may not say which files are whose, so all are kept.
        List<String> all = Stream.concat(unusedSegments.stream(), unusedCheckpoints.stream())
                .toList();
        lost.forEach((group, why) -> quarantine.add(group, why, all));
        if (found.unreadable() != null && !all.isEmpty())
            quarantine.add(Quarantine.UNKNOWN_GROUPS, found.unreadable(), all);
        for (Segment segment : found.segments()) {
            unusedSegments.remove(segment.file());
            segmentFiles.claim(segment.file());
        }
        unusedSegments.forEach(file -> segmentFiles.giveBack(file, FilePool.ANYONE));
        byte[] head = records.get(HEAD_RECORD);
        hadHeadRecord = head != null;
        foundEnd = found.end();
        long noted = head == null ? 0 : Reader.of(head).i64();
        hasLostItsEnd = noted > Segment.sequenceOf(found.end()) || !end.vouchesFor(found.end(), hadHeadRecord);
        if (hasLostItsEnd)
            LOG.error("The newest part of the log is missing, or the record of its end is. This counts as a lost disk");
        long sequence = Math.max(Math.max(noted, end.foundSequence()), found.highestSequence()) + 1;
        log = new SharedLog(budget, loop, segmentFiles, health, end, found, sequence);
        if (end.mayHaveNamedMoreThan(found.end())) doubtedEnd.raise();
        budget.leaveRoomFor(log::pendingBytes);
        reader = new LogReader(disk, loop, log, health, settings.pageBytes(), this::giveUp);
        scrubber = new Scrubber(disk, loop, settings.pageBytes(), this::checks);
        found.groups().forEach((id, group) -> {
            groups.computeIfAbsent(id, _ -> new GroupLog(this, id)).recover(group, checkpoints);
            CheckpointFile file = group.summary.checkpoint();
            if (file != null) unusedCheckpoints.remove(file.name());
        });
        cuts = new KeptCuts(records);
        cuts.recover((group, file) -> retain(group, file, unusedCheckpoints));
        unusedCheckpoints.forEach(file -> checkpoints.files.giveBack(file, FilePool.ANYONE));
        for (int id : quarantine.groups()) {
            if (id != Quarantine.UNKNOWN_GROUPS) groups.putIfAbsent(id, new GroupLog(this, id));
        }
        budget.setGroups(groups.size());
        // The latest spare checkpoint goes last, since the next checkpoint will be written over it.
        budget.takeSparesFrom(() ->
                checkpoints.files.removeSpare(1) || segmentFiles.removeSpare(0) || checkpoints.files.removeSpare(0));
    }

    /** K3. Null if the file is gone or has another use. If it has been written over, its reader finds that out. */
    private @Nullable StoredCheckpoint retain(int group, CheckpointFile file, List<String> unusedFiles) {
        GroupLog owner = groups.get(group);
        StoredCheckpoint current = owner == null ? null : owner.checkpoint();
        if (current != null && current.salt() == file.salt()) return current.retain();
        if (quarantine.holds(file.name()) || !unusedFiles.remove(file.name())) return null;
        var former = new StoredCheckpoint(checkpoints, group, file);
        former.claim();
        former.superseded();
        return former;
    }

    public KeptCuts cuts() {
        return cuts;
    }

    public DiskBudget budget() {
        return budget;
    }

    /** The groups stored here, by id. */
    public List<GroupLog> groups() {
        return List.copyOf(groups.values());
    }

    /** Groups that {@link #open} found damaged, with why. They start empty, and their files are in quarantine. */
    public SortedMap<Integer, String> lost() {
        return lost;
    }

    /**
     * S12. Whether any group may lack what was once durable. The next start will not know, once a batch has been written. So
     * the caller must note it in the groups, {@link #inOneBatch}, before it changes anything else.
     */
    public boolean hasLostItsEnd() {
        return hasLostItsEnd;
    }

    /** For a caller that makes the logs as they are the beginning of a new cluster, in which they lack nothing. */
    public void acceptLostEnd() {
        hasLostItsEnd = false;
    }

    /**
     * S12. Without this record, which follows a disk's very first batch, a log that has lost its end can pass for one that
     * has yet to write its first {@link EndRecord}.
     */
    public boolean hadHeadRecord() {
        return hadHeadRecord;
    }

    /** S12. With only one file of its {@link EndRecord}, a log may pass for whole now, and for lost after one batch more. */
    public boolean hadWholeEndRecord() {
        return end.foundBothFilesSound();
    }

    /**
     * S12. Whether a group may lack one batch that was durable: see {@link DoubtedEnd}.
     *
     * @param isNamed whether its log has the entry that names a process, and so all that came before that one started
     */
    public boolean isEndInDoubt(LongPredicate isNamed) {
        return doubtedEnd.standsUnless(isNamed);
    }

    /** Makes small changes, other than appends, durable all together or not at all. */
    public void inOneBatch(Runnable changes) {
        isInOneBatch = true;
        changes.run();
        isInOneBatch = false;
    }

    /** Call it before anybody hears of the process. */
    public void noteStart(long incarnation) {
        if (doubtedEnd.noteStart(incarnation)) noteDoubt();
    }

    public Quarantine quarantine() {
        return quarantine;
    }

    /** Ends the head segment, so that the files hold the copy just as it is now, and nothing later. */
    void quarantine(GroupLog group, String why) {
        List<String> files = new ArrayList<>(log.filesFrom(group.oldestSequence()));
        StoredCheckpoint checkpoint = group.checkpoint();
        if (checkpoint != null) files.add(checkpoint.file().name());
        quarantine.add(group.id(), why, files);
        endSegment();
        announce(group.id());
    }

    private void announce(int group) {
        Quarantine.Kept kept = Objects.requireNonNull(quarantine.of(group));
        String whose =
                group == Quarantine.UNKNOWN_GROUPS ? "Whatever this node held" : "This node's copy of group " + group;
        LOG.error(
                "{} is set aside, and must come from the other members: {}. Until it has, these files are kept: {}",
                whose,
                kept.why(),
                kept.files());
    }

    /** Gives up what is in quarantine for a group, once all that is in the log now, its replacement included, is durable. */
    public void releaseQuarantine(int group) {
        if (quarantine.of(group) == null || !releasing.add(group)) return;
        Quarantine.Kept kept = quarantine.of(group);
        whenDurable(position(), () -> {
            releasing.remove(group);
            // Another copy may have been set aside meanwhile, and that one has no replacement yet.
            if (quarantine.of(group) != kept) return;
            LOG.info(
                    "The files that were kept of {} are no longer needed",
                    group < 0 ? "the damaged log" : "group " + group);
            advance();
            quarantine.remove(group);
            noteQuarantine();
            segmentFiles.reclaim();
            checkpoints.files.reclaim();
        });
    }

    /** A group's log, which starts empty if it isn't stored here yet. */
    public GroupLog group(int id) {
        GroupLog group = groups.get(id);
        if (group == null) {
            advance();
            group = new GroupLog(this, id);
            groups.put(id, group);
            budget.setGroups(groups.size());
            group.summarise();
        }
        return group;
    }

    /** Starts writing what has gathered, unless a write is under way. Call it last in every turn. */
    public void flush() {
        log.flush();
    }

    /** Before the first flush: changes gather, but none is written until {@link #releaseLog}. Named records are. */
    public void holdLog() {
        log.isHeld = true;
    }

    public void releaseLog() {
        log.isHeld = false;
    }

    /** The end of all changes to groups so far. Positions only rise, but are not byte counts. */
    public long position() {
        return log.position();
    }

    /** Every change up to this position has been synced. */
    public long durable() {
        return log.durable();
    }

    /** Where the log ended when it was opened. Every later change is at a higher position. */
    public long foundEnd() {
        return foundEnd;
    }

    /** About how much of the log lies between two positions. */
    public long bytesBetween(long from, long to) {
        long segments = Segment.sequenceOf(to) - Segment.sequenceOf(from);
        return segments * settings.segmentBytes() + Segment.offsetOf(to) - Segment.offsetOf(from);
    }

    /** Groups that ask for entries no further apart than from here to the position that is returned share their reads. */
    public long sharedReadEnd(long from) {
        long bytes = (long) LogReader.KEPT_PAGES * settings.pageBytes() * 3 / 8;
        long offset = Math.min(Segment.offsetOf(from), settings.segmentBytes()) + bytes;
        long sequence = Segment.sequenceOf(from) + offset / settings.segmentBytes();
        return (sequence << 32) | (offset % settings.segmentBytes());
    }

    /** Has the listener told each new {@link #durable} position, before anybody can have acted on it. */
    public void afterEachBatch(LongConsumer listener) {
        log.afterEachBatch = listener;
    }

    /** Runs the task once a position is durable: in order of position, and never within this call. */
    public void whenDurable(long position, Runnable task) {
        log.whenDurable(position, task);
    }

    /** False while the disk is behind, full or failing. Appends are never refused, so whoever makes them must ask. */
    public boolean hasRoom() {
        return keepsUp() && log.pendingBytes() < budget.logRoomBytes(); // S9
    }

    /** S11. Whether the disk is slower than its load, so that there is no room, or soon won't be. That alone is no trouble. */
    public boolean isFallingBehind() {
        return log.pendingBytes() >= settings.pendingBytes() / 2 && log.pendingNs() > MAX_BEHIND_NS;
    }

    /** For how long the oldest write to the log has been waiting for the disk, or 0. */
    public long pendingNs() {
        return log.pendingNs();
    }

    /** Given {@link #hasRoom}: whether an entry of this size may be appended. Ask again until it may. */
    public boolean admitsEntry(int bytes) {
        return budget.admitsEntry(bytes);
    }

    /** So many bytes of entries are sure to be admitted. */
    public long entryRoomBytes() {
        return budget.entryRoomBytes();
    }

    /** Whether the disk works, but has had no room for entries for some time. */
    public boolean isOutOfRoom() {
        return budget.isFull() && keepsUp() && !isStalled();
    }

    /** As {@link #hasRoom}, for {@link GroupLog#repeat}, which makes room, and so may go on when appends may not. */
    public boolean hasRoomToRepeat(long bytes) {
        return keepsUp() && budget.hasSlackFor(log.pendingBytes() + bytes);
    }

    private boolean keepsUp() {
        return log.pendingBytes() < settings.pendingBytes() && health.logFailure() == null;
    }

    /**
     * Why the log or the records can't be written, or why writes take far too long; or null. This passes with its cause.
     * A checkpoint's failure is told only to its writer: no other may ever follow, to show that the disk is well again.
     */
    public @Nullable String writeTrouble() {
        String ofLog = health.logFailure();
        String failure = ofLog != null ? ofLog : health.failure(DiskHealth.Part.RECORDS);
        if (failure == null) failure = health.writeStall();
        return failure != null ? failure : budget.trouble();
    }

    /** S11. Call it several times a second. */
    public void watch() {
        health.watch(loop.nanoTime(), log, budget.disk());
    }

    /** S9. The newest segment is never trimmed, and with no room it would never end. So it must not be what takes the room. */
    public void endOversizedSegment() {
        if (!isOutOfRoom() || !log.isHeadOversized()) return;
        endSegment();
    }

    /** Whether writes take so long that no more should be begun than must be. */
    public boolean isStalled() {
        return health.writeStall() != null;
    }

    /** Why a read is failing or takes far too long, or null. It is tried again for as long as it is wanted (S6). */
    public @Nullable String readTrouble() {
        return health.readFailure();
    }

    /** What is wrong with the disk, as the rest of a sentence that begins with the node's name; or null. */
    public @Nullable String trouble() {
        String writing = writeTrouble();
        String reading = readTrouble();
        if (writing == null) return reading == null ? null : UNREADABLE + reading;
        // Writes may be failing only because files that could not be read back are being replaced.
        if (reading == null) reading = scrubber.latestFailure();
        return "acknowledges nothing, because it can't write: " + writing
                + (reading == null ? "" : ". And it " + UNREADABLE + reading);
    }

    /** About how much of the log can't be trimmed yet. */
    public long logBytes() {
        GroupLog oldest = oldestGroup();
        return log.bytesFrom(oldest == null ? log.headSequence() : oldest.oldestSequence());
    }

    /** The group that holds up trimming until it checkpoints and releases; null if only the newest segment is needed. */
    public @Nullable GroupLog oldestGroup() {
        GroupLog oldest = null;
        long sequence = log.headSequence();
        for (GroupLog group : groups.values()) {
            if (group.oldestSequence() >= sequence) continue;
            oldest = group;
            sequence = group.oldestSequence();
        }
        return oldest;
    }

    /** S10. Reads back a little more of the files, unless it has been through them all within this time. */
    public void scrub(long restNs) {
        scrubber.step(restNs);
    }

    private List<FileCheck> checks() {
        List<FileCheck> checks = new ArrayList<>(end.checks(this::endSegment));
        checks.addAll(records.checks());
        for (GroupLog group : groups.values()) {
            StoredCheckpoint checkpoint = group.checkpoint();
            if (checkpoint != null) checks.add(new CheckpointCheck(group, checkpoint));
        }
        LogFormat format = new LogFormat();
        for (Segment segment : log.segments().reversed())
            checks.add(new SegmentCheck(this, format, segment, budget.disk().blockBytes()));
        return checks;
    }

    /** S10. A segment can't be repaired, but it can be made needless, with all before it. */
    void giveUp(Segment segment, String why) {
        if (isGivingUp(segment)) return;
        damagedSequence = segment.sequence();
        segmentDamage = why;
        if (damagedSequence == log.headSequence()) endSegment();
    }

    boolean isGivingUp(Segment segment) {
        return segment.sequence() <= damagedSequence;
    }

    /** What is wrong with a segment that is still needed, or null. Until then {@link #oldestGroup} must not wait. */
    public @Nullable String logDamage() {
        return damagedSequence == 0 || log.segment(damagedSequence) == null ? null : segmentDamage;
    }

    /** Batches of the log that have been synced since start-up. */
    public long syncs() {
        return log.syncs();
    }

    /** How long each took, from its being given to the disk until it was durable. */
    public TimeHistogram syncTimes() {
        return log.syncTimes;
    }

    /** Bytes written to the log since start-up, padding included. */
    public long writtenBytes() {
        return log.writtenBytes();
    }

    /** The latest value put under a name, or null. */
    public byte @Nullable [] record(String name) {
        return records.get(name);
    }

    /** Replaces a small value atomically. The name becomes part of a file's name. */
    public void putRecord(String name, byte[] value, Runnable whenDurable) {
        records.put(name, value, whenDurable);
    }

    /** For a directory that no node has open: the files that give a name this value, in place of those that are there. */
    public static SortedMap<String, byte[]> recordFiles(String name, byte[] value, int blockBytes) {
        return NamedRecords.files(name, value, blockBytes);
    }

    /** The named records of a directory that no node has open, by name. It blocks, but reads no log. */
    public static Function<String, byte @Nullable []> recordsOn(Disk disk) {
        return new NamedRecords(disk, new StillLoop(new SplittableRandom(0)), new DiskHealth())::get;
    }

    void advance() {
        if (!isInOneBatch && log.advance()) openSegment();
    }

    private void endSegment() {
        log.endSegment();
        openSegment();
    }

    private void openSegment() {
        summarise();
        log.opened();
        noteHead();
        trim();
    }

    private void noteHead() {
        byte[] sequence = new Writer().i64(log.headSequence()).toArray();
        log.whenDurable(log.position(), () -> records.put(HEAD_RECORD, sequence, () -> {}));
    }

    /** S3. */
    private void summarise() {
        groups.values().forEach(GroupLog::summarise);
        if (!quarantine.isEmpty()) noteQuarantine();
        noteDoubt();
    }

    private void noteDoubt() {
        byte[] bytes = doubtedEnd.encode();
        log.add(LogFormat.DOUBT, 0, bytes);
    }

    private void noteQuarantine() {
        byte[] bytes = quarantine.encode();
        log.add(LogFormat.QUARANTINE, 0, bytes);
    }

    void trim() {
        GroupLog oldest = oldestGroup();
        log.trimBefore(oldest == null ? log.headSequence() : oldest.oldestSequence());
    }

    void forget(int id) {
        groups.remove(id);
        budget.setGroups(groups.size());
        trim();
    }

    SharedLog log() {
        return log;
    }

    LogReader reader() {
        return reader;
    }

    CheckpointStore checkpoints() {
        return checkpoints;
    }
}
