package io.driftwood.client.collections;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.client.typed.HeapTypes;
import io.driftwood.client.typed.TypedScope;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that differ between one map in two views, by merging their leaves. Leaves change in place, so no subtree can be
 * skipped. But an immutable value that is still the same object need not be read.
 */
final class MapComparison<K, V> {
    /** The values of so many keys are asked for before the first is awaited. */
    private static final int BATCH_KEYS = 512;

    private final Cursor before;
    private final Cursor after;
    private final boolean areImmutable;
    private final HeapTypes types;
    private final List<Candidate> batch = new ArrayList<>();

    /** A key that may differ. A view that lacks it has null. */
    private record Candidate(
            byte[] key,
            @Nullable CompletableFuture<View> before,
            @Nullable CompletableFuture<View> after) {}

    private MapComparison(MapStreams<K, V> then, MapStreams<K, V> now, Scan.Bounds bounds) {
        areImmutable = Indexes.isImmutable(now.type());
        before = new Cursor(then, bounds);
        after = new Cursor(now, bounds);
        types = HeapTypes.read(after.values.raw());
    }

    /**
     * @param then null if the map was empty
     * @param slice null for all of it
     */
    static <K, V> void run(
            @Nullable MapStreams<K, V> then,
            MapStreams<K, V> now,
            @Nullable Slice slice,
            Consumer<MapChange<K, V>> action) {
        if (then == null) {
            Consumer<HeapEntry<K, V>> added = entry -> action.accept(new MapChange<>(entry.key(), null, entry.value()));
            if (slice == null) now.forEach(added);
            else now.forEach(slice, added);
            return;
        }
        BTree tree = now.opened().get(null).tree();
        if (then.opened().get(null).tree().root.id() != tree.root.id())
            throw new BadArgumentException("the map's root pointed to another map in the earlier view, so the two can't"
                    + " be compared. Begin afresh, with null for the earlier view");
        MapComparison<K, V> comparison =
                new MapComparison<>(then, now, slice == null ? Scan.Bounds.ALL : slice.boundsIn(tree));
        try {
            comparison.merge(action);
        } finally {
            comparison.before.close();
            comparison.after.close();
        }
    }

    private void merge(Consumer<MapChange<K, V>> action) {
        before.advance();
        after.advance();
        while (before.key != Keys.END || after.key != Keys.END) {
            int order = Keys.ORDER.compare(before.key, after.key);
            if (order != 0 || !isKnownToBeSame())
                batch.add(new Candidate(
                        order < 0 ? before.key : after.key,
                        order <= 0 ? before.readValue() : null,
                        order >= 0 ? after.readValue() : null));
            if (order <= 0) before.advance();
            if (order >= 0) after.advance();
            if (batch.size() == BATCH_KEYS) visitBatch(action);
        }
        visitBatch(action);
    }

    private boolean isKnownToBeSame() {
        if (areImmutable) return before.valueId() == after.valueId();
        View old = before.page().came(before.entry);
        View next = after.page().came(after.entry);
        return old != null && next != null && areEqual(old, next);
    }

    private void visitBatch(Consumer<MapChange<K, V>> action) {
        for (Candidate each : batch) {
            View old = each.before == null ? null : before.scan.tree.await(each.before);
            View next = each.after == null ? null : after.scan.tree.await(each.after);
            if (old != null && next != null && areEqual(old, next)) continue;
            K key = after.map.codec().read(each.key, after.map.keyAt());
            action.accept(new MapChange<>(key, before.decode(old), after.decode(next)));
        }
        batch.clear();
        before.letGoOfValues();
        after.letGoOfValues();
    }

    private boolean areEqual(View one, View other) {
        return haveSameFields(one, other) || types.holdEqualValues(one, before::read, other, after::read);
    }

    private static boolean haveSameFields(View one, View other) {
        if (one.type() != other.type()
                || one.refCount() != other.refCount()
                || one.longCount() != other.longCount()
                || one.bytesCount() != other.bytesCount()) return false;
        for (int field = 0; field < one.longCount(); field++)
            if (one.getLong(field) != other.getLong(field)) return false;
        for (int field = 0; field < one.bytesCount(); field++)
            if (!one.getBuffer(field).equals(other.getBuffer(field))) return false;
        for (int field = 0; field < one.refCount(); field++) if (one.getId(field) != other.getId(field)) return false;
        return true;
    }

    /** One view's entries in order. */
    private final class Cursor {
        final MapStreams<K, V> map;
        final Scan scan;
        private final Scan.Bounds bounds;
        private TypedScope values;
        private @Nullable TreeNode leaf;
        int entry;

        /** {@link Keys#END} itself, once there are no more. */
        byte[] key = Keys.FIRST;

        Cursor(MapStreams<K, V> map, Scan.Bounds bounds) {
            this.map = map;
            this.bounds = bounds;
            values = map.schema().scope();
            scan = new Scan(
                    map.opened().get(null).merger(),
                    () -> Source.forOnePage(map.schema().scope(), Name.NONE),
                    bounds,
                    areImmutable ? null : map.valuePath(),
                    Scan.NO_CHANGES);
        }

        /** Nothing moves in a view, so no two leaves overlap. */
        void advance() {
            do {
                entry++;
                while (leaf == null || entry == leaf.size()) {
                    leaf = scan.nextNode();
                    entry = 0;
                    if (leaf == null) {
                        key = Keys.END;
                        return;
                    }
                }
                key = leaf.key(entry);
            } while (!bounds.contains(key));
        }

        Source.Page page() {
            return Objects.requireNonNull(leaf).page();
        }

        long valueId() {
            return page().view().getId(entry);
        }

        CompletableFuture<View> readValue() {
            return values.raw().async().read(Objects.requireNonNull(leaf).value(entry), map.valuePath());
        }

        @Nullable
        V decode(@Nullable View value) {
            return value == null ? null : values.snapshot(value, map.type()).value();
        }

        View read(Ref object, ReadPath path) {
            return values.raw().read(object, path);
        }

        void letGoOfValues() {
            values.close();
            values = map.schema().scope();
        }

        void close() {
            scan.close();
            values.close();
        }
    }
}
