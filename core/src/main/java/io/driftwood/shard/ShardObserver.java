package io.driftwood.shard;

import io.driftwood.platform.Loop;

/** Lets a checker watch shards. It is called on every member, and must change nothing. */
public interface ShardObserver {
    ShardObserver NONE = new ShardObserver() {};

    /** @param count the entry's number among those that the shard has applied, from 1; the same on every member */
    default void applying(int shard, long count, byte[] entry, int offset, int length) {}

    /** On a leader only: one of a program's requests has been run, or refused unread. */
    default void tookRequest(Loop on, boolean wasRun) {}

    /** Just before the object goes. */
    default void freeing(long ref, boolean locally) {}
}
