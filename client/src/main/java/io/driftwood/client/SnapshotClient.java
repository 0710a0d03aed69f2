package io.driftwood.client;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.platform.Actor;
import io.driftwood.platform.Loop;
import io.driftwood.platform.Network;
import java.util.concurrent.CompletableFuture;

/**
 * For tools: an {@link Driftwood#embed embedded} client of a heap that can never change, as an open backup is. Its transactions
 * validate nothing (V5), so they take no locks and can read any amount. On a live cluster they would give wrong answers.
 */
public final class SnapshotClient {
    private final Engine engine;
    private final CompletableFuture<Driftwood> connected;

    /** @param wake asks the loop for a turn */
    public SnapshotClient(Options options, Loop loop, Network network, Runnable wake) {
        Driftwood.Embedded embedded = Driftwood.embed(options, loop, network, wake);
        engine = (Engine) embedded.actor();
        engine.readsSnapshot = true;
        connected = embedded.connected();
    }

    /** What the loop must drive. */
    public Actor actor() {
        return engine;
    }

    public CompletableFuture<Driftwood> connected() {
        return connected;
    }

    /** On the loop. Every call that is under way, and every later one, fails with a {@link DriftwoodException} that says this. */
    public void fail(String reason) {
        fail(new CallFailure(CallFailure.Kind.BROKEN, reason));
    }

    void fail(CallFailure why) {
        if (engine.hasExpired()) return;
        engine.expired(why);
        var unused = engine.abort(why);
    }
}
