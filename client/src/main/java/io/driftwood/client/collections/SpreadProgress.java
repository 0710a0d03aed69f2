package io.driftwood.client.collections;

/**
 * How far {@link HeapMap#spread} has come. It counts the leaves of the map and of its indexes, which each have about 50 keys.
 *
 * @param leaves all that there are
 * @param surplus those that were beyond their shards' shares when it began
 * @param moved those of the surplus that are now on other shards
 * @param withMutableValues those that stay, since their values would not follow
 * @param passedOver those that stay since they are damaged, have gone, or were too busy
 * @param rewritten the values that have been made anew beside their keys
 */
public record SpreadProgress(
        long leaves, long surplus, long moved, long withMutableValues, long passedOver, long rewritten) {
    /** Of the surplus. */
    public long remaining() {
        return surplus - moved - withMutableValues - passedOver;
    }
}
