package io.driftwood.client.internal.routing;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.ByShard;
import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.ProgramLoop;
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
public final class ShardSelector {
    /** There is no such shard, as far as the map says. */
    public static final int NONE = 0;

    private static final int AT_A_TIME = 3;
    private static final int PICKS_PER_STEP = 4096;
    private static final long STEP_NS = 1000 * MS;
    private static final long AVOID_FULL_NS = 500 * MS;

    private final ProgramLoop loop;
    private final ClusterMapCache maps;
    private final LeaderLocators locators;
    private final ForwardingCache forwarding;

    /** When each shard last refused for want of room. */
    private final ByShard<FullShard> full = new ByShard<>();

    private final List<Integer> open = new ArrayList<>();
    private final BitSet isOpen = new BitSet();
    private final Map<Long, List<Integer>> byNode = new HashMap<>();
    private long step;
    private long steppedNs;
    private int picks;

    private static final class FullShard {
        long refusedNs;
    }

    public ShardSelector(ProgramLoop loop, ClusterMapCache maps, LeaderLocators locators, ForwardingCache forwarding) {
        this.loop = loop;
        this.maps = maps;
        this.locators = locators;
        this.forwarding = forwarding;

        step = loop.random().nextInt(1 << 20);
        steppedNs = loop.now();
    }

    public void update(ClusterMap map) {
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

    /** The shard has just refused for want of room, so others are preferred for a while. */
    public void foundFull(int shard) {
        FullShard known = full.find(shard);
        if (known == null) known = full.add(shard, new FullShard());
        known.refusedNs = loop.now();
    }

    public int choose(Where where) {
        long value = where.value();
        return switch (where.kind()) {
            case ANYWHERE -> pick(open, picks % AT_A_TIME);
            case NODE -> pick(byNode.getOrDefault(value, List.of()), 0);
            case SHARD -> value > 0 && isOpen.get((int) value) ? (int) value : NONE;
            case NEAR -> Refs.shard(forwarding.locationOf(value));
            case HOME -> Refs.shard(value);
            case ROOTS -> maps.routes().map().rootShard();
        };
    }

    /** Says why {@link #choose} found nothing, and asks for a newer map in case that is why. */
    public CallFailure explain(Where where) {
        maps.refresh();
        return switch (where.kind()) {
            case NODE ->
                byNode.containsKey(where.value())
                        ? CallFailure.refused("node " + where.value() + " leads no shard at present")
                        : unknown("node " + where.value());
            case SHARD -> unknown("open shard " + where.value());
            default -> CallFailure.refused("the cluster has no open shard");
        };
    }

    private CallFailure unknown(String what) {
        return maps.isFresh()
                ? CallFailure.badArgument("the cluster has no " + what)
                : CallFailure.refused("the map, which may be out of date, has no " + what);
    }

    private int pick(List<Integer> shards, int offset) {
        if (shards.isEmpty()) return NONE;
        if (++picks >= PICKS_PER_STEP || loop.now() - steppedNs >= STEP_NS) {
            picks = 0;
            steppedNs = loop.now();
            step++;
        }
        int first = (int) ((step + offset) % shards.size());
        int fallback = NONE;
        for (int i = 0; i < shards.size(); i++) {
            int shard = shards.get((first + i) % shards.size());
            if (locators.isSilent(shard)) continue;
            FullShard wasFull = full.find(shard);
            if (wasFull == null || loop.now() - wasFull.refusedNs > AVOID_FULL_NS) return shard;
            if (fallback == NONE) fallback = shard;
        }
        return fallback == NONE ? shards.get(first) : fallback;
    }
}
