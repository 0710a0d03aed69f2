package io.driftwood.client.internal.channels;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.roots.ProgramRoots;
import io.driftwood.client.internal.roots.RootSet;
import io.driftwood.client.internal.rpc.Dispatcher;
import io.driftwood.client.internal.rpc.Request;
import io.driftwood.client.internal.rpc.SentWrite;
import io.driftwood.client.internal.rpc.ShardSession;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.message.WatchMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The program's receives from one channel (T2). It takes while there are messages, and otherwise asks to be woken.
 *
 * <p>A take that has left cannot be called back, so a receive never times out while one is in flight for it, and none is
 * made for a receive that has ended. A message that finds nobody left is kept for the next receive, but only for a
 * moment, since it would die with the program. Then it goes back to the head of the channel. So it does at once if the program closes,
 * or lets go of the handle that it last received by. What an expired program left is settled before any take is made.
 */
final class ChannelReceiver {
    private static final long PUT_BACK_NS = 5000 * MS;
    private static final long WATCH_NS = 250 * MS;
    /** Lets a take that shares a receive's deadline be refused first. */
    private static final long GRACE_NS = 50 * MS;

    /** A next receive that comes so soon saves two writes. */
    private static final long KEEP_HERE_NS = 10 * MS;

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
    private final KeptMessages kept;
    private final Inheritance inherited;
    private final Predicate<TakenMessage> deliver = this::deliver;
    private List<Waiter> waiters = new ArrayList<>();

    /** Those in flight, which serve as many waiters at the head of the queue. */
    private final ArrayDeque<Take> takes = new ArrayDeque<>();

    /** What holds the latest receive's handle on the channel. */
    private RootSet lastHolder = holdsChannel;

    private int overdueTakes;

    /** How many takes may be in flight. It grows while they find messages. */
    private int width = 2;

    private long lastTake;
    private long lastEmptyTake;
    private boolean seemsEmpty;
    private boolean lively;
    private long lastMessageNs;
    private long nextWatchNs;
    private long keepHereUntilNs;
    private boolean isKeepingHere;
    private long alarmNs;
    private boolean alarmSet;

    private static final class Waiter {
        final RootSet rootSet;
        final Receive caller;
        final long untilNs;
        final long timeoutNs;

        /** Takes up to this one began before it did, so they cannot show that it has nothing to receive. */
        final long afterTake;

        boolean overdue;
        boolean isCalledOff;

        Waiter(RootSet rootSet, Receive caller, long untilNs, long timeoutNs, long afterTake) {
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
        kept = new KeptMessages(dispatcher, roots, table.stranded, channel, this::woken);
        inherited = new Inheritance(loop, dispatcher, table.admin, roots, table.stranded::program, this::woken);
    }

    /** Before any receive. */
    void inherit(List<StrandedMessage> messages) {
        inherited.begin(messages);
        advance();
    }

    void receive(RootSet holder, RootSet rootSet, long untilNs, long timeoutNs, Receive caller) {
        if (waiters.size() >= MAX_WAITERS) {
            caller.failed(CallFailure.refused(Limit.WAITING_RECEIVES.reached()));
            return;
        }
        // T1: not before the first receive, since a successor has no handle on the channel until then.
        if (lastHolder == holdsChannel) roots.hold(holdsChannel, channel);
        lastHolder = holder;
        waiters.add(new Waiter(rootSet, caller, untilNs, timeoutNs, lastTake));
        setAlarm(untilNs);
        advance();
    }

    /** The receive ends with nothing, unless a take that has left already brings it a message. */
    void callOff(Receive caller) {
        for (Waiter waiter : waiters) if (waiter.caller == caller) waiter.isCalledOff = true;
        setAlarm(loop.now());
    }

    /** The table has begun to close. */
    void close() {
        recallTakes(0);
        advance();
    }

    /** Ends the receives that are still reading their messages, which might never finish. Those can then go back. */
    void stopReading(CallFailure why) {
        if (!kept.hasLent()) return;
        // Or each of these in turn would be given a message to read.
        waiters.removeIf(this::isGone);
        while (waiters.size() > takes.size())
            waiters.remove(waiters.size() - 1).caller.failed(why);
        kept.failBorrowers(why);
        advance();
    }

    /** Whether it has no message, and none can come. */
    boolean isSettled() {
        return takes.isEmpty() && kept.count() == 0 && inherited.isEmpty();
    }

    /** Whether it has a message, or may get one, that no receive would be told of if the program ended now. */
    boolean hasUnwanted() {
        long waiting =
                waiters.stream().filter(waiter -> !waiter.caller.hasGivenUp()).count();
        return kept.count() > 0 || !inherited.isEmpty() || takes.size() > waiting;
    }

    /** See {@link ChannelTable#messagesInHand}. */
    Stream<StrandedMessage> messagesInHand() {
        return Stream.concat(kept.inHand(), inherited.all().stream().filter(StrandedMessage::isInHand));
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
        for (int left = width / 2; left > 0 && mayTake(); left--) take();
        return true;
    }

    private boolean deliver(TakenMessage message) {
        // Even while the program closes: to put the message back could let another consumer take a later one first.
        while (!waiters.isEmpty()) {
            Waiter waiter = waiters.remove(0);
            if (isGone(waiter)) continue;
            roots.holdEdges(waiter.rootSet, message.image(), 0);
            if (waiter.caller.done(message)) return true;
        }
        return false;
    }

    private boolean isGone(Waiter waiter) {
        if (waiter.rootSet.isReleased())
            waiter.caller.failed(
                    new CallFailure(CallFailure.Kind.CLOSED, "the scope closed while it waited for a message"));
        return waiter.caller.hasGivenUp();
    }

    /** For a waiter that no take is serving. */
    private boolean isOver(Waiter waiter) {
        if (waiter.isCalledOff) waiter.caller.done(null);
        return isGone(waiter);
    }

    private void advance() {
        if (loop.ended() != null || holdsChannel.isReleased()) return;
        if (!inherited.isEmpty() && !inherited.isInquiring()) settleInheritance();
        inherited.letGoIfEmpty();
        kept.offer(deliver);
        while (!waiters.isEmpty() && isGone(waiters.get(0))) waiters.remove(0);
        for (int left = width - takes.size(); left > 0 && !seemsEmpty && mayTake(); left--) take();
        if (kept.hasUnclaimed() && !isKeepingHere) keepHereUntilNs = loop.now() + KEEP_HERE_NS;
        isKeepingHere = kept.hasUnclaimed();
        if (kept.count() > 0) lookAfterKept();
        if (table.isClosing()) {
            table.checkSettled();
        } else if (waiters.isEmpty()) {
            if (!isSettled()) return;
            roots.release(holdsChannel);
            table.forget(channel);
        } else if (seemsEmpty && takes.isEmpty()) {
            if (loop.now() - nextWatchNs >= 0) watch();
            setAlarm(nextWatchNs);
        }
    }

    /** If any message can't be given out, the next receive is to fail with them all, so that no later one comes first. */
    private void settleInheritance() {
        List<StrandedMessage> all = inherited.all();
        if (!all.stream().allMatch(StrandedMessage::outlivesProgram)) {
            while (!inherited.isEmpty() && !waiters.isEmpty()) {
                Waiter waiter = waiters.remove(0);
                if (!isGone(waiter) && waiter.caller.endWith(all)) inherited.clear();
            }
            if (inherited.isEmpty() || !table.isClosing()) return;
        }
        inherited.clear();
        int handedOver = table.isCloseHeard() ? countThroughLastUnreturnable(all) : 0;
        for (StrandedMessage message : all) {
            boolean goesBack = handedOver-- <= 0 && message.outlivesProgram();
            if (goesBack && message.image() != null) kept.add(message.image(), nobody -> false);
            else table.stranded.add(message.heldBy(StrandedMessage.NOBODY));
        }
    }

    /** If one from before that went back, it would arrive after it. */
    private static int countThroughLastUnreturnable(List<StrandedMessage> all) {
        for (int count = all.size(); count > 0; count--) {
            StrandedMessage message = all.get(count - 1);
            if (message.image() != null && !message.outlivesProgram()) return count;
        }
        return 0;
    }

    private void lookAfterKept() {
        boolean hasLetGo = table.isClosing() || lastHolder.isReleased();
        boolean isEarly = isKeepingHere && loop.now() - keepHereUntilNs < 0;
        // A take in flight may bring a later message, which must go back first.
        if (takes.isEmpty() && (hasLetGo || !isEarly)) kept.putBack(loop.now() + PUT_BACK_NS);
        setAlarm(isEarly ? keepHereUntilNs : loop.now() + WATCH_NS);
    }

    /** Whether some receive that still waits has no take in flight for it. */
    private boolean mayTake() {
        if (table.isClosing() || kept.isPuttingBack() || !inherited.isEmpty()) return false;
        while (waiters.size() > takes.size() && isOver(waiters.get(takes.size()))) waiters.remove(takes.size());
        return waiters.size() > takes.size();
    }

    private void take() {
        Take take = new Take();
        takes.add(take);
        dispatcher.submit(take, takeDeadlineNs());
    }

    /** Takes back those that have yet to leave, until so many are left. */
    private void recallTakes(int wanted) {
        while (takes.size() > wanted && dispatcher.recall(takes.getLast(), session)) takes.removeLast();
    }

    /** Any take may serve the oldest receive, so none may outlast that one's deadline. */
    private long takeDeadlineNs() {
        long nowNs = loop.now();
        for (Waiter waiter : waiters)
            if (!waiter.overdue) return nowNs + Math.min(0, waiter.untilNs - nowNs) + waiter.timeoutNs;
        return nowNs + waiters.get(0).timeoutNs;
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
        waiters.removeIf(this::isGone);
        recallTakes((int) waiters.stream().filter(waiter -> !waiter.isCalledOff).count());
        boolean unproven = false;
        int covered = takes.size();
        int overdue = overdueTakes;
        List<Waiter> all = waiters;
        waiters = new ArrayList<>();
        for (Waiter waiter : all) {
            if (covered <= 0 && isOver(waiter)) continue;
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
                waiter.caller.done(null);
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
        if (unproven && takes.isEmpty() && mayTake()) take();
        advance();
    }

    /** The program has ended. Strands all that has left the channel, or may have, in the order of taking. */
    void end(CallFailure failure) {
        int inDoubt = takes.size() + kept.count();
        inherited.all().forEach(table.stranded::add);
        kept.end(failure);
        waiters.removeIf(this::isGone);
        int reported = 0;
        for (Waiter waiter : waiters) {
            if (inDoubt-- <= 0) waiter.caller.failed(failure);
            else if (waiter.caller.endWith(failure.afterSending())) reported++;
        }
        waiters.clear();
        for (Take take : takes)
            if (take.hasLeft())
                table.stranded.add(
                        StrandedMessage.ofTake(channel, table.stranded.nameOf(channel, take), reported-- > 0));
    }

    private final class Take extends Request {
        private final long number = ++lastTake;

        Take() {
            super(9);
            op(Op.TAKE);
            ref(ChannelReceiver.this.channel, Use.TARGET);
        }

        @Override
        protected void onReply(Reader in) {
            byte[] image = TakenMessage.readImage(in);
            end();
            if (image == null) {
                lastEmptyTake = Math.max(lastEmptyTake, number);
                // Halving for each empty take of a wide round would leave two, and it takes many round trips to regrow.
                width = width > NARROW ? width - 1 : Math.max(2, width / 2);
                seemsEmpty = true;
                nextWatchNs = loop.now();
                if (takes.isEmpty()) timeOut(null);
                return;
            }
            width = Math.min(MAX_WIDTH, width + 1);
            lastMessageNs = loop.now();
            if (!lively) table.becameLively(ChannelReceiver.this);
            lively = true;
            seemsEmpty = false;
            kept.add(image, deliver);
            advance();
        }

        @Override
        protected void onOverdue(String why) {
            overdueTakes++;
            timeOut(null);
        }

        @Override
        protected void onFailure(CallFailure failure) {
            if (loop.ended() != null) return;
            end();
            if (failure.kind() == CallFailure.Kind.REFUSED) {
                // Those with time left try again at the next WAKE.
                seemsEmpty = true;
                timeOut(failure);
                return;
            }
            boolean isReported = false;
            while (waiters.size() > takes.size())
                isReported |= waiters.remove(waiters.size() - 1).caller.endWith(failure);
            if (failure.mayHaveRun() && !isReported)
                table.stranded.add(StrandedMessage.ofTake(channel, SentWrite.FORGOTTEN, false));
            advance();
        }

        private void end() {
            if (takes.remove(this) && isOverdue()) overdueTakes--;
        }
    }
}
