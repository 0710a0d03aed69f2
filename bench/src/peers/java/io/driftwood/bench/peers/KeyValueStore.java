package io.driftwood.bench.peers;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A peer, seen as one partition on each server, with a backup on another. All calls take batches, since a message costs
 * each of the peers more than a key does.
 */
interface KeyValueStore {
    int PARTITIONS = PeerServers.COUNT;

    /** One thread's way to one partition. */
    interface Connection {
        /** Gives null for a key that is absent. */
        List<byte @Nullable []> getAll(List<Long> keys) throws IOException;

        /**
         * Says of each swap whether it won, once the backup has all of the batch. No reader sees a swap before the puts
         * of its batch.
         */
        List<Boolean> write(Writes batch) throws IOException;
    }

    Connection connect(int partition) throws IOException, InterruptedException;

    /** How many keys the primaries have. */
    long size() throws IOException, InterruptedException;

    static long key(int partition, long id) {
        return id * PARTITIONS + partition;
    }

    static int partition(long key) {
        return (int) (key % PARTITIONS);
    }
}
