package io.driftwood.raft.log;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.config.Terms;
import io.driftwood.storage.CheckpointWriter;
import io.driftwood.storage.EntryCallback;
import io.driftwood.storage.GroupLog;
import io.driftwood.storage.Packed;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Raft's persistent state for one group on one node: its term, checkpoint and log. Unlike Raft's it has no vote, since
 * it outlasts the identities that use it (R4). Changes show at once, and are durable later: see {@link #durableIndex}.
 */
public final class RaftLog {
    /** For {@link #refillFor}: the disk was put back from a copy, and no leader has caught this log up since (F5). */
    public static final long OLD_COPY = -1;

    private static final int MAX_MARKS = 16;
    public static final int MAX_ENTRY_BYTES = 4 << 20;

    private static final int RECENT_ENTRIES = 2048;

    /** A term and an index name one entry. */
    public record EntryId(int term, long index) {}

    private final Storage storage;
    private final GroupLog stored;
    private final EntryCache cache;
    private final EntryIndex entries = new EntryIndex();
    private final long[] recentIndexes = new long[RECENT_ENTRIES];
    private final long[] recentPositions = new long[RECENT_ENTRIES];
    private final int[] recentStoredBytes = new int[RECENT_ENTRIES];

    /** The checkpoint's configuration and those after it, by index. */
    private final TreeMap<Long, Configuration> configurations = new TreeMap<>();

    /** Each frame from a program asks for the committed position, which should make no garbage. */
    private LogPosition lastAsked = LogPosition.START;

    private Configuration configuration = Configuration.NONE;

    /** What the group had committed when this node last left it. */
    private LogPosition tombstone = LogPosition.START;

    /** The latest incarnations that may have been named since this copy was empty. None once it is whole. */
    private List<Long> refillingFor = List.of();

    private long term;
    private long commitIndex;
    private long durableIndex;

    /** Where entries were first written that were repeated before they were durable. They are durable as soon as that place is. */
    private final TreeMap<Long, Long> firstHandles = new TreeMap<>();

    private long writtenPosition;
    private long damagedIndex;
    private @Nullable String damage;

    public RaftLog(int group, Storage storage, EntryCache cache) {
        this.storage = storage;
        this.cache = cache;
        stored = storage.group(group);
        TreeMap<Long, Configuration> noted = new TreeMap<>();
        if (stored.state().length > 0) {
            Reader state = Reader.of(stored.state());
            term = state.i64();
            refillingFor = state.list(Reader::i64);
            tombstone = LogPosition.read(state);
            while (state.hasMore()) noted.put(state.i64(), Configuration.read(state));
        }
        startAt(positionOf(stored.checkpoint()));
        for (RecoveredEntry entry : stored.takeRecovered()) {
            check(entry.index() == lastIndex() + 1, "a recovered log has no gaps");
            entries.add((int) entry.term(), entry.kind(), entry.handle(), entry.length());
            commitIndex = Math.max(commitIndex, EntryTag.committedBefore(entry.index(), entry.kind()));
            if (EntryTag.kind(entry.kind()) != EntryTag.CONFIGURATION) continue;
            check(noted.containsKey(entry.index()), "a configuration is noted before its entry is written");
            configurations.put(entry.index(), noted.get(entry.index()));
        }
        configuration = configurations.lastEntry().getValue();
    }

    private static LogPosition positionOf(@Nullable StoredCheckpoint checkpoint) {
        return checkpoint == null ? LogPosition.START : LogPosition.read(Reader.of(checkpoint.metadata()));
    }

    private void startAt(LogPosition position) {
        entries.reset(position.index(), position.term());
        Arrays.fill(recentIndexes, 0);
        configurations.clear();
        configurations.put(position.index(), position.configuration());
        configuration = position.configuration();
        commitIndex = position.index();
        durableIndex = position.index();
        firstHandles.clear();
    }

    public long term() {
        return term;
    }

    public void raiseTerm(long next) {
        if (next <= term) return;
        term = next;
        saveState();
    }

    /** The configurations are repeated in the state record, so that recovery needs to read no entry. */
    private void saveState() {
        Writer state = new Writer().i64(term).list(refillingFor, (each, to) -> to.i64(each));
        tombstone.write(state);
        configurations.tailMap(checkpointIndex(), false).forEach((index, each) -> each.write(state.i64(index)));
        stored.setState(state.toArray());
        writtenPosition = storage.position();
    }

    /** Adds an entry that is not worth packing. */
    public void append(long index, int entryTerm, int tag, byte[] bytes, int offset, int length) {
        append(index, entryTerm, tag, new Packed().plain(bytes, offset, length));
    }

    /** Adds an entry, in place of any from its index on. */
    public void append(long index, int entryTerm, int tag, Packed entry) {
        if (index <= lastIndex()) truncateFrom(index);
        check(entryTerm >= lastTerm(), "terms never fall along a log");
        check(entryTerm <= Terms.raftTerm(term), "a term is noted before its entries are");
        if (EntryTag.kind(tag) == EntryTag.CONFIGURATION) {
            check(entry.isPlain(), "a configuration is not packed");
            configuration = Configuration.read(new Reader().wrap(entry.array(), entry.offset(), entry.storedBytes()));
            configurations.put(index, configuration);
            saveState();
        }
        entries.add(entryTerm, tag, stored.append(index, entryTerm, tag, entry), entry.unpackedBytes());
        writtenPosition = storage.position();
        recentIndexes[(int) (index % RECENT_ENTRIES)] = index;
        recentPositions[(int) (index % RECENT_ENTRIES)] = cache.put(entry.array(), entry.offset(), entry.storedBytes());
        recentStoredBytes[(int) (index % RECENT_ENTRIES)] = entry.storedBytes();
    }

    private void truncateFrom(long index) {
        check(index > commitIndex, "R1: no committed entry is replaced");
        stored.truncateFrom(index);
        entries.truncateFrom(index);
        configurations.tailMap(index).clear();
        configuration = configurations.lastEntry().getValue();
        durableIndex = Math.min(durableIndex, index - 1);
        firstHandles.tailMap(index).clear();
    }

    public void commit(long index) {
        check(index <= lastIndex(), "only entries that are here are committed");
        commitIndex = Math.max(commitIndex, index);
    }

    public long commitIndex() {
        return commitIndex;
    }

    public long durableIndex() {
        while (durableIndex < lastIndex() && firstHandle(durableIndex + 1) < storage.durable()) durableIndex++;
        if (!firstHandles.isEmpty()) firstHandles.headMap(durableIndex, true).clear();
        return durableIndex;
    }

    private long firstHandle(long index) {
        return firstHandles.isEmpty() ? entries.handle(index) : firstHandles.getOrDefault(index, entries.handle(index));
    }

    /** The position in the node's storage that makes all that is here durable. */
    public long writtenPosition() {
        return writtenPosition;
    }

    public boolean isDurable() {
        return storage.durable() >= writtenPosition;
    }

    public boolean isEmpty() {
        return lastIndex() == 0;
    }

    /** R4. A copy that began empty stands for a lost disk, until it has all that the node can have acknowledged before. */
    public boolean isWhole() {
        return !isEmpty() && refillingFor.isEmpty();
    }

    /** S12. Whether a copy on that node may lack the last that it acknowledged, though it counts as whole. */
    public boolean isEndInDoubt(int node) {
        Identity named = configuration().on(node);
        return storage.isEndInDoubt(process -> named != null && named.isOfProcess(process));
    }

    /** The copy has lost nothing since any of these incarnations began, and has yet to see one of them named. */
    public List<Long> refillingFor() {
        return refillingFor;
    }

    /**
     * Marks a copy that is not whole, before a configuration may name this incarnation. Earlier marks stay, since the
     * entry that names it may never be committed. False if there was nothing to write.
     */
    public boolean keepFor(long incarnation) {
        if (isWhole() || isOldCopy() || refillingFor.contains(incarnation)) return false;
        refillFor(Stream.concat(Stream.of(incarnation), refillingFor.stream())
                .filter(mark -> mark != OLD_COPY)
                .limit(MAX_MARKS)
                .toList());
        return true;
    }

    /** Replaces the marks. With none, a copy that is not empty is whole. */
    public void refillFor(List<Long> incarnations) {
        // An old copy that is being caught up is still no worse than an old disk.
        refillingFor = isOldCopy() && !incarnations.isEmpty() ? List.of(OLD_COPY) : incarnations;
        saveState();
    }

    /** F5, F9. The disk has gone back in time, so this copy may lack what the node has acknowledged. */
    public void markAsOldCopy(long incarnation) {
        refillFor(List.of(isWhole() ? OLD_COPY : incarnation));
    }

    private boolean isOldCopy() {
        return refillingFor.contains(OLD_COPY) && !isEmpty();
    }

    /**
     * For a new cluster: ends the log with a configuration of just these voters, and counts all of it as committed and whole. What
     * it appends depends on the entries alone, so an old snapshot of this disk that does it again gets the same log.
     */
    public void found(List<Identity> voters) {
        Configuration next = configuration;
        for (Identity member : configuration.members()) next = next.without(member.node());
        for (Identity voter : voters) next = next.withVoter(voter);
        Writer entry = new Writer();
        next.write(entry);
        int entryTerm = lastTerm() + 1;
        term = Terms.of(next.epoch(), entryTerm);
        refillingFor = List.of();
        tombstone = LogPosition.START;
        append(lastIndex() + 1, entryTerm, EntryTag.of(EntryTag.CONFIGURATION, 0), entry.array(), 0, entry.length());
    }

    /**
     * For a new cluster: keeps the entries for the founded log to extend or cut back, and forgets what else it knew of the former
     * cluster. It is not whole, so it can't go on under the former configuration.
     */
    public void awaitFounded(long incarnation) {
        term = Terms.of(configuration.epoch(), lastTerm());
        refillingFor = List.of(incarnation);
        tombstone = LogPosition.START;
        saveState();
    }

    /** Whether this is sure to be the log that ends there, or an earlier one of its past, but for entries that are not committed. */
    public boolean leadsTo(LogPosition end) {
        LogPosition own = positionAt(lastIndex());
        return !own.isAfter(end)
                && !own.hasOtherLineageThan(end)
                && !positionAt(commitIndex).contradicts(end)
                && end.configuration().lineage().remembers(lastIndex());
    }

    /**
     * For a new cluster: forgets the copy, and all that it knew of the former cluster's terms and commits.
     *
     * @param whySetAside null to delete it at once
     * @param marks see {@link #refillingFor}
     */
    public void startAgain(@Nullable String whySetAside, List<Long> marks) {
        if (whySetAside != null && !isEmpty()) stored.setAside(whySetAside);
        else stored.resetTo(null);
        restartAt(null);
        term = 0;
        refillingFor = marks;
        tombstone = LogPosition.START;
        saveState();
    }

    /** Lets another instance open the same group in the same storage. This one must not be used again. */
    public void handBack() {
        List<RecoveredEntry> all = new ArrayList<>();
        for (long index = checkpointIndex() + 1; index <= lastIndex(); index++)
            all.add(new RecoveredEntry(
                    index, termAt(index), tagAt(index), entries.handle(index), (int) bytes(index - 1, index)));
        stored.handBack(all);
    }

    /** Whether an entry is committed here with another term. */
    public boolean hasCommittedOtherThan(long index, int entryTerm) {
        return index >= baseIndex() && index <= commitIndex && termAt(index) != entryTerm;
    }

    /** The last entry that is no longer here. */
    public long baseIndex() {
        return entries.base();
    }

    public long lastIndex() {
        return entries.last();
    }

    public int lastTerm() {
        return termAt(lastIndex());
    }

    public int termAt(long index) {
        return entries.term(index);
    }

    public int tagAt(long index) {
        return entries.tag(index);
    }

    /** The unpacked bytes of the entries after {@code from}, up to and including {@code to}. */
    public long bytes(long from, long to) {
        return entries.bytes(from, to);
    }

    /** Where an entry is in the {@link EntryCache}, if it was ever put there. */
    public long cachePosition(long index) {
        int slot = (int) (index % RECENT_ENTRIES);
        return recentIndexes[slot] == index ? recentPositions[slot] : EntryCache.NOWHERE;
    }

    /** How much of the {@link EntryCache} an entry takes that is there. */
    int cachedBytes(long index) {
        return recentStoredBytes[(int) (index % RECENT_ENTRIES)];
    }

    /** Where an entry is in the node's log. */
    public long storedPosition(long index) {
        return entries.handle(index);
    }

    public void read(long index, EntryCallback callback) {
        stored.read(entries.handle(index), (int) bytes(index - 1, index), callback);
    }

    public Configuration configuration() {
        return configuration;
    }

    public long configurationIndex() {
        return configurations.lastKey();
    }

    public int configurationsSinceCheckpoint() {
        return configurations.size() - 1;
    }

    /** The nodes of every configuration of this epoch that may be in force: the last known to be committed, and any after it. */
    public List<Integer> possibleMembers() {
        TreeSet<Integer> nodes = new TreeSet<>();
        for (Configuration each :
                configurations.tailMap(configurations.floorKey(commitIndex)).values())
            if (each.epoch() == configuration.epoch()) nodes.addAll(Configuration.nodes(each.members()));
        return List.copyOf(nodes);
    }

    @Nullable
    public StoredCheckpoint checkpoint() {
        return stored.checkpoint();
    }

    public long checkpointIndex() {
        StoredCheckpoint checkpoint = stored.checkpoint();
        return checkpoint == null ? 0 : checkpoint.index();
    }

    public LogPosition positionAt(long index) {
        Configuration then = index >= configurationIndex()
                ? configuration
                : configurations.floorEntry(index).getValue();
        int entryTerm = termAt(index);
        if (lastAsked.index() != index || lastAsked.term() != entryTerm || lastAsked.configuration() != then)
            lastAsked = new LogPosition(index, entryTerm, then);
        return lastAsked;
    }

    public CheckpointWriter beginCheckpoint(LogPosition position) {
        Writer metadata = new Writer();
        position.write(metadata);
        return stored.beginCheckpoint(position.index(), position.term(), metadata.toArray());
    }

    /** Takes a checkpoint of this log's own entries. */
    public void adopt(StoredCheckpoint checkpoint) {
        check(checkpoint.index() <= commitIndex, "only what is committed is in a checkpoint");
        stored.adopt(checkpoint);
        configurations.headMap(configurations.floorKey(checkpoint.index())).clear();
    }

    /** Forgets every entry, and goes on from another member's checkpoint, which is durable (R8). */
    public void resetTo(StoredCheckpoint checkpoint) {
        check(checkpoint.index() > commitIndex, "R8: a replacement has all that is committed here");
        stored.resetTo(checkpoint);
        restartAt(checkpoint);
    }

    /**
     * As {@link #setAside}, for a copy that is lost rather than overtaken.
     *
     * @param incarnation one that has acknowledged nothing
     */
    public void setAsideAsLost(String why, long incarnation) {
        // R4. A crash may have kept an earlier mark beside entries that its identity acknowledged. Those are lost now.
        if (!refillingFor.isEmpty()) refillFor(List.of(incarnation));
        setAside(why);
    }

    /** R8: goes on from nothing, but leaves the copy on the disk until it has been {@link #replaced}. */
    public void setAside(String why) {
        stored.setAside(why);
        restartAt(null);
    }

    /** Why a copy was set aside that has not been replaced yet, or null. */
    @Nullable
    public String whySetAside() {
        Quarantine.Kept kept = storage.quarantine().of(stored.id());
        return kept == null ? null : kept.why();
    }

    public void replaced() {
        storage.releaseQuarantine(stored.id());
    }

    private void restartAt(@Nullable StoredCheckpoint checkpoint) {
        startAt(positionOf(checkpoint));
        writtenPosition = storage.position();
        damagedIndex = 0;
    }

    /** Lets go of entries that the checkpoint covers. */
    public void release(long through) {
        if (through <= baseIndex()) return;
        check(through <= checkpointIndex(), "only entries in a checkpoint are released");
        durableIndex = Math.max(durableIndex(), through);
        entries.forgetThrough(through);
        stored.release(through);
    }

    /** Writes the entries after the checkpoint again, at the head of the node's log. None is left before it. */
    public void repeat(List<Packed> contents) {
        List<GroupLog.Copy> copies = new ArrayList<>();
        for (Packed bytes : contents) {
            long index = baseIndex() + copies.size() + 1;
            copies.add(new GroupLog.Copy(termAt(index), tagAt(index), bytes));
        }
        for (long index = durableIndex() + 1; index <= lastIndex(); index++)
            firstHandles.putIfAbsent(index, entries.handle(index));
        long[] handles = stored.repeat(copies);
        for (int i = 0; i < handles.length; i++) entries.handle(baseIndex() + i + 1, handles[i]);
    }

    /** Whether a checkpoint as of that entry would let this log give up its oldest segment. */
    public boolean wouldFreeSegment(long index) {
        return index >= stored.oldestSegmentEnd();
    }

    public boolean holdsUpTrimming() {
        return storage.oldestGroup() == stored;
    }

    /** The entry at an index, or the checkpoint up to it, was wanted and fails its checksum. */
    public void damaged(long index, String why) {
        damagedIndex = Math.max(damagedIndex, index);
        damage = why;
    }

    /** Damage to what a state that has come so far still needs, or null. Anything else is replaced from that state (S10). */
    @Nullable
    public String damageAfter(long appliedIndex) {
        if (damagedIndex > appliedIndex) return damage;
        damagedIndex = 0;
        return null;
    }

    /** Why the checkpoint must be written again, or null. */
    @Nullable
    public String checkpointDamage() {
        StoredCheckpoint checkpoint = stored.checkpoint();
        return checkpoint == null ? null : checkpoint.damage();
    }

    /** The latest place that is known here to be committed. */
    public LogPosition committed() {
        LogPosition own = positionAt(commitIndex);
        return own.isAfter(tombstone) ? own : tombstone;
    }

    /**
     * Comes before deleting a copy. R4 counts on each committed entry being on two disks, of which one may be lost. If
     * the other had simply forgotten it, members with older logs could recover without it.
     */
    public void remember(LogPosition committed) {
        if (!committed.isAfter(tombstone)) return;
        tombstone = committed;
        saveState();
    }

    /** Deletes all but the tombstone and the marks of a refill, and those too if the group itself is gone. */
    public void delete(boolean abandoned) {
        replaced();
        if (abandoned || (tombstone.index() == 0 && refillingFor.isEmpty())) {
            stored.drop();
        } else if (!isEmpty()) {
            stored.resetTo(null);
            restartAt(null);
        }
    }
}
