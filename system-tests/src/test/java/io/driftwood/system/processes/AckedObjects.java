package io.driftwood.system.processes;

import static io.driftwood.system.processes.ClusterCase.await;
import static io.driftwood.system.processes.ClusterCase.insist;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.driftwood.client.Batch;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;

/**
 * A load that knows exactly what the heap must hold. On every shard a thread adds numbered lines to a rooted list and
 * counts them, so a write that is lost, repeated, or applied after a refusal shows as a wrong count or line.
 */
final class AckedObjects implements AutoCloseable {
    private final Driftwood heap;
    private final Scope scope;
    private final List<Book> books = new ArrayList<>();
    private final List<CompletableFuture<Void>> writers = new ArrayList<>();
    private final AtomicLong longestWaitNs = new AtomicLong();
    private volatile boolean running;
    private boolean mayRepeatCalls = true;

    /** Its head has the newest line and the count of lines. */
    record Book(int shard, Ref head, AtomicLong acknowledged) {}

    AckedObjects(Driftwood heap) {
        this.heap = heap;
        scope = heap.scope();
        for (int shard : ClusterCase.shardsOf(heap)) {
            Ref head = scope.allocate(Place.onShard(shard), Draft.of(0, 1, 1, 0));
            scope.replaceRoot("book-" + shard, head);
            books.add(new Book(shard, head, new AtomicLong()));
        }
    }

    List<Book> books() {
        return books;
    }

    /** For planned work, in which a call that is refused or unknown fails the test. */
    AckedObjects failingNoCall() {
        mayRepeatCalls = false;
        return this;
    }

    /** Leaves out the other shards from now on. */
    void startOn(int shard) {
        books.removeIf(book -> book.shard != shard);
        start();
    }

    AckedObjects start() {
        running = true;
        for (Book book : books) writers.add(CompletableFuture.runAsync(() -> write(book), Thread::startVirtualThread));
        awaitProgress();
        return this;
    }

    private void write(Book book) {
        while (running) {
            try (Scope turn = heap.scope()) {
                long number = book.acknowledged.get();
                AtomicReference<View> head = new AtomicReference<>();
                timed(() -> head.set(turn.read(book.head)));
                View seen = requireNonNull(head.get());
                assertEquals(number, seen.getLong(0), "the count on shard " + book.shard);
                timed(() -> {
                    Batch batch = turn.batch();
                    Ref line = batch.allocate(Draft.of().refs(seen.getRef(0)).bytes(text(book, number)));
                    batch.setRef(book.head, 0, line).getAndAdd(book.head, 0, 1);
                    batch.commit();
                });
                book.acknowledged.incrementAndGet();
            }
            LockSupport.parkNanos(5_000_000); // keeps the lists short enough to walk
        }
    }

    private void timed(Runnable call) {
        long beganNs = System.nanoTime();
        if (mayRepeatCalls) insist(call);
        else call.run();
        longestWaitNs.accumulateAndGet(System.nanoTime() - beganNs, Math::max);
    }

    private static byte[] text(Book book, long number) {
        byte[] text = new byte[200];
        new SplittableRandom(number << 16 | book.shard).nextBytes(text);
        return text;
    }

    /** Waits until every shard has acknowledged some more writes. */
    void awaitProgress() {
        books.forEach(this::awaitProgress);
    }

    void awaitProgress(Book book) {
        long goal = book.acknowledged.get() + 30;
        await("writes on shard " + book.shard, () -> {
            writers.forEach(writer -> writer.getNow(null)); // throws what a writer threw
            return book.acknowledged.get() >= goal;
        });
    }

    /** The longest that a call has taken, retries included, since this was last asked. */
    Duration takeLongestWait() {
        return Duration.ofNanos(longestWaitNs.getAndSet(0));
    }

    void stop() {
        running = false;
        writers.forEach(CompletableFuture::join);
        writers.clear();
    }

    /** Stops, and has another program find every acknowledged line and nothing else. */
    void verify(Driftwood reader) {
        stop();
        books.stream()
                .map(book -> CompletableFuture.runAsync(() -> verify(reader, book), Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static void verify(Driftwood reader, Book book) {
        try (Scope reading = reader.scope(ClusterCase.PATIENCE)) {
            View at = reading.read(requireNonNull(reading.getRoot("book-" + book.shard)));
            assertEquals(book.acknowledged.get(), at.getLong(0), "the count on shard " + book.shard);
            for (long number = book.acknowledged.get() - 1; number >= 0; number--) {
                at = reading.read(requireNonNull(at.getRef(0)));
                assertArrayEquals(text(book, number), at.getBytes(0));
            }
            assertNull(at.getRef(0));
        }
    }

    @Override
    public void close() {
        running = false;
        scope.close();
    }
}
