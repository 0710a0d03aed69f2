package io.driftwood.client.program;

import static io.driftwood.client.program.Program.MS;

import io.driftwood.wire.Op;
import io.driftwood.wire.Presence;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;

/** Starts a move, which its source then drives by itself (T4), and watches the source until it is over. */
final class Migration extends Request {
    private static final long MOST_POLL_NS = 50 * MS;
    private static final long BRISK_POLL_NS = 12 * MS;
    private static final long FOR_EVER_NS = Long.MAX_VALUE / 4;

    private final Program program;
    private final long home;
    private final int destination;
    private final Caller<Void> caller;

    private Migration(Program program, long home, int destination, Caller<Void> caller) {
        super(19);
        this.program = program;
        this.home = home;
        this.destination = destination;
        this.caller = caller;
        op(Op.MIGRATE);
        ref(home, Use.TARGET);
        ref(home, Use.VALUE);
        ops.u16(destination);
    }

    static void start(Program program, long home, Where where, long deadlineNs, Caller<Void> caller) {
        int destination = program.placement.choose(where);
        if (destination != Placement.NONE) {
            program.submit(new Migration(program, home, destination, caller), deadlineNs);
        } else {
            program.atlas.refresh();
            caller.failed(program.placement.explain(where));
        }
    }

    @Override
    protected void onReply(Reader in) {
        long source = aim(0);
        if (Refs.shard(source) == destination) {
            caller.done(null);
            return;
        }
        program.after(Math.max(0, deadlineNs - program.now()), () -> {
            if (!caller.hasGivenUp()) caller.overdue("the move to shard " + destination + " is not over yet");
        });
        watch(source, MS);
    }

    /** The longest pause between looks at a move. One that has waited for a failover is over in a moment. */
    static long pauseNs(long waitedNs, long mostNs) {
        return Math.max(BRISK_POLL_NS, Math.min(mostNs, waitedNs / 32));
    }

    private void watch(long source, long delayNs) {
        Probe probe = new Probe(home, source) {
            @Override
            void found(Presence presence, long next) {
                switch (presence) {
                    case MOVING -> watch(source, Math.min(2 * delayNs, pauseNs(program.now() - startNs, MOST_POLL_NS)));
                    case HERE ->
                        caller.failed(new Failure(Failure.Kind.HEAP_FULL, "shard " + destination + " had no room"));
                    case FORWARDED, GONE -> {
                        if (presence == Presence.FORWARDED) program.hints.put(home, next);
                        caller.done(null);
                    }
                }
            }

            @Override
            protected void onFailure(Failure failure) {
                // The move has begun, so nothing that befalls this read is a refusal of it.
                if (failure.kind() == Failure.Kind.REFUSED) watch(source, MOST_POLL_NS);
                else caller.failed(failure.afterSending());
            }
        };
        program.dispatcher.submit(probe, program.now() + FOR_EVER_NS, delayNs);
    }

    @Override
    protected void onFailure(Failure failure) {
        caller.failed(failure);
    }

    @Override
    protected void onOverdue(String why) {
        caller.overdue(why);
    }
}
