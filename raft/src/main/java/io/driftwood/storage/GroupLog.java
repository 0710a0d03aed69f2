package io.driftwood.storage;

import io.driftwood.wire.Invariants;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One group's share of the node's storage: a state record, a checkpoint, and the entries after it. A change shows at
 * once, and is durable when {@link Storage#durable} reaches the {@link Storage#position} just after it. A crash keeps
 * some prefix of the changes.
 */
public final class GroupLog {
    private static final byte[] NOTHING = {};

    /** The group's entries in one segment. */
    private static final class Span {
        final long sequence;
        final long firstIndex;
        long lastIndex;

        Span(long sequence, long firstIndex) {
            this.sequence = sequence;
            this.firstIndex = firstIndex;
        }
    }

    private final Storage storage;
    private final int id;
    private final ArrayDeque<Span> spans = new ArrayDeque<>();
    private List<RecoveredEntry> recovered = List.of();
    private byte[] state = NOTHING;
    private @Nullable StoredCheckpoint checkpoint;
    private long lastIndex;
    private boolean dropped;

    GroupLog(Storage storage, int id) {
        this.storage = storage;
        this.id = id;
    }

    void recover(LogRecovery.RecoveredGroup found, CheckpointStore checkpoints) {
        state = found.summary.state();
        lastIndex = found.lastIndex;
        recovered = List.copyOf(found.entries);
        for (RecoveredEntry entry : recovered) note(entry.index(), entry.handle());
        CheckpointFile file = found.summary.checkpoint();
        if (file == null) return;
        checkpoint = new StoredCheckpoint(checkpoints, id, file);
        checkpoint.claim();
    }

    public int id() {
        return id;
    }

    /** The entries after the checkpoint that were found at start-up, in order. They are handed over once. */
    public List<RecoveredEntry> takeRecovered() {
        List<RecoveredEntry> entries = recovered;
        recovered = List.of();
        return entries;
    }

    /** Has {@link #takeRecovered} give these next. */
    public void handBack(List<RecoveredEntry> entries) {
        recovered = entries;
    }

    /** Empty until it is first set. */
    public byte[] state() {
        return state;
    }

    /** The bytes are kept, and repeated in every segment: let them be few. */
    public void setState(byte[] newState) {
        prepare();
        state = newState;
        summarise();
    }

    /** The index of the last entry, or with none the checkpoint's, or 0. */
    public long lastIndex() {
        return lastIndex;
    }

    /**
     * Copies an entry into the log, in place of any from its index on. Hold back while {@link Storage#hasRoom} is false.
     *
     * @param kind 0 to 255, the caller's own
     * @return its handle, which is above 0, and below {@link Storage#durable} once the entry is durable
     */
    public long append(long index, long term, int kind, Packed entry) {
        truncateFrom(index);
        Invariants.check(index == lastIndex + 1, "entries are appended in order");
        long handle = prepare().add(LogFormat.ENTRY, kind, id, index, term, entry);
        storage.budget().appended(entry.unpackedBytes());
        lastIndex = index;
        note(index, handle);
        return handle;
    }

    /** An entry, as it was appended. */
    public record Copy(long term, int kind, Packed bytes) {}

    /**
     * Writes all the entries after the checkpoint again, releases those before, and returns the new handles. So a group
     * that can't checkpoint its last entries holds no old segment. Appending them again would not do: that truncates
     * first, and a crash could keep just the truncation.
     */
    public long[] repeat(List<Copy> entries) {
        long first = checkpointIndex() + 1;
        Invariants.check(first + entries.size() - 1 == lastIndex, "all entries after the checkpoint are repeated");
        SharedLog log = prepare();
        long[] handles = new long[entries.size()];
        spans.clear();
        for (int i = 0; i < handles.length; i++) {
            Copy entry = entries.get(i);
            handles[i] = log.add(LogFormat.REPEAT, entry.kind, id, first + i, entry.term, entry.bytes);
            note(first + i, handles[i]);
        }
        storage.trim();
        return handles;
    }

    private void note(long index, long handle) {
        long sequence = Segment.sequenceOf(handle);
        if (spans.isEmpty() || spans.getLast().sequence != sequence) spans.addLast(new Span(sequence, index));
        spans.getLast().lastIndex = index;
    }

    /** Reads back an entry of a known unpacked length, durable or not. The caller bounds how many reads it has waiting. */
    public void read(long handle, int length, EntryCallback callback) {
        storage.reader().read(id, handle, length, callback);
    }

    /** Removes the entries from an index on, which must be past the checkpoint. */
    public void truncateFrom(long index) {
        if (index > lastIndex) return;
        Invariants.check(index > checkpointIndex(), "no entry in a checkpoint is truncated");
        prepare();
        lastIndex = index - 1;
        while (!spans.isEmpty() && spans.getLast().firstIndex >= index) spans.removeLast();
        if (!spans.isEmpty()) spans.getLast().lastIndex = Math.min(spans.getLast().lastIndex, lastIndex);
        summarise();
    }

    public @Nullable StoredCheckpoint checkpoint() {
        return checkpoint;
    }

    /** Starts a file for the state as of an entry. It changes nothing until it is adopted or reset to. */
    public CheckpointWriter beginCheckpoint(long index, long term, byte[] metadata) {
        return new CheckpointWriter(
                storage.checkpoints(), id, checkpoint == null ? 0 : checkpoint.bytes(), index, term, metadata);
    }

    /** Makes a checkpoint of this log's own entries current (S4). Those that it covers stay readable until released. */
    public void adopt(StoredCheckpoint next) {
        Invariants.check(next.index() >= checkpointIndex() && next.index() <= lastIndex, "a checkpoint is of this log");
        prepare();
        replaceCheckpoint(next);
    }

    /** Forgets every entry and goes on from a checkpoint, or with null from nothing. The state record stays. */
    public void resetTo(@Nullable StoredCheckpoint next) {
        prepare();
        lastIndex = next == null ? 0 : next.index();
        spans.clear();
        replaceCheckpoint(next);
        storage.trim();
    }

    /** Starts again from nothing, and keeps the copy's files until {@link Storage#releaseQuarantine} (S7). */
    public void setAside(String why) {
        Invariants.check(!dropped, "a dropped group is not written");
        storage.quarantine(this, why);
        resetTo(null);
    }

    private void replaceCheckpoint(@Nullable StoredCheckpoint next) {
        StoredCheckpoint old = checkpoint;
        if (next != null && next != old) next.claim();
        checkpoint = next;
        summarise();
        if (old != null && old != next) giveUp(old);
    }

    private void giveUp(StoredCheckpoint old) {
        old.superseded();
        storage.whenDurable(storage.position(), old::release); // S5
    }

    /** Says that entries up to an index won't be read again. Entries after the checkpoint are kept regardless. */
    public void release(long throughIndex) {
        long through = Math.min(throughIndex, checkpointIndex());
        if (spans.isEmpty() || spans.getFirst().lastIndex > through) return;
        while (!spans.isEmpty() && spans.getFirst().lastIndex <= through) spans.removeFirst();
        storage.trim();
    }

    /** Removes all that is stored for the group. {@link Storage#group} then starts it afresh, as another object. */
    public void drop() {
        if (dropped) return;
        prepare().add(LogFormat.DROP, id, NOTHING);
        dropped = true;
        if (checkpoint != null) giveUp(checkpoint);
        checkpoint = null;
        spans.clear();
        storage.forget(id);
    }

    /** Comes before each change, since a segment that begins here must open with the state before that change. */
    private SharedLog prepare() {
        Invariants.check(!dropped, "a dropped group is not written");
        storage.advance();
        return storage.log();
    }

    void summarise() {
        byte[] bytes = new GroupMetadata(state, lastIndex, checkpoint == null ? null : checkpoint.file()).encode();
        storage.log().add(LogFormat.SUMMARY, id, bytes);
    }

    private long checkpointIndex() {
        return checkpoint == null ? 0 : checkpoint.index();
    }

    /** The entry that a checkpoint must reach, if this group is to need one segment less; or 0 if it needs none. */
    public long oldestSegmentEnd() {
        return spans.isEmpty() ? 0 : spans.getFirst().lastIndex;
    }

    /** The oldest segment that this group needs. */
    long oldestSequence() {
        return spans.isEmpty() ? storage.log().headSequence() : spans.getFirst().sequence;
    }
}
