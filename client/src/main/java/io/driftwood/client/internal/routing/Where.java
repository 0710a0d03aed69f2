package io.driftwood.client.internal.routing;

import io.driftwood.wire.Refs;
import java.util.stream.IntStream;

/**
 * Which shard a request goes to if it has no targets.
 *
 * @param value a shard, a node or a reference, as the kind says
 */
public record Where(Kind kind, long value) {
    public static final Where ANYWHERE = new Where(Kind.ANYWHERE, 0);
    public static final Where ROOTS = new Where(Kind.ROOTS, 0);

    /** Shared, since a commit wants one for each request and each blank. */
    private static final Where[] SHARDS = IntStream.range(0, 256)
            .mapToObj(shard -> new Where(Kind.SHARD, shard))
            .toArray(Where[]::new);

    public enum Kind {
        ANYWHERE,
        ROOTS,
        SHARD,
        /** That shard, unless it is short of room and another is not. */
        PREFERRED,
        NODE,
        /** Where the object was last seen. */
        NEAR,
        /** The shard that the reference itself names. */
        HOME
    }

    public static Where shard(int shard) {
        return shard >= 0 && shard < SHARDS.length ? SHARDS[shard] : new Where(Kind.SHARD, shard);
    }

    /** A neighbour's home shard stands for the neighbour. */
    public Where roughly() {
        return kind == Kind.NEAR || kind == Kind.HOME ? shard(Refs.shard(value)) : this;
    }
}
