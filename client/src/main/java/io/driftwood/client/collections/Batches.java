package io.driftwood.client.collections;

import io.driftwood.client.ClosedException;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** A scan as a stream. Once a read has failed it fails for good, or an iterator that was asked again would leave out what that had. */
final class Batches<A, R> extends Spliterators.AbstractSpliterator<R> {
    private final Supplier<@Nullable List<A>> batches;
    private final Function<A, @Nullable R> finish;
    private Iterator<A> batch = Collections.emptyIterator();
    private @Nullable RuntimeException failure;
    private boolean hasEnded;

    private Batches(Supplier<@Nullable List<A>> batches, Function<A, @Nullable R> finish) {
        super(Long.MAX_VALUE, ORDERED | NONNULL);
        this.batches = batches;
        this.finish = finish;
    }

    /**
     * @param batches asks for some entries, or gives null at the end
     * @param finish waits for one, and gives null to leave it out
     */
    static <A, R> Stream<R> stream(Supplier<@Nullable List<A>> batches, Function<A, @Nullable R> finish) {
        return StreamSupport.stream(new Batches<>(batches, finish), false);
    }

    @Override
    public boolean tryAdvance(Consumer<? super R> action) {
        if (failure != null)
            throw new ClosedException("a stream cannot go on once it has failed, so make another: " + failure, false);
        R next;
        try {
            next = next();
        } catch (RuntimeException e) {
            failure = e;
            throw e;
        }
        if (next != null) action.accept(next);
        return next != null;
    }

    private @Nullable R next() {
        while (!hasEnded) {
            while (batch.hasNext()) {
                R next = finish.apply(batch.next());
                if (next != null) return next;
            }
            List<A> more = batches.get();
            if (more == null) hasEnded = true;
            else batch = more.iterator();
        }
        return null;
    }
}
