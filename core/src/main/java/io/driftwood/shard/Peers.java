package io.driftwood.shard;

import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.TreeMap;

/** What a shard knows of the others. Its members' maps differ, so the log says. It is replicated. */
final class Peers {
    /** The epoch of each shard that is known to be open, which it then is for good. */
    private final TreeMap<Integer, Integer> epochs = new TreeMap<>();

    private int rootShard;

    boolean isOpen(int shard) {
        return epochs.containsKey(shard);
    }

    int epochOf(int shard) {
        return epochs.getOrDefault(shard, 0);
    }

    /** A founded cluster may lack shards that the former one had. */
    void forgetAll() {
        epochs.clear();
        rootShard = 0;
    }

    /** The one that keeps the named roots, or 0 if the log has not said yet. */
    int rootShard() {
        return rootShard;
    }

    /** The body of a {@link RecordKind#PEERS} record with what the map has to add. It is empty if there is nothing. */
    byte[] newsIn(ClusterMap map) {
        List<ClusterMap.ShardEntry> news = map.shards().stream()
                .filter(entry ->
                        entry.open() && (!isOpen(entry.id()) || map.ancestry().era() > epochOf(entry.id())))
                .toList();
        Writer out = new Writer();
        if (!news.isEmpty() || map.rootShard() != rootShard)
            out.u16(map.rootShard())
                    .list(
                            news,
                            (entry, to) -> to.u16(entry.id()).u8(map.ancestry().era()));
        return out.toArray();
    }

    void write(Writer out) {
        out.u16(rootShard)
                .list(epochs.entrySet(), (entry, to) -> to.u16(entry.getKey()).u8(entry.getValue()));
    }

    /** Adds a record, or all that was written. A new leader's map may be older than the last one's. */
    void read(Reader in) {
        int named = in.u16();
        if (named != 0) rootShard = named;
        for (int left = in.count(3); left > 0; left--) epochs.merge(in.u16(), in.u8(), Math::max);
    }
}
