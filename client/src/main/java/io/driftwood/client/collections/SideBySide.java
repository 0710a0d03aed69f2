package io.driftwood.client.collections;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Goes through all of a map. Each shard has one stretch of a hashed map, so a single {@link Scan} would read ahead at only one of
 * them. Several take turns instead, a leaf each. A sorted map changes shard every few leaves, and so needs only one.
 */
final class SideBySide implements AutoCloseable {
    private static final int MAX_SCANS = 16;

    private final List<Scan> scans;
    private final Deque<Scan> unfinished;
    private int leavesPassed;

    SideBySide(BTree tree, Function<Scan.Bounds, Scan> open) {
        int shards = tree.schema.heap().nodes().stream()
                .mapToInt(node -> node.shards().size())
                .sum();
        int count = tree.spread == Spread.BY_HASH && !tree.isSmall() ? Math.min(shards, MAX_SCANS) : 1;
        scans = count <= 1
                ? List.of(open.apply(Scan.Bounds.ALL))
                : Slice.cut(tree, count).stream()
                        .map(slice -> open.apply(slice.boundsIn(tree)).beside(count))
                        .toList();
        unfinished = new ArrayDeque<>(scans);
    }

    <R> Stream<R> stream(Function<Scan.Item, R> decode) {
        return scans.get(0).stream(this::nextLeaf, decode);
    }

    private @Nullable List<Scan.Asked> nextLeaf() {
        // Not at once, so that a caller who wants only a few entries pays for one leaf.
        if (leavesPassed++ == 1) unfinished.forEach(Scan::readAhead);
        for (Scan scan = unfinished.poll(); scan != null; scan = unfinished.poll()) {
            List<Scan.Asked> leaf = scan.nextLeaf();
            if (leaf == null) continue;
            unfinished.add(scan);
            return leaf;
        }
        return null;
    }

    @Override
    public void close() {
        scans.forEach(Scan::close);
    }
}
