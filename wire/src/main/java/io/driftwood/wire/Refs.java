package io.driftwood.wire;

import java.util.Arrays;

/**
 * A reference is 64 bits, and zero is null.
 *
 * <pre>
 * | shard: 14 | slot: 26 | generation: 24 |
 * </pre>
 *
 * No (slot, generation) is ever given out twice, so a stale reference is detected and never aliased.
 */
public final class Refs {
    public static final long NULL = 0;

    /** The group number of the directory. Shards are numbered from 1. */
    public static final int DIRECTORY = 0;

    public static final int MAX_SHARD = (1 << 14) - 2;
    public static final int MAX_SLOTS = 1 << 26;
    public static final int GENERATION_BITS = 24;

    /** H2: a generation's other bits are the era of its cluster. */
    public static final int COUNT_BITS = 20;

    private static final int NAMES = MAX_SHARD + 1;

    /**
     * A name for the value that the request's latest GET_ENTRY found. To use it is a conflict if there was none, or it is on
     * another shard.
     */
    public static final long FOUND = name(MAX_SLOTS - 1);

    private Refs() {}

    public static long of(int shard, int slot, int generation) {
        return (long) shard << 50 | (long) slot << GENERATION_BITS | generation;
    }

    public static int shard(long ref) {
        return (int) (ref >>> 50);
    }

    public static int slot(long ref) {
        return (int) (ref >>> GENERATION_BITS) & MAX_SLOTS - 1;
    }

    public static int generation(long ref) {
        return (int) ref & (1 << GENERATION_BITS) - 1;
    }

    /** H2: the {@link Ancestry#era} in which the object was made. */
    public static int era(long ref) {
        return generation(ref) >>> COUNT_BITS;
    }

    /** Stands, inside one request, for the object made by its {@code index}th ALLOCATE or OPEN_CHANNEL, from 0. */
    public static long name(int index) {
        return of(NAMES, index, 0);
    }

    /** X9: stands for a named root in a claim. It is a name, and so no object's. Roots that share one only share a queue. */
    public static long claimOnRoot(byte[] rootName) {
        return name(0) | Integer.toUnsignedLong(Arrays.hashCode(rootName));
    }

    public static boolean isName(long ref) {
        return shard(ref) == NAMES;
    }

    /** As {@code shard:slot:generation}. */
    public static String format(long ref) {
        return ref == NULL ? "null" : shard(ref) + ":" + slot(ref) + ":" + generation(ref);
    }

    public static long parse(String text) {
        if (text.matches("\\d{1,5}:\\d{1,8}:\\d{1,8}")) {
            int[] parts = Arrays.stream(text.split(":", -1))
                    .mapToInt(Integer::parseInt)
                    .toArray();
            long ref = of(parts[0], parts[1], parts[2]);
            if (shard(ref) == parts[0] && slot(ref) == parts[1] && generation(ref) == parts[2]) return ref;
        }
        throw new IllegalArgumentException("'" + text + "' is not a reference of the form shard:slot:generation");
    }
}
