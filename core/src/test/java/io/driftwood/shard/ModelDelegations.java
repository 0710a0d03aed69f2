package io.driftwood.shard;

import static io.driftwood.shard.ShardModel.require;

import io.driftwood.shard.access.RequestFailure;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** The delegated roots of a {@link ModelState}. No run makes enough recalls for a shard to forget any. */
final class ModelDelegations {
    private static final long[] SHARDS = {(1L << Rig.SHARD) | (1L << Rig.OTHER_SHARD)};

    private final Map<String, Long> recallByRoot = new HashMap<>();
    private final Map<Long, Long> heldUntilMs = new HashMap<>();
    private List<Long> latest = new ArrayList<>();
    private long recalls;

    void copyTo(ModelDelegations copy) {
        copy.recallByRoot.putAll(recallByRoot);
        copy.heldUntilMs.putAll(heldUntilMs);
        copy.latest.addAll(latest);
        copy.recalls = recalls;
    }

    long recallOf(String name) {
        return recallByRoot.getOrDefault(name, 0L);
    }

    void checkRecalled(String name) {
        if (recallByRoot.containsKey(name)) throw new RequestFailure(Outcome.DELEGATED, name);
    }

    Object expectUnrecalled(long root, long since) {
        for (int back = 0; recalls - back > since; back++)
            require(back < latest.size() && latest.reversed().get(back) != root, Outcome.RECALLED);
        return this;
    }

    void delegate(ModelState state, String name, long object, long seen, Writer out) {
        require(state.roots.containsKey(name) && state.roots.getOrDefault(name, 0L) == object, Outcome.CONFLICT);
        require(heldUntilMs.getOrDefault(object, 0L) <= state.clockMs, Outcome.CONFLICT);
        note(seen, new long[0]);
        recallByRoot.put(name, 0L);
        out.i64(recalls).longs(SHARDS);
    }

    void beginRecall(ModelState state, String name, int holdMs, Writer out) {
        if (recallByRoot.containsKey(name)) {
            heldUntilMs.merge(state.roots.getOrDefault(name, 0L), state.clockMs + holdMs, Math::max);
            if (recallByRoot.replace(name, 0L, recalls + 1)) {
                recalls++;
                latest.add(ShardModel.keyOf(name));
            }
        }
        out.i64(recallOf(name)).longs(SHARDS).i64(recalls).list(latest, (root, to) -> to.i64(root));
    }

    boolean note(long count, long[] roots) {
        if (count <= recalls) return true;
        recalls = Math.min(count, recalls + (1 << 24));
        latest = new ArrayList<>(recalls == count ? LongStream.of(roots).boxed().toList() : List.of());
        return recalls == count;
    }

    void endRecall(String name, long recall) {
        if (recall != 0 && recallOf(name) == recall) recallByRoot.remove(name);
    }
}
