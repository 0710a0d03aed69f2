package io.driftwood.client.typed;

import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.RefusedException;
import io.driftwood.client.View;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * A schema's numbers. They outlast its program, but are in doubt if that expired when the whole cluster restarted, which may have been on
 * snapshots (F7). Then the schema gives the heap back the declarations that it knows, and declares its own again.
 */
final class Redeclaring {
    private static final String BEING_DECLARED = "the types are being declared again";

    private final Driftwood heap;
    private final List<RecordLayout> declared;
    private final Supplier<List<TypeRegistry.Entry>> declare;
    private volatile Known known;
    private CompletableFuture<Void> latest = CompletableFuture.completedFuture(null);
    private boolean isLatestWaiting;

    /** The unsettled numbers for whose sake the registry has been read again. */
    private final Set<Integer> lookedUp = ConcurrentHashMap.newKeySet();

    /** The counts and the mark are from before the registry was read. */
    private record Known(int rejoins, int restartMark, TypeNumbers numbers) {}

    /** @param declare is run now, and again whenever the numbers are in doubt */
    Redeclaring(Driftwood heap, List<RecordLayout> declared, Supplier<List<TypeRegistry.Entry>> declare) {
        this.heap = heap;
        this.declared = declared;
        this.declare = declare;
        known = read(List.of());
    }

    private Known read(List<TypeRegistry.Entry> remembered) {
        int rejoins = heap.rejoins();

        int restartMark = heap.restartMark();
        try {
            if (!remembered.isEmpty()) TypeRegistry.restore(heap, remembered);
            return new Known(rejoins, restartMark, new TypeNumbers(declared, declare.get()));
        } catch (OutcomeUnknownException e) {
            // Declaring twice does no harm, and that write's outcome is no schema.
            throw new RefusedException("the types could not be declared: " + e.getMessage());
        }
    }

    private boolean isInDoubt(Known now) {
        return now.rejoins != heap.rejoins() && now.restartMark != heap.restartMark();
    }

    TypeNumbers current() {
        Known now = known;
        return isInDoubt(now) ? afresh() : now.numbers;
    }

    /** For an object that has this number. The client's loop can't wait for the registry, so it is refused unless it has {@link #lookUp looked}. */
    TypeNumbers currentFor(int number) {
        TypeNumbers numbers = current();
        return numbers.hasShortLines() ? afterALoss(number) : numbers;
    }

    private TypeNumbers afterALoss(int number) {
        // Asked first, so that the numbers are no older than the answer.
        boolean wasLookedUp = lookedUp.contains(number);
        TypeNumbers numbers = current();
        if (!numbers.isShort(number)) return numbers;
        if (heap.mayBlock()) return afresh();
        var unused = start().thenRun(() -> lookedUp.add(number));
        if (wasLookedUp) return numbers;
        throw new RefusedException(BEING_DECLARED);
    }

    /** Only after a loss does {@link #lookUp} have anything to do. */
    boolean mayNeedLookUp() {
        return known.numbers.hasShortLines();
    }

    /** Reads the registry again if any of these objects needs it, and then completes on the client's loop. */
    CompletableFuture<View> lookUp(View tree) {
        TypeNumbers numbers = known.numbers;
        Set<Integer> unsettled = new HashSet<>();
        tree.forEach(view -> {
            if (numbers.isShort(view.type())) unsettled.add(view.type());
        });
        if (unsettled.isEmpty()) return CompletableFuture.completedFuture(tree);
        return start().handle((done, failure) -> failure)
                .thenCompose(failure -> heap.after(Duration.ZERO).thenCompose(onLoop -> {
                    if (failure != null) return CompletableFuture.failedFuture(failure);
                    lookedUp.addAll(unsettled);
                    return CompletableFuture.completedFuture(tree);
                }));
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
        if (!heap.mayBlock() || isInDoubt(now)) throw new RefusedException(BEING_DECLARED);
        return now.numbers;
    }

    /** On a thread of its own, since the caller may be the client's loop. */
    private synchronized CompletableFuture<Void> start() {
        // A reading that has begun may be from before the caller's line was vouched for.
        if (!isLatestWaiting) {
            latest = latest.exceptionally(toldToItsCallers -> null)
                    .thenRunAsync(this::readAgain, Redeclaring::onNewThread);
            isLatestWaiting = true;
        }
        return latest.copy();
    }

    private void readAgain() {
        synchronized (this) {
            isLatestWaiting = false;
        }
        known = read(known.numbers.entries);
    }

    private static void onNewThread(Runnable task) {
        Thread thread = new Thread(task, "driftwood-types");
        thread.setDaemon(true);
        thread.start();
    }
}
