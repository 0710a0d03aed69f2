package io.driftwood.client.collections;

import io.driftwood.client.Lookup;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.client.typed.StoredRecord;
import io.driftwood.client.typed.StoredRecords;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * B12: compares an index with its map, entry by entry, while others write to both. They can differ if this program's function is not the
 * one that the index was built with, or if a loss has undone half of a write.
 *
 * @param bit the index's, in the tags of the map's leaves
 * @param deadline gives that of each request
 */
record IndexCheck(
        StoredRecords records, BTree map, BTree index, long bit, IndexKeys<?> keys, Supplier<Duration> deadline) {
    private static final int MAX_LOOKED_UP_AT_ONCE = 1024;

    /** The key of the map below which an index is known to lack nothing. So a check that runs out of time is not in vain. */
    static final class Progress {
        private volatile byte[] next = Keys.FIRST;

        boolean isDone() {
            return !Keys.isBelow(next, Keys.END);
        }

        synchronized void reach(byte[] key) {
            if (Keys.isBelow(next, key)) next = key;
        }
    }

    /** A key in a tree, and the id of its value. */
    private record Link(byte[] key, long value) {}

    private record Tried(Link entry, NavigableSet<byte[]> keys) {}

    /** Throws if the index has a key that the function does not give. */
    void ruleOutOtherKeys() {
        if (keys.isProven()) return;
        try (Scan scan = scan(index, Keys.FIRST)) {
            for (TreeNode leaf; (leaf = scan.nextNodeOfAnyTag()) != null; )
                for (Tried each : tryOn(leaf, Index::keyInMap))
                    if (!each.keys.contains(each.entry.key)) throw keys.mismatch();
        }
    }

    /** Throws if a search could miss an entry. The index must be ready. */
    void ruleOutMissingKeys(Progress progress) {
        if (progress.isDone() || (keys.isProven() && !mayBeDamaged())) return;
        List<Link> expected = new ArrayList<>();
        try (Scan scan = scan(map, progress.next)) {
            for (TreeNode leaf; (leaf = scan.nextNode()) != null; ) {
                // B5. It has gone back to before the build, so its later entries would be missing.
                if ((leaf.tag() & bit) == 0 && mayBeDamaged()) throw keys.damage();
                for (Tried each : tryOn(leaf, key -> key))
                    for (byte[] key : each.keys) expected.add(new Link(key, each.entry.value));
                if (expected.size() >= MAX_LOOKED_UP_AT_ONCE / 2 || !Keys.isBelow(leaf.high(), Keys.END))
                    checkOff(expected);
                // An empty map says nothing of a function, so it is worth asking again.
                boolean isEmpty = leaf.size() == 0 && leaf.ref().equals(map.root);
                if (expected.isEmpty() && !isEmpty) progress.reach(leaf.high());
            }
        }
    }

    private boolean mayBeDamaged() {
        return map.schema.heap().mayBeFromBeforeALoss(index.root);
    }

    private TypedScope scope() {
        return map.schema.in(map.schema.heap().scope(deadline.get()));
    }

    private Scan scan(BTree tree, byte[] from) {
        return new Scan(
                tree,
                () -> Source.forOnePage(scope(), Name.NONE),
                new Scan.Bounds(from, Keys.END, false),
                ReadPath.NONE,
                new TreeMap<>(Keys.ORDER));
    }

    private List<Tried> tryOn(TreeNode leaf, UnaryOperator<byte[]> toKeyInMap) {
        try (TypedScope scope = scope()) {
            Source source = new Source(scope);
            Map<Link, CompletableFuture<StoredRecord>> values = new LinkedHashMap<>();
            for (int i = 0; i < leaf.size(); i++) {
                View value = map.await(source.value(leaf.page(), i, ReadPath.NONE));
                // Otherwise it is a tombstone, or of a type that a newer program has added.
                if (records.nameOf(value.type()) != null)
                    values.put(new Link(leaf.key(i), value.id()), records.of(value, source::read));
            }
            List<Tried> tried = new ArrayList<>();
            values.forEach((entry, value) -> {
                NavigableSet<byte[]> given = keysOf(map.await(value), toKeyInMap.apply(entry.key));
                if (given != null) tried.add(new Tried(entry, given));
            });
            return tried;
        }
    }

    private @Nullable NavigableSet<byte[]> keysOf(StoredRecord value, byte[] inMap) {
        // Only an earlier release let a mutable value in, and it may have changed since.
        if (!value.isImmutable()) return null;
        try {
            return keys.asDeclared(value, inMap);
        } catch (RuntimeException mayBeOfANewerProgram) {
            return null;
        }
    }

    /** Empties the list. */
    private void checkOff(List<Link> expected) {
        while (!expected.isEmpty()) {
            List<Link> some = expected.subList(Math.max(0, expected.size() - MAX_LOOKED_UP_AT_ONCE), expected.size());
            try (TypedScope scope = scope()) {
                Source source = new Source(scope);
                List<Lookup> found = map.await(Parts.all(some.stream().map(entry -> lookUp(source, entry.key))));
                for (int i = 0; i < some.size(); i++)
                    if (isAbsent(found.get(i)) && isMissing(scope, some.get(i)))
                        throw mayBeDamaged() ? keys.damage() : keys.mismatch();
            }
            some.clear();
        }
    }

    private CompletableFuture<Lookup> lookUp(Source source, byte[] key) {
        // Or each of the look-ups in flight would read the same branches.
        index.await(index.route(source, key));
        return index.lookUp(source, key, null);
    }

    /** It reads both trees at one instant, since the entry may have been changed, or the index dropped. */
    private boolean isMissing(TypedScope scope, Link entry) {
        return scope.transact(tx -> {
            Ref value = map.await(map.lookUp(new Source(tx), Index.keyInMap(entry.key), null))
                    .value();
            if (value == null || value.id() != entry.value) return false;
            Lookup inIndex = map.await(index.lookUp(new Source(tx), entry.key, null));
            return isAbsent(inIndex);
        });
    }

    private boolean isAbsent(Lookup inIndex) {
        return inIndex.tag() == 0 && (inIndex.value() == null || index.isTombstone(inIndex.value()));
    }
}
