package io.driftwood.client.internal.routing;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.ByShard;
import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Fullness;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns a {@link Where} into a shard. Given a choice, it uses a few shards at a time, so that requests share frames,
 * and moves on slowly, so that over time the objects are spread evenly. It passes over shards that are short of room.
 */
public final class ShardSelector {
    /** There is no such shard, as far as the map says. */
    public static final int NONE = 0;

    private static final int AT_A_TIME = 3;
    private static final int PICKS_PER_STEP = 4096;
    private static final long STEP_NS = 1000 * MS;
    private static final long AVOID_FULL_NS = 500 * MS;
    private static final long LONGER_THAN_AN_ELECTION_NS = 1000 * MS;
    private static final long MAP_WAIT_NS = 1000 * MS;
    private static final long MAX_MAP_WAIT_NS = 2500 * MS;

    private final ProgramLoop loop;
    private final ClusterMapCache maps;
    private final LeaderLocators locators;
    private final ForwardingCache forwarding;

    private final ByShard<Room> rooms = new ByShard<>();

    private final List<Integer> open = new ArrayList<>();
    private final BitSet isOpen = new BitSet();
    private final Map<Long, List<Integer>> byNode = new HashMap<>();
    /** That of the shards with the most room, by the map. */
    private Fullness least = Fullness.ROOMY;

    private long step;
    private long steppedNs;
    private int picks;

    private static final class Room {
        Fullness byMap = Fullness.ROOMY;
        /** It counts as full until then, whatever the map says, since it has refused for want of room. */
        long avoidUntilNs;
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
        least = Fullness.FULL;
        for (var node : map.nodes()) byNode.put((long) node.id(), new ArrayList<>());
        for (var shard : map.shards()) {
            if (!shard.open() || shard.nodes().length == 0) continue;
            open.add(shard.id());
            isOpen.set(shard.id());
            room(shard.id()).byMap = shard.fullness();
            if (least.isFullerThan(shard.fullness())) least = shard.fullness();
            byNode.computeIfAbsent((long) shard.nodes()[0], node -> new ArrayList<>())
                    .add(shard.id());
        }
    }

    public boolean isOpen(int shard) {
        return isOpen.get(shard);
    }

    public boolean isOfLostShard(long ref) {
        return !isOpen(Refs.shard(ref)) && maps.routes().map().isOfLostShard(ref);
    }

    /** What to tell a caller whose reference names no object. */
    public CallFailure missing(long ref) {
        return maps.routes().map().ancestry().isFromBeforeALoss(ref)
                ? new CallFailure(CallFailure.Kind.LOST, Refs.format(ref) + " is lost: it did not survive a salvage")
                : new CallFailure(CallFailure.Kind.FREED, Refs.format(ref) + " names no object");
    }

    /** The shard has just refused for want of room, so others are preferred for a while. */
    public void foundFull(int shard) {
        room(shard).avoidUntilNs = loop.now() + AVOID_FULL_NS;
    }

    private Room room(int shard) {
        Room room = rooms.find(shard);
        if (room != null) return room;
        room = rooms.add(shard, new Room());
        room.avoidUntilNs = loop.now();
        return room;
    }

    /** The lower, the better for a new object. A refusal is surer than the map, so it ranks last. */
    private int rank(int shard) {
        Room room = rooms.find(shard);
        if (room == null) return Fullness.ROOMY.code();
        return loop.now() - room.avoidUntilNs < 0 ? Fullness.FULL.code() + 1 : room.byMap.code();
    }

    /** The shard itself, unless it is short of room and another is less so. */
    public int orRoomier(int shard) {
        int rank = rank(shard);
        if (rank <= least.code()) return shard;
        int other = pick(open, 0);
        return other != NONE && rank(other) < rank && !locators.isSilent(other) ? other : shard;
    }

    public int choose(Where where) {
        long value = where.value();
        return switch (where.kind()) {
            case ANYWHERE -> pick(open, picks % AT_A_TIME);
            case NODE -> pick(byNode.getOrDefault(value, List.of()), 0);
            case SHARD -> value > 0 && isOpen.get((int) value) ? (int) value : NONE;
            case PREFERRED -> value > 0 && isUsable((int) value) ? orRoomier((int) value) : pick(open, 0);
            case NEAR -> Refs.shard(forwarding.locationOf(value));
            case HOME -> Refs.shard(value);
            case ROOTS -> maps.routes().map().rootShard();
        };
    }

    private boolean isUsable(int shard) {
        return isOpen.get(shard) && !isOutOfReach(shard);
    }

    public boolean isOutOfReach(int shard) {
        return locators.silentNs(shard) >= LONGER_THAN_AN_ELECTION_NS;
    }

    /** Says why {@link #choose} found nothing for a call that began then, and asks for a newer map in case that is why. */
    public CallFailure explain(Where where, long startNs) {
        maps.refresh();
        String what = (where.kind() == Where.Kind.NODE ? "node " : "shard ") + where.value();
        if (isUnlisted(where)) {
            return isConfirmedFor(startNs)
                    ? CallFailure.badArgument("the cluster has no " + what)
                    : CallFailure.refused("the map, which may be out of date, has no " + what);
        }
        return CallFailure.refused(
                switch (where.kind()) {
                    case NODE -> where.value() == 0 ? "the node is not known yet" : what + " leads no shard at present";
                    case SHARD -> what + " is not open yet";
                    default -> "the cluster has no open shard";
                });
    }

    /** Whether such a call should go on waiting for a newer map. */
    public boolean awaitsMap(Where where, long startNs) {
        boolean awaitsDirectory = isUnlisted(where) && !isConfirmedFor(startNs);
        return loop.now() - startNs <= (awaitsDirectory ? MAX_MAP_WAIT_NS : MAP_WAIT_NS);
    }

    /** Node 0 is what a program is told of a shard that it has yet to hear of, so to name that is no mistake. */
    private boolean isUnlisted(Where where) {
        return switch (where.kind()) {
            case NODE -> where.value() != 0 && !byNode.containsKey(where.value());
            case SHARD -> maps.routes().map().shard((int) where.value()) == null;
            default -> false;
        };
    }

    /** R7. The place may be newer than any word from before the call, or than one that was on its way when that began. */
    private boolean isConfirmedFor(long startNs) {
        return maps.wasLatestSince(startNs + MAP_WAIT_NS);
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
            if (rank(shard) <= least.code()) return shard;
            if (fallback == NONE || rank(shard) < rank(fallback)) fallback = shard;
        }
        return fallback == NONE ? shards.get(first) : fallback;
    }
}
