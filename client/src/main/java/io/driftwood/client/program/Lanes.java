package io.driftwood.client.program;

import static io.driftwood.client.program.Program.MS;

import io.driftwood.platform.Link;
import io.driftwood.wire.RoundTrip;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One lane for each shard in use. A turn or a tick visits only those with something to do. */
final class Lanes {
    private static final long TICK_NS = 10 * MS;
    private static final long LONG_TURN_NS = 30 * MS;

    /** Two nodes taken for one cost only a packet. */
    private static final int NODE_MASK = 4095;

    private final Program program;
    private final List<Lane> all = new ArrayList<>();
    private final List<Lane> ready = new ArrayList<>();
    private final List<Lane> watched = new ArrayList<>();
    private final BitSet destinations = new BitSet();
    private final Set<Link> broken = new LinkedHashSet<>();
    private @Nullable Lane[] byShard = new Lane[0];
    private boolean ticking;
    private boolean inTurn;
    private long lookedNs;

    /** How many lanes are searching for a leader. Kept by {@link Contact}. */
    int silent;

    /** Over all the lanes. Kept by {@link Contact}. */
    final RoundTrip roundTrip = RoundTrip.toShard();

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
        inTurn = false;
        if (!broken.isEmpty()) forgetBrokenLinks();
        destinations.clear();
        for (int i = 0; i < ready.size(); i++) destinations.set(program.routes.leader(ready.get(i).shard) & NODE_MASK);
        for (int i = 0; i < ready.size(); i++) {
            ready.get(i).ready = false;
            ready.get(i).flush();
        }
        ready.clear();
    }

    /** A cut can break a thousand links in one turn, so they are gathered for one pass over the lanes. */
    void disconnected(Link link) {
        broken.add(link);
    }

    private void forgetBrokenLinks() {
        // A lane that is not watched has nothing in flight.
        for (int i = 0; i < watched.size(); i++) watched.get(i).disconnected(broken);
        broken.clear();
    }

    void watch(Lane lane) {
        if (lane.watched) return;
        lane.watched = true;
        watched.add(lane);
        if (!ticking) program.after(TICK_NS, this::tick);
        ticking = true;
    }

    /**
     * Between the pieces of a turn, which has one for each shard that has answered or is watched. On a starved machine
     * deadlines can't wait for its end (R6). A short turn is left to deliver the answers that it has first.
     */
    void midTurn() {
        program.readClock();
        if (!inTurn) lookedNs = program.now();
        inTurn = true;
        if (program.now() - lookedNs < LONG_TURN_NS) return;
        for (int i = 0; i < watched.size(); i++) watched.get(i).checkDeadlines();
        program.readClock();
        lookedNs = program.now();
    }

    private void tick() {
        int kept = 0;
        for (int i = 0; i < watched.size(); i++) {
            midTurn();
            Lane lane = watched.get(i);
            lane.watched = lane.tick();
            if (lane.watched) watched.set(kept++, lane);
        }
        watched.subList(kept, watched.size()).clear();
        ticking = kept > 0;
        if (ticking) program.after(TICK_NS, this::tick);
    }
}
