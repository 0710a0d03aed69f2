package io.driftwood.client;

import java.util.concurrent.CompletableFuture;

/** A client on the simulator's loop does not join again by itself, so a test makes one program the successor of another. */
public final class Heirs {
    private Heirs() {}

    /** For a program that has joined. It completes when that hears that it has expired. */
    public static CompletableFuture<Void> expiryOf(Driftwood.Embedded program) {
        CompletableFuture<Void> expiry = new CompletableFuture<>();
        ((Engine) program.actor()).onExpiry = () -> expiry.complete(null);
        return expiry;
    }

    /** On the second's loop, when the first has heard that it has expired. */
    public static void passOn(Driftwood.Embedded from, Driftwood.Embedded to) {
        ((Engine) to.actor()).program.inheritMessages(((Engine) from.actor()).program.strandedMessages());
    }
}
