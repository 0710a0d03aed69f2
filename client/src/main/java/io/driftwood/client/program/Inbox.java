package io.driftwood.client.program;

import static io.driftwood.client.program.Program.MS;

import io.driftwood.platform.Link;
import io.driftwood.wire.Image;
import io.driftwood.wire.Limit;
import io.driftwood.wire.MalformedException;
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
final class Inbox {
    private static final byte[] NOTHING = {};
    private static final long WATCH_NS = 250 * MS;
    /** Lets a take that shares a receive's deadline be refused first. */
    private static final long GRACE_NS = 50 * MS;

    private static final long LIVELY_NS = 10 * MS;
    private static final int MAX_WIDTH = 1024;
    private static final int NARROW = 16;
    private static final int MAX_RECEIVERS = Limit.WAITING_RECEIVES.max();

    private final Program program;
    private final long channel;
    private final Hand holdsChannel = new Hand();
    private final ArrayDeque<Receiver> receivers = new ArrayDeque<>();
    private final ArrayDeque<Unclaimed> unclaimed = new ArrayDeque<>();

    /** Takes in flight, which serve that many receivers at the head of the queue. */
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

    private record Unclaimed(Hand hand, byte[] image) {}

    private static final class Receiver {
        final Hand hand;
        final Caller<byte[]> caller;
        final long untilNs;
        final long timeoutNs;

        /** Takes up to this one began before it did, so they cannot show that it has nothing to receive. */
        final long afterTake;

        boolean overdue;

        Receiver(Hand hand, Caller<byte[]> caller, long untilNs, long timeoutNs, long afterTake) {
            this.hand = hand;
            this.caller = caller;
            this.untilNs = untilNs;
            this.timeoutNs = timeoutNs;
            this.afterTake = afterTake;
        }
    }

    Inbox(Program program, long channel) {
        this.program = program;
        this.channel = channel;
        program.hold(holdsChannel, channel);
    }

    void receive(Hand hand, long untilNs, long timeoutNs, Caller<byte[]> caller) {
        if (receivers.size() >= MAX_RECEIVERS) {
            caller.failed(Failure.refused(Limit.WAITING_RECEIVES.reached()));
            return;
        }
        Receiver receiver = new Receiver(hand, caller, untilNs, timeoutNs, lastTake);
        receivers.add(receiver);
        while (!unclaimed.isEmpty() && deliver(unclaimed.element().image)) program.release(unclaimed.remove().hand);
        setAlarm(receiver.untilNs);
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
        lively = program.now() - lastMessageNs < LIVELY_NS;
        if (!lively || !program.lanes.get(Refs.shard(channel)).hasQueuedWrites()) return lively;
        for (int left = Math.min(width / 2, receivers.size() - taking); left > 0; left--) take();
        return true;
    }

    private boolean deliver(byte[] image) {
        while (!receivers.isEmpty()) {
            Receiver receiver = receivers.remove();
            if (isGone(receiver)) continue;
            program.holdEdges(receiver.hand, image, 0);
            if (receiver.caller.done(image)) return true;
        }
        return false;
    }

    private boolean isGone(Receiver receiver) {
        if (receiver.hand.isReleased())
            receiver.caller.failed(new Failure(Failure.Kind.CLOSED, "the scope closed while it waited for a message"));
        return receiver.caller.hasGivenUp();
    }

    private void advance() {
        if (program.ended() != null) return;
        for (int left = Math.min(width, receivers.size()) - taking; left > 0 && !seemsEmpty; left--) take();
        if (receivers.isEmpty()) {
            if (taking > 0 || !unclaimed.isEmpty()) return;
            program.release(holdsChannel);
            program.channels.forget(channel);
        } else if (seemsEmpty && taking == 0) {
            if (program.now() - nextWatchNs >= 0) watch();
            setAlarm(nextWatchNs);
        }
    }

    private void take() {
        if (receivers.isEmpty()) return;
        taking++;
        program.submit(new Take(), takeDeadlineNs());
    }

    /** Any take may serve the oldest receive, so none may outlast that one's deadline. */
    private long takeDeadlineNs() {
        long nowNs = program.now();
        for (Receiver receiver : receivers)
            if (!receiver.overdue) return nowNs + Math.min(0, receiver.untilNs - nowNs) + receiver.timeoutNs;
        return nowNs + receivers.element().timeoutNs;
    }

    private void watch() {
        nextWatchNs = program.now() + WATCH_NS;
        Lane lane = program.lanes.get(Refs.shard(channel));
        Link leader = lane.leaderUnlessSilent();
        if (leader != null) leader.send(program.frame(lane.shard, new WatchMessage(channel)));
    }

    private void setAlarm(long atNs) {
        if (alarmSet && alarmNs - atNs <= 0) return;
        long soonNs = Math.min(WATCH_NS, atNs - program.now());
        long mine = program.now() + soonNs;
        if (alarmSet && alarmNs - mine <= 0) return;
        alarmSet = true;
        alarmNs = mine;
        program.after(Math.max(0, soonNs), () -> {
            if (!alarmSet || alarmNs != mine || holdsChannel.isReleased()) return;
            alarmSet = false;
            // A WATCH has no answer, so a leader that has died since would go unnoticed.
            if (seemsEmpty && program.now() - nextWatchNs >= 0)
                program.lanes.get(Refs.shard(channel)).contact.check();
            timeOut(null);
        });
    }

    /** Ends the receives whose time is up: with the refusal if there is one, or else with nothing. */
    private void timeOut(@Nullable Failure refusal) {
        boolean unproven = false;
        int covered = taking;
        int overdue = overdueTakes;
        for (int left = receivers.size(); left > 0; left--) {
            Receiver receiver = receivers.remove();
            if (isGone(receiver)) continue;
            boolean timeIsUp = program.now() - receiver.untilNs >= 0;
            // It has waited on a take that was made for a receive with a longer deadline.
            long lateNs = receiver.untilNs + receiver.timeoutNs + GRACE_NS;
            boolean late = timeIsUp && program.now() - lateNs >= 0;
            if (covered-- > 0 || !timeIsUp) {
                if ((overdue-- > 0 || late) && timeIsUp && !receiver.overdue) {
                    receiver.overdue = true;
                    receiver.caller.overdue("a take from the channel has not been answered; it may bring a message");
                }
            } else if (lastEmptyTake > receiver.afterTake) {
                receiver.caller.done(NOTHING);
                continue;
            } else if (refusal != null || overdueTakes > 0 || late) {
                receiver.caller.failed(refusal != null ? refusal : Failure.refused("the channel is out of reach"));
                continue;
            } else {
                unproven = true;
            }
            receivers.add(receiver);
            setAlarm(!timeIsUp ? receiver.untilNs : late ? program.now() + WATCH_NS : lateNs);
        }
        // "Nothing came" is said only on the word of a take that began after the receive did.
        if (unproven && taking == 0) take();
        advance();
    }

    void failAll(Failure failure) {
        for (int position = 0; !receivers.isEmpty(); position++)
            receivers.remove().caller.failed(position < taking ? failure.afterSending() : failure);
    }

    private final class Take extends Request {
        private final long number = ++lastTake;
        private boolean counted = true;

        Take() {
            super(9);
            op(Op.TAKE);
            ref(Inbox.this.channel, Use.TARGET);
        }

        @Override
        protected void onReply(Reader in) {
            boolean empty = in.i64() == Refs.NULL;
            if (!empty && !in.bool()) throw new MalformedException("a message has no body");
            int at = in.position();
            byte[] image = empty ? NOTHING : Arrays.copyOfRange(in.array(), at, at + Image.skip(in));
            end();
            if (empty) {
                lastEmptyTake = Math.max(lastEmptyTake, number);
                // Halving for each empty take of a wide round would leave two, and it takes many round trips to regrow.
                width = width > NARROW ? width - 1 : Math.max(2, width / 2);
                seemsEmpty = true;
                nextWatchNs = program.now();
                if (taking == 0) timeOut(null);
                return;
            }
            width = Math.min(MAX_WIDTH, width + 1);
            lastMessageNs = program.now();
            if (!lively) program.channels.becameLively(Inbox.this);
            lively = true;
            seemsEmpty = false;
            if (!deliver(image)) {
                Hand hand = new Hand();
                program.holdEdges(hand, image, 0);
                unclaimed.add(new Unclaimed(hand, image));
            }
            advance();
        }

        @Override
        protected void onOverdue(String why) {
            overdueTakes++;
            timeOut(null);
        }

        @Override
        protected void onFailure(Failure failure) {
            end();
            if (failure.kind() == Failure.Kind.REFUSED) {
                // Those with time left try again at the next WAKE.
                seemsEmpty = true;
                timeOut(failure);
                return;
            }
            while (receivers.size() > taking) receivers.removeLast().caller.failed(failure);
            advance();
        }

        private void end() {
            if (!counted) return;
            counted = false;
            taking--;
            if (overdue) overdueTakes--;
        }
    }
}
