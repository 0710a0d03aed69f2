package io.driftwood.node;

import io.driftwood.directory.DirectorySettings;
import io.driftwood.gc.CollectorSettings;
import io.driftwood.raft.ReplicationSettings;
import io.driftwood.storage.StorageSettings;
import io.driftwood.wire.ClusterNames;
import io.driftwood.wire.Site;
import java.util.Comparator;
import java.util.List;

/**
 * @param cluster the name of the only cluster that this node may join or found (F3)
 * @param address where other nodes and programs reach this node. It is also its name: see journal/cluster-formation.md
 * @param seeds nodes to ask for the cluster, spelt as they advertise themselves. They can found one only if at least
 *     three are listed, all are up, all list the same ones, and none belongs to a cluster
 * @param memoryLimitBytes how much the objects of all its members may take
 */
public record NodeSettings(
        String cluster,
        String address,
        Site site,
        List<String> seeds,
        long memoryLimitBytes,
        DirectorySettings directory,
        CollectorSettings collector,
        ReplicationSettings replication,
        StorageSettings storage,
        LoopCounts loops) {
    public static final long DEFAULT_ELECTION_NS = ReplicationSettings.DEFAULT.electionNs();

    public NodeSettings {
        checkClusterName(cluster);
        if (address.isBlank() || site.host().isBlank())
            throw new IllegalArgumentException("a node needs an address and a host");
        if (seeds.isEmpty()) throw new IllegalArgumentException("a node needs the address of at least one seed");
        if (memoryLimitBytes <= 0) throw new IllegalArgumentException("the memory limit must be positive");
        // Seeds take their ids from this order, so it must not depend on how each was told. Shorter first puts 9 before
        // 10.
        seeds = seeds.stream()
                .distinct()
                .sorted(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
                .toList();
    }

    public static void checkClusterName(String name) {
        if (!ClusterNames.isValid(name))
            throw new IllegalArgumentException("a cluster's name has " + ClusterNames.RULE);
    }

    /** F4: a node with an empty disk must not join what may be left of the cluster that a backup is of. */
    public static void checkRestoredName(String name, String former) {
        checkClusterName(name);
        if (name.equals(former))
            throw new IllegalArgumentException(
                    "a restored cluster needs a name that none has had, and '" + name + "' is that of the backup");
    }

    public static NodeSettings of(
            String cluster, String address, String host, List<String> seeds, long memoryLimitBytes) {
        return new NodeSettings(
                cluster,
                address,
                Site.ofHost(host),
                seeds,
                memoryLimitBytes,
                DirectorySettings.DEFAULT,
                CollectorSettings.DEFAULT,
                ReplicationSettings.DEFAULT,
                StorageSettings.DEFAULT,
                LoopCounts.ONE);
    }

    NodeSettings withCluster(String name) {
        return new NodeSettings(
                name, address, site, seeds, memoryLimitBytes, directory, collector, replication, storage, loops);
    }

    public NodeSettings at(Site next) {
        return new NodeSettings(
                cluster, address, next, seeds, memoryLimitBytes, directory, collector, replication, storage, loops);
    }

    public NodeSettings with(DirectorySettings next) {
        return new NodeSettings(
                cluster, address, site, seeds, memoryLimitBytes, next, collector, replication, storage, loops);
    }

    public NodeSettings with(ReplicationSettings next) {
        return new NodeSettings(
                cluster, address, site, seeds, memoryLimitBytes, directory, collector, next, storage, loops);
    }

    public NodeSettings withElectionNs(long ns) {
        return with(replication.withElectionNs(ns));
    }

    public NodeSettings with(StorageSettings next) {
        return new NodeSettings(
                cluster, address, site, seeds, memoryLimitBytes, directory, collector, replication, next, loops);
    }

    public NodeSettings with(LoopCounts next) {
        return new NodeSettings(
                cluster, address, site, seeds, memoryLimitBytes, directory, collector, replication, storage, next);
    }
}
