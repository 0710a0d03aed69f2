package io.driftwood.wire;

import java.util.Arrays;

/**
 * The start of an outage (Q1): who was absent, and so cannot know of objects allocated since.
 *
 * @param id the number of the cycle that opened it, or 0 for {@link #NONE}
 * @param absentShards in order
 * @param absentPrograms in order
 */
public record OutageBoundary(long id, int[] absentShards, int[] absentPrograms) {
    public static final OutageBoundary NONE = new OutageBoundary(0, new int[0], new int[0]);

    public boolean isNone() {
        return id == 0;
    }

    public boolean lacksShard(int shard) {
        return Arrays.binarySearch(absentShards, shard) >= 0;
    }

    public boolean lacksProgram(int program) {
        return Arrays.binarySearch(absentPrograms, program) >= 0;
    }

    public void write(Writer out) {
        out.i64(id).ints(absentShards).ints(absentPrograms);
    }

    public static OutageBoundary read(Reader in) {
        return new OutageBoundary(in.i64(), in.ints(), in.ints());
    }
}
