package io.driftwood.client.collections;

import static java.util.Objects.requireNonNull;

import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.DeclarationException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One search of an index. It gives an entry only if this program's function has a key in the range for it. */
record IndexSearch<V, I>(OpenedMap<V> map, Name name, Context context, Index<V, I> index, Range<I> range) {
    /** An entry, and the key that it would have in a tree of this program's type of keys. */
    private record Hit<E>(E entry, byte[] ownKey) {}

    <K> Stream<HeapEntry<K, V>> run(
            BiFunction<Merger, Scan.Bounds, Scan> scanner, Function<Scan.Item, HeapEntry<K, V>> decode) {
        Indexes.Kept<V> searched = ready();
        Scan scan = scanner.apply(searched.merger(), widthsOf(searched).boundsOf(range));
        // Another program may have built it again, which this one finds out only by meeting the old one.
        if (scan.beginsAtDroppedLeaf()) {
            searched = ready();
            scan = scanner.apply(searched.merger(), widthsOf(searched).boundsOf(range));
        }
        if (!widthsOf(searched).hasTies()) return hits(searched, scan, decode, Hit::entry);
        Ties<HeapEntry<K, V>> ties = new Ties<>(
                hits(searched, scan, decode, hit -> hit).iterator(),
                range.bounds(),
                widthsOf(searched).tie());
        return Batches.stream(ties::next, Hit::entry);
    }

    private Widths widthsOf(Indexes.Kept<V> searched) {
        return new Widths(index.codec, searched.keys().heaps.keys());
    }

    private Indexes.Kept<V> ready() {
        try {
            return map.indexes().ready(context, index);
        } catch (DeclarationException notThere) {
            // B9. That may be true only of a map that has been deleted.
            return name.read(context, () -> {
                throw notThere;
            });
        }
    }

    private <K, R> Stream<R> hits(
            Indexes.Kept<V> searched,
            Scan scan,
            Function<Scan.Item, HeapEntry<K, V>> decode,
            Function<Hit<HeapEntry<K, V>>, R> finish) {
        boolean hasOtherWidth = widthsOf(searched).differ();
        // It has every record with a component of that name, but an accessor is of one record.
        boolean mayHaveOthers = searched.keys().heaps.component() != null || index.component != null;
        return scan.<R>stream(
                item -> Damage.isSuspect(map.tree(), item.source(), item.key(), item.value()), (item, isSuspect) -> {
                    // B8: a tombstone. A value that the transaction has put has no id yet.
                    if (requireNonNull(item.value()).type() == Parts.INDEX_NODE) return null;
                    if (isSuspect) Damage.ruleOutInIndex(map.tree(), scan.tree, item.source(), item.key());
                    if (mayHaveOthers && map.indexes().isOfAnotherRecord(context, requireNonNull(item.value())))
                        return null;
                    HeapEntry<K, V> entry = decode.apply(item);
                    NavigableSet<byte[]> own = index.treeKeys(entry.value(), Index.keyInMap(item.key()));
                    if (hasOtherWidth ? own.size() != 1 : !own.contains(item.key()))
                        throw searched.keys().mismatch();
                    return finish.apply(new Hit<>(entry, hasOtherWidth ? own.first() : item.key()));
                });
    }

    /** Takes the entries whose keys round alike, and gives those that are in the range, in the order of this program's keys. */
    private static final class Ties<E> {
        private final Iterator<Hit<E>> hits;
        private final Scan.Bounds range;
        private final UnaryOperator<byte[]> tie;
        private @Nullable Hit<E> ahead;

        Ties(Iterator<Hit<E>> hits, Scan.Bounds range, UnaryOperator<byte[]> tie) {
            this.tie = tie;
            this.hits = hits;
            this.range = range;
        }

        @Nullable
        List<Hit<E>> next() {
            List<Hit<E>> tied = new ArrayList<>();
            if (ahead != null) tied.add(ahead);
            ahead = null;
            while (ahead == null && hits.hasNext()) {
                Hit<E> hit = hits.next();
                if (tied.isEmpty() || Arrays.equals(tie.apply(hit.ownKey), tie.apply(tied.get(0).ownKey)))
                    tied.add(hit);
                else ahead = hit;
            }
            if (tied.isEmpty()) return null;
            tied.removeIf(hit -> !range.contains(hit.ownKey));
            tied.sort(Comparator.comparing(Hit::ownKey, range.isDescending() ? Keys.ORDER.reversed() : Keys.ORDER));
            return tied;
        }
    }
}
