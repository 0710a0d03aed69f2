package io.driftwood.shard.commit;

import java.util.Arrays;

/** Where the guards of one request have found their keys. Most edits of a key come with a guard on it, and so need no search of their own. */
final class FoundKeys {
    static final int UNKNOWN = Integer.MAX_VALUE;

    /** Any more are searched for again, since each edit looks through them all. */
    private static final int MAX_KEYS = 32;

    private final long[] tables = new long[MAX_KEYS];

    // Where the key is in the request, and what the search gave.
    private final int[] starts = new int[MAX_KEYS];
    private final int[] lengths = new int[MAX_KEYS];
    private final int[] entries = new int[MAX_KEYS];

    private int count;

    void add(long table, int at, int length, int entry) {
        if (count == MAX_KEYS) return;
        tables[count] = table;
        starts[count] = at;
        lengths[count] = length;
        entries[count++] = entry;
    }

    /** What a search of the table would give, as it was before the request. */
    int entryOf(long table, byte[] request, int at, int length) {
        for (int i = 0; i < count; i++)
            if (tables[i] == table
                    && Arrays.equals(request, at, at + length, request, starts[i], starts[i] + lengths[i]))
                return entries[i];
        return UNKNOWN;
    }

    void clear() {
        count = 0;
    }
}
