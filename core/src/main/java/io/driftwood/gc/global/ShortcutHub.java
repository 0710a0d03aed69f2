package io.driftwood.gc.global;

import io.driftwood.wire.LongQueue;
import io.driftwood.wire.Refs;
import java.util.function.LongConsumer;
import org.agrona.collections.Long2LongHashMap;

/**
 * G14: the graph of waypoints, at the one leader that gathers it in a round. It follows shortcuts in its own memory, so a
 * run of them costs one trip here and one back.
 */
final class ShortcutHub {
    private static final int MAX_SHORTCUTS = 1 << 18;
    private static final int MAX_WAYPOINTS = 1 << 17;
    /** In as many small tables, since to grow one large one would stop the loop for milliseconds. */
    private static final int TABLES = 64;

    private static final long NONE = -1;
    private static final long REACHED = -2;

    private final LongConsumer mark;
    /** For each waypoint: REACHED, or the position of its latest shortcut. */
    private final Long2LongHashMap[] latest = new Long2LongHashMap[TABLES];
    /** Two words for each: where it leads, and the position of the one before from the same waypoint. */
    private final LongQueue shortcuts = new LongQueue();
    /** The positions of shortcuts that begin at a waypoint which has been reached. */
    private final LongQueue open = new LongQueue();

    private int waypoints;

    ShortcutHub(LongConsumer mark) {
        this.mark = mark;
        for (int i = 0; i < TABLES; i++) latest[i] = new Long2LongHashMap(NONE);
    }

    private Long2LongHashMap table(long waypoint) {
        return latest[(Refs.slot(waypoint) + Refs.shard(waypoint)) % TABLES];
    }

    void addPath(long from, long to) {
        long before = table(from).get(from);
        if (shortcuts.size() == 2 * MAX_SHORTCUTS || (before == NONE && waypoints >= MAX_WAYPOINTS)) return;
        // G14: only from a waypoint that is marked, or it would keep garbage for as long as the graph was deep.
        if (before == REACHED) open.add(shortcuts.end());
        else put(from, shortcuts.end());
        shortcuts.add(to);
        shortcuts.add(before == REACHED ? NONE : before);
    }

    /** The waypoint is marked, or soon will be. False if that was known. */
    boolean reach(long waypoint) {
        long position = table(waypoint).get(waypoint);
        if (position == REACHED) return false;
        if (position != NONE) open.add(position);
        if (position != NONE || waypoints < MAX_WAYPOINTS) put(waypoint, REACHED);
        return true;
    }

    private void put(long waypoint, long value) {
        if (table(waypoint).put(waypoint, value) == NONE) waypoints++;
    }

    boolean hasWork() {
        return open.size() > 0;
    }

    void follow(int budget) {
        for (; budget > 0 && hasWork(); budget -= 4) {
            long position = open.get(open.start());
            open.dropBefore(open.start() + 1);
            if (shortcuts.get(position + 1) != NONE) open.add(shortcuts.get(position + 1));
            if (reach(shortcuts.get(position))) mark.accept(shortcuts.get(position));
        }
    }
}
