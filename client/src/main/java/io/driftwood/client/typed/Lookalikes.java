package io.driftwood.client.typed;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The order of a list's elements that look alike to a writer is newer data too: a flag may have gone from one to another. So a write may change it
 * only if the writer has read them in the order that they have now.
 */
final class Lookalikes {
    /** For an element that was not read with newer data. */
    static final long NOT_READ = -1;

    /** Where the stored list has each whole value. */
    private final Map<@Nullable Object, NavigableSet<Integer>> positions = new HashMap<>();

    private final Map<@Nullable Object, List<Element>> written = new HashMap<>();
    private final List<NavigableSet<Integer>> stored = new ArrayList<>();

    private record Element(NavigableSet<Integer> positions, long readAt) {}

    /** In their order. */
    void addStored(@Nullable Object wholeLook) {
        NavigableSet<Integer> same = positions.computeIfAbsent(wholeLook, first -> new TreeSet<>());
        same.add(stored.size());
        stored.add(same);
    }

    /**
     * In their order too.
     *
     * @param seen is equal for those that look alike
     * @param readAt it rises through one reading of a list
     */
    void addWritten(int source, @Nullable Object seen, long readAt) {
        written.computeIfAbsent(seen, first -> new ArrayList<>()).add(new Element(stored.get(source), readAt));
    }

    boolean areStale() {
        return written.values().stream().anyMatch(alike -> !areInStoredOrder(alike) && !wereReadInStoredOrder(alike));
    }

    /** Nothing shows where one that was read with no newer data stood among the others. */
    private static boolean wereReadInStoredOrder(List<Element> alike) {
        long unread = alike.stream().filter(each -> each.readAt == NOT_READ).count();
        if (unread > 0) return unread == alike.size();
        return areInStoredOrder(
                alike.stream().sorted(Comparator.comparingLong(Element::readAt)).toList());
    }

    private static boolean areInStoredOrder(List<Element> elements) {
        Integer at = -1;
        for (int each = 0; each < elements.size() && at != null; each++)
            at = elements.get(each).positions.higher(at);
        return at != null;
    }
}
