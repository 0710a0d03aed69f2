package io.driftwood.wire;

import java.util.List;

/**
 * Where things are, as the directory last said (R7). Everyone caches it, and it may be out of date.
 *
 * @param cluster drawn at random when the cluster formed
 * @param directory the nodes that should have a member of the directory
 * @param rootShard the shard that keeps the named roots, or 0 until one has opened
 */
public record ClusterMap(
        long cluster, long version, List<NodeEntry> nodes, int[] directory, List<ShardEntry> shards, int rootShard) {
    public static final ClusterMap EMPTY = new ClusterMap(0, 0, List.of(), new int[0], List.of(), 0);

    /** @param id from 1 */
    public record NodeEntry(int id, String address, String host) {
        void write(Writer out) {
            out.i32(id).string(address).string(host);
        }

        static NodeEntry read(Reader in) {
            return new NodeEntry(in.i32(), in.string(), in.string());
        }
    }

    /**
     * @param nodes those that should have a member; the first should lead, and is the node that its objects are "on"
     * @param open whether programs may use it yet
     * @param limitBytes how much its objects may take on each member
     */
    public record ShardEntry(int id, int[] nodes, boolean open, long limitBytes) {
        void write(Writer out) {
            out.u16(id).ints(nodes).bool(open).i64(limitBytes);
        }

        static ShardEntry read(Reader in) {
            return new ShardEntry(in.u16(), in.ints(), in.bool(), in.i64());
        }
    }

    public void write(Writer out) {
        out.i64(cluster).i64(version).list(nodes, NodeEntry::write).ints(directory);
        out.list(shards, ShardEntry::write).u16(rootShard);
    }

    public static ClusterMap read(Reader in) {
        return new ClusterMap(
                in.i64(), in.i64(), in.list(NodeEntry::read), in.ints(), in.list(ShardEntry::read), in.u16());
    }
}
