package io.driftwood.client;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a read found in a list or along a chain, in order. It cannot be changed. */
public final class Followed<T extends @Nullable Object> extends AbstractList<T> implements RandomAccess {
    final List<T> found;
    boolean reachedBound;

    Followed(int capacity) {
        found = new ArrayList<>(capacity);
    }

    /** Nothing, and no more to come. */
    public static <T extends @Nullable Object> Followed<T> none() {
        return new Followed<>(0);
    }

    /** Whether there is more, which the read left because of its bound. A ring that it went once around has no more. */
    public boolean reachedBound() {
        return reachedBound;
    }

    public <U extends @Nullable Object> Followed<U> map(Function<T, U> function) {
        Followed<U> mapped = new Followed<>(size());
        for (T each : found) mapped.found.add(function.apply(each));
        mapped.reachedBound = reachedBound;
        return mapped;
    }

    @Override
    public T get(int index) {
        return found.get(index);
    }

    @Override
    public int size() {
        return found.size();
    }
}
