package io.driftwood.shard;

import io.driftwood.shard.access.TableSpace;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * M2: what a shard's requests depend on, besides its state. A leader chooses these by its own map and settings, which other members
 * may not share. So they take effect only through the log.
 *
 * @param tableBytes the limit of its {@link TableSpace}
 * @param maxRemoteSatb the bound on its remote SATB queue (G7)
 * @param recallKey with which counts of recalls are sealed (D2), or 0 if they are not
 */
record ShardSettings(long tableBytes, int maxRemoteSatb, long recallKey) {
    /** The version of the protocol that brought them. */
    static final int SINCE_PROTOCOL = 10;

    /** In force from a shard's switch to that version, until its log has others. */
    static final ShardSettings AT_SWITCH = new ShardSettings(TableSpace.UNLIMITED, 2 << 20, 0);

    /** Each node's room for tables is divided evenly among its members, and a shard gets the least of its nodes' shares. */
    static ShardSettings choose(int shard, ClusterMap map, ShardContext context) {
        ShardEntry entry = map.shard(shard);
        long tableBytes = TableSpace.UNLIMITED;
        for (int id : entry == null ? new int[0] : entry.nodes()) {
            NodeEntry node = map.node(id);
            if (node == null) continue;
            long ofNode = context.tableBytesOfNode().applyAsLong(node.memoryLimitBytes());
            tableBytes = Math.min(tableBytes, ofNode / map.membersOn(id));
        }
        return new ShardSettings(
                tableBytes,
                context.settings().maxRemoteSatb(),
                context.recallKey().getAsLong());
    }

    void write(Writer out) {
        out.i64(tableBytes).i32(maxRemoteSatb).i64(recallKey);
    }

    static ShardSettings read(Reader in) {
        return new ShardSettings(in.i64(), in.i32(), in.i64());
    }
}
