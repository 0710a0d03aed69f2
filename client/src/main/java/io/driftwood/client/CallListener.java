package io.driftwood.client;

import org.jspecify.annotations.Nullable;

/**
 * Is told of each call's end, for metrics: see {@link Options#listener}. It runs on the client's loop, so it should be
 * quick and never block, and it may be told a moment after the call has returned. While it does block, up to 65,536 ends are kept
 * for it. What it throws is ignored. Waiting for a message, migrating and an operator's commands are left out.
 */
@FunctionalInterface
public interface CallListener {
    /** A call on a collection is a few of these. */
    enum Kind {
        /** In a transaction or not, however many shards it goes to. */
        READ,
        /** A plain call or a batch that changes something. */
        WRITE,
        /** The end of one attempt at a transaction, which may be a {@link ConflictException}. */
        COMMIT,
        /** All of a transaction's attempts together. It fails with whatever its body throws, too. */
        TRANSACTION
    }

    /** @param failure null if it succeeded */
    void ended(Kind kind, long tookNs, @Nullable Throwable failure);
}
