package io.driftwood.directory;

import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.random.RandomGenerator;
import org.agrona.collections.IntHashSet;

/**
 * What makes a node part of a cluster: its map, and the secret that programs' keys are made from. The secret passes
 * only between nodes.
 */
public record ClusterIdentity(byte[] secret, ClusterMap map) {
    public static final int SECRET_BYTES = 32;
    public static final ClusterIdentity NONE = new ClusterIdentity(new byte[0], ClusterMap.EMPTY);

    /** 53 bits, so that it is still the same number after a trip through JSON. */
    public static long drawId(RandomGenerator random) {
        return random.nextLong(1, 1L << 53);
    }

    public static byte[] drawSecret(RandomGenerator random) {
        byte[] secret = new byte[SECRET_BYTES];
        random.nextBytes(secret);
        return secret;
    }

    public boolean isNone() {
        return map.cluster() == 0;
    }

    public void write(Writer out) {
        map.write(out.bytes(secret));
    }

    public static ClusterIdentity read(Reader in) {
        ClusterIdentity identity = new ClusterIdentity(in.bytes(), ClusterMap.read(in));
        // It is about to be saved and passed on, so a bad one would outlive a restart, on every node.
        if (!identity.isNone() && !identity.isConsistent()) throw new MalformedException("the map contradicts itself");
        return identity;
    }

    public boolean isConsistent() {
        IntHashSet nodes = new IntHashSet(2 * map.nodes().size());
        for (NodeEntry node : map.nodes()) {
            if (node.id() <= 0 || !nodes.add(node.id())) return false;
        }
        for (ShardEntry shard : map.shards()) {
            if (shard.id() == Refs.DIRECTORY || shard.id() > Refs.MAX_SHARD || !isConsistent(shard, nodes))
                return false;
        }
        return secret.length == SECRET_BYTES && isConsistent(map.directoryGroup(), nodes);
    }

    private static boolean isConsistent(ShardEntry group, IntHashSet nodes) {
        for (int node : group.nodes()) {
            if (!nodes.contains(node)) return false;
        }
        boolean founded = group.open() && group.founders().length == 0;
        return group.nodes().length >= 2 && (founded || group.founders().length == group.nodes().length);
    }
}
