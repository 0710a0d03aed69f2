package io.driftwood.shard.access;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.wire.Limit;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.Comparator;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * T2: which messages of the shard's channels are leased, and to whom. It is replicated, and keeps nothing alive: a leased
 * message is still linked in its channel. {@link ChannelQueues} gives the rules.
 */
public final class LeaseTable {
    /** The holder of a lease that has ended while a prepared transaction was acknowledging it. */
    static final int NOBODY = 0;

    public static final long NO_END = Long.MAX_VALUE;

    private static final int LEASE_BYTES = 4 * Long.BYTES + Integer.BYTES;
    private static final int CURSOR_BYTES = 2 * Long.BYTES;

    // M2: what each takes of the Java heap.
    private static final int LEASE_ROW_BYTES = 224;
    private static final int CURSOR_ROW_BYTES = 104;

    private final TreeMap<Long, CellLease> byCell = new TreeMap<>();
    private final TreeSet<CellLease> byEnd =
            new TreeSet<>(Comparator.comparingLong(CellLease::endMs).thenComparingLong(CellLease::cell));
    private final TreeSet<CellLease> byHolder = new TreeSet<>(Comparator.comparingInt(CellLease::holder)
            .thenComparingLong(CellLease::channel)
            .thenComparingLong(CellLease::cell));
    private final TreeMap<Integer, Integer> countByHolder = new TreeMap<>();

    /** The fenced programs that have leases, and perhaps some that have none left. */
    private final TreeSet<Integer> fencedHolders = new TreeSet<>();

    /** By channel: a cell that is leased, as all before it are. The search for a waiting message begins after it. */
    private final TreeMap<Long, Long> cursors = new TreeMap<>();

    /**
     * @param previous the cell before it in the queue, or null. Cells link only forwards, and this spares an acknowledgement a search
     * @param endMs by the shard's clock
     */
    public record CellLease(long cell, long channel, long previous, int holder, long endMs) {
        public CellLease after(long newPrevious) {
            return new CellLease(cell, channel, newPrevious, holder, endMs);
        }

        CellLease withoutHolder() {
            return new CellLease(cell, channel, previous, NOBODY, NO_END);
        }
    }

    public @Nullable CellLease of(long cell) {
        return byCell.get(cell);
    }

    public int count() {
        return byCell.size();
    }

    /** Promise 15: no one program may take all the places. Null if it may have another. */
    @Nullable
    Limit limitReachedBy(int program) {
        if (countByHolder.getOrDefault(program, 0) >= Limit.LEASED_MESSAGES.max()) return Limit.LEASED_MESSAGES;
        return byCell.size() >= Limit.LEASED_MESSAGES_OF_ALL.max() ? Limit.LEASED_MESSAGES_OF_ALL : null;
    }

    boolean hasRoomIn(TableSpace space, int program) {
        long heldBytes = (long) LEASE_ROW_BYTES * countByHolder.getOrDefault(program, 0);
        return space.hasRoom(TableSpace.Table.LEASES, LEASE_ROW_BYTES + CURSOR_ROW_BYTES, heldBytes);
    }

    /** What it counts for in the {@link TableSpace}. */
    public long tableBytes() {
        return (long) LEASE_ROW_BYTES * byCell.size() + (long) CURSOR_ROW_BYTES * cursors.size();
    }

    public void add(CellLease lease) {
        check(byCell.put(lease.cell(), lease) == null, "T2: a message has one lease at a time");
        if (lease.endMs() != NO_END) byEnd.add(lease);
        byHolder.add(lease);
        countByHolder.merge(lease.holder(), 1, Integer::sum);
    }

    public void remove(CellLease lease) {
        check(lease.equals(byCell.remove(lease.cell())), "T2: a lease ends once");
        byEnd.remove(lease);
        byHolder.remove(lease);
        countByHolder.computeIfPresent(lease.holder(), (_, count) -> count == 1 ? null : count - 1);
    }

    long cursor(long channel) {
        return cursors.getOrDefault(channel, Refs.NULL);
    }

    void setCursor(long channel, long cell) {
        if (cell == Refs.NULL) cursors.remove(channel);
        else cursors.put(channel, cell);
    }

    public @Nullable CellLease nextToEnd() {
        return byEnd.isEmpty() ? null : byEnd.first();
    }

    public void noteFenced(IntPredicate isFenced) {
        for (int holder : countByHolder.tailMap(NOBODY, false).keySet())
            if (isFenced.test(holder)) fencedHolders.add(holder);
    }

    /** A lease whose holder has been fenced. Only between requests, since a rollback may bring one back. */
    public @Nullable CellLease nextFenced() {
        for (; !fencedHolders.isEmpty(); fencedHolders.pollFirst()) {
            CellLease lease = firstOf(fencedHolders.first(), Long.MIN_VALUE);
            if (lease != null) return lease;
        }
        return null;
    }

    boolean hasFenced(long channel) {
        for (int holder : fencedHolders) {
            CellLease lease = firstOf(holder, channel);
            if (lease != null && lease.channel() == channel) return true;
        }
        return false;
    }

    private @Nullable CellLease firstOf(int holder, long leastChannel) {
        CellLease lease = byHolder.ceiling(new CellLease(Long.MIN_VALUE, leastChannel, Refs.NULL, holder, NO_END));
        return lease != null && lease.holder() == holder ? lease : null;
    }

    /** About what {@link #write} would take. It only reads counters. */
    public long bytes() {
        return (long) LEASE_BYTES * byCell.size() + (long) CURSOR_BYTES * cursors.size();
    }

    public void write(Writer out) {
        out.list(
                byCell.values(),
                (lease, to) -> to.i64(lease.cell())
                        .i64(lease.channel())
                        .i64(lease.previous())
                        .i32(lease.holder())
                        .i64(lease.endMs()));
        out.list(cursors.entrySet(), (cursor, to) -> to.i64(cursor.getKey()).i64(cursor.getValue()));
    }

    public void read(Reader in) {
        for (int left = in.count(LEASE_BYTES); left > 0; left--)
            add(new CellLease(in.i64(), in.i64(), in.i64(), in.i32(), in.i64()));
        for (int left = in.count(CURSOR_BYTES); left > 0; left--) cursors.put(in.i64(), in.i64());
    }
}
