package io.driftwood.node;

import io.driftwood.directory.ClusterIdentity;
import io.driftwood.founding.FoundingPlan;
import io.driftwood.storage.Disk;
import io.driftwood.storage.DiskPart;
import io.driftwood.storage.Storage;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Reader;
import io.driftwood.wire.VersionRange;
import io.driftwood.wire.Writer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Whose a data directory is.
 *
 * @param name the cluster's
 * @param founding the id of the cluster that the node is founding (F2), or 0 once it has a map
 */
public record SavedCluster(String address, String name, long founding, ClusterIdentity identity) {
    private static final String RECORD = "cluster";

    /** For a disk that has been made for one node of a plan. It is of no cluster until the node has carried that out. */
    public static SavedCluster awaiting(FoundingPlan plan, String address) {
        return new SavedCluster(address, plan.name(), 0, ClusterIdentity.NONE);
    }

    /** Whose a disk is that no node has open, once any plan on it has been carried out. Null if it is nobody's. It blocks. */
    public static @Nullable SavedCluster on(Disk disk) {
        var records = Storage.recordsOn(new DiskPart(disk, 0));
        SavedCluster saved = loadFrom(records);
        FoundingPlan plan = FoundingPlan.pendingIn(records);
        if (plan == null) return saved;
        return new SavedCluster(saved == null ? "" : saved.address, plan.name(), 0, plan.identity());
    }

    /** The label of the host of the node that last ran on a disk which no node has open, or null if it has been in no cluster. It blocks. */
    public static @Nullable String hostOn(Disk disk) {
        var records = Storage.recordsOn(new DiskPart(disk, 0));
        checkReadable(records.apply(RECORD), VersionRange.SPOKEN);
        SavedCluster saved = loadFrom(records);
        ClusterMap.NodeEntry own = saved == null ? null : saved.map().nodeAt(saved.address);
        return own == null ? null : own.host();
    }

    /** Null if the disk is nobody's yet. */
    static @Nullable SavedCluster load(Storage storage) {
        return loadFrom(storage::record);
    }

    static @Nullable SavedCluster loadFrom(Function<String, byte @Nullable []> records) {
        byte[] saved = records.apply(RECORD);
        return saved == null ? null : read(Reader.of(saved));
    }

    /**
     * U4. The record begins with the version that is in force, so that any build can read so much of it.
     *
     * @throws IllegalArgumentException if that is later than these
     */
    static void checkReadable(Storage storage, VersionRange spoken) {
        checkReadable(storage.record(RECORD), spoken);
    }

    private static void checkReadable(byte @Nullable [] saved, VersionRange spoken) {
        if (saved != null) spoken.checkCanRead(Reader.of(saved).u16());
    }

    /**
     * For a disk that no node has open. It blocks.
     *
     * @throws IllegalArgumentException if a node that speaks these versions could not run on it
     */
    public static void checkSpoken(Disk disk, VersionRange spoken) {
        byte[] saved = Storage.recordsOn(new DiskPart(disk, 0)).apply(RECORD);
        if (saved != null) spoken.checkCanRead(Reader.of(saved).u16());
        SavedCluster owner = on(disk);
        if (owner != null && !owner.identity.isNone())
            spoken.checkCanRun(owner.map().protocol());
    }

    /** Whose a disk is that has this plan on it. The data may have come from a node at any address. */
    static SavedCluster before(FoundingPlan plan, @Nullable SavedCluster saved, NodeSettings node) {
        String address = node.address();
        if (saved != null) {
            if (saved.identity.map().cluster() == plan.map().cluster()) return saved;
            // At any other address the node would give up its copies, though the plan may count on them.
            if (plan.map().nodeAt(saved.address) != null) address = saved.address;
        }
        return new SavedCluster(address, plan.name(), 0, plan.identity());
    }

    public ClusterMap map() {
        return identity.map();
    }

    public void save(Storage storage, Runnable whenDurable) {
        storage.putRecord(RECORD, encode(), whenDurable);
    }

    private byte[] encode() {
        Writer out = new Writer();
        write(out);
        return out.toArray();
    }

    void write(Writer out) {
        identity.write(
                out.u16(identity.map().protocol()).string(address).string(name).i64(founding));
    }

    static SavedCluster read(Reader in) {
        in.skip(Short.BYTES);
        return new SavedCluster(in.string(), in.string(), in.i64(), ClusterIdentity.read(in));
    }

    /** @throws IllegalArgumentException if it is another node's */
    void checkOwner(NodeSettings node) {
        if (!name.equals(node.cluster())) {
            throw new IllegalArgumentException(
                    "This data directory belongs to the cluster '" + name + "', not '"
                            + node.cluster()
                            + "'. Correct the node's `cluster` or its `data`. If the cluster has been restored"
                            + " since, and this directory was not, give this node an empty one. If it has been salvaged without this node, start the node under the former name, and it sets its data aside.");
        }
        if (!address.equals(node.address())) {
            throw new IllegalArgumentException("This data directory belongs to the node at " + address + ", not "
                    + node.address() + ". Advertise that address, or give this node an empty directory.");
        }
    }
}
