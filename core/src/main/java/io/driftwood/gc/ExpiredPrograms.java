package io.driftwood.gc;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.Arrays;

/**
 * The fence (G3): every program that has ever expired, in space that grows only with the live ones: ids are given out
 * in order, so an id up to the highest that is not live has expired.
 *
 * @param live in order
 */
public record ExpiredPrograms(int highest, int[] live) {
    public static final ExpiredPrograms NONE = new ExpiredPrograms(0, new int[0]);

    /** More ids than lost entries can have given out, and than programs that can join while a fence is on its way. */
    private static final int LOST_IDS = 1 << 20;

    /** The highest id of a directory that knows of this one, and may have lost entries. */
    public static int pastLostIds(long highest) {
        return (int) Math.min(highest + LOST_IDS, Integer.MAX_VALUE);
    }

    public boolean excludes(int program) {
        return program <= highest && Arrays.binarySearch(live, program) < 0;
    }

    /** How many it excludes. */
    public int count() {
        return highest - live.length;
    }

    /** Whether it excludes everybody that the other does. */
    public boolean covers(ExpiredPrograms other) {
        return and(other).count() == count();
    }

    /** The same, without the programs that have joined since the newest that it excludes. */
    public ExpiredPrograms trimmed() {
        int newer = 0;
        while (newer < live.length && live[live.length - 1 - newer] == highest - newer) newer++;
        return new ExpiredPrograms(highest - newer, Arrays.copyOf(live, live.length - newer));
    }

    /** Excludes whoever either does, so that a late fence never lets a program back in. */
    public ExpiredPrograms and(ExpiredPrograms other) {
        // Whoever neither excludes is on the list of the one that has seen more.
        ExpiredPrograms later = other.highest > highest ? other : this;
        int[] both = Arrays.stream(later.live)
                .filter(program -> !excludes(program) && !other.excludes(program))
                .toArray();
        return new ExpiredPrograms(later.highest, both);
    }

    public void write(Writer out) {
        out.i32(highest).ints(live);
    }

    public static ExpiredPrograms read(Reader in) {
        return new ExpiredPrograms(in.i32(), in.ints());
    }
}
