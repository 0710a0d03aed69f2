package io.driftwood.client.internal.watches;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.routing.ForwardingCache;
import io.driftwood.client.internal.rpc.ShardSessions;
import io.driftwood.wire.Condition;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Refs;
import io.driftwood.wire.message.WatchMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The program's waits for a change. Each ends at its first WAKE. They hold no references: a condition on an object that has
 * been freed merely fails.
 */
public final class WatchTable {
    private static final long TICK_NS = 250 * MS;
    private static final long POLL_NS = 1000 * MS;
    private static final int MAX_WAITS = Limit.WATCHES.max();

    private final ProgramLoop loop;
    private final ShardSessions sessions;
    private final ForwardingCache forwarding;
    private final Map<Long, Waiting> byToken = new LinkedHashMap<>();
    private final Map<Integer, ShardWaits> byShard = new TreeMap<>();

    /** They count up through shard 0's references, so none is a channel's, which is its own token. */
    private long lastToken;

    private int watched;
    private boolean isTicking;

    private record Waiting(long token, Caller<Void> caller, List<ShardWaits> shards, boolean isPolled, long sinceNs) {}

    public WatchTable(ProgramLoop loop, ShardSessions sessions, ForwardingCache forwarding) {
        this.loop = loop;
        this.sessions = sessions;
        this.forwarding = forwarding;
    }

    /** The caller is done when something that was read may have changed. */
    public void await(ReadSet reads, Caller<Void> caller) {
        boolean hasRoom = watched < MAX_WAITS;
        Map<Integer, List<Condition>> parts = new TreeMap<>();
        for (Condition read : hasRoom ? reads.conditions() : List.<Condition>of()) {
            // The read has just left a hint. If that is wrong by now, the condition fails, and the next read mends it.
            Condition condition = read.at(forwarding.locationOf(read.object()));
            parts.computeIfAbsent(Refs.shard(condition.object()), shard -> new ArrayList<>(2))
                    .add(condition);
        }
        var waiting = new Waiting(++lastToken, caller, new ArrayList<>(1), !hasRoom || !reads.isComplete(), loop.now());
        parts.forEach((shard, conditions) -> {
            ShardWaits waits = byShard.computeIfAbsent(shard, id -> new ShardWaits(loop, sessions.get(id)));
            waits.add(new WatchMessage.Wait(waiting.token, conditions));
            waiting.shards.add(waits);
        });
        if (!parts.isEmpty()) watched++;
        byToken.put(waiting.token, waiting);
        if (!isTicking) loop.after(TICK_NS, this::tick);
        isTicking = true;
    }

    /** It may be a repeat, or a channel's token. */
    public void woken(long token) {
        Waiting waiting = byToken.remove(token);
        if (waiting == null) return;
        if (!waiting.shards.isEmpty()) watched--;
        for (ShardWaits waits : waiting.shards) waits.remove(token);
        waiting.caller.done(null);
    }

    private void tick() {
        for (Waiting over : byToken.values().stream().filter(this::isOver).toList()) woken(over.token);
        byShard.values().removeIf(ShardWaits::isEmpty);
        byShard.values().forEach(ShardWaits::tick);
        isTicking = !byToken.isEmpty();
        if (isTicking) loop.after(TICK_NS, this::tick);
    }

    private boolean isOver(Waiting waiting) {
        return waiting.caller.hasGivenUp() || (waiting.isPolled && loop.now() - waiting.sinceNs >= POLL_NS);
    }

    public void end(CallFailure why) {
        List<Waiting> all = List.copyOf(byToken.values());
        byToken.clear();
        byShard.clear();
        for (Waiting waiting : all) waiting.caller.failed(why);
    }
}
