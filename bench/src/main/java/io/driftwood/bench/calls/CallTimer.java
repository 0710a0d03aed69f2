package io.driftwood.bench.calls;

import io.driftwood.bench.calls.CallTable.Row;
import io.driftwood.bench.calls.CallTable.Use;
import io.driftwood.client.Driftwood;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.RefusedException;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.freight.Parallel;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Each caller makes its next call as soon as its last has ended. */
public record CallTimer(Driftwood heap, Duration length, PrintWriter out) {
    /** A map can have only so many indexes in its life. */
    private static final int MAX_PASSES = 20;

    public static Stream<String> names() {
        return new CallTable().rows.stream().map(Row::name);
    }

    public void printHeading() {
        out.printf(
                "%-32s %-8s %9s %7s %11s %8s %8s %8s %6s%n",
                "call", "way", "size", "callers", "a second", "p50 ms", "p99 ms", "requests", "missed");
    }

    /** Prints a line for each way of making each call whose name is wanted. It throws at a wrong answer. */
    public void run(Predicate<String> isWanted, int size, List<Integer> crowds) {
        try (CallData data = new CallData(heap, size)) {
            for (Row row : new CallTable().rows) {
                if (!isWanted.test(row.name())) continue;
                makeData(data, row);
                once(data, row.tidy());
                for (int callers : row.isPass() ? List.of(1) : crowds) {
                    time(data, row, "blocking", callers, Cell::block);
                    var call = row.withFutures();
                    if (call != null) time(data, row, "futures", callers, cell -> cell.chain(call));
                }
            }
        }
    }

    /** The first call makes what it needs. If it does so in a transaction's body, that may outlast its deadline. */
    private static void makeData(CallData data, Row row) {
        try {
            once(data, row.blocking());
        } catch (RefusedException tookTooLong) {
            once(data, row.blocking());
        }
    }

    private void time(CallData data, Row row, String way, int callers, Consumer<Cell> load) {
        load.accept(new Cell(data, row, callers, length.dividedBy(2)));
        Cell cell = new Cell(data, row, callers, length);
        load.accept(cell);
        double done = (double) cell.timesUs.getTotalCount() * (row.isPass() ? data.size : 1);
        out.printf(
                Locale.ROOT,
                "%-32s %-8s %9d %7d %11.0f %8.2f %8.2f %8.2f %6d%n",
                row.name(),
                way,
                data.size,
                callers,
                done * 1e9 / cell.tookNs,
                cell.timesUs.getValueAtPercentile(50) / 1e3,
                cell.timesUs.getValueAtPercentile(99) / 1e3,
                cell.requests / done,
                cell.missed.sum());
    }

    private static void once(CallData data, CallTable.Blocking call) {
        try (TypedScope scope = data.schema.scope()) {
            call.run(new Use(data, scope, data.busyKey()));
        } catch (InterruptedException e) {
            throw new IllegalStateException("nothing interrupts a caller", e);
        }
    }

    /** One timing of one row. */
    private static final class Cell {
        private final CallData data;
        private final Row row;
        private final int callers;
        private final long endNs;
        private final Histogram timesUs = new ConcurrentHistogram(3);
        private final LongAdder missed = new LongAdder();
        private long tookNs;
        private long requests;

        Cell(CallData data, Row row, int callers, Duration length) {
            this.data = data;
            this.row = row;
            this.callers = callers;
            endNs = System.nanoTime() + length.toNanos();
        }

        void block() {
            if (!row.isPass()) {
                measure(() -> Parallel.forEach(callers, callers, _ -> {
                    while (hasTime()) call();
                }));
                return;
            }
            for (int passes = 0; passes == 0 || (passes < MAX_PASSES && hasTime()); passes++) {
                measure(this::call);
                once(data, row.tidy());
            }
        }

        void chain(Function<Use, CompletableFuture<?>> call) {
            List<CompletableFuture<Void>> ends =
                    Stream.generate(CompletableFuture<Void>::new).limit(callers).toList();
            measure(() -> {
                for (CompletableFuture<Void> end : ends) next(call, end);
                ends.forEach(CompletableFuture::join);
            });
        }

        private void next(Function<Use, CompletableFuture<?>> call, CompletableFuture<Void> end) {
            long beganNs = System.nanoTime();
            TypedScope scope = data.schema.scope();
            var _ = call.apply(new Use(data, scope, data.busyKey())).whenComplete((_, failure) -> {
                scope.close();
                if (failure == null) timesUs.recordValue((System.nanoTime() - beganNs) / 1000);
                if (failure != null && !countsAsMiss(failure)) end.completeExceptionally(failure);
                else if (!hasTime()) end.complete(null);
                else if (failure == null) next(call, end);
                else nextSoon(call, end);
            });
        }

        /** A refusal can come at once, and a run of them would overflow the stack. */
        private void nextSoon(Function<Use, CompletableFuture<?>> call, CompletableFuture<Void> end) {
            var _ = data.schema.heap().after(Duration.ZERO).thenRun(() -> next(call, end));
        }

        private void call() {
            long beganNs = System.nanoTime();
            try {
                once(data, row.blocking());
                timesUs.recordValue((System.nanoTime() - beganNs) / 1000);
            } catch (RuntimeException failure) {
                if (!countsAsMiss(failure)) throw failure;
            }
        }

        private boolean countsAsMiss(Throwable failure) {
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            boolean isMiss = cause instanceof RefusedException || cause instanceof OutcomeUnknownException;
            if (isMiss) missed.increment();
            return isMiss;
        }

        private boolean hasTime() {
            return System.nanoTime() - endNs < 0;
        }

        private void measure(Runnable calls) {
            Driftwood heap = data.schema.heap();
            long sent = heap.requestsSent();
            long beganNs = System.nanoTime();
            calls.run();
            tookNs += System.nanoTime() - beganNs;
            requests += heap.requestsSent() - sent;
        }
    }
}
