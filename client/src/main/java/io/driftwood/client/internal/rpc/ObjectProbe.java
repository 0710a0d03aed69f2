package io.driftwood.client.internal.rpc;

import io.driftwood.client.internal.routing.Where;
import io.driftwood.wire.Op;
import io.driftwood.wire.Presence;
import io.driftwood.wire.Reader;

/** Asks what is at one of an object's locations, while holding the object. */
abstract class ObjectProbe extends Request {
    final long home;
    long at;

    ObjectProbe(long home, long at) {
        super(9);
        this.home = home;
        op(Op.LOCATE);
        // It holds the home, though it asks about the location.
        ref(home, Use.MENTION);
        lookAt(at);
    }

    @Override
    final long soughtAt(long location) {
        return home;
    }

    final void lookAt(long location) {
        at = location;
        where(new Where(Where.Kind.HOME, at));
        aim(0, at);
    }

    /** @param rest the results of any operations that were added to it */
    abstract void found(Presence presence, long next, Reader rest);

    @Override
    protected final void onReply(Reader in) {
        found(Presence.read(in), in.i64(), in);
    }
}
