package io.driftwood.client.typed;

import io.driftwood.client.Draft;

/**
 * For collections: an object that is to take another's place.
 *
 * @param onStored must be run if it does, and only then. A write that fails is no part of an exchange
 */
public record Successor(Draft draft, Runnable onStored) {
    public static Successor of(Draft draft) {
        return new Successor(draft, () -> {});
    }
}
