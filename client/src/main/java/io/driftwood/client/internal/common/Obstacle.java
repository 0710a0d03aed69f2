package io.driftwood.client.internal.common;

/** What kept a commit from happening, as far as the program can tell. */
public sealed interface Obstacle {
    /** A guard, a lock or a claim at this shard. It does not say which. */
    record AtShard(int shard) implements Obstacle {}

    /** X9: others of this program's transactions are queueing for the object. */
    record OwnQueue(long object) implements Obstacle {}

    /** X10: the long had this value, from which an add would leave its bounds. */
    record Bounds(long object, int field, long value) implements Obstacle {}

    /** X8: the object lacked a field that was to be written. */
    record Misfit(long object) implements Obstacle {}
}
