package io.driftwood.client;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.roots.RootSet;
import java.lang.ref.Reference;

/**
 * The callers' side of a {@link RootSet}: what handles point to. A scope has one. In the automatic scope each handle and
 * each reply has its own, which is released when the JVM drops it.
 */
final class HandleOwner {
    static final CallFailure CLOSED = new CallFailure(
            CallFailure.Kind.CLOSED, "a scope, or one of its handles, was used after the scope had closed");

    final Engine engine;
    final RootSet rootSet = new RootSet();
    private final boolean automatic;
    private volatile boolean closed;

    private HandleOwner(Engine engine, boolean automatic) {
        this.engine = engine;
        this.automatic = automatic;
    }

    static HandleOwner scoped(Engine engine) {
        return new HandleOwner(engine, false);
    }

    static HandleOwner automatic(Engine engine) {
        HandleOwner owner = new HandleOwner(engine, true);
        engine.releaseWhenDropped(owner, owner.rootSet);
        return owner;
    }

    /** Who owns the next thing to come into this owner's scope. */
    HandleOwner forNext() {
        checkOpen();
        return automatic ? automatic(engine) : this;
    }

    /** A handle on something that this owner holds. */
    Ref handle(long id) {
        return automatic ? automatic(engine).copy(this, id) : new Ref(this, id);
    }

    Ref copy(HandleOwner from, long id) {
        try {
            engine.post(() -> {
                if (!from.rootSet.isReleased()) engine.program.hold(rootSet, id);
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
        engine.release(rootSet);
    }
}
