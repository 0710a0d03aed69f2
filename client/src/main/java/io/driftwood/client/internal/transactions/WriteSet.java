package io.driftwood.client.internal.transactions;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What an attempt at a transaction has written to existing objects, channels and named roots, in order. */
public final class WriteSet {
    public final List<Access> all = new ArrayList<>();

    /** Where the first so many writes are, by their objects. Most bodies never read after they write, so it is made when needed. */
    private Map<Long, List<Integer>> byObject = Map.of();

    private int indexed;

    /** By their objects, and in order. */
    private Map<Long, List<Provisional>> provisional = Map.of();

    /** Some writes that keep a place for others. */
    private record Provisional(int at, CompletableFuture<?> replaced) {}

    /**
     * Runs a task that writes to an object. Any writes of a later task then take the very places of those, so that a reader of only
     * the first so many writes finds them too.
     *
     * @param monitor what guards this
     */
    public CompletableFuture<?> provisionally(
            long object, Runnable now, CompletableFuture<Runnable> later, Object monitor) {
        int at = all.size();
        now.run();
        int count = all.size() - at;
        CompletableFuture<?> replaced = later.thenAccept(task -> {
            synchronized (monitor) {
                int end = all.size();
                task.run();
                if (all.size() == end) return;
                if (all.size() != end + count || indexed > end)
                    throw new AssertionError("they are not the same writes");
                for (int i = count - 1; i >= 0; i--) all.set(at + i, all.remove(end + i));
            }
        });
        if (provisional.isEmpty()) provisional = new HashMap<>();
        provisional.computeIfAbsent(object, id -> new ArrayList<>(1)).add(new Provisional(at, replaced));
        return replaced;
    }

    /** Null, unless a write to the object, among the first so many, has yet to be replaced, or never will be. */
    public @Nullable CompletableFuture<?> unsettled(long object, int count) {
        List<Provisional> writes = provisional.isEmpty() ? List.of() : provisional.getOrDefault(object, List.of());
        for (int i = writes.size() - 1; i >= 0; i--) {
            CompletableFuture<?> replaced = writes.get(i).replaced;
            if (writes.get(i).at < count && (!replaced.isDone() || replaced.isCompletedExceptionally()))
                return replaced;
        }
        return null;
    }

    public boolean changes(long object) {
        return !all.isEmpty() && !placesOf(object).isEmpty();
    }

    /** Those to an object's fields, among the first so many. */
    public List<Access> to(long object, int count) {
        return placesOf(object).stream().filter(at -> at < count).map(all::get).toList();
    }

    private List<Integer> placesOf(long object) {
        for (; indexed < all.size(); indexed++) {
            if (byObject.isEmpty()) byObject = new HashMap<>();
            Access write = all.get(indexed);
            if (write.isOnFields())
                byObject.computeIfAbsent(write.object(), id -> new ArrayList<>(2))
                        .add(indexed);
        }
        return byObject.getOrDefault(object, List.of());
    }

    public Access.@Nullable SetRoot latestToRoot(byte[] name) {
        for (int i = all.size() - 1; i >= 0; i--)
            if (all.get(i) instanceof Access.SetRoot set && Arrays.equals(set.name(), name)) return set;
        return null;
    }
}
