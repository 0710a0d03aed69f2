package io.driftwood.client.internal.common;

import org.jspecify.annotations.Nullable;

/** Whoever waits for a piece of work. It ends with one call of {@link #done} or {@link #failed}. */
public interface Caller<T extends @Nullable Object> {
    /** False if the caller had given up, and so has not taken the value. */
    boolean done(@Nullable T value);

    void failed(CallFailure failure);

    /** The deadline has passed with the outcome unknown. The work goes on (R6). */
    void overdue(String why);

    boolean hasGivenUp();

    /** Brings what {@link #done} needs into the cache. The result means nothing. */
    default int prefetch() {
        return 0;
    }
}
