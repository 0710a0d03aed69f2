package io.driftwood.shard;

/** Lets a checker watch shards. It is called on every member, and must change nothing. */
public interface ShardObserver {
    ShardObserver NONE = new ShardObserver() {};

    /** @param count the entry's number among those that the shard has applied, from 1; the same on every member */
    default void applying(int shard, long count, byte[] entry, int offset, int length) {}

    /** Just before the object goes. */
    default void freeing(long ref, boolean locally) {}
}
