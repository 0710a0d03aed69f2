package io.driftwood.gateway;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.ClosedException;
import io.driftwood.client.WrongTypeException;
import java.util.concurrent.CompletableFuture;

/**
 * T2: a message on its way to the caller, who decodes it. The client's own receive waits meanwhile, as for a Java program's constructor, so
 * the message counts as received only if the caller says that it has it.
 */
final class Offer implements Numbering.Closing {
    private final CompletableFuture<Runnable> verdict = new CompletableFuture<>();
    private final CompletableFuture<Void> receiveHasEnded = new CompletableFuture<>();

    /** Whether the receive has been answered. Only its own thread uses this. */
    boolean isMade;

    /** Answers the receive. It returns if the caller has taken the message, and otherwise throws. */
    Offer make(RpcCall receive, long owner, String message) {
        long number = receive.numbers().add(owner, this);
        try {
            receive.reply(out -> {
                out.writeStartObject();
                out.writeNumberField("offer", number);
                out.writeFieldName("message");
                out.writeRawValue(message);
                out.writeEndObject();
            });
            isMade = true;
            verdict.join().run();
            return this;
        } finally {
            receive.numbers().close(number);
        }
    }

    void receiveHasEnded() {
        receiveHasEnded.complete(null);
    }

    /** It waits, though never for the cluster, so that the commit or the close that comes next finds the message taken. */
    static void settle(RpcCall call) {
        Offer offer = call.numbered("offer", Offer.class, "the offer");
        switch (call.text("verdict")) {
            case "taken" -> offer.verdict.complete(() -> {});
            case "unreadable" -> offer.fail(new WrongTypeException("the caller could not read it"));
            case "refused" -> offer.close();
            default -> throw new BadArgumentException("a message is taken, unreadable or refused");
        }
        offer.receiveHasEnded.join();
        call.replyWith(null);
    }

    private void fail(RuntimeException why) {
        verdict.complete(() -> {
            throw why;
        });
    }

    /** The message goes back to the front of its channel. */
    @Override
    public void close() {
        if (!verdict.isDone()) fail(new ClosedException("the caller has not taken it", false));
    }
}
