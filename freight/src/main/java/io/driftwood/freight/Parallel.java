package io.driftwood.freight;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A loop whose turns run on some virtual threads. */
public final class Parallel {
    private Parallel() {}

    /** Returns when every number below {@code count} is done, or throws the first failure once the rest have stopped. */
    public static void forEach(long count, int threads, LongConsumer turn) {
        AtomicLong next = new AtomicLong();
        AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int thread = 0; thread < Math.min(threads, count); thread++) {
                executor.execute(() -> {
                    try {
                        for (long i = next.getAndIncrement();
                                i < count && failure.get() == null;
                                i = next.getAndIncrement()) {
                            turn.accept(i);
                        }
                    } catch (RuntimeException e) {
                        failure.compareAndSet(null, e);
                    }
                });
            }
        }
        RuntimeException first = failure.get();
        if (first != null) throw first;
    }
}
