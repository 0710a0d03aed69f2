package io.driftwood.client;

import io.driftwood.wire.Limit;
import io.driftwood.wire.Op;
import io.driftwood.wire.Writer;
import java.util.Arrays;

/**
 * A tree of edges for a read to follow. It never changes, so build it once and keep it.
 *
 * <pre>{@code
 * Path plan = Path.edge(SHIPMENT, Path.edge(HOLD).and(ROUTE, Path.edge(FIRST_LEG).and(LAST_LEG)));
 * View hold = scope.read(order, plan).follow(SHIPMENT).follow(HOLD);
 * }</pre>
 *
 * What lies together on a shard is read in one request, at one instant. Where edges leave the shard, the read goes on
 * by itself, in parallel; there is no atomicity across shards.
 */
public final class Path {
    /** Follows nothing. */
    public static final Path NONE = new Path(new int[0], new Path[0]);

    final int[] fields;
    final Path[] then;

    /** The FOLLOW operations, depth first, for a request whose visit 0 is the start of the path. */
    final byte[] ops;

    /** The same, if the start is visit 1. */
    final byte[] opsAfterFollow;

    final int edges;

    private Path(int[] fields, Path[] then) {
        this.fields = fields;
        this.then = then;
        edges = fields.length + Arrays.stream(then).mapToInt(path -> path.edges).sum();
        if (edges > Limit.PATH_EDGES.max()) throw new BadArgumentException(Limit.PATH_EDGES.exceededBy(edges));
        Writer out = new Writer();
        encode(out, 0);
        ops = out.toArray();
        Writer shifted = new Writer();
        encode(shifted, 1);
        opsAfterFollow = shifted.toArray();
    }

    /** Reads what a reference field points to. */
    public static Path edge(int field) {
        return NONE.and(field, NONE);
    }

    /** Reads what a reference field points to, and goes on from there. */
    public static Path edge(int field, Path then) {
        return NONE.and(field, then);
    }

    /** A chain: the first field of the object, the second field of what that points to, and so on. */
    public static Path along(int... fields) {
        Path path = NONE;
        for (int i = fields.length - 1; i >= 0; i--) path = edge(fields[i], path);
        return path;
    }

    /** This path, and another edge from the same start. */
    public Path and(int field) {
        return and(field, NONE);
    }

    /** This path, and another edge from the same start. If it has that edge already, the two are merged. */
    public Path and(int field, Path next) {
        if (field < 0) throw new BadArgumentException("fields are numbered from 0, not " + field);
        int edge = edgeOf(field);
        int count = edge < 0 ? fields.length + 1 : fields.length;
        int[] moreFields = Arrays.copyOf(fields, count);
        Path[] moreThen = Arrays.copyOf(then, count);
        if (edge < 0) moreFields[count - 1] = field;
        moreThen[edge < 0 ? count - 1 : edge] = edge < 0 ? next : then[edge].and(next);
        return new Path(moreFields, moreThen);
    }

    /** Every edge of both paths. */
    public Path and(Path other) {
        Path both = this;
        for (int edge = 0; edge < other.fields.length; edge++) both = both.and(other.fields[edge], other.then[edge]);
        return both;
    }

    int edgeOf(int field) {
        for (int edge = 0; edge < fields.length; edge++) if (fields[edge] == field) return edge;
        return -1;
    }

    private void encode(Writer out, int visit) {
        int next = visit + 1;
        for (int edge = 0; edge < fields.length; edge++) {
            out.code(Op.FOLLOW).u16(visit).i32(fields[edge]);
            then[edge].encode(out, next);
            next += 1 + then[edge].edges;
        }
    }
}
