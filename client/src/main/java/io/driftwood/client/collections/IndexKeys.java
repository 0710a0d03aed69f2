package io.driftwood.client.collections;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.DamagedException;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.StoredObject;
import io.driftwood.client.typed.StoredRecord;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * B11: a value's keys in an index follow from its stored bytes and the index's declaration. None of the program's code runs.
 *
 * @param path the heap's own. A legacy index has none, so there it is the one that this program has declared by that name
 */
record IndexKeys(IndexDeclaration heaps, KeyPath path, KeyShape shape) {
    /** Null if this program can't work them out. */
    static @Nullable IndexKeys of(IndexDeclaration heaps, @Nullable Index<?, ?> declared) {
        KeyPath path = heaps.path();
        if (path != null) return new IndexKeys(heaps, path, KeyShape.of(heaps.keys()));
        // A derived component is empty in the values that the function's programs write.
        if (!heaps.isLegacy() || declared == null || declared.isDerived || !takesKeysOf(heaps, declared)) return null;
        String keys = declared.codec.matches(heaps.keys()) ? declared.codec.declaration() : heaps.keys();
        return new IndexKeys(heaps, declared.path, KeyShape.of(keys));
    }

    private static boolean takesKeysOf(IndexDeclaration heaps, Index<?, ?> index) {
        return index.codec.matches(heaps.keys()) || Widths.areOfOneKind(index.codec, heaps.keys());
    }

    /** Throws unless the path leads to keys of the index's type. */
    static void checkTypes(Index<?, ?> index, StoredRecord specimen) {
        try {
            index.path.addKeys(specimen, KeyShape.of(index.codec.declaration()), key -> {});
        } catch (DeclarationException wrong) {
            throw new DeclarationException(
                    "the index " + index + " can't be on " + index.path + ": " + wrong.getMessage());
        }
    }

    boolean is(Index<?, ?> index) {
        return takesKeysOf(heaps, index)
                && path.equals(index.path)
                && heaps.isDerived() == index.isDerived
                && !(index.isCovering && heaps.isKeyOnly());
    }

    /** Throws unless a program's index is this one. */
    void checkIs(Index<?, ?> index) {
        if (is(index)) return;
        if (!takesKeysOf(heaps, index))
            throw new DeclarationException("the heap has the index '" + this + " by " + heaps.keys() + "', not '" + this
                    + " by " + index.codec.declaration() + "'" + index.codec.advice());
        if (path.equals(index.path) && heaps.isDerived() == index.isDerived)
            throw new DeclarationException("the heap has the index " + this
                    + " with keys only, and not as a covering one. Give this one another name");
        throw new DeclarationException("the heap has the index " + this + " on " + describe(path, heaps.isDerived())
                + ", not on " + describe(index.path, index.isDerived) + ". Give this one another name");
    }

    private static String describe(KeyPath path, boolean isDerived) {
        return (path.component() == null ? "" : isDerived ? "the derived component " : "the component ") + path;
    }

    /** The keys of a value that this program is writing. */
    NavigableSet<byte[]> toWrite(@Nullable StoredObject value, byte[] inMap) {
        if (value != null && heaps.isDerived() && !value.isKnownHere(String.valueOf(path.component())))
            throw new DeclarationException("the map has an index called " + this + " on the derived component " + path
                    + ", which this " + value + " lacks. Upgrade this program, or if it has no classes, work that out"
                    + " and give it too");
        return toAdd(value, inMap);
    }

    /** Whether a value has other derived keys as it is stored than as this program reads it. */
    boolean isStaleIn(@Nullable StoredObject stored, @Nullable StoredObject asRead) {
        return heaps.isDerived() && !of(stored, Keys.FIRST).equals(of(asRead, Keys.FIRST));
    }

    DeclarationException stale() {
        return new DeclarationException("the map has an index called " + this + " on the derived component " + path
                + ", and this object was stored without that worked out. Put its value, and not its handle");
    }

    /** The keys of a value that is to go in. */
    NavigableSet<byte[]> toAdd(@Nullable StoredObject value, byte[] inMap) {
        if (value != null && !value.isImmutable)
            throw new DeclarationException("the map has an index called " + this + ", so it can't hold a " + value
                    + ", which is not @Immutable");
        return of(value, inMap);
    }

    /** Each is a {@link Index#treeKey}. */
    NavigableSet<byte[]> of(@Nullable StoredObject value, byte[] inMap) {
        NavigableSet<byte[]> inTree = new TreeSet<>(Keys.ORDER);
        if (value != null) forEachKey(value, key -> inTree.add(Index.treeKey(key, inMap)));
        return inTree;
    }

    /** Whether a value has the key that an entry of the tree begins with. A search asks this for each hit, so it sorts and keeps nothing. */
    boolean has(StoredObject value, byte[] treeKey) {
        int end = Index.inMapAt(treeKey);
        boolean[] isFound = {false};
        forEachKey(value, key -> isFound[0] |= Arrays.equals(key, 0, key.length, treeKey, 1, end));
        return isFound[0];
    }

    private void forEachKey(StoredObject value, Consumer<byte[]> action) {
        try {
            path.addKeys(value.record, shape, action);
        } catch (WrongTypeException tooWide) {
            throw new WrongTypeException("this " + value + " does not fit the index '" + this + " by " + heaps.keys()
                    + "': " + tooWide.getMessage() + Widths.REPLACE_IT);
        } catch (BadArgumentException tooLong) {
            throw new BadArgumentException(
                    "this " + value + " does not fit the index " + this + ": " + tooLong.getMessage());
        } catch (DeclarationException lacking) {
            throw new DeclarationException("the map has an index called " + this + ", but " + lacking.getMessage()
                    + ". To write such a value, drop the index");
        }
    }

    /** B8: for an index that the value is not going into now. If it never could, that is for the build to say. */
    NavigableSet<byte[]> toCount(StoredObject value, byte[] inMap) {
        try {
            return of(value, inMap);
        } catch (DeclarationException | WrongTypeException hasNone) {
            return new TreeSet<>(Keys.ORDER);
        }
    }

    DamagedException damage() {
        return new DamagedException("a salvage may have lost writes to the index " + this + " or its map. Opening the"
                + " map with the index builds it anew, unless a part of the map or one of its values is lost");
    }

    /** For an index that has other entries than its map implies. */
    DriftwoodException outOfStep(BTree tree) {
        return tree.schema.heap().hasHadLoss() ? damage() : mismatch();
    }

    DeclarationException mismatch() {
        return new DeclarationException("the index " + this + " does not have the keys that " + path + " gives. "
                + (heaps.isLegacy()
                        ? "It was built by a function that gave others. Opening the map with the index builds it anew"
                        : "An earlier release may have built it. Drop it, and open the map with it again"));
    }

    @Override
    public String toString() {
        return heaps.name();
    }
}
