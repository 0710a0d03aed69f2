package io.driftwood.client.internal.channels;

import io.driftwood.client.internal.common.CallFailure;
import java.util.List;

/** Whoever waits for messages. Its thread can give up at any moment. */
public interface Receive {
    /**
     * It must have {@link HeldMessages} keep each of them. Their references are in its root set by now.
     *
     * @param messages none if none came in time
     */
    void take(List<HeldMessage> messages);

    /** It has had no effect, but that a message may later be marked as a repeat. */
    void failed(CallFailure failure);

    boolean hasGivenUp();
}
