package io.driftwood.admin;

import io.driftwood.client.Operator;
import io.driftwood.client.collections.StoredKeys;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TableLayout;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A map, read from its objects' images (docs/internals/collections.md). Like {@link ObjectText}, it holds nothing. */
public final class StoredMap {
    /** A way down is only ever wrong because a node has just been split or merged. */
    private static final int MAX_WRONG_WAYS = 100;

    private final Operator operator;
    private final ClusterStatus status;
    private final StoredKeys keys;
    private final long treeRoot;

    /** @throws IllegalArgumentException if the object is not a map */
    public StoredMap(Operator operator, ClusterStatus status, long ref) {
        this.operator = operator;
        this.status = status;
        byte[] image = image(ref);
        long header = Bytes.i64(image, 0);
        if (ObjectLayout.type(header) != StoredKeys.MAP_TYPE
                || ObjectLayout.refs(header) == 0
                || ObjectLayout.blobs(header) == 0)
            throw new IllegalArgumentException(Refs.format(ref) + " is not a map, so it has no keys");
        keys = new StoredKeys(new String(blob(image, 0), StandardCharsets.UTF_8));
        treeRoot = reference(image, 0);
    }

    /** The key's value, or {@link Refs#NULL}. */
    public long lookUp(List<String> words) {
        byte[] key = keys.bytes(words, treeRoot);
        long at = treeRoot;
        for (int wrongWays = 0; wrongWays < MAX_WRONG_WAYS; ) {
            byte[] node = image(at);
            int entry = search(node, key);
            if (entry == TableLayout.NOT_COVERED) {
                wrongWays++;
                at = treeRoot;
            } else if (isLeaf(node)) {
                return entry < 0 ? Refs.NULL : reference(node, entry);
            } else {
                at = reference(node, entry < 0 ? ~entry - 1 : entry);
            }
        }
        throw new CommandException("the map keeps changing shape");
    }

    /** Whether the way down a tree, to the first key that a node covers, passes that node. */
    static boolean hasNode(long treeRoot, long node, LongFunction<byte[]> images) {
        if (!isInTree(images.apply(node))) return false;
        byte[] key = blob(images.apply(node), 0);
        // Levels only fall, so the bound is for a tree that is damaged.
        long at = treeRoot;
        for (int depth = 0; depth <= Byte.MAX_VALUE && at != node; depth++) {
            byte[] image = images.apply(at);
            int entry = search(image, key);
            if (entry == TableLayout.NOT_COVERED || entry == ~0 || isLeaf(image)) return false;
            at = reference(image, entry < 0 ? ~entry - 1 : entry);
        }
        return at == node;
    }

    /** Moves the key to the node's level first. A node that has left its tree has no level, and covers nothing. */
    private static int search(byte[] node, byte[] key) {
        if (!isInTree(node)) return TableLayout.NOT_COVERED;
        key[0] = blob(node, 0)[0];
        return TableLayout.search(entries(node), field -> Arrays.compareUnsigned(key, blob(node, field)));
    }

    /** The key under which this node of the map has the value, or null if it is a branch, or no longer has it. */
    @Nullable
    String keyOf(long ref, long value) {
        byte[] node = image(ref);
        if (!isInTree(node) || !isLeaf(node)) return null;
        for (int entry = 0; entry < entries(node); entry++) {
            if (reference(node, entry) == value) return keys.text(blob(node, entry + 1));
        }
        return null;
    }

    private byte[] image(long ref) {
        byte[] image = ObjectText.image(operator, status, ref);
        while (ObjectLayout.type(Bytes.i64(image, 0)) == ObjectLayout.FORWARDER)
            image = ObjectText.image(operator, status, reference(image, 0));
        return image;
    }

    private static boolean isInTree(byte[] node) {
        return TableLayout.isTable(Bytes.i64(node, 0)) && blob(node, 0).length > 0;
    }

    private static boolean isLeaf(byte[] node) {
        return blob(node, 0)[0] == 0;
    }

    private static int entries(byte[] node) {
        return ObjectLayout.refs(Bytes.i64(node, 0));
    }

    private static long reference(byte[] image, int field) {
        return Bytes.i64(image, ObjectLayout.refOffset(field));
    }

    private static byte[] blob(byte[] image, int field) {
        return Arrays.copyOfRange(
                image, ObjectLayout.blobOffset(image, 0, field), ObjectLayout.blobOffset(image, 0, field + 1));
    }
}
