package io.driftwood.client.collections;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.driftwood.client.ClosedException;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.ExpiredException;
import io.driftwood.client.OverloadedException;
import io.driftwood.client.RefusedException;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A scope's {@code putAll} of entries that share leaves, as any two may in an index. Side by side they would
 * conflict. It makes one transaction after another instead, each of as many entries as other writers let it. An entry that the map
 * refuses is found by halving, and does not keep its neighbours out.
 */
final class PutsInTurn<V> {
    private static final int MAX_ENTRIES = 1024;
    private static final int MAX_BYTES = 256 << 10;

    private final Pace pace;
    private final OpenedMap<V> map;
    private final Name name;
    private final Context context;
    private final List<EntryWrite<V>> writes;
    private final boolean stopsAtARival;

    // One attempt runs at a time, and each begins when the last has ended.
    private int done;
    private int most = MAX_ENTRIES;
    private int tried;
    private int end;
    private boolean hasSaved;
    private @Nullable Throwable refusal;

    /**
     * @param context has one deadline for all the steps
     * @param writes are encoded, and their keys differ
     * @param first those before it have been put
     * @param end those from it on are left to the caller
     */
    PutsInTurn(
            Pace pace, OpenedMap<V> map, Name name, Context context, List<EntryWrite<V>> writes, int first, int end) {
        this.pace = pace;
        this.map = map;
        this.name = name;
        this.context = context;
        this.writes = writes;
        this.end = end;
        stopsAtARival = map.indexes().areNone();
        done = first;
        hasSaved = first > 0;
    }

    /** Those before this have been put. */
    int done() {
        return done;
    }

    /** In a map with no index it stops at a lost attempt, since plain puts don't mind a rival's in the same leaf. */
    CompletableFuture<Void> putTheRest() {
        while (done < end) {
            CompletableFuture<Void> step = step();
            if (!step.isDone() || step.isCompletedExceptionally()) return step.thenCompose(none -> putTheRest());
        }
        return refusal == null ? Pace.DONE : fail(refusal);
    }

    private CompletableFuture<Void> step() {
        if (Parts.isOutOfTime(context)) return fail(refusal != null ? refusal : Parts.outOfTime(done, writes.size()));
        tried = 0;
        Function<Context, CompletableFuture<Integer>> put = under -> most == 1 || done + 1 == end
                ? map.writer().write(pace, under, writes.get(done)).thenApply(old -> 1)
                : pace.transact((TypedScope) under, this::attempt);
        return Pace.DONE
                .thenCompose(now -> pace.blocks()
                        ? completedFuture(name.write(context, under -> pace.result(put.apply(under))))
                        : name.writeAsync(context, put))
                .thenAccept(count -> {
                    done += count;
                    hasSaved |= count > 0;
                    most = Math.min(MAX_ENTRIES, 2 * most);
                })
                .exceptionallyCompose(failure -> halveOrFail(Parts.cause(failure)));
    }

    private CompletableFuture<Integer> attempt(TypedTransaction tx) {
        if (tried > 0 && stopsAtARival) {
            end = done;
            return completedFuture(0);
        }
        // The last attempt met a writer, and one with fewer entries is less likely to.
        if (tried > 1) most = tried / 2;
        int count = 0;
        for (int bytes = 0; done + count < end && count < most && bytes < MAX_BYTES; count++) {
            EntryWrite<V> write = writes.get(done + count);
            bytes +=
                    write.key().length + Objects.requireNonNull(write.encoded()).sizeBytes();
        }
        tried = count;
        List<EntryWrite<V>> some = writes.subList(done, done + count);
        TreeChanges changes = TreeChanges.of(map.merger(), tx);
        return pace.after(changes.readCrowdedLeaves(
                        some.stream().map(EntryWrite::key).toList()))
                .thenCompose(
                        read -> map.writer().inTransaction.make(pace, tx, some).thenApply(old -> some.size()));
    }

    private CompletableFuture<Void> halveOrFail(Throwable failure) {
        boolean mayHaveSaved = failure instanceof DriftwoodException ours && ours.mayHaveTakenEffect();
        hasSaved |= mayHaveSaved;
        boolean isOfAnEntry = !mayHaveSaved
                && !(failure instanceof RefusedException
                        || failure instanceof ClosedException
                        || failure instanceof ExpiredException);
        if (tried > 1 && (isOfAnEntry || failure instanceof OverloadedException)) {
            most = tried / 2;
        } else if (isOfAnEntry) {
            if (refusal == null) refusal = failure;
            // All the others may be refused too, one by one.
            end = Math.min(end, ++done + MAX_ENTRIES);
        } else {
            return fail(failure);
        }
        return Pace.DONE;
    }

    private CompletableFuture<Void> fail(Throwable failure) {
        return failedFuture(
                hasSaved && failure instanceof RuntimeException unchecked
                        ? Parts.afterSteps("putAll", unchecked)
                        : failure);
    }
}
