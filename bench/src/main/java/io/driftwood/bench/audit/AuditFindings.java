package io.driftwood.bench.audit;

import io.driftwood.freight.AckedWrites;
import io.driftwood.freight.FreightWorkload;
import io.driftwood.freight.OrderBook;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;

/** What an audit found in some orders. Any thread may add to it, and findings add up. */
public final class AuditFindings {
    private static final int LINKS_PER_PLAN = 6;

    enum Count {
        PLANS(0),
        REMOTE_LINKS(1),
        SPANNING_PLANS(2),
        /** The same three, for the plans that replans made. */
        NEW_PLANS(3),
        NEW_REMOTE_LINKS(4),
        NEW_SPANNING_PLANS(5),
        FORWARDERS(6),
        HUB_REFERRERS(7),
        WRONG(8);

        static final int KINDS = values().length;

        /** Its place among the counts that pass between processes. */
        final int code;

        Count(int code) {
            this.code = code;
        }
    }

    /** The history that the orders carry. */
    final AckedWrites history;

    private final AtomicLongArray counts = new AtomicLongArray(Count.KINDS);
    private final AtomicReference<String> firstWrong = new AtomicReference<>("");

    public AuditFindings() {
        this(new AckedWrites());
    }

    private AuditFindings(AckedWrites history) {
        this.history = history;
    }

    void add(Count count, long amount) {
        counts.addAndGet(count.code, amount);
    }

    public void wrong(String what) {
        add(Count.WRONG, 1);
        noteFirst(what);
    }

    private void noteFirst(String what) {
        firstWrong.updateAndGet(first -> first.isEmpty() ? what : first);
    }

    private long get(Count count) {
        return counts.get(count.code);
    }

    /** Orders that failed their checks, and accounts of acknowledged writes that don't balance. */
    public long wrong() {
        return get(Count.WRONG);
    }

    /** Empty if nothing is wrong. */
    public String firstWrong() {
        return String.valueOf(firstWrong.get());
    }

    /** Orders whose plans were whole. */
    public long plans() {
        return get(Count.PLANS);
    }

    /** Legs that point to {@link OrderBook#hubShard the busiest terminal}. */
    public long hubReferrers() {
        return get(Count.HUB_REFERRERS);
    }

    /** Orders, plans, and the forwarders that migrated objects have left. */
    public long objects() {
        return FreightWorkload.OBJECTS_PER_ORDER * plans() + get(Count.FORWARDERS);
    }

    /** The share of two-way links that cross nodes: in all plans or in those that replans made, whichever is less. */
    public double remoteShare() {
        return lesser(Count.REMOTE_LINKS, Count.NEW_REMOTE_LINKS) / LINKS_PER_PLAN;
    }

    /** The same, for plans that are on more than one node. */
    public double spanningShare() {
        return lesser(Count.SPANNING_PLANS, Count.NEW_SPANNING_PLANS);
    }

    private double lesser(Count ofAll, Count ofNew) {
        double all = (double) get(ofAll) / Math.max(1, plans());
        return get(Count.NEW_PLANS) == 0 ? all : Math.min(all, (double) get(ofNew) / get(Count.NEW_PLANS));
    }

    public void merge(AuditFindings other) {
        for (Count count : Count.values()) add(count, other.get(count));
        history.merge(other.history);
        noteFirst(other.firstWrong());
    }

    /** Once all the orders are in: compares their history with what all the planners were told. */
    public void balance(AckedWrites acknowledged) {
        acknowledged.differences(history).forEach(this::wrong);
    }

    public byte[] toBytes() {
        byte[] text = firstWrong().getBytes(StandardCharsets.UTF_8);
        byte[] acked = history.toBytes();
        ByteBuffer out = ByteBuffer.allocate(4 + acked.length + 8 * counts.length() + text.length);
        out.putInt(acked.length).put(acked);
        for (int code = 0; code < Count.KINDS; code++) out.putLong(counts.get(code));
        return out.put(text).array();
    }

    public static AuditFindings fromBytes(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        int ackedEnd = 4 + in.getInt();
        AuditFindings findings = new AuditFindings(AckedWrites.fromBytes(Arrays.copyOfRange(bytes, 4, ackedEnd)));
        in.position(ackedEnd);
        for (int code = 0; code < Count.KINDS; code++) findings.counts.set(code, in.getLong());
        findings.noteFirst(StandardCharsets.UTF_8.decode(in).toString());
        return findings;
    }
}
