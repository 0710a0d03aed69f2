package io.driftwood.wire;

import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * H11: which ids a cluster takes from outside the heap. Two clusters that go on from one backup can't agree on which references each
 * is to give out. So an id is a reference and a cluster, and a restore begins a new set of them. A salvage does not, since its era
 * already keeps new references apart from lost ones (H2).
 */
public final class ObjectIds {
    private ObjectIds() {}

    /** The cluster that the id of this object names. It is the same in every map of this cluster, and of those salvaged from it. */
    public static long clusterOf(long ref, ClusterMap map) {
        return clusterOfEra(Refs.era(ref), map);
    }

    public static long clusterOfEra(int era, ClusterMap map) {
        long[] former = map.ancestry().salvages().eraClusters();
        return era < former.length ? former[era] : map.cluster();
    }

    /** As {@code shard:slot:generation@cluster}. */
    public static String format(long cluster, long ref) {
        return Refs.format(ref) + "@" + HexFormat.of().toHexDigits(cluster);
    }

    /** The shortest form that this cluster takes. */
    public static String format(long ref, ClusterMap map) {
        return map.isRestored() ? format(clusterOf(ref, map), ref) : Refs.format(ref);
    }

    /** Why the cluster does not take this id, or null. */
    public static @Nullable String objectionTo(long cluster, long ref, ClusterMap map) {
        if (cluster == clusterOf(ref, map)) return null;
        return format(cluster, ref) + " is an id of another cluster. Here " + Refs.format(ref)
                + " may be another object, even if this cluster was restored from a backup of that one";
    }

    /** The same for a reference that names no cluster. */
    public static @Nullable String objectionToBare(long ref, ClusterMap map) {
        if (!map.isRestored()) return null;
        return "this cluster was restored from a backup, so " + Refs.format(ref)
                + " may be one object here and another in the cluster that was backed up";
    }
}
