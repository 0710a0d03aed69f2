package io.driftwood.client.internal.rpc;

import io.driftwood.platform.Link;
import java.util.function.Predicate;

/**
 * Follows one {@link ShardSession}, and may send messages of its own to the session's leader. That is how the layer of
 * roots shares a session's packets and its search for a leader, though this layer knows nothing of it.
 */
public interface SessionListener {
    /** The session is about to send this turn's frames. */
    default void flush(Link leader) {}

    /** It has sent some, so a message that goes now costs no packet. */
    default void framesSent(Link leader) {}

    /** Send again what this leader has not been sent, or has not answered in a long time. */
    default void resend(Link leader) {}

    /** Whatever was sent by these links is lost. */
    default void forget(Predicate<Link> gone) {}

    /** Whether it has something that must reach the shard. */
    default boolean hasWork() {
        return false;
    }

    default boolean awaitsAnswer() {
        return false;
    }

    /** The frame's requests are about to be given their results. */
    default void beginReply(RequestFrame frame) {}

    /** They have been, or the frame has been given up. */
    default void resolved(RequestFrame frame) {}
}
