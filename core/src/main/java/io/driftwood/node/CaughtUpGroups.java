package io.driftwood.node;

import io.driftwood.node.AnchorStore.Page;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.stream.LongStream;

/**
 * F9. The page beside the {@link Anchor}s of a node that has gone back in time, and has yet to catch up in all its groups. Those that have
 * caught up confirm writes which its former disk lacks, while one that is stuck may need that disk back. So this notes under which
 * start each group caught up, and a disk that has not run under that start is old in that group alone.
 */
final class CaughtUpGroups {
    private static final int PAGE_BYTES = 4096;

    /** Each entry is one word, so that one store writes it whole: the end of a start, and then a group. A free one is 0. */
    private static final int GROUP_BITS = 16;

    private static final String SUFFIX = "-groups";

    /** By group, in the page's order. */
    private final SequencedMap<Integer, Long> entries = new LinkedHashMap<>();

    private Page page = new Page(ByteBuffer.allocate(PAGE_BYTES));

    static String nameFor(long start) {
        return Long.toHexString(start) + SUFFIX;
    }

    /** Takes in the page that that start kept, if it kept one. */
    void inherit(SortedMap<String, byte[]> idle, long start) {
        ByteBuffer in = ByteBuffer.wrap(idle.getOrDefault(nameFor(start), new byte[0]));
        while (in.remaining() >= Long.BYTES) {
            long entry = in.getLong();
            if (entry != 0 && entries.size() < PAGE_BYTES / Long.BYTES) entries.put((int) (char) entry, entry);
        }
    }

    /** @param starts those that have run on a disk */
    boolean isOld(int group, long[] starts) {
        Long entry = entries.get(group);
        return entry != null && LongStream.of(starts).noneMatch(start -> entryFor(group, start) == entry);
    }

    void put(AnchorStore store, long start) {
        ByteBuffer out = ByteBuffer.allocate(PAGE_BYTES);
        entries.values().forEach(out::putLong);
        page = store.put(nameFor(start), out.array(), List.of());
    }

    /** A group for which the page has no room is left to the anchor, which covers all once the last has caught up. */
    void note(int group, long start) {
        Long noted = entries.get(group);
        long entry = entryFor(group, start);
        if (noted == null ? entries.size() == PAGE_BYTES / Long.BYTES : noted == entry) return;
        entries.put(group, entry);
        int at = 0;
        for (Map.Entry<Integer, Long> each : entries.entrySet()) {
            if (each.getKey() == group) page.putLong(at, entry);
            at += Long.BYTES;
        }
    }

    private static long entryFor(int group, long start) {
        return (start << GROUP_BITS) | group;
    }
}
