package io.driftwood.client.internal.rpc;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.routing.LeaderLocator;
import io.driftwood.wire.message.ReplyHeader;

/**
 * A5: tells a session's lost frames from its slow ones. To repeat a slow one would add to the very queue that it is in.
 *
 * <p>Frames vanish even on a live connection, and so do replies. So as in TCP's RACK, a frame is lost when it is overdue and one
 * that left after it has been answered, unless that answer says that the leader has it. If there is no later frame, a ping is sent
 * to be one.
 */
final class LossDetector {
    /** If the shard has said nothing at all of a frame for so long, it is sent again all the same. */
    private static final long MAX_UNCERTAIN_NS = 2000 * MS;

    private final ProgramLoop loop;
    private final LeaderLocator locator;
    private long answeredRead;
    private long pingedNs;

    // From the reply with the highest number.
    private long answered;
    private long answeredNs;
    private long lastRun;
    private long lastTaken;
    private long committedIndex;
    private boolean isLogMoving;

    LossDetector(ProgramLoop loop, LeaderLocator locator) {
        this.loop = loop;
        this.locator = locator;
        pingedNs = loop.now();
        answeredNs = loop.now();
    }

    /** @param mayBeWrite a write can overtake reads that wait for their turn, so its reply says nothing of them */
    void replied(long number, boolean mayBeWrite, ReplyHeader header) {
        if (!mayBeWrite) answeredRead = Math.max(answeredRead, number);
        lastRun = Math.max(lastRun, header.lastRun());
        if (number < answered) return;
        answered = number;
        answeredNs = loop.now();
        lastTaken = header.lastTaken();
        isLogMoving = header.committed().index() > committedIndex;
        committedIndex = header.committed().index();
    }

    /** Whether the latest reply showed the write to be waiting behind others that are being committed. */
    boolean isQueued(RequestFrame write) {
        return isLogMoving && write.number > lastRun && write.number <= lastTaken;
    }

    /**
     * An answer to a frame ahead of it starts its wait afresh, and ends its backing off. A shard that is short of room takes only
     * the first few of a run of writes, and the rest must not pay for the tries that those needed.
     */
    boolean isOverdue(RequestFrame frame, Lane lane) {
        return lane.hasAnsweredAfter(frame) || frame.sentNs - lane.answeredNs() > 0
                ? locator.isLost(frame.sentNs, frame.sendings)
                : locator.isLost(lane.answeredNs(), 1);
    }

    /** Whether the frame's latest sending, or its reply, is known to have vanished. */
    boolean isMissing(RequestFrame frame) {
        if (Math.min(loop.now() - frame.sentNs, loop.now() - answeredNs) > MAX_UNCERTAIN_NS) return true;
        if (!frame.writes) return answeredRead > frame.sentAfter;
        return answered > frame.sentAfter && (frame.number <= lastRun || frame.number > lastTaken);
    }

    /** Whether to ping on the frame's account. That is in time for the answer to have come when the frame is overdue. */
    boolean takePing(RequestFrame frame, Lane lane) {
        boolean isKnown = isMissing(frame) || (frame.writes && answered > frame.sentAfter && !locator.isLost(answeredNs, 0));
        if (isKnown || !locator.isLost(frame.sentNs, 0) || !locator.isLost(pingedNs, 0) || !locator.isLost(lane.answeredNs(), 0)) return false;
        pingedNs = loop.now();
        return true;
    }
}
