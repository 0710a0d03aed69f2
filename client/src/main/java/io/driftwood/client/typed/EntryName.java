package io.driftwood.client.typed;

import io.driftwood.client.Ref;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** For collections: a key of a map, or an index of a list. It stays the same while one object replaces another there, and keeps nothing alive. */
public final class EntryName {
    private static final byte[] NO_KEY = {};

    private final long holder;
    private final int field;
    private final byte[] key;

    /** Whether it is only where a handle was once found, and so may have had another value since. That makes it no other entry. */
    final boolean isOfOldHandle;

    private EntryName(long holder, int field, byte[] key, boolean isOfOldHandle) {
        this.isOfOldHandle = isOfOldHandle;
        this.holder = holder;
        this.field = field;
        this.key = key;
    }

    /** @param key must never change */
    public static EntryName inMap(Ref root, byte[] key) {
        return new EntryName(root.id(), 0, key, false);
    }

    /** Null for a page that a transaction is still making. */
    public static @Nullable EntryName inPage(Ref page, int field) {
        return page.isPending() ? null : new EntryName(page.id(), field, NO_KEY, false);
    }

    EntryName ofOldHandle() {
        return new EntryName(holder, field, key, true);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof EntryName that
                && holder == that.holder
                && field == that.field
                && Arrays.equals(key, that.key);
    }

    @Override
    public int hashCode() {
        return (Long.hashCode(holder) * 31 + field) * 31 + Arrays.hashCode(key);
    }
}
