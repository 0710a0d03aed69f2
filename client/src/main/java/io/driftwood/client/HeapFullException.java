package io.driftwood.client;

/** A refusal because the shard has no room. Its message gives the cause, as the coordinator last saw it. */
public final class HeapFullException extends RefusedException {
    private static final long serialVersionUID = 1;

    public HeapFullException(String message) {
        super(message);
    }
}
