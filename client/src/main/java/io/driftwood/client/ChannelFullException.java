package io.driftwood.client;

/** A refusal because the channel is at its capacity. */
public final class ChannelFullException extends RefusedException {
    private static final long serialVersionUID = 1;

    public ChannelFullException(String message) {
        super(message);
    }
}
