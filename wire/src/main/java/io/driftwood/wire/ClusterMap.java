package io.driftwood.wire;

import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where things are, as the directory last said (R7). Everyone caches it, and it may be out of date.
 *
 * @param cluster drawn at random when the cluster was founded. A restore keeps only its {@link #origin}
 * @param nodes in order of id
 * @param directoryGroup the directory, placed as a shard is
 * @param shards in order of id
 * @param rootShard the shard that keeps the named roots, or 0 until one has opened
 * @param highestNode the highest id ever given to a node. No id goes to two
 * @param highestShard likewise for shards
 * @param protocol the version of the protocol that is in force: see {@link VersionRange}
 * @param hasFormer whether its data is from a cluster that may have gone on (H9): see {@link #isRestored}. Version 9 can't say
 * @param forgotten likewise, it has only those that were forgotten under version 10
 * @param loneDeaths none before {@link LoneDeaths#SINCE_PROTOCOL}
 */
public record ClusterMap(
        long cluster,
        long version,
        List<NodeEntry> nodes,
        ShardEntry directoryGroup,
        List<ShardEntry> shards,
        int rootShard,
        int highestNode,
        int highestShard,
        Ancestry ancestry,
        int protocol,
        boolean hasFormer,
        ForgottenNodes forgotten,
        LoneDeaths loneDeaths) {
    public static final int ORIGIN_BITS = 21;
    public static final ClusterMap EMPTY = new ClusterMap(0, 0, List.of(), new int[0], List.of(), 0);

    private static final int HAS_FORMER = 1;
    private static final int HAS_SALVAGES = 2;
    private static final int HAS_LONE_DEATHS = 4;

    public ClusterMap {
        nodes = nodes.stream().sorted(Comparator.comparingInt(NodeEntry::id)).toList();
        shards = shards.stream().sorted(Comparator.comparingInt(ShardEntry::id)).toList();
        if (protocol < LoneDeaths.SINCE_PROTOCOL) loneDeaths = LoneDeaths.NONE;
    }

    /** The map of a cluster that has never lost a node or a shard. */
    public ClusterMap(
            long cluster, long version, List<NodeEntry> nodes, int[] directory, List<ShardEntry> shards, int root) {
        this(
                cluster,
                version,
                nodes,
                new ShardEntry(Refs.DIRECTORY, directory, true, 0),
                shards,
                root,
                nodes.size(),
                shards.size(),
                Ancestry.NONE,
                VersionRange.SPOKEN.oldest(),
                false,
                ForgottenNodes.NONE,
                LoneDeaths.NONE);
    }

    /**
     * @param id from 1
     * @param memoryLimitBytes how much the objects of all its members may take
     * @param draining whether an operator wants it to hold nothing
     * @param maintenanceMs for how much longer its members are not to be replaced, if it is silent. The coordinator counts it down
     * @param slowness a slow node keeps its members, but neither leads nor relays where another could
     */
    public record NodeEntry(
            int id,
            String address,
            Site site,
            long memoryLimitBytes,
            boolean draining,
            long maintenanceMs,
            Slowness slowness) {
        public NodeEntry(int id, String address, String host) {
            this(id, address, host, 0, false);
        }

        public NodeEntry(int id, String address, String host, long memoryLimitBytes, boolean draining) {
            this(id, address, Site.ofHost(host), memoryLimitBytes, draining, 0, Slowness.NONE);
        }

        /** A node as it describes itself. */
        public NodeEntry(int id, String address, Site site, long memoryLimitBytes) {
            this(id, address, site, memoryLimitBytes, false, 0, Slowness.NONE);
        }

        public String host() {
            return site.host();
        }

        public boolean isSlow() {
            return slowness != Slowness.NONE;
        }

        public NodeEntry withId(int next) {
            return new NodeEntry(next, address, site, memoryLimitBytes, draining, maintenanceMs, slowness);
        }

        /** With what the node now says of itself, and what the directory has decided about it. */
        public NodeEntry describedAs(NodeEntry own) {
            return new NodeEntry(id, address, own.site, own.memoryLimitBytes, draining, maintenanceMs, slowness);
        }

        public NodeEntry withDraining(boolean next) {
            return new NodeEntry(id, address, site, memoryLimitBytes, next, maintenanceMs, slowness);
        }

        public NodeEntry withMaintenanceMs(long next) {
            return new NodeEntry(id, address, site, memoryLimitBytes, draining, next, slowness);
        }

        public NodeEntry withSlowness(Slowness next) {
            return new NodeEntry(id, address, site, memoryLimitBytes, draining, maintenanceMs, next);
        }

        public void write(Writer out) {
            site.write(out.i32(id).string(address));
            out.i64(memoryLimitBytes).bool(draining).i64(maintenanceMs).code(slowness);
        }

        public static NodeEntry read(Reader in) {
            return new NodeEntry(
                    in.i32(), in.string(), Site.read(in), in.i64(), in.bool(), in.i64(), Slowness.read(in));
        }
    }

    /**
     * @param nodes those that should have a member; the first should lead, and is the node that its objects are "on"
     * @param open whether programs may use it yet
     * @param limitBytes how much its objects may take on each member
     * @param epoch how many times it has gone on from its last possible member. Only replication looks at it (R4)
     * @param heir the node of the latest such member, or 0
     * @param founders until it opens, the incarnation of each of its nodes that may start it empty (R4)
     * @param fullness by which programs choose where new objects go
     * @param suspended the nodes that its configuration is to do without for now, in the order in which they are dropped (R9)
     */
    public record ShardEntry(
            int id,
            int[] nodes,
            boolean open,
            long limitBytes,
            int epoch,
            int heir,
            long[] founders,
            Fullness fullness,
            int[] suspended) {
        public ShardEntry(
                int id,
                int[] nodes,
                boolean open,
                long limitBytes,
                int epoch,
                int heir,
                long[] founders,
                Fullness fullness) {
            this(id, nodes, open, limitBytes, epoch, heir, founders, fullness, new int[0]);
        }

        public ShardEntry(int id, int[] nodes, boolean open, long limitBytes, int epoch, long[] founders) {
            this(id, nodes, open, limitBytes, epoch, 0, founders, Fullness.ROOMY);
        }

        public ShardEntry(int id, int[] nodes, boolean open, long limitBytes) {
            this(id, nodes, open, limitBytes, 0, new long[0]);
        }

        public boolean isOn(int node) {
            return contains(nodes, node);
        }

        public boolean suspends(int node) {
            return contains(suspended, node);
        }

        private static boolean contains(int[] nodes, int node) {
            for (int member : nodes) {
                if (member == node) return true;
            }
            return false;
        }

        void write(Writer out) {
            out.u16(id)
                    .ints(nodes)
                    .bool(open)
                    .i64(limitBytes)
                    .i32(epoch)
                    .i32(heir)
                    .longs(founders)
                    .code(fullness)
                    .ints(suspended);
        }

        static ShardEntry read(Reader in) {
            return new ShardEntry(
                    in.u16(),
                    in.ints(),
                    in.bool(),
                    in.i64(),
                    in.i32(),
                    in.i32(),
                    in.longs(),
                    Fullness.read(in),
                    in.ints());
        }
    }

    /** The part of a cluster's id that it shares with those that are restored from its backups, and so have its tickets. */
    public static long origin(long cluster) {
        return cluster & ((1L << ORIGIN_BITS) - 1);
    }

    /** The nodes that should have a member of the directory. */
    public int[] directory() {
        return directoryGroup.nodes;
    }

    /** The directory, and then the shards. */
    public Stream<ShardEntry> groups() {
        return Stream.concat(Stream.of(directoryGroup), shards.stream());
    }

    /** How many shards are placed on the node. */
    public long membersOn(int node) {
        return shards.stream().filter(shard -> shard.isOn(node)).count();
    }

    public boolean isSlow(int node) {
        NodeEntry entry = node(node);
        return entry != null && entry.isSlow();
    }

    public @Nullable NodeEntry node(int id) {
        return find(nodes, NodeEntry::id, id);
    }

    private static <T> @Nullable T find(List<T> inOrder, ToIntFunction<T> idOf, int id) {
        int low = 0;
        int high = inOrder.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            T entry = inOrder.get(middle);
            int found = idOf.applyAsInt(entry);
            if (found == id) return entry;
            if (found < id) low = middle + 1;
            else high = middle;
        }
        return null;
    }

    public @Nullable NodeEntry nodeAt(String address) {
        return nodes.stream()
                .filter(node -> node.address.equals(address))
                .findFirst()
                .orElse(null);
    }

    public @Nullable ShardEntry shard(int id) {
        return find(shards, ShardEntry::id, id);
    }

    /** Whether the shard is known to have been dropped before it opened. A higher id only means that this map is old. */
    public boolean hasGivenUp(int id) {
        return id != Refs.DIRECTORY && id <= highestShard && shard(id) == null;
    }

    /** Whether the reference names a shard that a founding lost so wholly that no map lists it. */
    public boolean isOfLostShard(long ref) {
        if (ref == Refs.NULL || Refs.isName(ref) || !ancestry.isFromBeforeALoss(ref)) return false;
        // Every map of a cluster lists all the shards that it was founded on, so even an old one can tell.
        ShardEntry entry = shard(Refs.shard(ref));
        return entry == null || !entry.open();
    }

    /**
     * H11: whether its data has been through a restore. The release of version 10 set {@link #hasFormer} in a salvage too, and all that
     * tells the two apart there is that a restore has no loss.
     */
    public boolean isRestored() {
        return hasFormer && (protocol >= Salvages.SINCE_PROTOCOL || !ancestry.hasLoss());
    }

    public ClusterMap withAncestry(Ancestry next) {
        return new ClusterMap(
                cluster,
                version,
                nodes,
                directoryGroup,
                shards,
                rootShard,
                highestNode,
                highestShard,
                next,
                protocol,
                hasFormer,
                forgotten,
                loneDeaths);
    }

    public ClusterMap withProtocol(int next) {
        return new ClusterMap(
                cluster,
                version,
                nodes,
                directoryGroup,
                shards,
                rootShard,
                highestNode,
                highestShard,
                ancestry,
                next,
                next >= Salvages.SINCE_PROTOCOL ? isRestored() : hasFormer,
                forgotten,
                loneDeaths);
    }

    public ClusterMap withFormer(boolean next) {
        return new ClusterMap(
                cluster,
                version,
                nodes,
                directoryGroup,
                shards,
                rootShard,
                highestNode,
                highestShard,
                ancestry,
                protocol,
                next && protocol >= 10,
                forgotten,
                loneDeaths);
    }

    public ClusterMap withLoneDeaths(LoneDeaths next) {
        return new ClusterMap(
                cluster,
                version,
                nodes,
                directoryGroup,
                shards,
                rootShard,
                highestNode,
                highestShard,
                ancestry,
                protocol,
                hasFormer,
                forgotten,
                next);
    }

    public ClusterMap withVersion(long next) {
        return new ClusterMap(
                cluster,
                next,
                nodes,
                directoryGroup,
                shards,
                rootShard,
                highestNode,
                highestShard,
                ancestry,
                protocol,
                hasFormer,
                forgotten,
                loneDeaths);
    }

    public ClusterMap withNodes(List<NodeEntry> next, int highest) {
        return new ClusterMap(
                cluster,
                version,
                next,
                directoryGroup,
                shards,
                rootShard,
                highest,
                highestShard,
                ancestry,
                protocol,
                hasFormer,
                protocol >= 10 ? forgotten.after(addressesOf(nodes), addressesOf(next)) : forgotten,
                loneDeaths);
    }

    private static List<String> addressesOf(List<NodeEntry> nodes) {
        return nodes.stream().map(NodeEntry::address).toList();
    }

    public ClusterMap withEachNode(UnaryOperator<NodeEntry> change) {
        return withNodes(nodes.stream().map(change).toList(), highestNode);
    }

    public ClusterMap withDirectory(ShardEntry next) {
        return new ClusterMap(
                cluster,
                version,
                nodes,
                next,
                shards,
                rootShard,
                highestNode,
                highestShard,
                ancestry,
                protocol,
                hasFormer,
                forgotten,
                loneDeaths);
    }

    /** The first shard ever to open keeps the named roots. */
    public ClusterMap withShards(List<ShardEntry> next, int highest) {
        int root = rootShard != 0
                ? rootShard
                : next.stream()
                        .filter(ShardEntry::open)
                        .mapToInt(ShardEntry::id)
                        .findFirst()
                        .orElse(0);
        return new ClusterMap(
                cluster,
                version,
                nodes,
                directoryGroup,
                next,
                root,
                highestNode,
                highest,
                ancestry,
                protocol,
                hasFormer,
                forgotten,
                loneDeaths);
    }

    public void write(Writer out) {
        out.i64(cluster).i64(version).list(nodes, NodeEntry::write);
        directoryGroup.write(out);
        out.list(shards, ShardEntry::write).u16(rootShard);
        out.i32(highestNode).u16(highestShard);
        ancestry.write(out);
        out.u16(protocol);
        if (protocol < 10) return;
        boolean hasSalvages =
                protocol >= Salvages.SINCE_PROTOCOL && !ancestry.salvages().isEmpty();
        boolean hasLoneDeaths = !loneDeaths.nodes().isEmpty();
        out.u8((hasFormer ? HAS_FORMER : 0) | (hasSalvages ? HAS_SALVAGES : 0) | (hasLoneDeaths ? HAS_LONE_DEATHS : 0));
        if (hasSalvages) ancestry.salvages().write(out);
        forgotten.write(out);
        if (hasLoneDeaths) loneDeaths.write(out);
    }

    public static ClusterMap read(Reader in) {
        long cluster = in.i64();
        long version = in.i64();
        List<NodeEntry> nodes = in.list(NodeEntry::read);
        ShardEntry directory = ShardEntry.read(in);
        List<ShardEntry> shards = in.list(ShardEntry::read);
        int rootShard = in.u16();
        int highestNode = in.i32();
        int highestShard = in.u16();
        Ancestry ancestry = Ancestry.read(in);
        int protocol = in.u16();
        int flags = protocol >= 10 ? in.u8() : 0;
        if ((flags & HAS_SALVAGES) != 0) ancestry = ancestry.with(Salvages.read(in));
        return new ClusterMap(
                cluster,
                version,
                nodes,
                directory,
                shards,
                rootShard,
                highestNode,
                highestShard,
                ancestry,
                protocol,
                (flags & HAS_FORMER) != 0,
                protocol >= 10 ? ForgottenNodes.read(in) : ForgottenNodes.NONE,
                (flags & HAS_LONE_DEATHS) != 0 ? LoneDeaths.read(in) : LoneDeaths.NONE);
    }
}
