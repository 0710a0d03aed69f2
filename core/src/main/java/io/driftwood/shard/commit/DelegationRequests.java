package io.driftwood.shard.commit;

import io.driftwood.shard.access.DelegatedRoots;
import io.driftwood.shard.access.NamedRoots;
import io.driftwood.shard.access.Peers;
import io.driftwood.shard.access.RequestFailure;
import io.driftwood.shard.access.Results;
import io.driftwood.shard.access.ShardParts;
import io.driftwood.wire.Reader;

/** Runs the four kinds of request that change {@link DelegatedRoots}. Each checks all that can fail before it changes anything. */
final class DelegationRequests {
    private final NamedRoots roots;
    private final DelegatedRoots delegated;
    private final Peers peers;

    DelegationRequests(ShardParts parts) {
        roots = parts.roots();
        delegated = roots.delegated;
        peers = parts.peers();
    }

    boolean delegate(Reader in, Results results) {
        String name = NamedRoots.readName(in);
        long object = in.i64();
        long seen = in.i64();
        in.checkEnd();
        roots.checkKeptHere();
        long[] shards = peers.openShards();
        results.checkRoomFor(Long.BYTES * (2 + shards.length));
        if (!roots.pointsTo(name, object) || !delegated.delegate(name, object, seen)) return false;
        results.plain().i64(delegated.recalls()).longs(shards);
        return true;
    }

    /** Shards are only ever added, so these include all that any delegation has named. */
    boolean beginRecall(Reader in, Results results) {
        String name = NamedRoots.readName(in);
        int holdMs = in.u16();
        in.checkEnd();
        roots.checkKeptHere();
        long[] shards = peers.openShards();
        int seals = delegated.areCountsSealed() ? 1 : 0;
        results.checkRoomFor(Long.BYTES * (3 + seals + shards.length + DelegatedRoots.MAX_REMEMBERED));
        results.plain()
                .i64(delegated.beginRecall(name, roots.get(name), holdMs))
                .longs(shards);
        delegated.writeRecalls(results.plain());
        return true;
    }

    boolean noteRecalls(Reader in, Results results) {
        long count = in.i64();
        long[] latest = in.longs();
        long seal = delegated.areCountsSealed() ? in.i64() : 0;
        in.checkEnd();
        if (latest.length > DelegatedRoots.MAX_REMEMBERED) throw new RequestFailure("it lists too many recalls");
        results.checkRoomFor(1);
        if (delegated.areCountsSealed()) delegated.noteSealed(count, latest, seal);
        results.plain().bool(delegated.areCountsSealed() || delegated.note(count, latest));
        return true;
    }

    boolean endRecall(Reader in) {
        String name = NamedRoots.readName(in);
        long recall = in.i64();
        in.checkEnd();
        delegated.endRecall(name, recall);
        return true;
    }
}
