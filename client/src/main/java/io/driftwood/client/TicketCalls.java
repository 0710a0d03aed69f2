package io.driftwood.client;

import io.driftwood.client.internal.routing.Where;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.time.Duration;

/** A ticket's bytes are {@code cluster:i64 shard:u16 number:i64}: they name a pin at the object's home (T2). */
final class TicketCalls {
    private static final int BYTES = 18;

    private TicketCalls() {}

    static CallFuture<byte[]> issue(HandleOwner owner, long timeoutNs, Ref object, Duration life) {
        long lifeMs = Math.max(1, Options.nanos(Options.positive(life, "life of a ticket")) / 1_000_000);
        int shard = object.homeShard();
        Issue call = new Issue(owner, timeoutNs);
        call.where(new Where(Where.Kind.HOME, object.id()));
        call.begin(Op.ISSUE_TICKET).value(object);
        call.numberAt = call.ops.reserve(8);
        call.ops.i64(lifeMs);
        return call.send(call.expect((self, in) -> new Writer(BYTES)
                .i64(owner.engine.cluster())
                .u16(shard)
                .i64(Bytes.i64(call.ops.array(), call.numberAt))
                .toArray()));
    }

    static CallFuture<Ref> redeem(ClientCall call, byte[] ticket) {
        Reader in = Reader.of(ticket);
        // A ticket outlives a restore if it is in the backup. If it was issued later, no pin has its random number.
        if (ticket.length != BYTES || ClusterMap.origin(in.i64()) != ClusterMap.origin(call.owner.engine.cluster()))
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
