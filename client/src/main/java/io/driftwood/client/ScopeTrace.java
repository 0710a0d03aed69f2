package io.driftwood.client;

import io.driftwood.client.internal.rpc.RequestFrame;
import io.driftwood.client.internal.rpc.SpanRecorder;
import io.driftwood.wire.Outcome;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Gives a traced scope's listener its {@link Span}s. */
record ScopeTrace(Consumer<Span> listener) implements SpanRecorder {
    @Override
    public void answered(int shard, long queuedNs, RequestFrame frame, Outcome outcome, long nowNs) {
        Span.Kind read = frame.readsImmutable ? Span.Kind.IMMUTABLE_READ : Span.Kind.READ;
        tell(new Span(
                frame.writes ? Span.Kind.WRITE : read,
                shard,
                queuedNs,
                frame.firstSentNs,
                frame.answeredNs,
                nowNs,
                frame.sendings,
                outcome == Outcome.OK ? null : outcome.name()));
    }

    @Override
    public void waitedForBlanks(long fromNs, long nowNs) {
        tell(new Span(Span.Kind.BLANKS, 0, fromNs, fromNs, nowNs, nowNs, 1, null));
    }

    /** As a future's callback, so that what the listener throws can't stop the loop in the middle of a reply. */
    private void tell(Span span) {
        var unused = CompletableFuture.completedFuture(span).thenAccept(listener);
    }
}
