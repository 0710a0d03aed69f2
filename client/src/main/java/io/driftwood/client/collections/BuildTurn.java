package io.driftwood.client.collections;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.Driftwood;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;

/**
 * Lets one program at a time build a map's indexes, since many would only conflict. The builder keeps changing a field of the header, which
 * comes after the last declaration. Nothing depends on this but speed: any number of {@link IndexBuild builds} may run at once.
 */
final class BuildTurn {
    private static final Duration BEAT = Duration.ofMillis(250);
    private static final int MAX_MISSED_BEATS = 12;

    /** If so many builders have failed, each of the others should find that out for itself, and not one after another. */
    private static final int MAX_TURNS_AWAITED = 2;

    private final Driftwood heap;
    private final Scope scope;
    private final Ref header;

    // Guarded by this.
    private boolean isOver;
    private CompletableFuture<?> lastWrite = Pace.DONE;

    /** This is a stored format. A turn that has ended has no beats. */
    private record Pulse(int turn, int beats) {
        static byte[] bytesIn(View header) {
            return header.bytesCount() > header.refCount() ? header.getBytes(header.refCount()) : new byte[0];
        }

        static Pulse in(View header) {
            ByteBuffer bytes = ByteBuffer.wrap(bytesIn(header));
            return bytes.hasRemaining() ? new Pulse(bytes.getInt(), bytes.getInt()) : new Pulse(0, 0);
        }

        byte[] toBytes() {
            return ByteBuffer.allocate(2 * Integer.BYTES)
                    .putInt(turn)
                    .putInt(beats)
                    .array();
        }

        void store(Transaction tx, Ref header, int field) {
            tx.grow(header, field, 1, field + 1);
            tx.setBytes(header, field, toBytes());
        }
    }

    private BuildTurn(Driftwood heap, Ref header) {
        this.heap = heap;
        scope = heap.scope();
        this.header = scope.keep(header);
    }

    /** @param isNeeded is asked of the header now and then, for as long as another program is building */
    static void take(Driftwood heap, Ref header, Predicate<View> isNeeded, Runnable build) {
        if (!await(heap, header, isNeeded)) return;
        BuildTurn turn = new BuildTurn(heap, header);
        CompletableFuture<?> ended;
        try {
            turn.beatLater();
            build.run();
        } finally {
            ended = turn.end();
        }
        heap.await(ended);
    }

    /** Gives the header the fields for one more. The transaction must set its declaration, where the pulse was. */
    static void makeRoomForIndex(Transaction tx, View header) {
        Pulse.in(header).store(tx, header.ref(), header.refCount() + 1);
    }

    private static boolean await(Driftwood heap, Ref header, Predicate<View> isNeeded) {
        Set<Integer> awaited = new HashSet<>();
        Pulse last = null;
        for (int missed = 0; ; heap.await(heap.after(BEAT))) {
            try (Scope scope = heap.scope()) {
                View view = scope.read(header);
                if (!isNeeded.test(view)) return false;
                Pulse now = Pulse.in(view);
                missed = now.equals(last) ? missed + 1 : 0;
                last = now;
                if (now.beats > 0) awaited.add(now.turn);
                if (awaited.size() > MAX_TURNS_AWAITED) return true;
                if ((now.beats == 0 || missed >= MAX_MISSED_BEATS) && claim(scope, view)) return true;
            }
        }
    }

    /** It is no transaction, since of many that try at once each would have to wait for the others. */
    private static boolean claim(Scope scope, View seen) {
        int field = seen.refCount();
        if (seen.bytesCount() <= field) scope.grow(seen.ref(), field, 1, field + 1);
        return scope.compareAndSetBytes(
                seen.ref(), field, Pulse.bytesIn(seen), new Pulse(Pulse.in(seen).turn + 1, 1).toBytes());
    }

    private void beatLater() {
        var unused = heap.after(BEAT).thenRun(this::beat);
    }

    private synchronized void beat() {
        if (!isOver) lastWrite = write(beats -> beats + 1).thenRun(this::beatLater);
    }

    private CompletableFuture<?> end() {
        CompletableFuture<?> last;
        synchronized (this) {
            isOver = true;
            last = lastWrite;
        }
        return last.thenCompose(done -> write(beats -> 0)).whenComplete((done, failure) -> scope.close());
    }

    /** One that fails only lets another program begin sooner, or later. */
    private CompletableFuture<Boolean> write(IntUnaryOperator beats) {
        return completedFuture(header)
                .thenCompose(same -> scope.async()
                        .transact(tx -> tx.readAsync(header, ReadPath.NONE).thenApply(view -> {
                            Pulse now = Pulse.in(view);
                            new Pulse(now.turn, beats.applyAsInt(now.beats)).store(tx, view.ref(), view.refCount());
                            return true;
                        })))
                .exceptionally(failure -> false);
    }
}
