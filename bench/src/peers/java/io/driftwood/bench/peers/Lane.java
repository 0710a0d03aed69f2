package io.driftwood.bench.peers;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Gathers requests for one server, and sends them as batches, with one batch in flight on each of its threads. The number
 * of callers bounds what it holds.
 */
final class Lane<Q, A> {
    /** Sends a batch, and gives an answer for each of its requests. */
    interface Exchange<Q, A> {
        List<A> exchange(List<Q> requests) throws IOException;
    }

    private record Batch<Q, A>(List<Q> requests, List<CompletableFuture<A>> answers) {
        Batch() {
            this(new ArrayList<>(), new ArrayList<>());
        }
    }

    private Batch<Q, A> gathering = new Batch<>();

    /** @param afterBatch runs once a batch's futures are complete, to flush the requests that those have led to */
    void addThread(Exchange<Q, A> exchange, Runnable afterBatch) {
        Thread.ofPlatform().daemon().start(() -> {
            try {
                while (true) {
                    Batch<Q, A> batch = take();
                    List<A> answers = exchange.exchange(batch.requests);
                    for (int i = 0; i < answers.size(); i++)
                        batch.answers.get(i).complete(answers.get(i));
                    afterBatch.run();
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
        });
    }

    /** Wakes no thread, which would leave with a batch of one. So call {@link #flush} after the last. */
    synchronized CompletableFuture<A> add(Q request) {
        CompletableFuture<A> answer = new CompletableFuture<>();
        gathering.requests.add(request);
        gathering.answers.add(answer);
        return answer;
    }

    synchronized void flush() {
        if (!gathering.requests.isEmpty()) notify();
    }

    private synchronized Batch<Q, A> take() throws InterruptedException {
        while (gathering.requests.isEmpty()) wait();
        Batch<Q, A> batch = gathering;
        gathering = new Batch<>();
        return batch;
    }
}
