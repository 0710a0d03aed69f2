package io.driftwood.bench.load;

import io.driftwood.client.Driftwood;
import io.driftwood.client.RouteStats;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Readings of a planner's counters, or their growth over the measured part of a run, or the sum of several planners'. */
public final class Effort {
    public enum Counter {
        ELAPSED_NS,
        CPU_NS,
        PACKETS,
        ROUTE_CHANGES,
        TURNS,
        IN_LINE_NS
    }

    private final long[] values;

    private Effort(long... values) {
        this.values = values;
    }

    static Effort of(Driftwood heap, long nowNs, long cpuNs) {
        RouteStats routes = heap.routeStats();
        return new Effort(
                nowNs,
                cpuNs,
                heap.packetsSent(),
                routes.routeChanges(),
                routes.waits(),
                routes.timeInLine().toNanos());
    }

    static Effort sum(List<Effort> all) {
        return new Effort(Arrays.stream(Counter.values())
                .mapToLong(counter ->
                        all.stream().mapToLong(each -> each.get(counter)).sum())
                .toArray());
    }

    public long get(Counter counter) {
        return values[counter.ordinal()];
    }

    Effort since(Effort earlier) {
        return new Effort(IntStream.range(0, values.length)
                .mapToLong(i -> values[i] - earlier.values[i])
                .toArray());
    }

    byte[] toBytes() {
        ByteBuffer out = ByteBuffer.allocate(Long.BYTES * values.length);
        out.asLongBuffer().put(values);
        return out.array();
    }

    static Effort fromBytes(byte[] bytes) {
        long[] values = new long[Counter.values().length];
        ByteBuffer.wrap(bytes).asLongBuffer().get(values);
        return new Effort(values);
    }
}
