package io.driftwood.client;

import io.driftwood.wire.Limit;
import io.driftwood.wire.PathLayout;
import io.driftwood.wire.Writer;
import java.util.Arrays;

/**
 * A tree of edges for a read to follow. It never changes, so build it once and keep it.
 *
 * <pre>{@code
 * Path plan = Path.edge(SHIPMENT, Path.edge(HOLD).and(LEGS, Path.each(Path.NONE)));
 * View hold = scope.read(order, plan).follow(SHIPMENT).follow(HOLD);
 * }</pre>
 *
 * What lies together on a shard is read in one request, at one instant. Where edges leave the shard, the read goes on
 * by itself, in parallel; there is no atomicity across shards.
 */
public final class ReadPath {
    /** Follows nothing. */
    public static final ReadPath NONE = new ReadPath(new Edge[0], false);

    /** The most elements of one object, or links of one chain, that a path follows. */
    public static final int MAX_REPEATS = Limit.PATH_REPEATS.max();

    final Edge[] edges;
    final boolean isImmutable;

    /** All the tree's edges, as {@link PathLayout} has them. */
    private final byte[] encoded;

    enum Reach {
        ONE,
        EACH,
        CHAIN
    }

    /** @param times the most objects that it leads to */
    record Edge(Reach reach, int field, int times, ReadPath then) {
        /** Only the program knows where a chain ends. */
        boolean mayBePassedOn() {
            return reach != Reach.CHAIN && then.isImmutable;
        }

        /** What to read from a link of this chain, if so many more may follow it. The chain's own edge comes last. */
        ReadPath fromLink(int linksLeft) {
            if (linksLeft == 0) return then;
            Edge[] all = Arrays.copyOf(then.edges, then.edges.length + 1);
            all[then.edges.length] = new Edge(reach, field, linksLeft, then);
            return new ReadPath(all, then.isImmutable);
        }
    }

    private ReadPath(Edge[] edges, boolean isImmutable) {
        this.edges = edges;
        this.isImmutable = isImmutable;
        Writer out = new Writer();
        for (Edge edge : edges) {
            PathLayout.writeEdge(
                    out, edge.field, edge.times | (edge.mayBePassedOn() ? PathLayout.IMMUTABLE : 0), edge.then.size());
            out.raw(edge.then.encoded, 0, edge.then.encoded.length);
        }
        encoded = out.toArray();
    }

    /** Reads what a reference field points to. */
    public static ReadPath edge(int field) {
        return NONE.and(field, NONE);
    }

    /** Reads what a reference field points to, and goes on from there. */
    public static ReadPath edge(int field, ReadPath then) {
        return NONE.and(field, then);
    }

    /** The first field of the object, the second field of what that points to, and so on. */
    public static ReadPath along(int... fields) {
        ReadPath path = NONE;
        for (int i = fields.length - 1; i >= 0; i--) path = edge(fields[i], path);
        return path;
    }

    /** Reads what each reference field points to, and goes on from each. See {@link View#followEach}. */
    public static ReadPath each(ReadPath then) {
        return NONE.andEach(then);
    }

    /**
     * Follows a field from object to object, and goes on from each. It stops at null, at an object that it has passed
     * already, or after so many links. See {@link View#followChain}.
     */
    public static ReadPath chain(int field, int maxLinks, ReadPath then) {
        return NONE.andChain(field, maxLinks, then);
    }

    /** This path, and another edge from the same start. */
    public ReadPath and(int field) {
        return and(field, NONE);
    }

    /** This path, and another edge from the same start. If it has that edge already, the two are merged. */
    public ReadPath and(int field, ReadPath then) {
        return and(new Edge(Reach.ONE, checkField(field), 1, then));
    }

    public ReadPath andEach(ReadPath then) {
        return and(new Edge(Reach.EACH, PathLayout.EACH, MAX_REPEATS, then));
    }

    public ReadPath andChain(int field, int maxLinks, ReadPath then) {
        if (maxLinks < 1)
            throw new BadArgumentException("a chain must be followed for 1 link or more, not " + maxLinks);
        if (maxLinks > MAX_REPEATS) throw new BadArgumentException(Limit.PATH_REPEATS.exceededBy(maxLinks));
        return and(new Edge(Reach.CHAIN, checkField(field), maxLinks, then));
    }

    /** Every edge of both paths. */
    public ReadPath and(ReadPath other) {
        ReadPath both = isImmutable && !other.isImmutable ? new ReadPath(edges, false) : this;
        for (Edge edge : other.edges) both = both.and(edge);
        return both;
    }

    private ReadPath and(Edge edge) {
        int at = indexOf(edge.reach, edge.field);
        Edge[] more = Arrays.copyOf(edges, at < 0 ? edges.length + 1 : edges.length);
        if (at < 0) more[edges.length] = edge;
        else {
            int times = Math.max(edge.times, edges[at].times);
            more[at] = new Edge(edge.reach, edge.field, times, edges[at].then.and(edge.then));
        }
        ReadPath path = new ReadPath(more, isImmutable && edge.then.isImmutable);
        if (path.size() > Limit.PATH_EDGES.max())
            throw new BadArgumentException(Limit.PATH_EDGES.exceededBy(path.size()));
        return path;
    }

    /**
     * The same edges, with the hint that the start and all that they lead to are {@link Draft#immutable immutable}. Those
     * are read without confirming who leads their shard, which can save a round trip. A wrong hint only costs one.
     */
    public ReadPath immutable() {
        if (isImmutable) return this;
        Edge[] hinted = new Edge[edges.length];
        Arrays.setAll(hinted, i -> new Edge(edges[i].reach, edges[i].field, edges[i].times, edges[i].then.immutable()));
        return new ReadPath(hinted, true);
    }

    static int checkField(int field) {
        if (field < 0) throw new BadArgumentException("fields are numbered from 0, not " + field);
        return field;
    }

    int indexOf(Reach reach, int field) {
        for (int i = 0; i < edges.length; i++) if (edges[i].field == field && edges[i].reach == reach) return i;
        return -1;
    }

    /** How many edges the whole tree has. */
    int size() {
        return encoded.length / PathLayout.EDGE_BYTES;
    }

    void writeEdges(Writer out) {
        out.raw(encoded, 0, encoded.length);
    }
}
