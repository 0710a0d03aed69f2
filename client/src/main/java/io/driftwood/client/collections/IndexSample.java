package io.driftwood.client.collections;

import io.driftwood.client.DamagedException;
import io.driftwood.client.FreedException;
import io.driftwood.client.Lookup;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.View;
import io.driftwood.client.typed.StoredRecord;
import io.driftwood.client.typed.StoredRecords;
import io.driftwood.client.typed.TypedScope;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Looks for proof that a program's function is not the one that an index was built with. Two functions can't be compared, so it tries
 * this one on some entries at each end of the index, which must have those keys, and at each end of the map, which must be in the index.
 * What it can't read proves nothing.
 */
record IndexSample(TypedScope scope, StoredRecords records, BTree map, BTree index, IndexKeys<?> keys) {
    private static final int MAX_LEAF_ENTRIES = 16;
    private static final int MAX_VALUE_KEYS = 8;

    private record Tried(TreeNode.Entry entry, NavigableSet<byte[]> keys) {}

    /** Throws if it finds any. Returns false if the map is empty, so that it is worth asking again. */
    boolean check(boolean isReady) {
        try {
            List<TreeNode> ofIndex = endsOf(index);
            if (ofIndex.get(0).tag() == Indexes.DROPPED) return true;
            for (Tried each : tryOn(ofIndex, Index::keyInMap))
                if (!each.keys.contains(each.entry.key())) throw keys.mismatch();
            // Only then does a missing entry tell of the function.
            if (!isReady || map.schema.heap().hasHadLoss()) return isReady;
            List<TreeNode> ofMap = endsOf(map);
            checkAreIndexed(tryOn(ofMap, key -> key));
            return ofMap.size() > 1 || ofMap.get(0).size() > 0;
        } catch (RefusedException | FreedException | DamagedException provesNothing) {
            return true;
        }
    }

    private List<TreeNode> endsOf(BTree tree) {
        Source source = new Source(scope);
        TreeNode first = tree.await(tree.read(source, Keys.FIRST, null));
        byte[] last = Keys.before(Keys.END);
        return first.covers(last) ? List.of(first) : List.of(first, tree.await(tree.read(source, last, null)));
    }

    private List<Tried> tryOn(List<TreeNode> leaves, UnaryOperator<byte[]> toKeyInMap) {
        List<TreeNode.Entry> entries = new ArrayList<>();
        for (TreeNode leaf : leaves) {
            List<TreeNode.Entry> all = leaf.entries();
            all.removeIf(entry -> entry.value().equals(IndexBuild.tombstone(index)));
            int count = Math.min(all.size(), MAX_LEAF_ENTRIES);
            for (int i = 0; i < count; i++) entries.add(all.get(i * all.size() / count));
        }
        Source source = new Source(scope);
        List<View> values =
                map.await(Parts.all(entries.stream().map(entry -> source.read(entry.value(), ReadPath.NONE))));
        List<Tried> tried = new ArrayList<>();
        for (int i = 0; i < entries.size(); i++) {
            if (records.nameOf(values.get(i).type()) == null) continue;
            StoredRecord value = map.await(records.of(values.get(i), source::read));
            NavigableSet<byte[]> given =
                    keysOf(value, toKeyInMap.apply(entries.get(i).key()));
            if (given != null) tried.add(new Tried(entries.get(i), given));
        }
        return tried;
    }

    private @Nullable NavigableSet<byte[]> keysOf(StoredRecord value, byte[] inMap) {
        try {
            return keys.asDeclared(value, inMap);
        } catch (RuntimeException mayBeOfANewerProgram) {
            return null;
        }
    }

    private void checkAreIndexed(List<Tried> ofMap) {
        List<TreeNode.Entry> expected = ofMap.stream()
                .flatMap(each -> each.keys.stream()
                        .limit(MAX_VALUE_KEYS)
                        .map(key -> new TreeNode.Entry(key, each.entry.value())))
                .toList();
        Source source = new Source(scope);
        List<Lookup> found =
                map.await(Parts.all(expected.stream().map(entry -> index.lookUp(source, entry.key(), null))));
        for (int i = 0; i < expected.size(); i++) {
            TreeNode.Entry entry = expected.get(i);
            if (found.get(i).value() == null && isMissing(entry.key(), entry.value())) throw keys.mismatch();
        }
    }

    /** It reads both trees at one instant, since the entry may have been changed, or the index dropped. */
    private boolean isMissing(byte[] key, Ref value) {
        return scope.transact(tx -> {
            Lookup inMap = map.await(map.lookUp(new Source(tx), Index.keyInMap(key), null));
            if (!Objects.equals(value, inMap.value())) return false;
            Lookup inIndex = map.await(index.lookUp(new Source(tx), key, null));
            return inIndex.value() == null && inIndex.tag() == 0;
        });
    }
}
