package io.driftwood.client;

import io.driftwood.client.internal.common.Obstacle;
import org.jspecify.annotations.Nullable;

/** What a transaction had read, or a batch expected, was no longer so. None of it happened. */
public final class ConflictException extends DriftwoodException {
    private static final long serialVersionUID = 1;

    /** Null unless a commit has met it. */
    final transient @Nullable Obstacle obstacle;

    public ConflictException(String message) {
        this(message, null);
    }

    ConflictException(String message, @Nullable Obstacle obstacle) {
        super(message);
        this.obstacle = obstacle;
    }

    /** Losing a race is routine, and the loop's stack would say nothing. A blocking call adds its caller's. */
    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }
}
