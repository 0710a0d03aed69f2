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

    /** Null unless it is of a copy that is made in place of the entry's value. What that displaces counts once it is stored there. */
    final @Nullable Displacements ofCopy;

    private EntryName(long holder, int field, byte[] key, @Nullable Displacements ofCopy) {
        this.ofCopy = ofCopy;
        this.holder = holder;
        this.field = field;
        this.key = key;
    }

    /** @param key must never change */
    public static EntryName inMap(Ref root, byte[] key) {
        return new EntryName(root.id(), 0, key, null);
    }

    /** Null for a page that a transaction is still making. */
    public static @Nullable EntryName inPage(Ref page, int field) {
        return page.isPending() ? null : new EntryName(page.id(), field, NO_KEY, null);
    }

    /** For an object that is to be made in place of this entry's, and then stored by its handle. */
    public EntryName forCopy() {
        return new EntryName(holder, field, key, new Displacements());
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
