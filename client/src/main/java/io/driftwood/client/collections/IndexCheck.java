package io.driftwood.client.collections;

import io.driftwood.client.DamagedException;
import io.driftwood.client.FreedException;
import io.driftwood.client.Lookup;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.client.typed.StoredRecord;
import io.driftwood.client.typed.StoredRecords;
import io.driftwood.client.typed.TypedScope;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;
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

    /** Each may be as large as any object. */
    private static final int MAX_VALUES_AT_ONCE = 16;

    private static final int MAX_REMEMBERED_BYTES = 8 << 20;
    private static final int BYTES_TO_REMEMBER_AN_ENTRY = 192;
    private static final int SUMS = 1 << 16;

    /** A key in a tree, and the id of its value. */
    private record Link(byte[] key, long value, boolean hasLookalikes) {
        Link(byte[] key, long value) {
            this(key, value, false);
        }
    }

    /** An entry of the map. */
    private record Entry(ByteBuffer key, long value) {
        static Entry behind(Link inIndex) {
            return new Entry(ByteBuffer.wrap(Index.keyInMap(inIndex.key)), inIndex.value);
        }
    }

    /**
     * Throws if the index has a key that the function does not give, or is ready and lacks one. The map's entries are divided into groups,
     * and the checksums of each group's keys are added up on both sides. So a value is read again only if its group's sums differ.
     */
    void atOpen(CheckProgress progress, boolean isReady) {
        if (keys.isProven() || !isReady || progress.hasBegun()) {
            if (!keys.isProven()) ruleOutOtherKeys(key -> true, false);
            if (isReady) toTheEnd(progress);
            return;
        }
        long[] sums = new long[SUMS];
        try {
            ruleOutMissingKeys(progress, key -> sums[groupOf(key)] += checksum(key) + 1);
        } catch (FreedException | DamagedException mayBeAnotherFunction) {
            ruleOutOtherKeys(key -> true, false);
            throw mayBeAnotherFunction;
        }
        try (Scan scan = scan(index, Keys.FIRST)) {
            for (TreeNode leaf; (leaf = scan.nextNodeOfAnyTag()) != null; )
                for (int i = 0; i < leaf.size(); i++) sums[groupOf(leaf.key(i))] -= checksum(leaf.key(i)) + 1;
        }
        if (Arrays.stream(sums).anyMatch(sum -> sum != 0)) ruleOutOtherKeys(key -> sums[groupOf(key)] != 0, true);
    }

    /**
     * Goes on with what could not be checked when the map was opened. After a loss the search must wait for all of that. Otherwise only
     * a function that was changed against the rules can miss entries, and other programs' searches must not fail for its sake.
     */
    void beforeSearch(CheckProgress progress) {
        if (progress.isDone()) return;
        if (mayBeDamaged()) toTheEnd(progress);
        else if (!keys.isProven())
            progress.goOn(
                    map.schema.heap(),
                    deadline.get(),
                    time -> new IndexCheck(records, map, index, bit, keys, time).toTheEnd(progress));
    }

    void toTheEnd(CheckProgress progress) {
        ruleOutMissingKeys(progress, key -> {});
    }

    private static int groupOf(byte[] inIndex) {
        return (int) (checksum(Index.keyInMap(inIndex)) % SUMS);
    }

    private static long checksum(byte[] key) {
        CRC32C crc = new CRC32C();
        crc.update(key);
        return crc.getValue();
    }

    /**
     * A value's keys lie all over the index, so it remembers their checksums.
     *
     * @param goesToTheEnd whether it goes on when it can remember no more
     */
    private void ruleOutOtherKeys(Predicate<byte[]> isSuspect, boolean goesToTheEnd) {
        Map<Entry, Predicate<byte[]>> hasKey = new HashMap<>();
        AtomicLong bytes = new AtomicLong();
        Predicate<Link> needsValue = link -> isSuspect.test(link.key)
                && !hasKey.getOrDefault(Entry.behind(link), key -> false).test(link.key);
        try (Scan scan = scan(index, Keys.FIRST)) {
            for (TreeNode leaf; (leaf = scan.nextNodeOfAnyTag()) != null; ) {
                tryOn(leaf, needsValue, Index::keyInMap, (link, given) -> {
                    if (given != null && !link.hasLookalikes && !given.contains(link.key)) throw keys.mismatch();
                    if (given != null && given.size() == 1) return;
                    hasKey.put(Entry.behind(link), given == null ? key -> true : isProbablyAmong(given));
                    bytes.addAndGet((given == null ? 0L : given.size()) * Long.BYTES
                            + link.key.length
                            + BYTES_TO_REMEMBER_AN_ENTRY);
                });
                if (bytes.get() < MAX_REMEMBERED_BYTES) continue;
                if (!goesToTheEnd) return;
                hasKey.clear();
                bytes.set(0);
            }
        }
    }

    private static Predicate<byte[]> isProbablyAmong(NavigableSet<byte[]> given) {
        long[] checksums =
                given.stream().mapToLong(IndexCheck::checksum).sorted().toArray();
        return key -> Arrays.binarySearch(checksums, checksum(key)) >= 0;
    }

    /** Throws if a search could miss an entry. The index must be ready. */
    private void ruleOutMissingKeys(CheckProgress progress, Consumer<byte[]> onKey) {
        if (progress.isDone() || (keys.isProven() && !mayBeDamaged())) return;
        List<Link> expected = new ArrayList<>();
        try (Scan scan = scan(map, progress.next())) {
            for (TreeNode leaf; (leaf = scan.nextNode()) != null; ) {
                // B5. It has gone back to before the build, so its later entries would be missing.
                if ((leaf.tag() & bit) == 0 && mayBeDamaged()) throw keys.damage();
                tryOn(leaf, link -> true, key -> key, (link, given) -> {
                    if (given == null) return;
                    given.forEach(onKey);
                    for (byte[] key : given) expected.add(new Link(key, link.value, link.hasLookalikes));
                    if (expected.size() >= MAX_LOOKED_UP_AT_ONCE) checkOff(expected, progress);
                });
                if (expected.size() >= MAX_LOOKED_UP_AT_ONCE / 2 || !Keys.isBelow(leaf.high(), Keys.END))
                    checkOff(expected, progress);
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
                null,
                new TreeMap<>(Keys.ORDER));
    }

    /** @param then is given null for a value whose keys this program can't tell */
    private void tryOn(
            TreeNode leaf,
            Predicate<Link> isWanted,
            UnaryOperator<byte[]> toKeyInMap,
            BiConsumer<Link, @Nullable NavigableSet<byte[]>> then) {
        record Asked(Link link, CompletableFuture<View> value) {}
        try (TypedScope scope = scope()) {
            Source source = new Source(scope);
            Queue<Asked> asked = new ArrayDeque<>();
            for (int i = 0; i < leaf.size() || !asked.isEmpty(); ) {
                if (i < leaf.size() && asked.size() < MAX_VALUES_AT_ONCE) {
                    Link link = new Link(leaf.key(i), leaf.page().view().getId(i));
                    if (isWanted.test(link)) asked.add(new Asked(link, source.read(leaf.value(i), ReadPath.NONE)));
                    i++;
                    continue;
                }
                Asked first = asked.remove();
                View value = map.await(first.value);
                // Otherwise it is a tombstone, or of a type that a newer program has added.
                boolean isKnown = records.nameOf(value.type()) != null;
                StoredRecord stored = isKnown ? map.await(records.of(value, source::read)) : null;
                NavigableSet<byte[]> given = stored == null ? null : keysOf(stored, toKeyInMap.apply(first.link.key));
                boolean hasLookalikes = stored != null && given != null && !keys.isProven() && stored.hasLookalikes();
                then.accept(new Link(first.link.key, first.link.value, hasLookalikes), given);
            }
        }
    }

    private @Nullable NavigableSet<byte[]> keysOf(StoredRecord value, byte[] inMap) {
        // Only an earlier release let a mutable value in, and it may have changed since.
        if (!value.isImmutable()) return null;
        try {
            return keys.isExcusedByRounding(value, inMap) ? null : keys.asDeclared(value, inMap);
        } catch (RuntimeException mayBeOfANewerProgram) {
            return null;
        }
    }

    /** Empties the list. */
    private void checkOff(List<Link> expected, CheckProgress progress) {
        while (!expected.isEmpty()) {
            List<Link> some = expected.subList(Math.max(0, expected.size() - MAX_LOOKED_UP_AT_ONCE), expected.size());
            try (TypedScope scope = scope()) {
                Source source = new Source(scope);
                List<Lookup> found = map.await(Parts.all(some.stream().map(entry -> lookUp(source, entry.key))));
                for (int i = 0; i < some.size(); i++) {
                    Link link = some.get(i);
                    if (link.hasLookalikes && progress.lacksLookalikes) continue;
                    if (!isAbsent(found.get(i)) || !isMissing(scope, link)) continue;
                    if (!link.hasLookalikes) throw mayBeDamaged() ? keys.damage() : keys.mismatch();
                    // The same function may have given its writer other keys, so the map must still open.
                    progress.lacksLookalikes = true;
                }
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
