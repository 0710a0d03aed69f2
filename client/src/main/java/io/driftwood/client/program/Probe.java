package io.driftwood.client.program;

import io.driftwood.wire.Op;
import io.driftwood.wire.Presence;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;

/** Asks what is at one of an object's locations, while holding the object. */
abstract class Probe extends Request {
    final long home;
    final long at;

    Probe(long home, long at) {
        super(9);
        this.home = home;
        this.at = at;
        where(new Where(Where.Kind.HOME, at));
        op(Op.PROBE);
        // It holds the home, though it asks about the location.
        ref(home, Use.MENTION);
        aim(0, at);
    }

    abstract void found(Presence presence, long next);

    @Override
    protected final void onReply(Reader in) {
        found(Presence.read(in), in.i64());
    }

    /** Follows forwarders to where the object is, and leaves a hint. */
    static void locate(Program program, long home, long deadlineNs, Caller<Long> caller) {
        Probe probe = new Probe(home, program.hints.locationOf(home)) {
            @Override
            void found(Presence presence, long next) {
                if (presence == Presence.HERE || presence == Presence.MOVING) {
                    caller.done(at);
                } else if (presence == Presence.GONE && at == home) {
                    caller.failed(new Failure(Failure.Kind.FREED, Refs.format(home) + " names no object"));
                } else {
                    if (presence == Presence.GONE) program.hints.forget(home);
                    else program.hints.put(home, next);
                    if (program.now() - deadlineNs < 0) locate(program, home, deadlineNs, caller);
                    else caller.failed(Failure.refused("the object keeps moving"));
                }
            }

            @Override
            protected void onFailure(Failure failure) {
                caller.failed(failure);
            }
        };
        program.submit(probe, deadlineNs);
    }
}
