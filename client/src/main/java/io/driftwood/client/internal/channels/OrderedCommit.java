package io.driftwood.client.internal.channels;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.rpc.Dispatcher;
import io.driftwood.client.internal.rpc.Request;
import java.util.List;

/**
 * The deciding write of a commit that sends, while some earlier send to its channels has not ended (T2). It follows those
 * that are in flight. If one of them has been turned down, or it has itself, it waits for them all to end. One that
 * holds locks soon gives them up instead, and its next attempt waits with none.
 *
 * <p>It holds up no later send, nor is it refused when one passes it, since it may be waiting for any of its objects.
 */
final class OrderedCommit implements Request.Sequencer {
    private static final long POLL_NS = 5 * ProgramLoop.MS;

    /** X5: well within the least patience. The earlier send may be waiting for room in the channel, for seconds. */
    private static final long MAX_WAIT_WITH_LOCKS_NS = 100 * ProgramLoop.MS;

    private static final CallFailure MUST_LET_GO =
            new CallFailure(CallFailure.Kind.CONFLICT, ChannelSender.HELD_UP.message());

    private final ProgramLoop loop;
    private final Dispatcher dispatcher;
    private final Request request;
    private final List<Position> positions;
    private final long madeNs;
    private boolean isInFlight;
    private boolean isOver;

    /** @param behind the last send that was made before the commit */
    record Position(ChannelSender sender, long behind) {
        boolean hasSendsAhead() {
            return !sender.hasEndedThrough(behind);
        }
    }

    OrderedCommit(ProgramLoop loop, Dispatcher dispatcher, Request request, List<Position> positions) {
        this.loop = loop;
        this.dispatcher = dispatcher;
        this.request = request;
        this.positions = positions;
        madeNs = loop.now();
    }

    @Override
    public void admit() {
        // A request can name only one that it is behind.
        if (positions.size() == 1 && positions.stream().allMatch(at -> at.sender.hasLaunchedThrough(at.behind))) {
            isInFlight = true;
            for (Position at : positions) at.sender.commitLaunched(request);
            dispatcher.dispatch(request);
        } else {
            dispatchWhenFirst();
        }
    }

    @Override
    public void retryAfter(long delayNs, CallFailure ifTooLate) {
        request.stayBehind(null);
        answered(false);
        loop.after(delayNs, this::dispatchWhenFirst);
    }

    private void dispatchWhenFirst() {
        if (isOver) return;
        if (loop.now() - request.deadlineNs() >= 0) dispatcher.fail(request, ChannelSender.HELD_UP);
        else if (positions.stream().noneMatch(Position::hasSendsAhead)) dispatcher.dispatch(request);
        else if (request.holdsOthersUp() && loop.now() - madeNs > MAX_WAIT_WITH_LOCKS_NS)
            dispatcher.fail(request, MUST_LET_GO);
        else loop.after(POLL_NS, this::dispatchWhenFirst);
    }

    @Override
    public void ended(boolean ran) {
        isOver = true;
        answered(ran);
    }

    private void answered(boolean ran) {
        if (!isInFlight) return;
        isInFlight = false;
        for (Position at : positions) at.sender.commitAnswered(at.behind, ran);
    }
}
