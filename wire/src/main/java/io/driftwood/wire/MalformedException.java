package io.driftwood.wire;

/** Bytes that do not follow the protocol. It harms only the frame or request that they came in. */
public final class MalformedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedException(String message) {
        super(message, null, false, false);
    }
}
