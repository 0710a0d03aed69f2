package io.driftwood.node;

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
 *   <li>Once a node that had gone back has caught up, it confirms writes that its former disk lacks. From then on, every earlier start
 *       is old, however far its log had got.
 * </ol>
 *
 * An anchor may lag its disk, and never leads it. It never proves a disk current, so without one a node only starts as it would after
 * a reboot. Each start has a reach of its own, so that a disk which was swapped for an old one is still good when it is put back
 * before that (journal/anchors.md).
 *
 * @param cluster 0 if the node had none yet. A restored cluster has its backup's starts, and must not be taken for the original
 * @param start the one that made it
 * @param foundEnd where the log ended then
 * @param reaches by start, the oldest first
 * @param isCatchingUp whether the log had gone back, and its node had not caught up since
 */
record Anchor(
        long cluster, int log, long start, long foundEnd, SequencedMap<Long, Long> reaches, boolean isCatchingUp) {
    private static final Logger LOG = LoggerFactory.getLogger(Anchor.class);

    /** An anchor of another version is none. */
    private static final int VERSION = 1;

    /** So that an anchor takes one page of memory. */
    private static final int MAX_STARTS = 250;

    // Only the log's end and the stage change. They come first, where one store writes each whole.
    // The checksum covers all that follows it.
    private static final int END_AT = 0;
    private static final int STAGE_AT = 8;
    private static final int CHECKSUM_AT = 12;
    private static final int FIXED_AT = 16;
    private static final int HEADER_BYTES = FIXED_AT + 2 * Integer.BYTES + 3 * Long.BYTES;
    private static final int REACH_BYTES = 2 * Long.BYTES;

    // The stages of a log that has gone back. That of any other is 0.
    private static final int CATCHING_UP = 1;
    private static final int CAUGHT_UP = 2;

    /**
     * A node's anchors, while it runs.
     *
     * @param oldLogs the numbers of the logs that this start found to be old
     * @param catchingUp the memory of each anchor that is in that stage
     */
    record Held(List<Integer> oldLogs, List<ByteBuffer> catchingUp) {
        boolean awaitsCatchUp() {
            return !catchingUp.isEmpty();
        }

        /** Every member on the node is up to date, so no group can need the disk that it had before. */
        void caughtUp() {
            for (ByteBuffer memory : catchingUp) memory.putInt(STAGE_AT, CAUGHT_UP);
            catchingUp.clear();
        }
    }

    /**
     * Takes the first three steps for each log, before anything has been written to it.
     *
     * @param goesOn whether the logs are to go on as they are. If not, as on a known copy or before a founding, they are not judged,
     *     and to run on them says nothing of the disk that they came from
     */
    static Held renew(AnchorStore store, List<Storage> logs, long cluster, long start, boolean goesOn) {
        SortedMap<String, Anchor> idle = new TreeMap<>();
        store.idle().forEach((name, bytes) -> {
            Anchor anchor = decode(bytes);
            if (anchor != null && (anchor.cluster == cluster || anchor.cluster == 0)) idle.put(name, anchor);
        });
        List<Integer> old = new ArrayList<>();
        List<ByteBuffer> catchingUp = new ArrayList<>();
        for (int number = 0; number < logs.size(); number++) {
            Storage storage = logs.get(number);
            var next = new Anchor(cluster, number, start, storage.foundEnd(), new LinkedHashMap<>(), false);
            List<String> replaced = new ArrayList<>();
            boolean fallsShort = goesOn && next.inherit(idle, storage, replaced);
            // A log that has lost its end is marked as a lost disk, which is graver. A spare one has nothing to mark.
            boolean isOld =
                    fallsShort && !storage.hasLostItsEnd() && !storage.groups().isEmpty();
            if (isOld) {
                old.add(number);
                markAsOld(storage, start);
            }
            next.reaches.put(start, 0L);
            // An old log stays so until its marks are durable, though this start may be on the disk before them.
            byte[] bytes = next.encode(isOld ? next.foundEnd + 1 : 0);
            boolean isBehind = fallsShort
                    || idle.entrySet().stream()
                            .anyMatch(each -> each.getValue().isCatchingUp && replaced.contains(each.getKey()));
            if (isBehind) ByteBuffer.wrap(bytes).putInt(STAGE_AT, CATCHING_UP);
            ByteBuffer memory = store.put(Long.toHexString(start) + "-" + number, bytes, replaced);
            if (isBehind) catchingUp.add(memory);
            storage.afterEachBatch(end -> {
                if (end > next.foundEnd) memory.putLong(END_AT, end);
            });
        }
        if (!old.isEmpty())
            LOG.error(
                    "This node's disk has gone back in time since it last ran on this machine, as if it were a snapshot."
                            + " Its replicas count as old until others have caught them up."
                            + " See 'Nodes were started on snapshots' in docs/operating/recovery.md");
        return new Held(old, catchingUp);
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
        for (var each : idle.entrySet()) {
            Anchor other = each.getValue();
            if (other.log != log || !other.reaches.containsKey(latest)) continue;
            reaches.putAll(other.reaches);
            hasSuccessor |= other.start != latest;
            replaced.add(each.getKey());
        }
        long reach = reaches.getOrDefault(latest, 0L);
        // It is about to pass this end too. But a successor that crashed before it was recorded may have brought the
        // log
        // here, from a snapshot, and the node's own disk would then fall short.
        reaches.putLast(latest, hasSuccessor && foundEnd > reach ? reach : Math.max(reach, foundEnd + 1));
        return foundEnd < reach;
    }

    /** All in the log's first batch, so that its end can't move on without the marks. */
    private static void markAsOld(Storage storage, long start) {
        storage.inOneBatch(() -> {
            for (GroupLog stored : storage.groups()) {
                var log = new RaftLog(stored.id(), storage, new EntryCache(1));
                log.markAsOldCopy(start);
                log.handBack();
            }
        });
    }

    private byte[] encode(long end) {
        while (reaches.size() > MAX_STARTS) reaches.pollFirstEntry();
        ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + reaches.size() * REACH_BYTES);
        out.position(FIXED_AT)
                .putInt(VERSION)
                .putInt(log)
                .putLong(cluster)
                .putLong(start)
                .putLong(foundEnd);
        reaches.forEach((each, reach) -> out.putLong(each).putLong(reach));
        return out.putLong(END_AT, end)
                .putInt(CHECKSUM_AT, checksum(out.array()))
                .array();
    }

    /** With its reaches as of the last batch that it heard of; or null if it is torn. */
    private static @Nullable Anchor decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        if (bytes.length < HEADER_BYTES
                || in.getInt(CHECKSUM_AT) != checksum(bytes)
                || in.position(FIXED_AT).getInt() != VERSION) return null;
        int log = in.getInt();
        int stage = in.getInt(STAGE_AT);
        var anchor =
                new Anchor(in.getLong(), log, in.getLong(), in.getLong(), new LinkedHashMap<>(), stage == CATCHING_UP);
        long end = in.getLong(END_AT);
        while (in.remaining() >= REACH_BYTES) {
            long each = in.getLong();
            long reach = in.getLong();
            if (each == anchor.start) reach = Math.max(reach, end);
            else if (stage == CAUGHT_UP) reach = Long.MAX_VALUE;
            // That start ended before its first batch, so the log did not pass its end after all.
            else if (end <= anchor.foundEnd && reach == anchor.foundEnd + 1) reach = anchor.foundEnd;
            anchor.reaches.put(each, reach);
        }
        return anchor;
    }

    private static int checksum(byte[] bytes) {
        var crc = new CRC32C();
        crc.update(bytes, FIXED_AT, bytes.length - FIXED_AT);
        return (int) crc.getValue();
    }
}
