package io.driftwood.client.collections;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.driftwood.client.DriftwoodException;
import io.driftwood.client.OverloadedException;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A scope's {@code putAll} in a map that has indexes. Any two of its entries may share a leaf in one of those, so side by side they would
 * conflict. It makes one transaction after another instead, each of as many entries as other writers let it.
 */
final class IndexedPuts<V> {
    private static final int MAX_ENTRIES = 1024;
    private static final int MAX_BYTES = 256 << 10;

    private final Pace pace;
    private final OpenedMap<V> map;
    private final Name name;
    private final Context caller;
    private final List<EntryWrite<V>> writes;

    // One attempt runs at a time, and each begins when the last has ended.
    private int done;
    private int most = MAX_ENTRIES;
    private int tried;

    /** @param writes are encoded, and their keys differ */
    IndexedPuts(Pace pace, OpenedMap<V> map, Name name, Context caller, List<EntryWrite<V>> writes) {
        this.pace = pace;
        this.map = map;
        this.name = name;
        this.caller = caller;
        this.writes = writes;
    }

    CompletableFuture<Void> putTheRest() {
        while (done < writes.size()) {
            CompletableFuture<Void> step = step();
            if (!step.isDone() || step.isCompletedExceptionally()) return step.thenCompose(none -> putTheRest());
        }
        return Pace.DONE;
    }

    private CompletableFuture<Void> step() {
        tried = 0;
        Context context = Parts.forOneCall(caller);
        Function<Context, CompletableFuture<Integer>> put = under -> most == 1 || done + 1 == writes.size()
                ? map.writer().write(pace, under, writes.get(done)).thenApply(old -> 1)
                : pace.transact((TypedScope) under, this::attempt);
        return Pace.DONE
                .thenCompose(now -> pace.blocks()
                        ? completedFuture(name.write(context, under -> pace.result(put.apply(under))))
                        : name.writeAsync(context, put))
                .thenAccept(count -> {
                    done += count;
                    most = Math.min(MAX_ENTRIES, 2 * most);
                })
                .exceptionallyCompose(failure -> halveOrFail(Parts.cause(failure)));
    }

    private CompletableFuture<Integer> attempt(TypedTransaction tx) {
        // The last attempt met a writer, and one with fewer entries is less likely to.
        if (tried > 1) most = tried / 2;
        int count = 0;
        for (int bytes = 0; done + count < writes.size() && count < most && bytes < MAX_BYTES; count++) {
            EntryWrite<V> write = writes.get(done + count);
            bytes +=
                    write.key().length + Objects.requireNonNull(write.encoded()).sizeBytes();
        }
        tried = count;
        return map.writer()
                .inTransaction
                .make(pace, tx, writes.subList(done, done + count))
                .thenApply(old -> tried);
    }

    private CompletableFuture<Void> halveOrFail(Throwable failure) {
        if (tried > 1 && (SmallerLeaves.wouldHelp(failure) || failure instanceof OverloadedException)) {
            most = tried / 2;
            return Pace.DONE;
        }
        // Whatever becomes of an unknown write, the later ones have not been sent.
        boolean isPartly = done > 0 || (failure instanceof DriftwoodException ours && ours.mayHaveTakenEffect());
        return failedFuture(
                isPartly && failure instanceof RuntimeException unchecked
                        ? Parts.afterSteps("putAll", unchecked)
                        : failure);
    }
}
