package io.driftwood.client.program;

import static io.driftwood.client.program.Program.MS;

import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns a {@link Where} into a shard. Given a choice, it uses a few shards at a time, so that requests share frames,
 * and moves on slowly, so that over time the objects are spread evenly.
 */
final class Placement {
    /** There is no such shard, as far as the map says. */
    static final int NONE = 0;

    private static final int AT_A_TIME = 3;
    private static final int PICKS_PER_STEP = 4096;
    private static final long STEP_NS = 1000 * MS;
    private static final long AVOID_FULL_NS = 500 * MS;

    private final Program program;
    private final List<Integer> open = new ArrayList<>();
    private final BitSet isOpen = new BitSet();
    private final Map<Long, List<Integer>> byNode = new HashMap<>();
    private long step;
    private long steppedNs;
    private int picks;

    Placement(Program program) {
        this.program = program;
        step = program.loop.random().nextInt(1 << 20);
        steppedNs = program.now();
    }

    void update(ClusterMap map) {
        open.clear();
        isOpen.clear();
        byNode.clear();
        for (var node : map.nodes()) byNode.put((long) node.id(), new ArrayList<>());
        for (var shard : map.shards()) {
            if (!shard.open() || shard.nodes().length == 0) continue;
            open.add(shard.id());
            isOpen.set(shard.id());
            byNode.computeIfAbsent((long) shard.nodes()[0], node -> new ArrayList<>())
                    .add(shard.id());
        }
    }

    boolean isUsable() {
        return isOpen.get(program.routes.map().rootShard());
    }

    int choose(Where where) {
        long value = where.value();
        return switch (where.kind()) {
            case ANYWHERE -> pick(open, picks % AT_A_TIME);
            case NODE -> pick(byNode.getOrDefault(value, List.of()), 0);
            case SHARD -> value > 0 && isOpen.get((int) value) ? (int) value : NONE;
            case NEAR -> Refs.shard(program.hints.locationOf(value));
            case HOME -> Refs.shard(value);
            case ROOTS -> program.routes.map().rootShard();
        };
    }

    /** Why {@link #choose} found nothing. */
    Failure explain(Where where) {
        return switch (where.kind()) {
            case NODE ->
                byNode.containsKey(where.value())
                        ? Failure.refused("node " + where.value() + " leads no shard at present")
                        : unknown("node " + where.value());
            case SHARD -> unknown("open shard " + where.value());
            default -> Failure.refused("the cluster has no open shard");
        };
    }

    private Failure unknown(String what) {
        return program.atlas.isFresh()
                ? Failure.badArgument("the cluster has no " + what)
                : Failure.refused("the map, which may be out of date, has no " + what);
    }

    private int pick(List<Integer> shards, int offset) {
        if (shards.isEmpty()) return NONE;
        if (++picks >= PICKS_PER_STEP || program.now() - steppedNs >= STEP_NS) {
            picks = 0;
            steppedNs = program.now();
            step++;
        }
        int first = (int) ((step + offset) % shards.size());
        int fallback = NONE;
        for (int i = 0; i < shards.size(); i++) {
            int shard = shards.get((first + i) % shards.size());
            Lane lane = program.lanes.find(shard);
            if (lane == null) return shard;
            if (lane.contact.isSilent()) continue;
            if (program.now() - lane.fullAtNs > AVOID_FULL_NS) return shard;
            if (fallback == NONE) fallback = shard;
        }
        return fallback == NONE ? shards.get(first) : fallback;
    }
}
