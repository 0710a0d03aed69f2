package io.driftwood.client.internal.channels;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;
import java.util.List;

/** Whoever waits for a message. Its thread can give up at any moment, so each way of ending says whether it came in time (T2). */
public interface Receive extends Caller<TakenMessage> {
    boolean endWith(CallFailure failure);

    /** What an earlier program of this client took from the channel, and that can't all be given out. */
    boolean endWith(List<StrandedMessage> messages);

    @Override
    default void failed(CallFailure failure) {
        endWith(failure);
    }
}
