package io.driftwood.bench.peers;

import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;

/** A system that Driftwood is compared with, and how it is best driven. journal/true-comparison.md has the trials. */
enum Peer {
    REDIS(2, 1, 3),
    REDIS_SYNCED(2, 1, 1),
    VALKEY(2, 1, 3),
    VALKEY_SYNCED(2, 1, 1),
    HAZELCAST(25, 2, 3),
    IGNITE(25, 1, 2);

    final Duration warmUp;

    /** How many batches of reads each partition may have in flight. */
    final int readers;

    /** The same, of writes. */
    final int writers;

    Peer(int warmUpS, int readers, int writers) {
        this.warmUp = Duration.ofSeconds(warmUpS);
        this.readers = readers;
        this.writers = writers;
    }

    /** The program that must be on the PATH, for a peer that Maven does not fetch. */
    Optional<String> program() {
        return switch (this) {
            case REDIS, REDIS_SYNCED -> Optional.of("redis-server");
            case VALKEY, VALKEY_SYNCED -> Optional.of("valkey-server");
            case HAZELCAST, IGNITE -> Optional.empty();
        };
    }

    boolean syncs() {
        return this == REDIS_SYNCED || this == VALKEY_SYNCED;
    }

    /** Starts its servers. */
    KeyValueStore start(PeerServers servers) throws IOException, InterruptedException {
        return switch (this) {
            case REDIS, VALKEY, REDIS_SYNCED, VALKEY_SYNCED ->
                new RedisStore(servers, program().orElseThrow(), syncs());
            case HAZELCAST -> new HazelcastStore(servers);
            case IGNITE -> new IgniteStore(servers);
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
