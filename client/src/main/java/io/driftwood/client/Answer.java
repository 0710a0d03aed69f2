package io.driftwood.client;

import org.jspecify.annotations.Nullable;

/** One read of an attempt, with what it found. Another attempt may ask the same again, or take the answer over: see {@link Foresight}. */
sealed interface Answer {
    /** What the read began at. */
    long object();

    record Whole(long object, ReadPath path, View tree) implements Answer {}

    record Fields(long object, SomeFields fields, View view) implements Answer {}

    record Link(long object, int field, ReadPath path, View tree) implements Answer {}

    /** @param path null unless the value was read too */
    record Entry(
            long object,
            byte[] key,
            @Nullable ReadPath path,
            Slot slot,
            @Nullable View tree) implements Answer {}

    /** What a table has for a key. */
    record Slot(long tag, int entries, long value) {}
}
