package io.driftwood.client;

import io.driftwood.client.program.Failure;
import io.driftwood.client.program.Hand;
import java.lang.ref.Reference;

/**
 * The callers' side of a {@link Hand}: what handles point to. A scope has one. In the automatic scope each handle and
 * each reply has its own, which is released when the JVM drops it.
 */
final class Owner {
    static final Failure CLOSED =
            new Failure(Failure.Kind.CLOSED, "a scope, or one of its handles, was used after the scope had closed");

    final Engine engine;
    final Hand hand = new Hand();
    private final boolean automatic;
    private volatile boolean closed;

    private Owner(Engine engine, boolean automatic) {
        this.engine = engine;
        this.automatic = automatic;
    }

    static Owner scoped(Engine engine) {
        return new Owner(engine, false);
    }

    static Owner automatic(Engine engine) {
        Owner owner = new Owner(engine, true);
        engine.releaseWhenDropped(owner, owner.hand);
        return owner;
    }

    /** Who owns the next thing to come into this owner's scope. */
    Owner forNext() {
        checkOpen();
        return automatic ? automatic(engine) : this;
    }

    /** A handle on something that this owner holds. */
    Ref handle(long id) {
        return automatic ? automatic(engine).copy(this, id) : new Ref(this, id);
    }

    Ref copy(Owner from, long id) {
        try {
            engine.post(() -> {
                if (!from.hand.isReleased()) engine.program.hold(hand, id);
            });
            // A close sets its flag before it joins the queue. So if the flag is still clear, the copy is ahead of it.
            from.checkOpen();
            return new Ref(this, id);
        } finally {
            // Nor can the JVM drop the source, and queue its release, before the copy has been queued.
            Reference.reachabilityFence(from);
        }
    }

    boolean isClosed() {
        return closed;
    }

    void checkOpen() {
        if (closed) throw new ClosedException(CLOSED.message(), false);
    }

    void close() {
        if (automatic) throw new UnsupportedOperationException("the automatic scope cannot be closed");
        if (closed) return;
        closed = true;
        engine.release(hand);
    }
}
