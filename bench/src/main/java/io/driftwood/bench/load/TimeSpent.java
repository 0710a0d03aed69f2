package io.driftwood.bench.load;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Where some traced replans spent their time. These add up. bench/README.md says what each stage is. */
public final class TimeSpent {
    public enum Stage {
        START(0),
        PLANNER(1),
        UNSENT(2),
        ORDER_READ(3),
        CONFIRMATION(4),
        REMOTE_READS(5),
        BLANKS(6),
        COMMIT(7),
        RETRIES(8);

        static final int KINDS = values().length;

        /** Its place among the totals that pass between processes. */
        final int code;

        Stage(int code) {
            this.code = code;
        }
    }

    private final long[] totalsNs = new long[Stage.KINDS];
    private final Map<Integer, Long> slowestAt = new TreeMap<>();
    private long replans;
    private long resent;

    void add(Stage stage, long ns) {
        totalsNs[stage.code] += ns;
    }

    /** @param slowestNode the one that its longest request went to, or 0 if its longest wait was for no one node */
    void count(int slowestNode, boolean wasResent) {
        replans++;
        if (wasResent) resent++;
        slowestAt.merge(slowestNode, 1L, Long::sum);
    }

    void add(TimeSpent other) {
        replans += other.replans;
        resent += other.resent;
        Arrays.setAll(totalsNs, i -> totalsNs[i] + other.totalsNs[i]);
        other.slowestAt.forEach((node, count) -> slowestAt.merge(node, count, Long::sum));
    }

    public static TimeSpent sum(List<TimeSpent> parts) {
        TimeSpent sum = new TimeSpent();
        parts.forEach(sum::add);
        return sum;
    }

    public long replans() {
        return replans;
    }

    /** How many had a request that was sent more than once. */
    public long resent() {
        return resent;
    }

    public double meanMs(Stage stage) {
        return replans == 0 ? 0 : totalsNs[stage.code] / 1e6 / replans;
    }

    /** By node, how many had their longest request there. */
    public Map<Integer, Long> slowestAt() {
        return Collections.unmodifiableMap(slowestAt);
    }

    byte[] toBytes() {
        ByteBuffer out = ByteBuffer.allocate(8 * (2 + Stage.KINDS) + 12 * slowestAt.size());
        out.putLong(replans).putLong(resent);
        for (long totalNs : totalsNs) out.putLong(totalNs);
        slowestAt.forEach((node, count) -> out.putInt(node).putLong(count));
        return out.array();
    }

    static TimeSpent fromBytes(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        TimeSpent spent = new TimeSpent();
        spent.replans = in.getLong();
        spent.resent = in.getLong();
        Arrays.setAll(spent.totalsNs, _ -> in.getLong());
        while (in.hasRemaining()) spent.slowestAt.put(in.getInt(), in.getLong());
        return spent;
    }
}
