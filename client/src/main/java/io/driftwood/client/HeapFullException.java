package io.driftwood.client;

/** A refusal because the shard has no room. It passes once references are dropped and collected. */
public final class HeapFullException extends RefusedException {
    private static final long serialVersionUID = 1;

    public HeapFullException(String message) {
        super(message);
    }
}
