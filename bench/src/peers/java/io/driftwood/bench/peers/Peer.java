package io.driftwood.bench.peers;

import java.io.IOException;
import java.util.List;
import java.util.Locale;

/** A system that Driftwood is compared with, and how it is best measured. */
enum Peer {
    REDIS(5, 5),
    HAZELCAST(25, 8),
    IGNITE(25, 8);

    final int warmUpS;
    final int secondsEach;

    Peer(int warmUpS, int secondsEach) {
        this.warmUpS = warmUpS;
        this.secondsEach = secondsEach;
    }

    /** The numbers of callers to try. */
    List<Integer> callers() {
        return this == REDIS
                ? List.of(64, 128, 192, 256, 320, 384, 512, 768, 1024)
                : List.of(16, 32, 64, 96, 128, 192, 256);
    }

    /** Starts its servers, and connects to them. */
    KeyValueStore start(PeerServers servers) throws IOException, InterruptedException {
        return switch (this) {
            case REDIS -> new RedisStore(servers);
            case HAZELCAST -> new HazelcastStore(servers);
            case IGNITE -> new IgniteStore(servers);
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
