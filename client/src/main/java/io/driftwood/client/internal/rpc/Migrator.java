package io.driftwood.client.internal.rpc;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.routing.ForwardingCache;
import io.driftwood.client.internal.routing.ShardSelector;
import io.driftwood.client.internal.routing.Where;
import io.driftwood.wire.MoveOutcome;
import io.driftwood.wire.Op;
import io.driftwood.wire.Presence;
import io.driftwood.wire.Reader;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Starts a move, which its source then drives by itself (T4), and asks the source how it has ended. */
public final class Migrator {
    private static final long MAX_POLL_NS = 50 * MS;

    /** Looks at a move overlap, or on a slow network its end would be noticed up to a round trip late. */
    private static final int LOOKS_AT_ONCE = 3;

    /** So the end of a move is noticed late by at most this part of the time that it took (journal/full-mix.md). */
    private static final int GAPS_IN_A_WAIT = 4;

    private static final long FOR_EVER_NS = Long.MAX_VALUE / 4;
    private static final CallFailure OVER = CallFailure.refused("the move is over");

    private final ProgramLoop loop;
    private final Dispatcher dispatcher;
    private final ShardSelector selector;
    private final ForwardingCache forwarding;

    public Migrator(ProgramLoop loop, Dispatcher dispatcher, ShardSelector selector, ForwardingCache forwarding) {
        this.loop = loop;
        this.dispatcher = dispatcher;
        this.selector = selector;
        this.forwarding = forwarding;
    }

    public void migrate(long home, Where where, long deadlineNs, Caller<Void> caller) {
        Move move = new Move(home, caller);
        // The hint of a neighbour may be missing or stale, and unlike other requests a move would not find that out.
        if (where.kind() == Where.Kind.NEAR) {
            dispatcher.submitOnceLocated(move, where.value(), deadlineNs, () -> dispatchTo(move, where));
            return;
        }
        int shard = selector.choose(where);
        if (shard == ShardSelector.NONE) {
            dispatcher.submitOncePlaced(move, where, deadlineNs, () -> dispatchTo(move, where));
            return;
        }
        move.goTo(shard);
        dispatcher.submit(move, deadlineNs);
    }

    private void dispatchTo(Move move, Where where) {
        move.goTo(selector.choose(where));
        if (move.destination == ShardSelector.NONE) dispatcher.fail(move, selector.explain(where, loop.now()));
        else dispatcher.dispatch(move);
    }

    private final class Move extends Request {

        private final long home;
        private final Caller<Void> caller;
        private int destination;

        /** What its source calls it. */
        private long number;

        private final Set<ObjectProbe> looks = new LinkedHashSet<>();
        private long lookedNs;
        private long gapNs = MS;

        Move(long home, Caller<Void> caller) {
            super(19);

            this.home = home;
            this.caller = caller;
            op(Op.MIGRATE);
            ref(home, Use.TARGET);
            ref(home, Use.VALUE);
        }

        void goTo(int shard) {
            destination = shard;
            ops.u16(shard);
        }

        @Override
        protected void onReply(Reader in) {
            long source = aim(0);
            number = in.i64();
            if (number == 0) {
                caller.done(null);
                return;
            }
            loop.after(Math.max(0, deadlineNs - loop.now()), () -> {
                if (!caller.hasGivenUp()) caller.overdue("the move to shard " + destination + " is not over yet");
            });
            lookedNs = loop.now();
            do watch(source);
            while (!looks.isEmpty() && looks.size() < LOOKS_AT_ONCE);
        }

        private void end(MoveOutcome outcome) {
            switch (outcome) {
                case MADE -> caller.done(null);
                case NO_ROOM -> caller.failed(dispatcher.heapFull(destination, " had no room"));
                case CALLED_OFF ->
                    caller.failed(CallFailure.refused("the move is off: shard " + destination + " did not answer"));
                case FORGOTTEN ->
                    caller.failed(new CallFailure(
                            CallFailure.Kind.BROKEN,
                            "the move to shard " + destination + " ended too long ago for its source to say how",
                            true));
                case UNDER_WAY -> throw new AssertionError();
            }
        }

        private void watch(long source) {
            // From one look to the next, so that a slow answer is not followed by a pause as well.
            long delayNs = Math.max(0, lookedNs + gapNs - loop.now());
            lookedNs = loop.now() + delayNs;
            long longestNs = Dispatcher.pauseNs(loop.now() - startNs, MAX_POLL_NS);
            gapNs = io.driftwood.client.Probe.variant() != 2 ? Math.min(2 * gapNs, longestNs) : Math.min(longestNs, Math.max(MS, (lookedNs - startNs) / GAPS_IN_A_WAIT));
            ObjectProbe probe = new ObjectProbe(home, source) {
                @Override
                void found(Presence presence, long next, Reader rest) {
                    MoveOutcome outcome = MoveOutcome.read(rest);
                    if (!looks.remove(this)) return;
                    if (outcome == MoveOutcome.UNDER_WAY) {
                        watch(source);
                        return;
                    }
                    stopWatching();
                    if (presence == Presence.FORWARDED) forwarding.put(home, next);
                    end(outcome);
                }

                @Override
                protected void onFailure(CallFailure failure) {
                    if (!looks.remove(this)) return;
                    // The move has begun, so nothing that befalls this read is a refusal of it.
                    if (failure.kind() == CallFailure.Kind.REFUSED) {
                        gapNs = MAX_POLL_NS;
                        watch(source);
                    } else {
                        stopWatching();
                        caller.failed(failure.afterSending());
                    }
                }
            };
            probe.op(Op.GET_MOVE);
            probe.ops.i64(number);
            looks.add(probe);
            dispatcher.submit(probe, loop.now() + FOR_EVER_NS, delayNs);
        }

        /** T1: a look that waited for a shard which had fallen silent would hold the object after the call has ended. */
        private void stopWatching() {
            List<ObjectProbe> rest = List.copyOf(looks);
            looks.clear();
            for (ObjectProbe look : rest) {
                look.withdrawn = true;
                dispatcher.fail(look, OVER);
            }
        }

        @Override
        protected void onFailure(CallFailure failure) {
            caller.failed(failure);
        }

        @Override
        protected void onOverdue(String why) {
            caller.overdue(why);
        }
    }
}
