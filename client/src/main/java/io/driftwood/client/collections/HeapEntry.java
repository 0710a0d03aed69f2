package io.driftwood.client.collections;

import io.driftwood.client.typed.Handle;

/**
 * A map's entry, or a list's element with its index.
 *
 * @param handle the value's object
 * @param value a copy of it, as it was read
 */
public record HeapEntry<K, V>(K key, Handle<V> handle, V value) {}
