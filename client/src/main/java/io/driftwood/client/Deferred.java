package io.driftwood.client;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Changes that a data structure gathers during an attempt at a transaction, to make them all together when the body has
 * returned. See {@link Transaction#deferred}. Either call may be on the client's loop.
 */
public interface Deferred {
    /** Makes the changes, with the transaction. A failure is taken for the body's. */
    CompletableFuture<?> flush();

    /** The attempt has committed. */
    default void committed() {}

    /** The attempt has lost a conflict, since its body returned. */
    default void lost() {}

    /**
     * For a conflict's message: the key that led the attempt to this object, which is a table or a value. Null if none did.
     *
     * @param key that of the table which the conflict was on, if it was on one
     */
    default @Nullable String entryAt(long object, byte @Nullable [] key) {
        return null;
    }
}
