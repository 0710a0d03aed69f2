package io.driftwood.client.internal.common;

import io.driftwood.wire.Invariants;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A value for each of some shards, found without hashing or boxing, and listed in the order in which they were added.
 */
public final class ByShard<T> {
    private @Nullable Object[] byShard = {};
    private final List<T> all = new ArrayList<>();

    public @Nullable T find(int shard) {
        return shard < byShard.length ? (T) byShard[shard] : null;
    }

    /** For a shard that is known to have one. */
    public T get(int shard) {
        return Objects.requireNonNull(find(shard));
    }

    /** Returns the value. */
    public T add(int shard, T value) {
        Invariants.check(find(shard) == null, "a shard is added once");
        if (shard >= byShard.length) byShard = Arrays.copyOf(byShard, 2 * shard + 1);
        byShard[shard] = value;
        all.add(value);
        return value;
    }

    public List<T> all() {
        return all;
    }
}
