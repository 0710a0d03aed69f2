package io.driftwood.client.collections;

import io.driftwood.client.Ref;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/**
 * How one index is to change when an entry of the map goes from one value to another.
 *
 * @param marker what every entry of a key-only index points to. Null for a covering index, whose entries point to the values
 * @param mayBeMissing whether the old value is mutable, and so may have had other keys
 */
record IndexEdit(
        IndexChanges changes,
        NavigableSet<byte[]> before,
        NavigableSet<byte[]> after,
        @Nullable Ref marker,
        boolean mayBeMissing) {
    /** In a key-only index, a key that both values have goes from the marker to the marker, which is no change. */
    void apply(@Nullable Ref old, @Nullable Ref next, boolean rewritesNothing) {
        if (rewritesNothing) changes.rewriteNothing();
        Ref had = marker != null ? marker : old;
        Ref value = marker != null ? marker : next;
        for (byte[] key : before)
            changes.add(new IndexChanges.Edit(key, had, mayBeMissing, after.contains(key) ? value : null));
        for (byte[] key : after) if (!before.contains(key)) changes.add(new IndexChanges.Edit(key, null, false, value));
    }
}
