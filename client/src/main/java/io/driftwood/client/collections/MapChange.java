package io.driftwood.client.collections;

import org.jspecify.annotations.Nullable;

/**
 * A key whose value differs between two views. The handles in each value are its own view's, and last only while the change is being visited.
 *
 * @param before null if the key was absent
 * @param after null if it has been removed
 */
public record MapChange<K, V>(
        K key, @Nullable V before, @Nullable V after) {}
