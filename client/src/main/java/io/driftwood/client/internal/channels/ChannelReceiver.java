package io.driftwood.client.internal.channels;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.roots.ProgramRoots;
import io.driftwood.client.internal.roots.RootSet;
import io.driftwood.client.internal.rpc.Dispatcher;
import io.driftwood.client.internal.rpc.Request;
import io.driftwood.client.internal.rpc.ShardSession;
import io.driftwood.wire.Limit;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.message.WatchMessage;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The program's receives from one channel (T2). It takes while there are messages, and otherwise asks to be woken.
 *
 * <p>A take cannot be called back, so a receive never times out while one is in flight for it, and a message that
 * nobody is left to take is kept here, with its references held, for the next receive.
 */
final class ChannelReceiver {
    private static final byte[] NOTHING = {};
    private static final long WATCH_NS = 250 * MS;
    /** Lets a take that shares a receive's deadline be refused first. */
    private static final long GRACE_NS = 50 * MS;

    private static final long LIVELY_NS = 10 * MS;
    private static final int MAX_WIDTH = 1024;
    private static final int NARROW = 16;
    private static final int MAX_WAITERS = Limit.WAITING_RECEIVES.max();

    private final ProgramLoop loop;
    private final Dispatcher dispatcher;
    private final ProgramRoots roots;
    private final ChannelTable table;
    private final ShardSession session;

    private final long channel;
    private final RootSet holdsChannel = new RootSet();
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private final ArrayDeque<Unclaimed> unclaimed = new ArrayDeque<>();

    /** Takes in flight, which serve that many waiters at the head of the queue. */
    private int taking;

    private int overdueTakes;

    /** How many takes may be in flight. It grows while they find messages. */
    private int width = 2;

    private long lastTake;
    private long lastEmptyTake;
    private boolean seemsEmpty;
    private boolean lively;
    private long lastMessageNs;
    private long nextWatchNs;
    private long alarmNs;
    private boolean alarmSet;

    private record Unclaimed(RootSet rootSet, byte[] image) {}

    private static final class Waiter {
        final RootSet rootSet;
        final Caller<byte[]> caller;
        final long untilNs;
        final long timeoutNs;

        /** Takes up to this one began before it did, so they cannot show that it has nothing to receive. */
        final long afterTake;

        boolean overdue;

        Waiter(RootSet rootSet, Caller<byte[]> caller, long untilNs, long timeoutNs, long afterTake) {
            this.rootSet = rootSet;
            this.caller = caller;
            this.untilNs = untilNs;
            this.timeoutNs = timeoutNs;
            this.afterTake = afterTake;
        }
    }

    ChannelReceiver(
            ProgramLoop loop,
            Dispatcher dispatcher,
            ProgramRoots roots,
            ChannelTable table,
            ShardSession session,
            long channel) {
        this.loop = loop;
        this.dispatcher = dispatcher;
        this.roots = roots;
        this.table = table;
        this.session = session;

        this.channel = channel;
        roots.hold(holdsChannel, channel);
    }

    void receive(RootSet rootSet, long untilNs, long timeoutNs, Caller<byte[]> caller) {
        if (waiters.size() >= MAX_WAITERS) {
            caller.failed(CallFailure.refused(Limit.WAITING_RECEIVES.reached()));
            return;
        }
        Waiter waiter = new Waiter(rootSet, caller, untilNs, timeoutNs, lastTake);
        waiters.add(waiter);
        while (!unclaimed.isEmpty() && deliver(unclaimed.element().image)) roots.release(unclaimed.remove().rootSet);
        setAlarm(waiter.untilNs);
        advance();
    }

    void woken() {
        seemsEmpty = false;
        advance();
    }

    /**
     * While messages keep coming, a take goes along with any write to the channel's shard. It costs no packet, and can
     * follow a send into the log without waiting for that to commit and for the WAKE. False once they have stopped.
     */
    boolean takeAlong() {
        lively = loop.now() - lastMessageNs < LIVELY_NS;
        if (!lively || !session.hasQueuedWrites()) return lively;
        for (int left = Math.min(width / 2, waiters.size() - taking); left > 0; left--) take();
        return true;
    }

    private boolean deliver(byte[] image) {
        while (!waiters.isEmpty()) {
            Waiter waiter = waiters.remove();
            if (isGone(waiter)) continue;
            roots.holdEdges(waiter.rootSet, image, 0);
            if (waiter.caller.done(image)) return true;
        }
        return false;
    }

    private boolean isGone(Waiter waiter) {
        if (waiter.rootSet.isReleased())
            waiter.caller.failed(
                    new CallFailure(CallFailure.Kind.CLOSED, "the scope closed while it waited for a message"));
        return waiter.caller.hasGivenUp();
    }

    private void advance() {
        if (loop.ended() != null) return;
        for (int left = Math.min(width, waiters.size()) - taking; left > 0 && !seemsEmpty; left--) take();
        if (waiters.isEmpty()) {
            if (taking > 0 || !unclaimed.isEmpty()) return;
            roots.release(holdsChannel);
            table.forget(channel);
        } else if (seemsEmpty && taking == 0) {
            if (loop.now() - nextWatchNs >= 0) watch();
            setAlarm(nextWatchNs);
        }
    }

    private void take() {
        if (waiters.isEmpty()) return;
        taking++;
        dispatcher.submit(new Take(), takeDeadlineNs());
    }

    /** Any take may serve the oldest receive, so none may outlast that one's deadline. */
    private long takeDeadlineNs() {
        long nowNs = loop.now();
        for (Waiter waiter : waiters)
            if (!waiter.overdue) return nowNs + Math.min(0, waiter.untilNs - nowNs) + waiter.timeoutNs;
        return nowNs + waiters.element().timeoutNs;
    }

    private void watch() {
        nextWatchNs = loop.now() + WATCH_NS;
        session.sendUnlessSilent(WatchMessage.ofChannel(channel));
    }

    private void setAlarm(long atNs) {
        if (alarmSet && alarmNs - atNs <= 0) return;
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

    /** Ends the receives whose time is up: with the refusal if there is one, or else with nothing. */
    private void timeOut(@Nullable CallFailure refusal) {
        boolean unproven = false;
        int covered = taking;
        int overdue = overdueTakes;
        for (int left = waiters.size(); left > 0; left--) {
            Waiter waiter = waiters.remove();
            if (isGone(waiter)) continue;
            boolean timeIsUp = loop.now() - waiter.untilNs >= 0;
            // It has waited on a take that was made for a receive with a longer deadline.
            long lateNs = waiter.untilNs + waiter.timeoutNs + GRACE_NS;
            boolean late = timeIsUp && loop.now() - lateNs >= 0;
            if (covered-- > 0 || !timeIsUp) {
                if ((overdue-- > 0 || late) && timeIsUp && !waiter.overdue) {
                    waiter.overdue = true;
                    waiter.caller.overdue("a take from the channel has not been answered; it may bring a message");
                }
            } else if (lastEmptyTake > waiter.afterTake) {
                waiter.caller.done(NOTHING);
                continue;
            } else if (refusal != null || overdueTakes > 0 || late) {
                waiter.caller.failed(refusal != null ? refusal : CallFailure.refused("the channel is out of reach"));
                continue;
            } else {
                unproven = true;
            }
            waiters.add(waiter);
            setAlarm(!timeIsUp ? waiter.untilNs : late ? loop.now() + WATCH_NS : lateNs);
        }
        // "Nothing came" is said only on the word of a take that began after the receive did.
        if (unproven && taking == 0) take();
        advance();
    }

    void failAll(CallFailure failure) {
        for (int position = 0; !waiters.isEmpty(); position++)
            waiters.remove().caller.failed(position < taking ? failure.afterSending() : failure);
    }

    private final class Take extends Request {
        private final long number = ++lastTake;
        private boolean counted = true;

        Take() {
            super(9);
            op(Op.TAKE);
            ref(ChannelReceiver.this.channel, Use.TARGET);
        }

        @Override
        protected void onReply(Reader in) {
            boolean empty = in.i64() == Refs.NULL;
            if (!empty && !in.bool()) throw new MalformedException("a message has no body");
            int at = in.position();
            byte[] image = empty ? NOTHING : Arrays.copyOfRange(in.array(), at, at + ObjectLayout.skip(in));
            end();
            if (empty) {
                lastEmptyTake = Math.max(lastEmptyTake, number);
                // Halving for each empty take of a wide round would leave two, and it takes many round trips to regrow.
                width = width > NARROW ? width - 1 : Math.max(2, width / 2);
                seemsEmpty = true;
                nextWatchNs = loop.now();
                if (taking == 0) timeOut(null);
                return;
            }
            width = Math.min(MAX_WIDTH, width + 1);
            lastMessageNs = loop.now();
            if (!lively) table.becameLively(ChannelReceiver.this);
            lively = true;
            seemsEmpty = false;
            if (!deliver(image)) {
                RootSet rootSet = new RootSet();
                roots.holdEdges(rootSet, image, 0);
                unclaimed.add(new Unclaimed(rootSet, image));
            }
            advance();
        }

        @Override
        protected void onOverdue(String why) {
            overdueTakes++;
            timeOut(null);
        }

        @Override
        protected void onFailure(CallFailure failure) {
            end();
            if (failure.kind() == CallFailure.Kind.REFUSED) {
                // Those with time left try again at the next WAKE.
                seemsEmpty = true;
                timeOut(failure);
                return;
            }
            while (waiters.size() > taking) waiters.removeLast().caller.failed(failure);
            advance();
        }

        private void end() {
            if (!counted) return;
            counted = false;
            taking--;
            if (isOverdue()) overdueTakes--;
        }
    }
}
