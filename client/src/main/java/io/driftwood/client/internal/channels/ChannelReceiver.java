package io.driftwood.client.internal.channels;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.roots.ProgramRoots;
import io.driftwood.client.internal.roots.RootSet;
import io.driftwood.client.internal.rpc.Dispatcher;
import io.driftwood.client.internal.rpc.Request;
import io.driftwood.client.internal.rpc.ShardSession;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.message.WatchMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The program's calls that wait on one channel, with the same terms (T2). It leases while there are messages, and otherwise
 * asks to be woken. Any answer serves the call that has waited longest, and what finds nobody left is released.
 */
final class ChannelReceiver {
    private static final long WATCH_NS = 250 * MS;
    private static final long LIVELY_NS = 10 * MS;
    private static final int MAX_WIDTH = 1024;
    private static final int NARROW = 16;

    /** A request is for one part in so many of the calls that have none yet, which leaves some for the requests of later turns. */
    private static final int PARTS_OF_CALLS = 8;

    /** A shorter answer than was asked for has emptied the channel, unless it has so much that it may have been cut short. */
    private static final int LONG_ANSWER_BYTES = 4 << 10;

    private static final int MAX_WAITERS = Limit.WAITING_RECEIVES.max();
    private static final CallFailure SCOPE_CLOSED =
            new CallFailure(CallFailure.Kind.CLOSED, "the scope closed while it waited for a message");

    private final ProgramLoop loop;
    private final Dispatcher dispatcher;
    private final ProgramRoots roots;
    private final ChannelTable table;
    private final ShardSession session;
    private final LeaseTerms terms;
    private final RootSet holdsChannel = new RootSet();
    private List<Waiter> waiters = new ArrayList<>();

    /** Those in flight, in the order of their numbers. */
    private final ArrayDeque<LeaseRequest> requests = new ArrayDeque<>();

    /** How many waiters they are for, at the head of the queue. */
    private int covered;

    /** How many requests may be in flight. It grows while they leave messages behind. */
    private int width = 2;

    private long lastRequest;
    private long lastEmptyRequest;

    /** The requests up to this one were in flight when a message was released, so theirs would overtake it. */
    private long overtakingThrough;

    /** Whether calls with other terms may be waiting for those requests to end. */
    private boolean holdsOthersUp;

    private boolean seemsEmpty;
    private boolean lively;
    private long lastMessageNs;
    private long nextWatchNs;
    private long alarmNs;
    private boolean alarmSet;

    /** @param afterRequest requests up to this one began before it did, so they cannot show that it has nothing to receive */
    private record Waiter(RootSet rootSet, Receive caller, long untilNs, long timeoutNs, long afterRequest) {}

    /** The channel must be held at this instant. */
    ChannelReceiver(
            ProgramLoop loop,
            Dispatcher dispatcher,
            ProgramRoots roots,
            ChannelTable table,
            ShardSession session,
            LeaseTerms terms) {
        this.loop = loop;
        this.dispatcher = dispatcher;
        this.roots = roots;
        this.table = table;
        this.session = session;
        this.terms = terms;
        roots.hold(holdsChannel, terms.channel());
    }

    void receive(RootSet rootSet, long untilNs, long timeoutNs, Receive caller) {
        if (waiters.size() >= MAX_WAITERS) {
            caller.failed(CallFailure.refused(Limit.WAITING_RECEIVES.reached()));
            return;
        }
        waiters.add(new Waiter(rootSet, caller, untilNs, timeoutNs, lastRequest));
        setAlarm(untilNs);
        advance();
    }

    /** The program is closing, or has ended. What a request that has left may yet bring is released. */
    void end(CallFailure why) {
        List<Waiter> all = waiters;
        waiters = new ArrayList<>();
        for (Waiter waiter : all) waiter.caller.failed(why);
        if (loop.ended() != null) return;
        recallRequests();
        advance();
    }

    void woken() {
 io.driftwood.client.Probe.at(10, 0, 0);
        seemsEmpty = false;
        advance();
    }

    /**
     * A message of the channel is going back unseen, whatever the terms of its lease. A channel's only consumer still gets every message
     * in order, since what is already on its way goes back too.
     */
    void releasing() {
        overtakingThrough = lastRequest;
        holdsOthersUp |= isOvertaking();
    }

    boolean isOvertaking() {
        return !requests.isEmpty() && requests.element().number <= overtakingThrough;
    }

    /**
     * While messages keep coming, a request goes along with any write to the channel's shard. It costs no packet, and can
     * follow a send into the log without waiting for that to commit and for the WAKE. False once they have stopped.
     */
    boolean leaseAlong() {
        lively = loop.now() - lastMessageNs < LIVELY_NS;
        if (lively && session.hasQueuedWrites() && mayAsk()) ask();
        return lively;
    }

    /** A call takes only what was leased after it began. Otherwise a message that is no repeat could seem to come out of order. */
    private boolean deliver(List<HeldMessage> messages, long request) {
        while (!waiters.isEmpty() && isGone(waiters.get(0))) waiters.remove(0);
        if (waiters.isEmpty() || request <= Math.max(overtakingThrough, waiters.get(0).afterRequest)) return false;
        Waiter waiter = waiters.remove(0);
        for (HeldMessage message : messages) roots.holdEdges(waiter.rootSet, message.image(), 0);
        waiter.caller.take(messages);
        return true;
    }

    private boolean isGone(Waiter waiter) {
        if (waiter.rootSet.isReleased()) waiter.caller.failed(SCOPE_CLOSED);
        return waiter.caller.hasGivenUp();
    }

    private void advance() {
        if (loop.ended() != null || holdsChannel.isReleased()) return;
        if (holdsOthersUp && !isOvertaking()) {
            holdsOthersUp = false;
            table.wakeOthers(terms.channel(), this);
        }
        while (!waiters.isEmpty() && isGone(waiters.get(0))) waiters.remove(0);
        for (int left = width - requests.size(); left > 0 && !seemsEmpty && mayAsk(); left--) ask();
        if (!requests.isEmpty() || holdsChannel.isReleased()) return;
        if (waiters.isEmpty()) {
            roots.release(holdsChannel);
            table.forget(terms);
        } else if (seemsEmpty) {
            if (loop.now() - nextWatchNs >= 0) watch();
            setAlarm(nextWatchNs);
        }
    }

    /** Whether some call that still waits has no request in flight for it. */
    private boolean mayAsk() {
        if (table.isOvertaking(terms.channel()) || table.held.unread.hasUsedItsShare(terms.channel())) return false;
        while (waiters.size() > covered && isGone(waiters.get(covered))) waiters.remove(covered);
        return waiters.size() > covered;
    }

    private void ask() {
        int most = Math.min((waiters.size() - covered) / PARTS_OF_CALLS, Limit.LEASE_BATCH.max() / terms.most());
        int calls = 1;
        while (calls < most && covered + calls < waiters.size()) {
            if (isGone(waiters.get(covered + calls))) waiters.remove(covered + calls);
            else calls++;
        }
        LeaseRequest request = new LeaseRequest(calls);
        requests.add(request);
        covered += calls;
        // Any request may serve the oldest call, so none may outlast that one's deadline.
        Waiter oldest = waiters.get(0);
        dispatcher.submit(request, loop.now() + Math.min(0, oldest.untilNs - loop.now()) + oldest.timeoutNs);
    }

    /** Takes back those that no call waits for, and that have yet to leave. */
    private void recallRequests() {
        while (covered > waiters.size() && dispatcher.recall(requests.getLast(), session))
            covered -= requests.removeLast().calls;
    }

    private void watch() {
        nextWatchNs = loop.now() + WATCH_NS;
        session.sendUnlessSilent(WatchMessage.ofChannel(terms.channel()));
    }

    private void setAlarm(long atNs) {
        long soonNs = Math.min(WATCH_NS, atNs - loop.now());
        long mine = loop.now() + soonNs;
        if (alarmSet && alarmNs - mine <= 0) return;
        alarmSet = true;
        alarmNs = mine;
        loop.after(Math.max(0, soonNs), () -> {
            if (!alarmSet || alarmNs != mine || holdsChannel.isReleased()) return;
            alarmSet = false;
            // A WATCH has no answer, so a leader that has died since would go unnoticed.
            if (seemsEmpty && loop.now() - nextWatchNs >= 0) session.locator.check();
            timeOut(null);
        });
    }

    /** Ends the calls whose time is up: with nothing if the shard has said so, or else with the refusal. */
    private void timeOut(@Nullable CallFailure refusal) {
        boolean unproven = false;
        List<Waiter> all = waiters;
        waiters = new ArrayList<>();
        for (Waiter waiter : all) {
            if (isGone(waiter)) continue;
            boolean timeIsUp = loop.now() - waiter.untilNs >= 0;
            long lateNs = waiter.untilNs + waiter.timeoutNs;
            boolean isLate = loop.now() - lateNs >= 0;
            // It waits for a request that is in flight for it, whose message would otherwise go back as a repeat.
            boolean isCovered = waiters.size() < covered && !isLate;
            if (timeIsUp && !isCovered) {
                if (lastEmptyRequest > waiter.afterRequest) waiter.caller.take(List.of());
                else if (refusal != null || isLate)
                    waiter.caller.failed(refusal != null ? refusal : CallFailure.refused(whyUnserved(waiter)));
                if (waiter.caller.hasGivenUp()) continue;
                unproven = true;
            }
            waiters.add(waiter);
            setAlarm(timeIsUp ? lateNs : waiter.untilNs);
        }
        recallRequests();
        // "Nothing came" is said only on the word of a request that began after the call did.
        if (unproven && requests.isEmpty() && mayAsk()) ask();
        advance();
    }

    private String whyUnserved(Waiter waiter) {
        return table.held.unread.hasUsedItsShare(terms.channel())
                ? "this program holds too many of the channel's messages that it could not read. Take them from their exceptions"
                : session.whyUnanswered(waiter.timeoutNs);
    }

    private final class LeaseRequest extends Request {
        private final long number = ++lastRequest;

        private final int calls;

        LeaseRequest(int calls) {
            super(19);
            this.calls = calls;
            op(Op.LEASE);
            ref(terms.channel(), Use.TARGET);
            ops.u16(calls * terms.most()).i64(terms.leaseMs());
        }

        @Override
        protected void onReply(Reader in) {
            boolean isLong = in.remaining() > LONG_ANSWER_BYTES;
            List<HeldMessage> messages = in.list(each -> HeldMessage.read(terms, each));
            io.driftwood.client.Probe.at(9, messages.size(), calls);
            // A release that was sent before this request has been turned down, and is to be sent again.
            if (table.held.isGivingBackTo(terms.channel())) releasing();
            ended();
            if (isLong || messages.size() == calls * terms.most()) width = Math.min(MAX_WIDTH, width + 1);
            if (messages.isEmpty()) foundNone();
            else found(messages);
        }

        private void ended() {
            if (requests.remove(this)) covered -= calls;
        }

        private void foundNone() {
            // A message that has been released since is waiting by now.
            if (number > overtakingThrough) {
                lastEmptyRequest = Math.max(lastEmptyRequest, number);
                table.held.unread.forget(terms.channel());
                seemsEmpty = true;
                nextWatchNs = loop.now();
            }
            // Halving for each empty answer of a wide round would leave two, and it takes many round trips to regrow.
            width = width > NARROW ? width - 1 : Math.max(2, width / 2);
            if (requests.isEmpty()) timeOut(null);
        }

        private void found(List<HeldMessage> messages) {
            lastMessageNs = loop.now();
            if (!lively) table.becameLively(ChannelReceiver.this);
            lively = true;
            seemsEmpty = false;
            for (int from = 0; from < messages.size(); from += terms.most()) {
                List<HeldMessage> ofOneCall = messages.subList(from, Math.min(messages.size(), from + terms.most()));
                if (!deliver(ofOneCall, number)) ofOneCall.forEach(table.held::giveBack);
            }
            advance();
        }

        @Override
        protected void onFailure(CallFailure failure) {
            if (loop.ended() != null) return;
            ended();
            if (failure.kind() == CallFailure.Kind.REFUSED) {
                // Those with time left try again at the next WAKE.
                seemsEmpty = true;
                timeOut(failure);
                return;
            }
            while (waiters.size() > covered)
                waiters.remove(waiters.size() - 1).caller.failed(failure);
            advance();
        }
    }
}
