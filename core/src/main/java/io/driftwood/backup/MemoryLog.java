package io.driftwood.backup;

import io.driftwood.platform.Loop;
import io.driftwood.raft.Group;
import io.driftwood.shard.Shard;
import io.driftwood.shard.ShardContext;
import io.driftwood.wire.Reader;
import java.util.Arrays;

/** The log of a shard that has one member and no disk. Each entry is committed as it is proposed, and is forgotten once applied. */
final class MemoryLog implements Group {
    static final int NODE = 1;

    final Shard shard;

    private final int id;
    private final Loop loop;

    MemoryLog(int id, ShardContext context) {
        this.id = id;
        loop = context.loop();
        shard = new Shard(this, context);
    }

    @Override
    public int id() {
        return id;
    }

    @Override
    public boolean isLeading() {
        return true;
    }

    @Override
    public long term() {
        return 1;
    }

    @Override
    public int leaderNode() {
        return NODE;
    }

    @Override
    public boolean canPropose() {
        return true;
    }

    @Override
    public void propose(byte[] entry, int length) {
        Reader copy = Reader.of(Arrays.copyOf(entry, length));
        loop.schedule(0, () -> shard.apply(copy));
    }

    @Override
    public void confirm(Runnable task) {
        loop.schedule(0, task);
    }

    @Override
    public long[] quorumPeers() {
        return new long[0];
    }
}
