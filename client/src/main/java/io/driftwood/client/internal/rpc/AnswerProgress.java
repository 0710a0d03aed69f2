package io.driftwood.client.internal.rpc;

import io.driftwood.client.internal.routing.LeaderLocator;

/**
 * How a shard is getting through one kind of frame. It answers them in order, so one that is behind others which are being
 * answered is slow, not lost (as in TCP's RACK). To send it again would add to the queue that it is in.
 */
final class AnswerProgress {
    /** Of the latest that was sent only once. */
    long roundTripNs;

    private long answeredNs;
    /** When the latest of the frames that have been answered was sent. */
    private long reachedNs;

    AnswerProgress(long nowNs) {
        answeredNs = nowNs;
        reachedNs = nowNs;
    }

    void answered(RequestFrame frame, long nowNs) {
        answeredNs = nowNs;
        if (frame.sendings == 1) roundTripNs = nowNs - frame.sentNs;
        // The answer may be to the first sending.
        if (frame.firstSentNs - reachedNs > 0) reachedNs = frame.firstSentNs;
    }

    /**
     * An answer to a frame ahead of it starts its wait afresh, and ends its backing off. A shard that is short of room
     * takes only the first few of a run of writes, and the rest must not pay for the tries that those needed.
     */
    boolean isLost(RequestFrame frame, LeaderLocator locator) {
        boolean isOvertaken = reachedNs - frame.sentNs > 0;
        return isOvertaken || frame.sentNs - answeredNs > 0
                ? locator.isLost(frame.sentNs, frame.sendings)
                : locator.isLost(answeredNs, 1);
    }

    /** Whether the frame has waited since then, and no other has been answered either. */
    boolean isStuck(RequestFrame frame, long sinceNs) {
        return sinceNs - frame.firstSentNs > 0 && sinceNs - answeredNs > 0;
    }
}
