package io.driftwood.client;

import io.driftwood.client.internal.routing.Where;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TicketLayout;
import java.time.Duration;

/** A program's ticket names a pin at the object's home (T2). */
final class TicketCalls {
    private TicketCalls() {}

    static CallFuture<byte[]> issue(HandleOwner owner, long timeoutNs, Ref object, Duration life) {
        long lifeMs = Math.max(1, Options.nanos(Options.positive(life, "life of a ticket")) / 1_000_000);
        int shard = object.homeShard();
        Issue call = new Issue(owner, timeoutNs);
        call.where(new Where(Where.Kind.HOME, object.id()));
        call.begin(Op.ISSUE_TICKET).value(object);
        call.numberAt = call.ops.reserve(8);
        call.ops.i64(lifeMs);
        return call.send(call.expect((self, in) ->
                TicketLayout.of(owner.engine.cluster(), shard, Bytes.i64(call.ops.array(), call.numberAt))));
    }

    static CallFuture<Ref> redeem(ClientCall call, byte[] ticket) {
        Reader in = Reader.of(ticket);
        // A ticket outlives a restore if it is in the backup. If it was issued later, no pin has its random number.
        if (ticket.length != TicketLayout.BYTES
                || ClusterMap.origin(in.i64()) != ClusterMap.origin(call.owner.engine.cluster()))
            throw new BadArgumentException("these bytes are not a ticket of this cluster");
        // The shard exists, even if this program's map is too old to show it.
        call.where(new Where(Where.Kind.HOME, Refs.of(in.u16(), 0, 0)));
        call.begin(Op.REDEEM_TICKET).ops.i64(in.i64());
        return call.send(call.expect(ClientCall::readRef));
    }

    /** A {@link Request} whose number is drawn on the loop, which owns the randomness. */
    private static final class Issue extends ClientCall {
        int numberAt;

        Issue(HandleOwner owner, long timeoutNs) {
            super(owner, timeoutNs, 32);
        }

        @Override
        public void run() {
            Bytes.putI64(ops.array(), numberAt, owner.engine.loop.random().nextLong() | 1);
            super.run();
        }
    }
}
