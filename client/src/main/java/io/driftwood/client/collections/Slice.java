package io.driftwood.client.collections;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of one map's keys, from {@link HeapMap#slices}. It holds nothing in the heap, and stays good however the map changes. Its
 * {@link #toString} can be stored, or sent to another program, and {@link #parse parsed} there.
 */
public final class Slice {
    static final int MAX_COUNT = 1024;

    private static final HexFormat HEX = HexFormat.of();
    private static final String KEY = "(01|00(?:[0-9a-f]{2})*+)";

    /** The brackets show a text that has been cut short, which would otherwise be another slice. */
    private static final Pattern TEXT = Pattern.compile("([0-9a-f]{16})\\[" + KEY + "," + KEY + "\\)");

    private final long treeRoot;
    private final byte[] from;
    private final byte[] to;

    private Slice(long treeRoot, byte[] from, byte[] to) {
        this.treeRoot = treeRoot;
        this.from = from;
        this.to = to;
    }

    public static Slice parse(String text) {
        Matcher parts = TEXT.matcher(text.strip());
        if (!parts.matches()) throw new BadArgumentException("'" + text + "' is not the text of a slice");
        return new Slice(
                HexFormat.fromHexDigitsToLong(parts.group(1)),
                HEX.parseHex(parts.group(2)),
                HEX.parseHex(parts.group(3)));
    }

    static List<Slice> cut(BTree tree, int count) {
        if (count < 1 || count > MAX_COUNT)
            throw new BadArgumentException("a map can be cut into 1 to " + MAX_COUNT + " slices, not " + count);
        List<byte[]> fences = tree.spread == Spread.BY_HASH ? evenHashes(count) : fencesOfBranches(tree, count);
        List<Slice> slices = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            byte[] to = i + 1 == count ? Keys.END : fences.get((i + 1) * fences.size() / count);
            slices.add(new Slice(tree.root.id(), fences.get(i * fences.size() / count), to));
        }
        return slices;
    }

    private static List<byte[]> evenHashes(int count) {
        List<byte[]> fences = new ArrayList<>(List.of(Keys.FIRST));
        for (long i = 1; i < count; i++)
            fences.add(ByteBuffer.allocate(Spread.BY_HASH.keyAt())
                    .putInt(1, (int) ((i << Integer.SIZE) / count))
                    .array());
        return fences;
    }

    /** Any keys in order would part the map rightly. These part it evenly, since nodes of one level have about as much below them. */
    private static List<byte[]> fencesOfBranches(BTree tree, int count) {
        TreeSet<byte[]> fences = new TreeSet<>(Keys.ORDER);
        fences.add(Keys.FIRST);
        try (Scope scope = tree.schema.heap().scope()) {
            for (List<Ref> level = List.of(tree.root); !level.isEmpty() && fences.size() < 8 * count; ) {
                List<Ref> below = new ArrayList<>();
                for (var view : tree.await(Parts.all(
                        level.stream().map(node -> scope.async().read(node, ReadPath.NONE))))) {
                    for (TreeNode.Entry link :
                            TreeNode.of(new Source.Page(view)).entries()) {
                        if (link.key()[0] > 1) below.add(link.value());
                        link.key()[0] = 0;
                        fences.add(link.key());
                    }
                }
                level = below;
            }
        }
        return List.copyOf(fences);
    }

    Scan.Bounds boundsIn(BTree tree) {
        if (tree.root.id() != treeRoot) throw new BadArgumentException("the slice is of another map");
        return new Scan.Bounds(from, to, false);
    }

    Slice after(BTree tree, byte[] key) {
        if (!boundsIn(tree).contains(key)) throw new BadArgumentException("the key is not in the slice");
        return new Slice(treeRoot, Arrays.copyOf(key, key.length + 1), to);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Slice && toString().equals(other.toString());
    }

    @Override
    public int hashCode() {
        return toString().hashCode();
    }

    @Override
    public String toString() {
        return HEX.toHexDigits(treeRoot) + "[" + HEX.formatHex(from) + "," + HEX.formatHex(to) + ")";
    }
}
