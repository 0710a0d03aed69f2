package io.driftwood.client;

import io.driftwood.client.internal.rpc.RequestFrame;
import io.driftwood.client.internal.rpc.SpanRecorder;
import io.driftwood.client.internal.threads.ListenerQueue;
import io.driftwood.transport.LoopThread;
import io.driftwood.wire.Outcome;
import java.util.function.Consumer;

/** Gives a traced scope's listener its {@link Span}s. */
final class ScopeTrace implements SpanRecorder {
    private final Consumer<Span> listener;
    private final ListenerQueue queue = new ListenerQueue();

    ScopeTrace(Consumer<Span> listener) {
        this.listener = listener;
    }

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

    private void tell(Span span) {
        LoopThread.callBack(() -> queue.tell(() -> listener.accept(span)));
    }
}
