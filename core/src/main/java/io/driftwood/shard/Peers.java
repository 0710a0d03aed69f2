package io.driftwood.shard;

import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.TreeSet;

/** What a shard knows of the others. Its members' maps differ, so the log says. It is replicated. */
final class Peers {
    /** The shards that are known to be open, which they then are for the cluster's life. */
    private final TreeSet<Integer> open = new TreeSet<>();

    private int rootShard;

    boolean isOpen(int shard) {
        return open.contains(shard);
    }

    /** A founded cluster may lack shards that the former one had. */
    void forgetAll() {
        open.clear();
        rootShard = 0;
    }

    /** The one that keeps the named roots, or 0 if the log has not said yet. */
    int rootShard() {
        return rootShard;
    }

    /** The body of a {@link RecordKind#PEERS} record with what the map has to add. It is empty if there is nothing. */
    byte[] newsIn(ClusterMap map) {
        List<ClusterMap.ShardEntry> news = map.shards().stream()
                .filter(entry -> entry.open() && !isOpen(entry.id()))
                .toList();
        Writer out = new Writer();
        if (!news.isEmpty() || map.rootShard() != rootShard)
            out.u16(map.rootShard()).list(news, (entry, to) -> to.u16(entry.id()));
        return out.toArray();
    }

    void write(Writer out) {
        out.u16(rootShard).list(open, (shard, to) -> to.u16(shard));
    }

    /** Adds a record, or all that was written. A new leader's map may be older than the last one's. */
    void read(Reader in) {
        int named = in.u16();
        if (named != 0) rootShard = named;
        for (int left = in.count(2); left > 0; left--) open.add(in.u16());
    }
}
