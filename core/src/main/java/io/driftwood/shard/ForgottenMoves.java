package io.driftwood.shard;

import io.driftwood.platform.Alarm;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Routes;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.WhoLeadsMessage;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * T4. A forced recovery of either shard can leave a copy pinned for a move that its source has finished or lost. It could never move again,
 * nor be collected. So wherever either has been forced on, a leader tells the destination which of its moves are over.
 */
final class ForgottenMoves {
    private static final long RESEND_NS = 1_000_000_000;

    private final ShardState state;
    private final Routes routes;
    private final Loop loop;
    private final Alarm alarm;
    private final Writer out = new Writer();

    /** The sum of the two shards' epochs, when each destination was last found to need telling. */
    private final Map<Integer, Integer> epochs = new TreeMap<>();

    /** The destinations that have yet to answer, and how often each has been told. */
    private final Map<Integer, Integer> owed = new TreeMap<>();

    private @Nullable ClusterMap map;
    private int ownEpoch;
    private long sentNs;

    /** Below this, a notice is from before the latest recovery. */
    private long firstNotice;

    ForgottenMoves(ShardState state, Routes routes, Loop loop) {
        this.state = state;
        this.routes = routes;
        this.loop = loop;
        alarm = new Alarm(loop);
        sentNs = loop.nanoTime() - RESEND_NS;
    }

    void endTurn() {
        if (map != routes.map() || ownEpoch != state.heap.epoch()) findOwed(routes.map());
        if (owed.isEmpty()) return;
        long nowNs = loop.nanoTime();
        if (nowNs - sentNs >= RESEND_NS) {
            sentNs = nowNs;
            owed.replaceAll(this::tell);
        }
        alarm.ringWithin(sentNs + RESEND_NS - nowNs, nowNs);
    }

    private void findOwed(ClusterMap latest) {
        map = latest;
        ownEpoch = state.heap.epoch();
        for (ClusterMap.ShardEntry peer : latest.shards()) {
            int sum = ownEpoch + routes.map().ancestry().era();
            if (!peer.open() || peer.id() == state.heap.shard() || sum <= epochs.getOrDefault(peer.id(), 0)) continue;
            epochs.put(peer.id(), sum);
            owed.put(peer.id(), 0);
            firstNotice = state.outgoing.nextId();
        }
    }

    private int tell(int peer, int times) {
        // A move that is under way may be older than the forgotten one.
        if (state.outgoing.oldestTo(peer) != 0) return times;
        if (times > 0) routes.sendToOthers(peer, new WhoLeadsMessage().frame(out, peer));
        // No move has a negative id, so all that this does is to say which is the oldest.
        long next = state.outgoing.nextId();
        Link link = routes.toLeader(peer);
        if (link != null)
            link.send(new MoveMessage(state.heap.shard(), -next, Move.Stage.UNPIN, next).frame(out, peer));
        return times + 1;
    }

    void acknowledged(MoveAckMessage ack) {
        if (-ack.id() >= firstNotice) owed.remove(ack.sender());
    }
}
