package io.driftwood.client.typed;

import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.RefusedException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A schema's numbers. They outlast its program, but are in doubt if that was evicted for a loss on the roots' shard (H5). Then the schema
 * gives the heap back the declarations that it knows, since other shards may have objects of those types, and declares its own again.
 */
final class Redeclaring {
    private final Driftwood heap;
    private final List<RecordLayout> declared;
    private final Supplier<List<TypeRegistry.Entry>> declare;
    private volatile Known known;
    private CompletableFuture<Void> latest = CompletableFuture.completedFuture(null);

    /** The counts and the mark are from before the registry was read. */
    private record Known(int rejoins, int epoch, int restartMark, TypeNumbers numbers) {}

    /** @param declare is run now, and again after each loss */
    Redeclaring(Driftwood heap, List<RecordLayout> declared, Supplier<List<TypeRegistry.Entry>> declare) {
        this.heap = heap;
        this.declared = declared;
        this.declare = declare;
        known = read(List.of());
    }

    private Known read(List<TypeRegistry.Entry> remembered) {
        int rejoins = heap.rejoins();
        int epoch = heap.rootEpoch();
        int restartMark = heap.restartMark();
        try {
            if (!remembered.isEmpty()) TypeRegistry.restore(heap, remembered);
            return new Known(rejoins, epoch, restartMark, new TypeNumbers(declared, declare.get()));
        } catch (OutcomeUnknownException e) {
            // Declaring twice does no harm, and that write's outcome is no schema.
            throw new RefusedException("the types could not be declared: " + e.getMessage());
        }
    }

    private boolean isInDoubt(Known now) {
        // F7: the restart may have been on snapshots.
        return now.rejoins != heap.rejoins()
                && (now.epoch != heap.rootEpoch() || now.restartMark != heap.restartMark());
    }

    TypeNumbers current() {
        Known now = known;
        return isInDoubt(now) ? afresh() : now.numbers;
    }

    /** For reading an object that has this number. If that was skipped, another program may have put its line back since. */
    TypeNumbers currentFor(int number) {
        TypeNumbers numbers = current();
        TypeRegistry.Entry entry = numbers.entryOf(number);
        if (entry == null || !entry.isSkipped()) return numbers;
        if (heap.mayBlock()) return afresh();
        var unused = start();
        return numbers;
    }

    /** Settles any doubt while the caller may still wait: the numbers may next be needed on the client's loop. */
    void prepare() {
        if (!isInDoubt(known)) return;
        try {
            afresh();
        } catch (DriftwoodException toldWhenTheNumbersAreNeeded) {
            return;
        }
    }

    private TypeNumbers afresh() {
        CompletableFuture<Void> done = start();
        if (heap.mayBlock()) heap.await(done);
        Known now = known;
        if (!heap.mayBlock() || isInDoubt(now))
            throw new RefusedException("the types are being declared again, after a forced recovery");
        return now.numbers;
    }

    /** On a thread of its own, since the caller may be the client's loop. */
    private synchronized CompletableFuture<Void> start() {
        if (latest.isDone())
            latest = CompletableFuture.runAsync(() -> known = read(known.numbers.entries), Redeclaring::onNewThread);
        return latest.copy();
    }

    private static void onNewThread(Runnable task) {
        Thread thread = new Thread(task, "driftwood-types");
        thread.setDaemon(true);
        thread.start();
    }
}
