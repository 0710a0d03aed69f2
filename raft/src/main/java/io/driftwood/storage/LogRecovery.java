package io.driftwood.storage;

import io.driftwood.storage.LogFormat.BatchHeader;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Replays the log at start-up. A group comes back as it was after some batch, no earlier than the last durable one, or
 * else is reported lost. There is one exception: here the loss of the last batches, however many, looks like a crash
 * just before they were written. The {@link EndRecord} tells the two apart.
 */
final class LogRecovery {
    /**
     * @param unreadable why the newest part of the log can't be replayed, so that any group may have been in it; or null
     * @param segments the ones replayed, oldest first
     * @param end the position after the last sound batch, or 0
     * @param unwritten that batch, if only the {@link EndRecord} has it
     */
    record Result(
            SortedMap<Integer, RecoveredGroup> groups,
            SortedMap<Integer, String> lost,
            @Nullable String unreadable,
            List<Segment> segments,
            long end,
            @Nullable Unwritten unwritten,
            long highestSequence) {}

    /** @param after where the log's own sound batches end */
    record Unwritten(BatchHeader header, ByteBuffer bytes, long after) {}

    /** A group as replayed so far. Its entries are consecutive, and end at {@code lastIndex} if there are any. */
    static final class RecoveredGroup {
        final ArrayDeque<RecoveredEntry> entries = new ArrayDeque<>();
        final List<RecoveredEntry> repeated = new ArrayList<>();
        GroupMetadata summary;
        long lastIndex;

        RecoveredGroup(GroupMetadata summary) {
            this.summary = summary;
        }

        void apply(GroupMetadata next) {
            summary = next;
            lastIndex = next.lastIndex();
            while (!entries.isEmpty() && entries.getLast().index() > lastIndex) entries.removeLast();
            while (!entries.isEmpty() && entries.getFirst().index() <= next.checkpointIndex()) entries.removeFirst();
            if (!entries.isEmpty() && entries.getLast().index() != lastIndex) entries.clear();
        }

        void apply(RecoveredEntry entry) {
            if (entry.index() != lastIndex + 1) throw new MalformedException("an entry is out of order");
            entries.addLast(entry);
            lastIndex++;
        }

        void repeat(RecoveredEntry entry) {
            if (entry.index() == summary.checkpointIndex() + 1) repeated.clear();
            repeated.add(entry);
            if (entry.index() != lastIndex) return;
            entries.clear();
            entries.addAll(repeated);
        }
    }

    private final Disk disk;
    private final int pageBytes;
    private final SegmentScanner scanner;
    private final Quarantine quarantine;
    private final DoubtedEnd doubtedEnd;
    private final TreeMap<Long, Segment> segments = new TreeMap<>();
    private final TreeMap<Integer, RecoveredGroup> groups = new TreeMap<>();
    private final TreeMap<Integer, String> lost = new TreeMap<>();
    private String gap = "a segment of the log is missing or corrupt";

    private LogRecovery(Disk disk, int pageBytes, Quarantine quarantine, DoubtedEnd doubtedEnd) {
        this.doubtedEnd = doubtedEnd;
        this.quarantine = quarantine;
        this.disk = disk;
        this.pageBytes = pageBytes;
        scanner = new SegmentScanner(disk, pageBytes);
    }

    /** It also fills in the quarantine and the doubt, as the log last had them. */
    static Result of(
            Disk disk,
            List<String> segmentFiles,
            EndRecord end,
            int pageBytes,
            Quarantine quarantine,
            DoubtedEnd doubtedEnd) {
        try {
            return new LogRecovery(disk, pageBytes, quarantine, doubtedEnd).run(segmentFiles, end.foundCopy());
        } catch (MalformedException e) {
            throw new StorageException("the log passes its checksums but makes no sense: " + e.getMessage(), e);
        }
    }

    private Result run(List<String> segmentFiles, EndRecord.@Nullable Copy copy) {
        for (String file : segmentFiles) {
            BatchHeader header = scanner.identify(file);
            if (header != null) segments.put(header.segment().sequence(), header.segment());
        }
        long highestSequence = segments.isEmpty() ? 0 : segments.lastKey();
        while (!segments.isEmpty() && wasNeverBegun(segments.lastEntry().getValue())) segments.pollLastEntry();
        if (segments.isEmpty())
            return new Result(groups, lost, "no segment of the log was found", List.of(), 0, null, highestSequence);

        Unwritten unwritten =
                copy == null ? null : unwritten(copy, segments.lastEntry().getValue());
        boolean beginsSegment = unwritten != null && unwritten.header.offset() == 0;
        if (unwritten != null && beginsSegment) {
            // Its file may still hold a segment that had been trimmed.
            Segment begun = unwritten.header.segment();
            segments.values().removeIf(segment -> segment.file().equals(begun.file()));
            segments.put(begun.sequence(), begun);
        }
        List<Segment> chain = chainTo(segments.lastEntry().getValue());
        for (int i = 0; i + 1 < chain.size(); i++) {
            replayOlder(chain.get(i), Segment.offsetOf(chain.get(i + 1).previousEnd()));
        }
        Segment newest = chain.getLast();
        int end = beginsSegment ? 0 : scanner.replay(newest, Integer.MAX_VALUE, this::apply);
        if (!beginsSegment && scanner.continuesAfter(newest, end)) {
            // Any group may have had records in the batch that can't be read.
            for (int group : groups.keySet()) lost.put(group, corruptAt(newest, end));
            groups.clear();
            return new Result(groups, lost, corruptAt(newest, end), chain, 0, null, highestSequence);
        }
        if (copy != null && unwritten != null) {
            SegmentScanner.replay(copy, this::apply);
            end = copy.header().offset() + copy.header().length();
        }
        groups.forEach((group, found) -> {
            String damage = damage(found);
            if (damage != null) lost.put(group, damage);
        });
        groups.keySet().removeAll(lost.keySet());
        return new Result(groups, lost, null, chain, newest.position(end), unwritten, highestSequence);
    }

    /** S12. The copy, if it is of the very next batch after those that the log has. */
    private @Nullable Unwritten unwritten(EndRecord.Copy copy, Segment newest) {
        BatchHeader header = copy.header();
        int end = scanner.replay(newest, Integer.MAX_VALUE, (_, _, _) -> {});
        boolean isNext = header.offset() == 0
                ? header.segment().previousEnd() == newest.position(end)
                : header.segment().equals(newest) && header.offset() == FileFormat.roundUp(end, disk.blockBytes());
        return isNext ? new Unwritten(header, copy.bytes(), newest.position(end)) : null;
    }

    private boolean wasNeverBegun(Segment segment) {
        return scanner.replay(segment, 1, (_, _, _) -> {}) == 0 && !scanner.continuesAfter(segment, 0);
    }

    private List<Segment> chainTo(Segment newest) {
        List<Segment> chain = new ArrayList<>();
        for (Segment each = newest; each != null; ) {
            chain.add(each);
            long previous = Segment.sequenceOf(each.previousEnd());
            each = previous >= newest.oldest() && previous < each.sequence() ? segments.get(previous) : null;
        }
        return chain.reversed();
    }

    private void replayOlder(Segment segment, int expectedEnd) {
        int end = scanner.replay(segment, expectedEnd, this::apply);
        if (end == expectedEnd) return;
        // The unread part may have truncated any entry seen so far. S3 restores all else at the next segment.
        gap = corruptAt(segment, end);
        groups.clear();
    }

    private static String corruptAt(Segment segment, int offset) {
        return segment.file() + " is corrupt after byte " + offset;
    }

    private void apply(ByteBuffer buffer, int at, long position) {
        int group = LogFormat.group(buffer, at);
        switch (LogFormat.type(buffer, at)) {
            case LogFormat.ENTRY, LogFormat.REPEAT -> {
                RecoveredGroup found = groups.get(group);
                if (found == null) throw new MalformedException("an entry belongs to no group");
                RecoveredEntry entry = LogFormat.entry(buffer, at, position);
                if (LogFormat.type(buffer, at) == LogFormat.ENTRY) found.apply(entry);
                else found.repeat(entry);
            }
            case LogFormat.SUMMARY -> {
                GroupMetadata summary = GroupMetadata.decode(payload(buffer, at));
                groups.computeIfAbsent(group, _ -> new RecoveredGroup(summary)).apply(summary);
            }
            case LogFormat.DROP -> groups.remove(group);
            case LogFormat.QUARANTINE -> quarantine.decode(payload(buffer, at));
            case LogFormat.DOUBT -> doubtedEnd.decode(payload(buffer, at));
            default -> throw new MalformedException("a record is of no known type");
        }
    }

    private static Reader payload(ByteBuffer buffer, int at) {
        byte[] payload = new byte[LogFormat.payloadBytes(buffer, at)];
        buffer.get(at + LogFormat.RECORD_HEADER_BYTES, payload);
        return Reader.of(payload);
    }

    private @Nullable String damage(RecoveredGroup found) {
        if (found.entries.size() != found.lastIndex - found.summary.checkpointIndex()) return gap;
        CheckpointFile file = found.summary.checkpoint();
        if (file == null) return null;
        if (!disk.list().contains(file.name())) return file.name() + " is missing";
        var decoder = new ChunkDecoder(file);
        ByteBuffer page = disk.allocate(pageBytes);
        for (long offset = 0; !decoder.isDone() && decoder.damage() == null; offset += pageBytes) {
            disk.readNow(file.name(), offset, page.clear());
            decoder.feed(page);
            while (decoder.next() != null) {}
        }
        return decoder.damage();
    }
}
