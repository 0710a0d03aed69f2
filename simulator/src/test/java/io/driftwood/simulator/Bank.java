package io.driftwood.simulator;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Ref;
import io.driftwood.simulator.ContentionScene.Program;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One bank of torture's ledger, as one program uses it: four accounts and two holds, and the same mix of calls. */
record Bank(ContentionScene scene, Program program) {
    static final int CELLS = 6;
    private static final int ACCOUNTS = 4;

    /** Each of torture's three programs makes so many calls a second to each of its banks. */
    static final double CALLS_PER_SECOND = 4;

    CompletableFuture<?> anyCall(AsyncScope heap) {
        List<Ref> pair = Stream.generate(() -> program.cells.get(scene.random.nextInt(ACCOUNTS)))
                .distinct()
                .limit(2)
                .toList();
        Ref hold = program.cells.get(ACCOUNTS + scene.random.nextInt(CELLS - ACCOUNTS));
        int kind = scene.random.nextInt(16);
        if (kind < 5) return heap.transact(tx -> program.visit(tx, pair, true));
        if (kind < 7)
            return heap.transact(
                    tx -> program.visit(tx, List.of(hold), true).thenCompose(_ -> program.visit(tx, pair, true)));
        if (kind < 10) return heap.transact(tx -> program.visit(tx, pair.subList(0, 1), true));
        if (kind < 12) return CompletableFuture.allOf(writeFirst(heap, pair), writeFirst(heap, pair.reversed()));
        if (kind < 14) return heap.transact(tx -> program.visit(tx, program.cells, false));
        return heap.getLong(pair.getFirst(), 0)
                .thenCompose(seen -> heap.compareAndExchangeLong(pair.getFirst(), 0, seen, seen + 1));
    }

    private CompletableFuture<Void> writeFirst(AsyncScope heap, List<Ref> pair) {
        return heap.transact(tx -> CompletableFuture.allOf(
                program.visit(tx, pair.subList(0, 1), true), program.visit(tx, pair.subList(1, 2), false)));
    }
}
