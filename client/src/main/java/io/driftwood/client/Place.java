package io.driftwood.client;

import io.driftwood.client.internal.routing.Where;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Where an object should go. */
public final class Place {
    private static final Place ANYWHERE = new Place(Where.ANYWHERE, null);
    /** Shared, so that they stay in the cache. */
    private static final Place[] ON_SHARD = IntStream.range(0, 256)
            .mapToObj(shard -> new Place(Where.shard(shard), null))
            .toArray(Place[]::new);

    private final Where where;
    final @Nullable Ref neighbour;

    private Place(Where where, @Nullable Ref neighbour) {
        this.where = where;
        this.neighbour = neighbour;
    }

    /** The library chooses: a few shards at a time, so that calls share packets, and others as time goes on. It passes over those that are short of room. */
    public static Place anywhere() {
        return ANYWHERE;
    }

    /**
     * On the same shard as another object, so that one request can work on both. This is a preference: once that shard is three
     * quarters full, and another is not, a new object goes elsewhere. Only a {@link Scope#batch(Place) batch}, a channel and
     * a migration go there regardless.
     */
    public static Place near(Ref neighbour) {
        return new Place(Where.ANYWHERE, neighbour);
    }

    /** On one of the shards that a {@link Node} should lead: one that is not short of room, if it has any. */
    public static Place onNode(int node) {
        return new Place(new Where(Where.Kind.NODE, node), null);
    }

    /** On that shard while it answers, and has room in the way of {@link #near}. Otherwise anywhere. */
    public static Place preferShard(int shard) {
        return new Place(new Where(Where.Kind.PREFERRED, shard), null);
    }

    /** On that shard and no other. */
    public static Place onShard(int shard) {
        return shard >= 0 && shard < ON_SHARD.length ? ON_SHARD[shard] : new Place(Where.shard(shard), null);
    }

    /** A neighbour's id is taken only now, since a new object's changes at its commit. */
    Where where() {
        return neighbour == null ? where : new Where(Where.Kind.NEAR, neighbour.id());
    }

    @Override
    public String toString() {
        return neighbour == null ? where.toString() : "near " + neighbour;
    }
}
