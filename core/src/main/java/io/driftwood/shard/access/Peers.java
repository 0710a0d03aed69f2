package io.driftwood.shard.access;

import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.BitSet;
import java.util.List;

/** What a shard knows of the others. Its members' maps differ, so the log says. It is replicated. */
public final class Peers {
    /** The shards that are known to be open, which they then are for the cluster's life. */
    private final BitSet open = new BitSet();

    private final int self;
    private int rootShard;

    public Peers(int self) {
        this.self = self;
    }

    /** What is sent to another shard is repeated until it is answered, so it must be one that exists. Returns it. */
    public int checkOther(int shard) {
        if (shard == self) throw new RequestFailure("shard " + shard + " is this one");
        if (!isOpen(shard)) throw new RequestFailure(Outcome.BUSY);
        return shard;
    }

    public boolean isOpen(int shard) {
        return open.get(shard);
    }

    /** As a bitmap, with this one. */
    public long[] openShards() {
        BitSet all = (BitSet) open.clone();
        all.set(self);
        return all.toLongArray();
    }

    /** A founded cluster may lack shards that the former one had. */
    public void forgetAll() {
        open.clear();
        rootShard = 0;
    }

    /** The one that keeps the named roots, or 0 if the log has not said yet. */
    int rootShard() {
        return rootShard;
    }

    /** The body of a {@code PEERS} record with what the map has to add. It is empty if there is nothing. */
    public byte[] newsIn(ClusterMap map) {
        List<ClusterMap.ShardEntry> news = map.shards().stream()
                .filter(entry -> entry.open() && !isOpen(entry.id()))
                .toList();
        Writer out = new Writer();
        if (!news.isEmpty() || map.rootShard() != rootShard)
            out.u16(map.rootShard()).list(news, (entry, to) -> to.u16(entry.id()));
        return out.toArray();
    }

    public void write(Writer out) {
        out.u16(rootShard).list(open.stream().boxed().toList(), (shard, to) -> to.u16(shard));
    }

    /** Adds a record, or all that was written. A new leader's map may be older than the last one's. */
    public void read(Reader in) {
        int named = in.u16();
        if (named != 0) rootShard = named;
        for (int left = in.count(2); left > 0; left--) open.set(in.u16());
    }
}
