package io.driftwood.client.program;

import static io.driftwood.client.program.Program.MS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One lane for each shard in use. A turn or a tick visits only those with something to do. */
final class Lanes {
    private static final long TICK_NS = 10 * MS;

    /** Two nodes taken for one cost only a packet. */
    private static final int NODE_MASK = 4095;

    private final Program program;
    private final List<Lane> all = new ArrayList<>();
    private final List<Lane> ready = new ArrayList<>();
    private final List<Lane> watched = new ArrayList<>();
    private final BitSet destinations = new BitSet();
    private @Nullable Lane[] byShard = new Lane[0];
    private boolean ticking;

    /** How many lanes are searching for a leader. Kept by {@link Contact}. */
    int silent;

    Lanes(Program program) {
        this.program = program;
    }

    Lane get(int shard) {
        Lane lane = find(shard);
        if (lane != null) return lane;
        if (shard >= byShard.length) byShard = Arrays.copyOf(byShard, 2 * shard + 1);
        lane = new Lane(program, shard);
        byShard[shard] = lane;
        all.add(lane);
        return lane;
    }

    @Nullable
    Lane find(int shard) {
        return shard < byShard.length ? byShard[shard] : null;
    }

    List<Lane> all() {
        return all;
    }

    void flushSoon(Lane lane) {
        if (lane.ready) return;
        lane.ready = true;
        ready.add(lane);
    }

    /** During a flush: whether the node is about to be sent a packet. */
    boolean isSendingTo(int node) {
        return destinations.get(node & NODE_MASK);
    }

    void flush() {
        destinations.clear();
        for (int i = 0; i < ready.size(); i++) destinations.set(program.routes.leader(ready.get(i).shard) & NODE_MASK);
        for (int i = 0; i < ready.size(); i++) {
            ready.get(i).ready = false;
            ready.get(i).flush();
        }
        ready.clear();
    }

    void watch(Lane lane) {
        if (lane.watched) return;
        lane.watched = true;
        watched.add(lane);
        if (!ticking) program.after(TICK_NS, this::tick);
        ticking = true;
    }

    private void tick() {
        int kept = 0;
        for (int i = 0; i < watched.size(); i++) {
            Lane lane = watched.get(i);
            lane.watched = lane.tick();
            if (lane.watched) watched.set(kept++, lane);
        }
        watched.subList(kept, watched.size()).clear();
        ticking = kept > 0;
        if (ticking) program.after(TICK_NS, this::tick);
    }
}
