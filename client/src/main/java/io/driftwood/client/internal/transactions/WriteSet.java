package io.driftwood.client.internal.transactions;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What an attempt at a transaction has written to existing objects, channels and named roots, in order. */
public final class WriteSet {
    public final List<Access> all = new ArrayList<>();

    /** Where the first so many writes are, by their objects. Most bodies never read after they write, so it is made when needed. */
    private Map<Long, List<Integer>> byObject = Map.of();

    private int indexed;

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
