package io.driftwood.shard.access;

import static java.util.Objects.requireNonNull;

import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.heap.Heap;
import io.driftwood.shard.access.LeaseTable.CellLease;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Limit;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * T2. A channel is a linked queue of ordinary objects, and a message stays in it until it is acknowledged. So a message
 * is an ordinary edge all the way, and the collector needs no rule for it.
 *
 * <ol>
 *   <li>To <b>send</b> links a cell at the tail. Cells never change places.
 *   <li>To <b>lease</b> finds the first cell that has no lease, raises its attempt, and shows the program the message.
 *   <li>To <b>acknowledge</b> unlinks the cell. Only the holder can, and only by naming the cell's present attempt.
 *   <li>A lease also ends by a release, by its holder's fence, or at its time. The cell is still where it was, so its message is
 *       leased again before any that has not been delivered, and its attempt says that it is a repeat.
 *   <li>A transaction whose home is elsewhere <b>prepares</b> a send or an acknowledgement (X5): it makes every check and the
 *       new cell, and takes a lock. The queue changes only at the decision, which then cannot fail.
 * </ol>
 *
 * <p>Only this class can touch the queue. Its cells and messages have types of the runtime's, which makes every other
 * operation refuse them, however it came by their references.
 */
public final class ChannelQueues {
    // A channel's references, and its longs. The length counts only the messages that have no lease.
    private static final int FIRST = 0;
    private static final int LAST = 1;
    private static final int LENGTH = 0;
    private static final int CAPACITY = 1;

    // A cell's. Its one long is {@code | attempt: 32 | the message's type: 32 |}.
    private static final int NEXT = 0;
    private static final int MESSAGE = 1;
    private static final int STAMP = 0;
    private static final long ONE_ATTEMPT = 1L << 32;

    /** A batch ends before it passes this, so that its reply does not crowd out the program's others. */
    private static final int MAX_BATCH_BYTES = 256 << 10;

    private static final int LEASE_RESULT_BYTES = Long.BYTES + Integer.BYTES;

    /** About as many bytes can be copied in the time that it takes to pass one leased cell, and to record one lease. */
    private static final int WORK_BYTES_PER_CELL = 32;

    private static final int WORK_BYTES_PER_LEASE = 256;
    private static final int LEASES_ENDED_PER_ENTRY = 256;

    public final LeaseTable leases = new LeaseTable();
    private final Heap heap;
    private final Mutator mutator;
    private final LockTable locks;
    private final TableSpace space;

    public ChannelQueues(Heap heap, Mutator mutator, LockTable locks, TableSpace space) {
        this.heap = heap;
        this.mutator = mutator;
        this.locks = locks;
        this.space = space;
    }

    public void open(long blank, int capacity) {
        if (capacity <= 0) throw new RequestFailure("a channel's capacity must be positive");
        mutator.setLong(mutator.fill(blank, ObjectLayout.CHANNEL, 2, 2), CAPACITY, capacity);
    }

    public void send(long ref, long message) {
        checkSend(ref, 0);
        commitSend(ref, cellFor(message));
    }

    /** @param earlier how many messages the same request is to add to this channel first */
    public void checkSend(long ref, int earlier) {
        int channel = channel(ref);
        // X7: senders wait for a prepared send, or the queue's order could differ from that of the commits.
        locks.checkReadable(ref);
        long capacity = heap.getLong(channel, CAPACITY);
        if (heap.getLong(channel, LENGTH) + earlier >= capacity)
            throw new RequestFailure(Outcome.CHANNEL_FULL, capacity);
        checkNotSwept(heap.getRef(channel, LAST));
    }

    /** Makes a cell for a message, which is in no channel yet. */
    public long cellFor(long message) {
        return cellFor(mutator.movable(message), 0);
    }

    /** Ends a send that has been checked. */
    public void commitSend(long ref, long cell) {
        if (!isSwept(ref) && !isSwept(heap.getRef(Refs.slot(ref), LAST))) link(Refs.slot(ref), cell);
    }

    /** A prepare pins its channel. So parts of one go only if it was garbage before, and its reference was forged. */
    private boolean isSwept(long part) {
        return part != Refs.NULL && !heap.contains(part);
    }

    private void checkNotSwept(long part) {
        if (isSwept(part)) throw mutator.missing(part);
    }

    /** For rebuilding a channel from stored data: adds a message that has had so many leases, even past the capacity. */
    public void append(long ref, long message, int attempts) {
        link(channel(ref), cellFor(mutator.movable(message), attempts));
    }

    private long cellFor(int body, int attempts) {
        long ref = mutator.create();
        int cell = mutator.fill(ref, ObjectLayout.CELL, 2, 1);
        mutator.setRef(cell, MESSAGE, heap.refAt(body));
        mutator.setLong(cell, STAMP, attempts * ONE_ATTEMPT + heap.type(body));
        mutator.setType(body, ObjectLayout.MESSAGE);
        return ref;
    }

    private void link(int channel, long cell) {
        setAfter(channel, heap.getRef(channel, LAST), cell);
        mutator.setRef(channel, LAST, cell);
        addToLength(channel, 1);
    }

    /**
     * Leases up to so many messages, and writes the results of LEASE.
     *
     * @param endMs by the shard's clock, or {@link LeaseTable#NO_END}
     */
    public void lease(long ref, int most, int holder, long endMs, Results results) {
        int channel = channel(ref);
        // A fenced program's leases end in slices, and no message may pass those that have yet to come back.
        if (leases.hasFenced(ref)) throw new RequestFailure(Outcome.BUSY);
        // X7: a prepared send may have been committed, and its program told so. Then the channel is not empty.
        if (heap.getLong(channel, LENGTH) == 0) locks.checkReadable(ref);
        Writer out = results.plain();
        int countAt = out.reserve(Integer.BYTES);
        int count = 0;
        for (; count < most && heap.getLong(channel, LENGTH) > 0; count++) {
            RequestFailure refusal = refusalOfLeaseTo(holder);
            if (refusal != null && count == 0) throw refusal;
            long previous = lastLeasedAtHead(channel);
            int cell = mutator.existing(after(channel, previous));
            int body = mutator.existing(heap.getRef(cell, MESSAGE));
            int bytes = LEASE_RESULT_BYTES + heap.imageBytes(body);
            boolean fits = out.length() - countAt + bytes <= MAX_BATCH_BYTES && results.hasRoomFor(bytes);
            if (count > 0 && (refusal != null || !fits)) break;

            mutator.charge(WORK_BYTES_PER_LEASE);
            mutator.setLong(cell, STAMP, heap.getLong(cell, STAMP) + ONE_ATTEMPT);
            replace(null, new CellLease(heap.refAt(cell), ref, previous, holder, endMs));
            setCursor(ref, heap.refAt(cell));
            addToLength(channel, -1);
            show(cell, body, results);
        }
        Bytes.putI32(out.array(), countAt, count);
    }

    /** Null if the program may have one more. */
    private @Nullable RequestFailure refusalOfLeaseTo(int program) {
        Limit limit = leases.limitReachedBy(program);
        if (limit != null) return RequestFailure.busy(limit);
        return leases.hasRoomIn(space, program) ? null : TableSpace.Table.LEASES.full();
    }

    /** The cell before the first that has no lease, or null. */
    private long lastLeasedAtHead(int channel) {
        long last = leases.cursor(heap.refAt(channel));
        for (long next = after(channel, last); leases.of(next) != null; next = after(channel, last)) {
            mutator.charge(WORK_BYTES_PER_CELL);
            last = next;
        }
        return last;
    }

    /** The message keeps the runtime's type in the heap, and is shown with its own. */
    private void show(int cell, int body, Results results) {
        Writer out = results.plain().i64(heap.refAt(cell)).i32(attempt(cell));
        int at = out.length();
        results.image(body);
        Bytes.putI64(out.array(), at, ObjectLayout.withType(heap.header(body), typeOfMessageIn(cell)));
    }

    public CellLease expectLease(long ref, long cell, int attempt, int program) {
        channel(ref);
        CellLease lease = heldLease(cell, attempt, program);
        if (lease == null || lease.channel() != ref) throw new RequestFailure(Outcome.LEASE_ENDED);
        return lease;
    }

    public void acknowledge(long ref, long cell, int attempt, int program) {
        checkAcknowledgement(ref, cell, attempt, program);
        decideAcknowledgement(cell, true);
    }

    public void checkAcknowledgement(long ref, long cell, int attempt, int program) {
        CellLease lease = expectLease(ref, cell, attempt, program);
        locks.checkReadable(cell);
        checkNotSwept(cell);
        checkNotSwept(lease.previous());
    }

    /** Ends an acknowledgement that has been checked. If it was prepared, its lock has just been released. */
    public void decideAcknowledgement(long cell, boolean commits) {
        CellLease lease = requireNonNull(leases.of(cell), "T2: a lease outlasts its lock");
        boolean isWhole = !isSwept(lease.channel()) && !isSwept(cell) && !isSwept(lease.previous());
        if (commits && isWhole) unlink(lease);
        // After an abort the holder keeps its lease, for the transaction's next attempt.
        else if (commits || lease.holder() == LeaseTable.NOBODY) end(lease);
    }

    /** It does nothing if that lease has ended already. */
    public void release(long cell, int attempt, int program) {
        CellLease lease = heldLease(cell, attempt, program);
        if (lease != null) end(lease);
    }

    /** The attempt tells a lease from a later one of the same program, which another of its threads may be working on. */
    private @Nullable CellLease heldLease(long cell, int attempt, int program) {
        CellLease lease = leases.of(cell);
        if (lease == null || lease.holder() != program) return null;
        // A lease keeps nothing alive, so its channel may have been collected.
        return !heap.contains(cell) || attempt(Refs.slot(cell)) == attempt ? lease : null;
    }

    private void unlink(CellLease lease) {
        int channel = channel(lease.channel());
        int cell = mutator.existing(lease.cell());
        long next = heap.getRef(cell, NEXT);
        setAfter(channel, lease.previous(), next);
        if (next == Refs.NULL) mutator.setRef(channel, LAST, lease.previous());
        // Or one exported cell (L4) would keep every later one from local collection.
        mutator.setRef(cell, NEXT, Refs.NULL);

        CellLease following = leases.of(next);
        if (following != null) replace(following, following.after(lease.previous()));
        if (leases.cursor(lease.channel()) == lease.cell()) setCursor(lease.channel(), lease.previous());
        replace(lease, null);
    }

    /** It changes no reference, so it needs no room, and cannot bring a channel that is garbage to a mark's notice. */
    private void end(CellLease lease) {
        // X5. The home may have committed the acknowledgement, whatever has become of its program since.
        if (locks.hasWriter(lease.cell())) {
            replace(lease, lease.withoutHolder());
            return;
        }
        replace(lease, null);
        setCursor(lease.channel(), Refs.NULL);
        if (heap.contains(lease.channel())) addToLength(Refs.slot(lease.channel()), 1);
    }

    /** Between requests, as are the next two. */
    public void fenced(ExpiredPrograms fence, boolean inSlices) {
        leases.noteFenced(fence::excludes);
        endFencedLeases(inSlices ? LEASES_ENDED_PER_ENTRY : Integer.MAX_VALUE);
        mutator.finish();
    }

    private void endFencedLeases(int most) {
        for (int i = 0; i < most; i++) {
            CellLease lease = leases.nextFenced();
            if (lease == null) return;
            end(lease);
        }
    }

    public void endLeasesDueBy(long clockMs) {
        endFencedLeases(LEASES_ENDED_PER_ENTRY);
        for (int i = 0; i < LEASES_ENDED_PER_ENTRY; i++) {
            CellLease lease = leases.nextToEnd();
            if (lease == null || lease.endMs() >= clockMs) break;
            end(lease);
        }
        mutator.finish();
    }

    /** The image that programs are shown: the longs without the references. */
    public void writePublicImage(int channel, Writer out) {
        out.i64(ObjectLayout.header(ObjectLayout.CHANNEL, 0, 2, 0));
        out.i64(heap.getLong(channel, LENGTH)).i64(heap.getLong(channel, CAPACITY));
    }

    public int typeOfMessageIn(int cell) {
        return (int) heap.getLong(cell, STAMP);
    }

    /** Whether there is anything to wait for: true only of a channel with no message to lease. */
    public boolean isEmpty(long ref) {
        int slot = Refs.slot(ref);
        return heap.contains(ref) && heap.type(slot) == ObjectLayout.CHANNEL && heap.getLong(slot, LENGTH) == 0;
    }

    /** It heeds no lock on a channel, since a prepared send holds up only what depends on the tail. */
    private int channel(long ref) {
        if (heap.contains(ref) && heap.type(Refs.slot(ref)) == ObjectLayout.CHANNEL) return Refs.slot(ref);
        mutator.readable(ref);
        throw new RequestFailure(Refs.format(ref) + " is not a channel");
    }

    /** The cell after another, or after null the first. A channel that is garbage can have lost its cells already. */
    private long after(int channel, long cell) {
        return cell == Refs.NULL ? heap.getRef(channel, FIRST) : heap.getRef(mutator.existing(cell), NEXT);
    }

    private void setAfter(int channel, long cell, long next) {
        if (cell == Refs.NULL) mutator.setRef(channel, FIRST, next);
        else mutator.setRef(mutator.existing(cell), NEXT, next);
    }

    private int attempt(int cell) {
        return (int) (heap.getLong(cell, STAMP) >>> 32);
    }

    private void addToLength(int channel, int messages) {
        mutator.setLong(channel, LENGTH, heap.getLong(channel, LENGTH) + messages);
    }

    private void replace(@Nullable CellLease old, @Nullable CellLease lease) {
        swap(old, lease);
        mutator.onRollback(() -> swap(lease, old));
    }

    private void swap(@Nullable CellLease old, @Nullable CellLease lease) {
        if (old != null) leases.remove(old);
        if (lease != null) leases.add(lease);
    }

    private void setCursor(long channel, long cell) {
        long old = leases.cursor(channel);
        leases.setCursor(channel, cell);
        mutator.onRollback(() -> leases.setCursor(channel, old));
    }
}
