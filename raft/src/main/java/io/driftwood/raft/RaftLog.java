package io.driftwood.raft;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.storage.CheckpointWriter;
import io.driftwood.storage.EntryCallback;
import io.driftwood.storage.GroupLog;
import io.driftwood.storage.Quarantine;
import io.driftwood.storage.RecoveredEntry;
import io.driftwood.storage.Storage;
import io.driftwood.storage.StoredCheckpoint;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What one node has stored of a group: its term, checkpoint and log. It outlasts the identities that use it. */
final class RaftLog {
    private static final int RECENT_ENTRIES = 2048;

    private final Storage storage;
    private final GroupLog stored;
    private final EntryCache tail;
    private final EntryIndex entries = new EntryIndex();
    private final long[] recentIndexes = new long[RECENT_ENTRIES];
    private final long[] recentPositions = new long[RECENT_ENTRIES];

    /** The checkpoint's roster and those after it, by index. */
    private final TreeMap<Long, Configuration> rosters = new TreeMap<>();

    private Configuration roster = Configuration.NONE;

    /** What the group had committed when this node last left it. */
    private LogPosition tombstone = LogPosition.START;

    private long term;
    private long commitIndex;
    private long durableIndex;
    private long writtenPosition;
    private @Nullable String damage;

    RaftLog(int group, Storage storage, EntryCache tail) {
        this.storage = storage;
        this.tail = tail;
        stored = storage.group(group);
        TreeMap<Long, Configuration> noted = new TreeMap<>();
        if (stored.state().length > 0) {
            Reader state = Reader.of(stored.state());
            term = state.i64();
            tombstone = LogPosition.read(state);
            while (state.hasMore()) noted.put(state.i64(), Configuration.read(state));
        }
        startAt(cut(stored.checkpoint()));
        for (RecoveredEntry entry : stored.takeRecovered()) {
            check(entry.index() == lastIndex() + 1, "a recovered log has no gaps");
            entries.add((int) entry.term(), entry.kind(), entry.handle(), entry.length());
            commitIndex = Math.max(commitIndex, Entry.committedBefore(entry.index(), entry.kind()));
            if (Entry.kind(entry.kind()) != Entry.CONFIGURATION) continue;
            check(noted.containsKey(entry.index()), "a roster is noted before its entry is written");
            rosters.put(entry.index(), noted.get(entry.index()));
        }
        roster = rosters.lastEntry().getValue();
    }

    static LogPosition cut(@Nullable StoredCheckpoint checkpoint) {
        return checkpoint == null ? LogPosition.START : LogPosition.read(Reader.of(checkpoint.metadata()));
    }

    private void startAt(LogPosition cut) {
        entries.reset(cut.index(), cut.term());
        Arrays.fill(recentIndexes, 0);
        rosters.clear();
        rosters.put(cut.index(), cut.roster());
        roster = cut.roster();
        commitIndex = cut.index();
        durableIndex = cut.index();
    }

    long term() {
        return term;
    }

    void raiseTerm(long next) {
        if (next <= term) return;
        term = next;
        saveState();
    }

    /** The rosters are repeated in the state record, so that recovery needs to read no entry. */
    private void saveState() {
        Writer state = new Writer().i64(term);
        tombstone.write(state);
        rosters.tailMap(checkpointIndex(), false).forEach((index, each) -> each.write(state.i64(index)));
        stored.setState(state.toArray());
        writtenPosition = storage.position();
    }

    /** Adds an entry, in place of any from its index on. */
    void append(long index, int entryTerm, int tag, byte[] bytes, int offset, int length) {
        if (index <= lastIndex()) truncateFrom(index);
        if (Entry.kind(tag) == Entry.CONFIGURATION) {
            roster = Configuration.read(new Reader().wrap(bytes, offset, length));
            rosters.put(index, roster);
            saveState();
        }
        entries.add(entryTerm, tag, stored.append(index, entryTerm, tag, bytes, offset, length), length);
        writtenPosition = storage.position();
        recentIndexes[(int) (index % RECENT_ENTRIES)] = index;
        recentPositions[(int) (index % RECENT_ENTRIES)] = tail.put(bytes, offset, length);
    }

    private void truncateFrom(long index) {
        check(index > commitIndex, "R1: no committed entry is replaced");
        stored.truncateFrom(index);
        entries.truncateFrom(index);
        rosters.tailMap(index).clear();
        roster = rosters.lastEntry().getValue();
        durableIndex = Math.min(durableIndex, index - 1);
    }

    void commit(long index) {
        check(index <= lastIndex(), "only entries that are here are committed");
        commitIndex = Math.max(commitIndex, index);
    }

    long commitIndex() {
        return commitIndex;
    }

    long durableIndex() {
        while (durableIndex < lastIndex() && entries.handle(durableIndex + 1) < storage.durable()) durableIndex++;
        return durableIndex;
    }

    /** The position in the node's storage that makes all that is here durable. */
    long writtenPosition() {
        return writtenPosition;
    }

    boolean isDurable() {
        return storage.durable() >= writtenPosition;
    }

    boolean isEmpty() {
        return lastIndex() == 0;
    }

    /** The last entry that is no longer here. */
    long baseIndex() {
        return entries.base();
    }

    long lastIndex() {
        return entries.last();
    }

    int lastTerm() {
        return termAt(lastIndex());
    }

    int termAt(long index) {
        return entries.term(index);
    }

    int tagAt(long index) {
        return entries.tag(index);
    }

    /** The bytes of the entries after {@code from}, up to and including {@code to}. */
    long bytes(long from, long to) {
        return entries.bytes(from, to);
    }

    /** Where an entry is in the {@link EntryCache}, if it was ever put there. */
    long tailPosition(long index) {
        int slot = (int) (index % RECENT_ENTRIES);
        return recentIndexes[slot] == index ? recentPositions[slot] : EntryCache.NOWHERE;
    }

    void read(long index, EntryCallback callback) {
        stored.read(entries.handle(index), (int) bytes(index - 1, index), callback);
    }

    Configuration roster() {
        return roster;
    }

    long rosterIndex() {
        return rosters.lastKey();
    }

    int rostersSinceCheckpoint() {
        return rosters.size() - 1;
    }

    /** The nodes of every roster of this epoch that may be in force: the last known to be committed, and any after it. */
    List<Integer> possibleMembers() {
        TreeSet<Integer> nodes = new TreeSet<>();
        for (Configuration each : rosters.tailMap(rosters.floorKey(commitIndex)).values())
            if (each.epoch() == roster.epoch()) nodes.addAll(Configuration.nodes(each.members()));
        return List.copyOf(nodes);
    }

    @Nullable
    StoredCheckpoint checkpoint() {
        return stored.checkpoint();
    }

    long checkpointIndex() {
        StoredCheckpoint checkpoint = stored.checkpoint();
        return checkpoint == null ? 0 : checkpoint.index();
    }

    LogPosition cutAt(long index) {
        return new LogPosition(index, termAt(index), rosters.floorEntry(index).getValue());
    }

    CheckpointWriter beginCheckpoint(LogPosition cut) {
        Writer metadata = new Writer();
        cut.write(metadata);
        return stored.beginCheckpoint(cut.index(), cut.term(), metadata.toArray());
    }

    /** Takes a checkpoint of this log's own entries. */
    void adopt(StoredCheckpoint checkpoint) {
        stored.adopt(checkpoint);
        rosters.headMap(rosters.floorKey(checkpoint.index())).clear();
    }

    /** Forgets every entry, and goes on from another member's checkpoint, which is durable (R8). */
    void resetTo(StoredCheckpoint checkpoint) {
        check(checkpoint.index() > commitIndex, "R8: a replacement has all that is committed here");
        stored.resetTo(checkpoint);
        restartAt(checkpoint);
    }

    /** R8: goes on from nothing, but leaves the copy on the disk until it has been {@link #replaced}. */
    void setAside(String why) {
        stored.setAside(why);
        restartAt(null);
    }

    /** Why a copy was set aside that has not been replaced yet, or null. */
    @Nullable
    String whySetAside() {
        Quarantine.Kept kept = storage.quarantine().of(stored.id());
        return kept == null ? null : kept.why();
    }

    void replaced() {
        storage.releaseQuarantine(stored.id());
    }

    private void restartAt(@Nullable StoredCheckpoint checkpoint) {
        startAt(cut(checkpoint));
        writtenPosition = storage.position();
        damage = null;
    }

    /** Lets go of entries that the checkpoint covers. */
    void release(long through) {
        if (through <= baseIndex()) return;
        check(through <= checkpointIndex(), "only entries in a checkpoint are released");
        durableIndex = Math.max(durableIndex(), through);
        entries.forgetThrough(through);
        stored.release(through);
    }

    /** Writes the entries after the checkpoint again, at the head of the node's log. None is left before it. */
    void repeat(List<byte[]> contents) {
        List<GroupLog.Copy> copies = new ArrayList<>();
        for (byte[] bytes : contents) {
            long index = baseIndex() + copies.size() + 1;
            copies.add(new GroupLog.Copy(termAt(index), tagAt(index), bytes));
        }
        long[] handles = stored.repeat(copies);
        for (int i = 0; i < handles.length; i++) entries.handle(baseIndex() + i + 1, handles[i]);
    }

    boolean holdsUpTrimming() {
        return storage.oldestGroup() == stored;
    }

    /** Something that was read back fails its checksum. The member sets its copy aside, and starts again. */
    void damaged(String why) {
        damage = why;
    }

    @Nullable
    String damage() {
        return damage;
    }

    /** The latest place that is known here to be committed. */
    LogPosition committed() {
        LogPosition own = cutAt(commitIndex);
        return own.isAfter(tombstone) ? own : tombstone;
    }

    /**
     * Comes before deleting a copy. R4 counts on each committed entry being on two disks, of which one may be lost. If
     * the other had simply forgotten it, members with older logs could level up without it.
     */
    void remember(LogPosition committed) {
        if (!committed.isAfter(tombstone)) return;
        tombstone = committed;
        saveState();
    }

    /** Deletes all but the tombstone, and that too if the group itself is gone. */
    void delete(boolean abandoned) {
        replaced();
        if (abandoned || tombstone.index() == 0) {
            stored.drop();
        } else if (!isEmpty()) {
            stored.resetTo(null);
            restartAt(null);
        }
    }
}
