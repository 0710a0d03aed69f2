package io.driftwood.simulator.check;

import io.driftwood.shard.ShardObserver;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.Refs;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.agrona.collections.LongArrayList;

/**
 * Sees the whole cluster at one instant, and so knows what is reachable without any protocol. Messages in channels are
 * edges, and migrations, deliveries and prepared effects are pins and edges. Should a pin be missing, then what it was
 * to keep is missed when it comes back into a field. A reference in a reply is checked when the reply arrives.
 */
public final class Oracle implements ShardObserver {
    private final World world;
    private final ShadowShards shadows;
    private final ExternalRoots holders;

    /** Each reachable object, and what it was reached from: another object, or a holder. */
    private Map<Long, Object> reached = Map.of();

    private long reachedAtEntry = -1;
    private Set<Long> lost = Set.of();
    private long swept;
    private IntConsumer onSweep = _ -> {};

    public Oracle(World world, ShadowShards shadows, ExternalRoots holders) {
        this.world = world;
        this.shadows = shadows;
        this.holders = holders;
        shadows.watch(this);
    }

    /** These may be reachable though they name no object, since they were lost before the cluster was founded. */
    public void excuse(Set<Long> lostRefs) {
        lost = lostRefs;
    }

    /** The listener is given the shard, whenever one commits part of a sweep. */
    public void tapSweeps(IntConsumer listener) {
        onSweep = listener;
    }

    @Override
    public void freeing(long ref, boolean locally) {
        if (reachedAtEntry != shadows.entries()) {
            reachedAtEntry = shadows.entries();
            reached = trace(shadows.heldAt(Refs.shard(ref)), new LongArrayList());
            if (!locally) onSweep.accept(Refs.shard(ref));
        }
        if (!locally) swept++;
        String collection = locally ? "a local collection" : "a sweep";
        if (world.logging()) world.log(collection + " frees " + Refs.format(ref));
        world.count(locally ? "freed: by a local collection" : "freed: by a sweep");
        if (reached.containsKey(ref)) world.fail(collection + " freed a live object", path(reached, ref));
    }

    /** The listener, in place of any before, is given each reference that a reply brings to a live program. */
    void tapArrivals(LongConsumer listener) {
        holders.onReceived(listener);
    }

    Set<Long> reachedFrom(long ref) {
        Map<Long, Object> from = new HashMap<>();
        LongArrayList found = new LongArrayList();
        visit(ref, "a reply", from, found);
        follow(from, found);
        return from.keySet();
    }

    /** How many objects sweeps have freed. */
    public long swept() {
        return swept;
    }

    /** The stored objects that neither the roots nor the exempt objects lead to. */
    public LongArrayList garbage(LongArrayList exempt) {
        Map<Long, Object> live = trace(shadows.held(), exempt);
        LongArrayList garbage = new LongArrayList();
        shadows.objects().forEachOrderedLong(ref -> {
            if (!live.containsKey(ref)) garbage.addLong(ref);
        });
        return garbage;
    }

    /** The same while programs run. The library keeps a stock of blanks, which the workload's books cannot show. */
    public LongArrayList garbageButBlanks(LongArrayList exempt) {
        LongArrayList excused = holders.heldByTransactions();
        excused.addAll(exempt);
        LongArrayList garbage = garbage(excused);
        garbage.removeIfLong(ref -> shadows.edges(ref).length == 0);
        return garbage;
    }

    private Map<Long, Object> trace(LongArrayList held, LongArrayList exempt) {
        Map<Long, Object> from = new HashMap<>();
        LongArrayList found = new LongArrayList();
        holders.forEachHeld((holder, ref) -> visit(ref, holder, from, found));
        shadows.pins().forEachOrderedLong(ref -> visit(ref, "a pin", from, found));
        follow(from, found);
        for (int i = 0; i < found.size(); i++) {
            if (!shadows.contains(found.getLong(i)) && !lost.contains(found.getLong(i)))
                world.fail("a freed object is reachable", path(from, found.getLong(i)));
        }
        // Garbage may well point to what has been freed, so these are not checked.
        found.clear();
        // H10. A held object may have been garbage, but nothing more that it points to may go.
        held.forEachOrderedLong(ref -> visit(ref, "a salvage's hold", from, found));
        exempt.forEachOrderedLong(ref -> visit(ref, "an exempt object", from, found));
        follow(from, found);
        return from;
    }

    private void follow(Map<Long, Object> from, LongArrayList found) {
        for (int i = 0; i < found.size(); i++) {
            Long holder = found.get(i);
            for (long edge : shadows.edges(holder)) visit(edge, holder, from, found);
        }
    }

    private static void visit(long ref, Object holder, Map<Long, Object> from, LongArrayList found) {
        if (ref != Refs.NULL && from.putIfAbsent(ref, holder) == null) found.addLong(ref);
    }

    private static String path(Map<Long, Object> from, long ref) {
        StringBuilder path = new StringBuilder();
        Object step = ref;
        while (step instanceof Long object) {
            path.insert(0, " -> " + Refs.format(object));
            step = from.get(object);
        }
        return step + path.toString();
    }
}
