package io.driftwood.gateway;

import io.driftwood.client.ClosedException;
import io.driftwood.client.DriftwoodException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** How the caller's body ends, in one attempt at a transaction. */
final class Verdicts {
    private final CompletableFuture<Verdict> verdict = new CompletableFuture<>();

    /** The latest that a call in the attempt has thrown. The client may tell by it whether the body is to run again. */
    volatile @Nullable DriftwoodException latestFailure;

    /**
     * @param call waits for what comes of it. Null if nobody does
     * @param thrown null if the body has returned
     */
    record Verdict(@Nullable RpcCall call, @Nullable RuntimeException thrown) {}

    void give(RpcCall call, @Nullable RuntimeException thrown) {
        if (!verdict.complete(new Verdict(call, thrown))) throw new ClosedException("the attempt has ended", false);
    }

    void abandon() {
        if (!verdict.isDone())
            verdict.complete(new Verdict(null, new ClosedException("its scope has been closed", false)));
    }

    Verdict await() {
        return verdict.join();
    }
}
