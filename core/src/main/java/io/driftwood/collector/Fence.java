package io.driftwood.collector;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.Arrays;

/**
 * Every program that has ever expired (G3), in space that grows only with the live ones: ids are given out in order,
 * so an id up to the highest that is not live has expired.
 *
 * @param live in order
 */
public record Fence(int highest, int[] live) {
    public static final Fence NONE = new Fence(0, new int[0]);

    public boolean excludes(int program) {
        return program <= highest && Arrays.binarySearch(live, program) < 0;
    }

    /** Excludes whoever either does, so that a late fence never lets a program back in. */
    public Fence and(Fence other) {
        // Whoever neither excludes is on the list of the one that has seen more.
        Fence later = other.highest > highest ? other : this;
        int[] both = new int[later.live.length];
        int count = 0;
        for (int program : later.live) if (!excludes(program) && !other.excludes(program)) both[count++] = program;
        return new Fence(later.highest, Arrays.copyOf(both, count));
    }

    public void write(Writer out) {
        out.i32(highest).ints(live);
    }

    public static Fence read(Reader in) {
        return new Fence(in.i32(), in.ints());
    }
}
