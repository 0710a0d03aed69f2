package io.driftwood.client;

/**
 * The program has for some time been asking more of a shard than gets done, and this call would have waited too long. It
 * was refused at once, with no effect. Ask less, or try again after a pause.
 */
public final class OverloadedException extends RefusedException {
    private static final long serialVersionUID = 1;

    public OverloadedException(String message) {
        super(message);
    }

    /** Refusing must cost far less than doing. A blocking call still gives it the caller's stack. */
    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }
}
