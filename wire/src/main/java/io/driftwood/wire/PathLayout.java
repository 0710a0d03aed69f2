package io.driftwood.wire;

/**
 * A path's bytes: a tree of edges, depth first. Each edge is followed by those that lie below it, so a subtree is a range.
 *
 * <pre>
 * path:  count:u16 edge...
 * edge:  field:i32 times:u16 below:u16
 * </pre>
 *
 * An edge follows its field so many times at most, each time from what it has just found: once for a plain edge, and
 * more for a chain. If the field is {@link #EACH}, it follows that many of the object's fields instead, in order.
 */
public final class PathLayout {
    public static final int EDGE_BYTES = 8;

    /** In place of a field: every reference field. */
    public static final int EACH = -1;

    /** Bits of FOLLOW's flags. With the second, an immutable edge's remote end is asked for on the program's behalf. */
    public static final int SHOW_TARGET = 1;

    public static final int PASS_ON = 2;

    /** X10: the target is shown without its pending adds. A read that is logged waits for them all the same, as does release 0.1.0. */
    public static final int SKIP_ADDS = 4;

    /** A bit of {@code times}: the program expects all that the edge leads to to be immutable. */
    public static final int IMMUTABLE = 1 << 15;

    private static final int MAX_EDGES = Limit.PATH_EDGES.max();
    private static final int MAX_TIMES = Limit.PATH_REPEATS.max();

    private PathLayout() {}

    public static void writeEdge(Writer out, int field, int times, int below) {
        out.i32(field).u16(times).u16(below);
    }

    public static int field(byte[] path, int edgeAt) {
        return Bytes.i32(path, edgeAt);
    }

    public static int times(byte[] path, int edgeAt) {
        return Bytes.i32(path, edgeAt + 4) & (IMMUTABLE - 1);
    }

    public static boolean isImmutable(byte[] path, int edgeAt) {
        return (Bytes.i32(path, edgeAt + 4) & IMMUTABLE) != 0;
    }

    /** Where the edge's subtree ends, and its next sibling begins. */
    public static int end(byte[] path, int edgeAt) {
        return edgeAt + EDGE_BYTES * (1 + (Bytes.i32(path, edgeAt + 4) >>> 16));
    }

    /** Checks the path at the reader's position, moves past it, and returns where its first edge is. */
    public static int skip(Reader in) {
        int first = in.skip(EDGE_BYTES * in.u16());
        check(in.array(), first, in.position());
        return first;
    }

    private static void check(byte[] path, int from, int to) {
        for (int edge = from; edge < to; edge = end(path, edge)) {
            int edges = (end(path, edge) - edge) / EDGE_BYTES;
            int times = times(path, edge);
            if (end(path, edge) > to) throw new MalformedException("a branch of a path ends after its parent");
            // This also bounds the recursion, here and wherever the path is followed.
            if (edges > MAX_EDGES) throw new MalformedException(Limit.PATH_EDGES.exceededBy(edges));
            if (times > MAX_TIMES) throw new MalformedException(Limit.PATH_REPEATS.exceededBy(times));
            if (times == 0 || field(path, edge) < EACH) throw new MalformedException("an edge follows nothing");
            if (edges > 1) check(path, edge + EDGE_BYTES, end(path, edge));
        }
    }
}
