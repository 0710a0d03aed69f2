package io.driftwood.shard;

import io.driftwood.platform.Link;
import io.driftwood.wire.Op;
import io.driftwood.wire.PathLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.ConvoyMessage;
import io.driftwood.wire.message.PassedReadMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * I4: the stretches of one frame's paths that lie on other shards, and that are all immutable. Those shards are asked to answer
 * the program directly, which saves it one crossing of the network. Any of this may be lost: the program then asks for itself.
 */
final class PassedOn {
    /** For all that one frame of a program's gives rise to, so that no path can multiply itself. */
    static final int BUDGET = 2048;

    private static final int MAX_BYTES = 256 << 10;

    private final Map<Integer, Writer> byShard = new TreeMap<>();
    private final Writer out = new Writer();
    private long budget;
    private int bytes;

    void begin(long budget) {
        this.budget = Math.min(budget, BUDGET);
        bytes = 0;
    }

    /** Adds the very request that the program would make for what lies below an edge. */
    void add(long ref, byte[] path, int from, int to) {
        if (budget <= 0 || bytes > MAX_BYTES) return;
        budget--;
        bytes += 16 + to - from;
        Writer requests = byShard.computeIfAbsent(Refs.shard(ref), _ -> new Writer());
        int length = requests.beginLength();
        requests.code(from == to ? Op.READ : Op.FOLLOW).i64(ref);
        if (from < to) {
            requests.u8(PathLayout.SHOW_TARGET | PathLayout.PASS_ON).u16((to - from) / PathLayout.EDGE_BYTES);
            requests.raw(path, from, to - from);
        }
        requests.endLength(length);
    }

    /** Adds what an earlier shard of a convoy has left for a later one. */
    void add(ConvoyMessage.Stop stop) {
        bytes += stop.requests().length;
        byShard.computeIfAbsent(stop.shard(), _ -> new Writer()).raw(stop.requests(), 0, stop.requests().length);
    }

    int shards() {
        return byShard.size();
    }

    int bytes() {
        return bytes;
    }

    long budget() {
        return budget;
    }

    /** The longest come first. They are the likeliest to lead on, and perhaps to a shard that is to be visited anyway. */
    List<ConvoyMessage.Stop> takeStops() {
        List<ConvoyMessage.Stop> stops = new ArrayList<>(byShard.size());
        byShard.forEach((shard, requests) -> stops.add(new ConvoyMessage.Stop(shard, requests.toArray())));
        stops.sort(Comparator.comparingInt(stop -> -stop.requests().length));
        byShard.clear();
        return stops;
    }

    void send(long session, Routes routes) {
        if (byShard.isEmpty()) return;
        var head = new PassedReadMessage(session, budget / byShard.size());
        byShard.forEach((shard, requests) -> {
            Link link = shard == Refs.DIRECTORY ? null : routes.toLeader(shard);
            if (link != null) link.send(head.frame(out, shard).raw(requests.array(), 0, requests.length()));
        });
        byShard.clear();
        out.reset(MAX_BYTES / 16);
    }
}
