package io.driftwood.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.driftwood.node.AnchorStore.Page;
import io.driftwood.raft.log.EntryCache;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.storage.GroupLog;
import io.driftwood.storage.Storage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * F9. What a machine remembers, until it reboots, of how far one of a node's logs has got. It has a <em>reach</em> for each recent
 * start of the node: a log whose latest start is that one, and which ends before that position, has gone back in time.
 *
 * <ol>
 *   <li>As a node starts, it looks for its log's latest start ({@link StartHistory}) in the anchors that are idle. Starts are random,
 *       so no other node's anchor has it, whatever that node's address or directory.
 *   <li>If the log falls short, its first batch marks every group as an old copy, which is caught up before it counts.
 *   <li>The node puts a new anchor in place of the one that it found, and stores the log's end there after each durable batch.
 *       The first batch waits until the start has been recorded.
 *   <li>Once a node that had gone back has caught up, it confirms writes that its former disk lacks. From then on, every earlier start
 *       is old, however far its log had got.
 *   <li>So it is with a disk that <em>stands in</em> for another: one that an anchor of this address does not know, such as an empty one.
 *   <li>Until the node has caught up in every group, {@link CaughtUpGroups} does the same for each that has.
 * </ol>
 *
 * An anchor may lag its disk, and never leads it. It never proves a disk current, so without one a node only starts as it would after
 * a reboot. Each start has a reach of its own, so that a disk which was swapped for an old one is still good when it is put back
 * before that (journal/anchors.md).
 *
 * @param cluster 0 while the node has none. A restored cluster has its backup's starts, and must not be taken for the original
 * @param address a checksum of the node's
 * @param start the one that made it
 * @param foundEnd where the log ended then
 * @param reaches by start, the oldest first
 */
record Anchor(
        long cluster, int address, int log, long start, long foundEnd, SequencedMap<Long, Long> reaches, int stage) {
    private static final Logger LOG = LoggerFactory.getLogger(Anchor.class);

    /** An anchor of another version is none. */
    private static final int VERSION = 2;

    /** So that an anchor takes one page of memory. */
    private static final int MAX_STARTS = 250;

    // Only the log's end, the cluster and the stage change. They come first, where one store writes each whole.
    // The checksum covers all that follows it.
    private static final int END_AT = 0;
    private static final int CLUSTER_AT = 8;
    private static final int STAGE_AT = 16;
    private static final int CHECKSUM_AT = 20;
    private static final int FIXED_AT = 24;
    private static final int HEADER_BYTES = FIXED_AT + 3 * Integer.BYTES + 2 * Long.BYTES;
    private static final int REACH_BYTES = 2 * Long.BYTES;

    // The stages. A log that has gone back, or stands in for another, goes through the second and the third.
    private static final int CURRENT = 0;
    private static final int CATCHING_UP = 1;
    private static final int CAUGHT_UP = 2;
    private static final int FOUNDING = 3;

    /** The reach of a start whose disk has been superseded. */
    private static final long BEYOND_ALL = Long.MAX_VALUE;

    /** What a node's disk is, as the node starts. */
    enum DiskKind {
        /** Its logs go on as they are, and so are judged. */
        OWN,
        /** It has a founding's plan, which has yet to be carried out. */
        PLANNED,
        /** It is of no cluster, or is a known copy. To run on it says nothing of the disk that it came from. */
        OTHER
    }

    /** @param cluster 0 if it has none yet */
    record NodeStart(long cluster, String address, long start, DiskKind disk) {}

    /**
     * A node's anchors, while it runs.
     *
     * @param oldLogs the numbers of the logs that this start found to be old
     * @param repeatsFounding whether the disk's plan is for a cluster in which this node has run already
     * @param memory each anchor's
     * @param groups is in use only while the node awaits a catch-up
     */
    record Held(List<Integer> oldLogs, boolean repeatsFounding, List<Page> memory, CaughtUpGroups groups) {
        void runsIn(long cluster) {
            for (Page each : memory) each.putLong(CLUSTER_AT, cluster);
            advance(FOUNDING, CURRENT);
        }

        boolean awaitsCatchUp() {
            return memory.stream().anyMatch(each -> each.getInt(STAGE_AT) == CATCHING_UP);
        }

        /** Every member on the node is up to date, so no group can need the disk that it had before. */
        void caughtUp() {
            advance(CATCHING_UP, CAUGHT_UP);
        }

        private void advance(int from, int to) {
            for (Page each : memory) if (each.getInt(STAGE_AT) == from) each.putInt(STAGE_AT, to);
        }
    }

    /** Takes the first three steps for each log, before anything has been written to it. */
    static Held renew(AnchorStore store, List<Storage> logs, NodeStart node) {
        SortedMap<String, Anchor> idle = new TreeMap<>();
        SortedMap<String, byte[]> pages = store.idle();
        pages.forEach((name, bytes) -> {
            Anchor anchor = decode(bytes);
            if (anchor != null && anchor.mayBeOf(node.cluster)) idle.put(name, anchor);
        });
        int address = checksum(node.address.getBytes(UTF_8), 0);
        boolean repeatsFounding = node.disk == DiskKind.PLANNED
                && idle.values().stream()
                        .anyMatch(each -> each.address == address && each.cluster != 0 && each.stage != FOUNDING);
        var held = new Held(new ArrayList<>(), repeatsFounding, new ArrayList<>(), new CaughtUpGroups());
        // A log that was added later lacks the earlier ones.
        long[] starts = logs.stream()
                .flatMapToLong(log -> LongStream.of(StartHistory.load(log)))
                .toArray();
        List<Runnable> puts = new ArrayList<>();
        boolean isAnyBehind = false;
        for (int number = 0; number < logs.size(); number++) {
            Storage storage = logs.get(number);
            var next = new Anchor(
                    node.cluster, address, number, node.start, storage.foundEnd(), new LinkedHashMap<>(), CURRENT);
            List<String> replaced = new ArrayList<>();
            boolean fallsShort = node.disk == DiskKind.OWN && next.inherit(idle, storage, replaced);
            // A log that has lost its end is marked as a lost disk, which is graver. A spare one has nothing to mark.
            boolean isOld =
                    fallsShort && !storage.hasLostItsEnd() && !storage.groups().isEmpty();
            if (isOld) {
                held.oldLogs.add(number);
                markAsOld(storage, node.start);
            }
            boolean wasBehind = idle.entrySet().stream()
                    .anyMatch(each -> each.getValue().stage == CATCHING_UP && replaced.contains(each.getKey()));
            boolean standsIn = next.standIn(idle, replaced);
            for (String name : List.copyOf(replaced)) {
                Anchor other = requireNonNull(idle.get(name));
                if (other.stage == CATCHING_UP) held.groups.inherit(pages, other.start);
                replaced.add(CaughtUpGroups.nameFor(other.start));
            }
            boolean isPartlyOld =
                    node.disk == DiskKind.OWN && !isOld && markSuperseded(storage, held.groups, starts, node.start);
            if (isPartlyOld) held.oldLogs.add(number);
            int stage = fallsShort || wasBehind || standsIn || isPartlyOld ? CATCHING_UP : CURRENT;
            if (node.disk == DiskKind.PLANNED && !repeatsFounding) stage = FOUNDING;
            next.reaches.put(node.start, 0L);
            // An old log stays so until its marks are durable, though this start may be on the disk before them.
            byte[] bytes = next.encode(isOld ? next.foundEnd + 1 : 0, stage);
            isAnyBehind |= stage == CATCHING_UP;
            puts.add(() -> held.memory.add(next.put(store, bytes, replaced, storage)));
        }
        // It comes first, since an anchor removes the page that it replaces.
        if (isAnyBehind) held.groups.put(store, node.start);
        puts.forEach(Runnable::run);
        if (repeatsFounding || !held.oldLogs.isEmpty())
            LOG.error(
                    "This node's disk has gone back in time since it last ran on this machine, as if it were a snapshot."
                            + " Its replicas count as old until others have caught them up."
                            + " See 'Nodes were started on snapshots' in docs/operating/recovery.md");
        return held;
    }

    private Page put(AnchorStore store, byte[] bytes, List<String> replaced, Storage storage) {
        Page memory = store.put(Long.toHexString(start) + "-" + log, bytes, replaced);
        storage.afterEachBatch(end -> {
            if (end > foundEnd) memory.putLong(END_AT, end);
        });
        return memory;
    }

    /** Marks the groups that have caught up on another disk, and returns whether there were any. */
    private static boolean markSuperseded(Storage storage, CaughtUpGroups groups, long[] starts, long start) {
        List<GroupLog> superseded = storage.groups().stream()
                .filter(stored -> groups.isOld(stored.id(), starts))
                .toList();
        if (superseded.isEmpty() || storage.hasLostItsEnd()) return false;
        markAsOld(storage, superseded, start);
        return true;
    }

    private boolean mayBeOf(long other) {
        return cluster == other || cluster == 0 || other == 0;
    }

    /**
     * Takes in the starts of this address's other disks, and returns whether any was unknown.
     *
     * @param replaced the names of the anchors that have been taken in whole. More are added
     */
    private boolean standIn(SortedMap<String, Anchor> idle, List<String> replaced) {
        boolean isAnyUnknown = false;
        for (var each : idle.entrySet()) {
            Anchor other = each.getValue();
            if (other.address != address || other.log != log || replaced.contains(each.getKey())) continue;
            isAnyUnknown |= !reaches.containsKey(other.start);
            // A node with no cluster may yet join another than that anchor's, to which its reaches would not apply.
            boolean applies = cluster != 0 || other.cluster == 0;
            other.reaches.forEach((start, reach) -> reaches.merge(start, applies ? reach : 0, Math::max));
            if (applies) replaced.add(each.getKey());
        }
        return isAnyUnknown;
    }

    /**
     * Takes over what is known of a log, and returns whether it is old.
     *
     * @param replaced is given the names of the anchors that knew
     */
    private boolean inherit(SortedMap<String, Anchor> idle, Storage storage, List<String> replaced) {
        long[] starts = StartHistory.load(storage);
        if (starts.length == 0) return false;
        long latest = starts[starts.length - 1];
        // The log has passed each end that a start found it at. So after a reboot it still tells which disks it came
        // from.
        long[] ends = StartHistory.foundEnds(storage);
        for (int back = Math.min(ends.length, starts.length - 1); back > 0; back--)
            reaches.put(starts[starts.length - 1 - back], ends[ends.length - back] + 1);
        boolean hasSuccessor = false;
        SequencedMap<Long, Long> known = new LinkedHashMap<>();
        for (var each : idle.entrySet()) {
            Anchor other = each.getValue();
            if (!other.reaches.containsKey(latest)) continue;
            // The disk that stood in for this one may have had fewer logs.
            if (other.reaches.get(latest) == BEYOND_ALL) known.put(latest, BEYOND_ALL);
            if (other.log != log) continue;
            other.reaches.forEach((start, reach) -> known.merge(start, reach, Math::max));
            hasSuccessor |= other.start != latest;
            if (other.mayHaveWritten(latest, foundEnd))
                known.merge(latest, other.reaches.getOrDefault(other.start, 0L), Math::max);
            replaced.add(each.getKey());
        }
        reaches.putAll(known);
        long reach = reaches.getOrDefault(latest, 0L);
        // It is about to pass this end too. But a successor that crashed before it was recorded may have brought the
        // log
        // here, from a snapshot, and the node's own disk would then fall short.
        reaches.putLast(latest, hasSuccessor && foundEnd > reach ? reach : Math.max(reach, foundEnd + 1));
        return foundEnd < reach;
    }

    /**
     * Whether a log that names an earlier start went on under this one, before this was recorded: this start found that one's log
     * current, and then opened a segment of its own. Release 0.2.0 does not wait for the record.
     */
    private boolean mayHaveWritten(long latest, long end) {
        return start != latest
                && reaches.getOrDefault(latest, 0L) == foundEnd + 1
                && (end >>> Integer.SIZE) > (foundEnd >>> Integer.SIZE);
    }

    /** All in the log's first batch, so that its end can't move on without the marks. */
    static void markAsOld(Storage storage, long start) {
        markAsOld(storage, List.copyOf(storage.groups()), start);
    }

    private static void markAsOld(Storage storage, List<GroupLog> groups, long start) {
        storage.inOneBatch(() -> {
            for (GroupLog stored : groups) {
                var log = new RaftLog(stored.id(), storage, new EntryCache(1));
                log.markAsOldCopy(start);
                log.handBack();
            }
        });
    }

    private byte[] encode(long end, int firstStage) {
        while (reaches.size() > MAX_STARTS) reaches.pollFirstEntry();
        ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + reaches.size() * REACH_BYTES);
        out.position(FIXED_AT)
                .putInt(VERSION)
                .putInt(address)
                .putInt(log)
                .putLong(start)
                .putLong(foundEnd);
        reaches.forEach((each, reach) -> out.putLong(each).putLong(reach));
        return out.putLong(END_AT, end)
                .putLong(CLUSTER_AT, cluster)
                .putInt(STAGE_AT, firstStage)
                .putInt(CHECKSUM_AT, checksum(out.array(), FIXED_AT))
                .array();
    }

    /** With its reaches as of the last batch that it heard of; or null if it is torn. */
    private static @Nullable Anchor decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        if (bytes.length < HEADER_BYTES
                || in.getInt(CHECKSUM_AT) != checksum(bytes, FIXED_AT)
                || in.position(FIXED_AT).getInt() != VERSION) return null;
        int stage = in.getInt(STAGE_AT);
        var anchor = new Anchor(
                in.getLong(CLUSTER_AT),
                in.getInt(),
                in.getInt(),
                in.getLong(),
                in.getLong(),
                new LinkedHashMap<>(),
                stage);
        long end = in.getLong(END_AT);
        while (in.remaining() >= REACH_BYTES) {
            long each = in.getLong();
            long reach = in.getLong();
            if (each == anchor.start) reach = Math.max(reach, end);
            else if (stage == CAUGHT_UP) reach = BEYOND_ALL;
            // That start ended before its first batch, so the log did not pass its end after all.
            else if (end <= anchor.foundEnd && reach == anchor.foundEnd + 1) reach = anchor.foundEnd;
            anchor.reaches.put(each, reach);
        }
        return anchor;
    }

    private static int checksum(byte[] bytes, int from) {
        var crc = new CRC32C();
        crc.update(bytes, from, bytes.length - from);
        return (int) crc.getValue();
    }
}
