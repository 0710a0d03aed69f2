package io.driftwood.collector;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.Arrays;
import java.util.stream.IntStream;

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
        int[] both = IntStream.concat(IntStream.of(live), IntStream.of(other.live))
                .filter(program -> !excludes(program) && !other.excludes(program))
                .distinct()
                .sorted()
                .toArray();
        return new Fence(Math.max(highest, other.highest), both);
    }

    public void write(Writer out) {
        out.i32(highest).ints(live);
    }

    public static Fence read(Reader in) {
        return new Fence(in.i32(), in.ints());
    }
}
