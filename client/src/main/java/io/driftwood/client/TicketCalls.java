package io.driftwood.client;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.routing.Where;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TicketLayout;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A program's ticket names a pin at the object's home (T2). */
final class TicketCalls {
    private TicketCalls() {}

    static CallFuture<byte[]> issue(HandleOwner owner, long timeoutNs, Ref object, Duration life) {
        long lifeMs = Math.max(1, Options.nanos(Options.positive(life, "life of a ticket")) / 1_000_000);
        return issue(new Issue(owner, timeoutNs, Issue.ANY), object, lifeMs);
    }

    private static CallFuture<byte[]> issue(Issue call, Ref object, long lifeMs) {
        int shard = object.homeShard();
        call.where(new Where(Where.Kind.HOME, object.id()));
        call.begin(Op.ISSUE_TICKET).value(object);
        call.numberAt = call.ops.reserve(8);
        call.ops.i64(lifeMs);
        return call.send(call.expect((self, in) ->
                TicketLayout.of(call.owner.engine.cluster(), shard, Bytes.i64(call.ops.array(), call.numberAt))));
    }

    static CallFuture<Ref> redeem(HandleOwner owner, long timeoutNs, byte[] ticket) {
        Reader in = Reader.of(ticket);
        // A ticket outlives a restore if it is in the backup. If it was issued later, no pin has its random number.
        if (ticket.length != TicketLayout.BYTES
                || ClusterMap.origin(in.i64()) != ClusterMap.origin(owner.engine.cluster()))
            throw new BadArgumentException("these bytes are not a ticket of this cluster");
        // The shard exists, even if this program's map is too old to show it.
        Where home = new Where(Where.Kind.HOME, Refs.of(in.u16(), 0, 0));
        Redeem call = new Redeem(owner, timeoutNs, in.i64());
        call.where(home);
        call.begin(Op.REDEEM_TICKET).ops.i64(call.number);
        return call.send(call.result);
    }

    /** If its caller has cancelled its future, or timed it out, or the client is closing, nobody has the object. So the ticket is issued again. */
    private static final class Redeem extends ClientCall {
        private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(50);

        final long number;
        final Result<Ref> result = expect((self, in) -> read(in));
        private final Engine engine = owner.engine;
        private final CompletableFuture<Void> over = new CompletableFuture<>();
        private final long endNs;

        Redeem(HandleOwner owner, long timeoutNs, long number) {
            super(owner, timeoutNs, 32);
            this.number = number;
            endNs = engine.deadline(timeoutNs);
            endBy(endNs);
        }

        /** It waits for an earlier redeem of its ticket, which may be about to put that back. */
        @Override
        public void run() {
            CompletableFuture<Void> earlier = engine.first.redeems.putIfAbsent(number, over);
            long leftNs = endNs - engine.deadline(0);
            // A close sets its flag before it looks for redeems. So it waits for this one, or this one never leaves.
            if (isClientClosed()) {
                onFailure(Engine.STOPPED);
            } else if (earlier == null) {
                super.run();
            } else if (leftNs <= 0) {
                onFailure(CallFailure.refused("an earlier redeem of the ticket has yet to be answered"));
            } else {
                var unused = CompletableFuture.anyOf(earlier, engine.afterUnrefused(leftNs))
                        .whenComplete((either, stopped) -> engine.start(this, result.promise()));
            }
        }

        private boolean isClientClosed() {
            return engine.first.isClientClosed.getAsBoolean();
        }

        private Ref read(Reader in) {
            if (isClientClosed()) result.promise().fail(new ClosedException(Engine.STOPPED.message(), true));
            Ref object = resultOn(in.i64());
            Ref meanwhile = new Ref(HandleOwner.scoped(engine), object.id);
            engine.program.hold(meanwhile.owner.rootSet, object.id);
            result.promise().ofOutcome().whenDone((given, failure) -> {
                if (given == object) letGo(meanwhile);
                else putBack(meanwhile);
            });
            return object;
        }

        /** Nothing says how much of its life was left, and it must last no less. */
        private void putBack(Ref object) {
            long lifeMs = Limit.TICKET_LIFE_MS.max();
            issue(new Issue(object.owner, TimeUnit.MILLISECONDS.toNanos(lifeMs), number), object, lifeMs)
                    .whenDone((ticket, failure) -> {
                        if (failure instanceof RefusedException)
                            engine.afterUnrefused(RETRY_NS).whenDone((none, stopped) -> putBack(object));
                        else letGo(object);
                    });
        }

        private void letGo(Ref object) {
            object.owner.close();
            end();
        }

        @Override
        protected void onFailure(CallFailure failure) {
            super.onFailure(failure);
            end();
        }

        private void end() {
            engine.first.redeems.remove(number, over);
            over.complete(null);
        }
    }

    /** A {@link Request} whose number is drawn on the loop, which owns the randomness. */
    private static final class Issue extends ClientCall {
        /** No ticket's number, which is odd. */
        static final long ANY = 0;

        private final long number;
        int numberAt;

        Issue(HandleOwner owner, long timeoutNs, long number) {
            super(owner, timeoutNs, 32);
            this.number = number;
        }

        @Override
        public void run() {
            Bytes.putI64(
                    ops.array(),
                    numberAt,
                    number != ANY ? number : owner.engine.loop.random().nextLong() | 1);
            super.run();
        }
    }
}
