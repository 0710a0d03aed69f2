package io.driftwood.shard;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.gc.GcLog;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget.Account;
import io.driftwood.platform.MemoryBudget.Priority;
import io.driftwood.platform.MemoryBudget.Use;
import io.driftwood.raft.Group;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Routes;
import io.driftwood.wire.Writer;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A leader's next log entry. Whatever arrives while the log is busy goes into it together. */
final class ProposalBatcher implements GcLog {
    private static final int HEADER_BYTES = 17;
    private static final int RECORD_HEADER_BYTES = 5;

    /** A member applies an entry in one turn, so one is closed early rather than left to grow past this. */
    private static final int TARGET_BYTES = 64 << 10;

    /** Of one shard, so that one whose log is stuck leaves most of the node's share to the others. */
    private static final int MAX_WAITING_BYTES = 8 << 20;

    /** Room that each priority leaves for the next, so that a flood of writes cannot starve the collector. */
    private static final int RESERVE_BYTES = 512 << 10;

    /** M4. Bytes are no bound on time, so nor may more wait than the log would get through in so long, or twice that if small. */
    private static final long MAX_WAIT_MS = 1000;

    /** One stall says little of the pace. */
    private static final long MAX_ENTRY_MS = 100;

    private static final int MAX_SPARE_ENTRIES = 16;
    private static final int MAX_SMALL_BYTES = 4 << 10;

    /** A waiting task, with what it has captured. */
    private static final int TASK_BYTES = 128;

    /** A log that is well has so many, however small the share. */
    private static final int FEW_WAITERS = 64;

    private final Group group;
    private final Routes routes;
    private final Loop loop;
    private final EntryTimer timer;
    private final LongSupplier clockMs;
    private final Account records;
    private final Account tasks;

    /** Entries that are closed and wait for the log to take them. */
    private final ArrayDeque<Writer> closed = new ArrayDeque<>();

    /** One for each entry that has been proposed and not applied, which may be applied from there. */
    private final ArrayDeque<Writer> inFlight = new ArrayDeque<>();

    private final ArrayDeque<Writer> spare = new ArrayDeque<>();
    private int closedBytes;
    private Writer entry = newEntry();
    private int recordAt;
    private long proposed;
    private long applied;

    /** How long each entry has lately kept the next waiting, and since when the oldest that is not applied has. */
    private double entryMs;

    private long oldestSinceMs;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

    private record Waiter(long entry, Runnable task) {}

    ProposalBatcher(Group group, ShardContext context, LongSupplier clockMs, ShardTimes times) {
        this.loop = context.loop();
        this.timer = new EntryTimer(times);
        this.group = group;
        this.routes = context.routes();
        this.clockMs = clockMs;
        this.records = context.budget().open(Use.PROPOSALS);
        this.tasks = context.budget().open(Use.READS);
    }

    private static Writer newEntry() {
        Writer entry = new Writer(1024);
        entry.reserve(HEADER_BYTES);
        return entry;
    }

    @Override
    public long term() {
        return group.term();
    }

    @Override
    public @Nullable Writer beginRecord(int bytes) {
        return beginRecord(RecordKind.COLLECTOR, bytes, Priority.SYSTEM);
    }

    /** Null if there is no room just now. */
    @Nullable
    Writer beginRecord(RecordKind kind, int bytes, Priority priority) {
        if (!records.admits(bytes, priority)) return null;
        if (closedBytes + entry.length() + bytes > roomFor(priority) || isTooSlowFor(priority)) {
            records.countRefusal();
            return null;
        }
        if (!isEmpty() && entry.length() + bytes > TARGET_BYTES && !flush()) {
            closedBytes += entry.length();
            closed.add(takeOpen());
        }
        check(entry.length() + RECORD_HEADER_BYTES + bytes <= Group.MAX_ENTRY_BYTES, "a record fits in an entry");
        recordAt = entry.code(kind).beginLength();
        return entry;
    }

    /** Begins another entry, and returns the one that was open. */
    private Writer takeOpen() {
        Writer taken = entry;
        entry = spare.isEmpty() ? newEntry() : spare.pop();
        return taken;
    }

    private boolean isTooSlowFor(Priority priority) {
        return priority != Priority.SYSTEM
                && closed.size() * entryMs > (priority == Priority.BULK ? 1 : 2) * MAX_WAIT_MS;
    }

    private static int roomFor(Priority priority) {
        return switch (priority) {
            case BULK -> MAX_WAITING_BYTES - 2 * RESERVE_BYTES;
            case SMALL -> MAX_WAITING_BYTES - RESERVE_BYTES;
            case SYSTEM -> MAX_WAITING_BYTES;
        };
    }

    @Override
    public void endRecord() {
        entry.endLength(recordAt);
        account();
    }

    /** The record that has just ended is a WRITE frame, which is to be timed from now. */
    void timeFrame(long nowNs) {
        timer.frameAdded(proposed + closed.size() + 1, nowNs);
    }

    private void account() {
        records.set(closedBytes + entry.length() - HEADER_BYTES);
    }

    /** Copies the rest of a frame into a record. Returns false if there is no room just now. */
    boolean add(RecordKind kind, Reader body) {
        return add(kind, body, priority(body.remaining()));
    }

    boolean add(RecordKind kind, Reader body, Priority priority) {
        Writer record = beginRecord(kind, body.remaining(), priority);
        if (record == null) return false;
        record.raw(body.array(), body.position(), body.remaining());
        endRecord();
        return true;
    }

    /** For a frame from a peer that has nothing else waiting. */
    static Priority priority(int frameBytes) {
        return frameBytes <= MAX_SMALL_BYTES ? Priority.SMALL : Priority.BULK;
    }

    boolean isAllApplied() {
        return applied == proposed;
    }

    boolean isEmpty() {
        return entry.length() == HEADER_BYTES;
    }

    /** Proposes as much as the log will take. Returns whether nothing is left. */
    boolean flush() {
        while (!closed.isEmpty()
                && group.canProposeFull()
                && group.hasRoomFor(closed.element().length())) {
            Writer next = closed.remove();
            closedBytes -= next.length();
            propose(next);
        }
        if (closed.isEmpty() && !isEmpty() && group.canPropose() && group.hasRoomFor(entry.length()))
            propose(takeOpen());
        account();
        return closed.isEmpty() && isEmpty();
    }

    /** Proposes an entry for the sake of its header, unless one is on its way already. */
    void proposeClock() {
        if (flush() && applied == proposed && group.canPropose()) propose(takeOpen());
    }

    @Override
    public long limitBytes() {
        return Math.min(routes.limitBytes(group.id()), group.stateLimitBytes());
    }

    private void propose(Writer next) {
        byte[] bytes = next.array();
        bytes[0] = (byte) routes.map().ancestry().era();
        long nowMs = clockMs.getAsLong();
        if (applied == proposed) oldestSinceMs = nowMs;
        Bytes.putI64(bytes, 1, nowMs);
        Bytes.putI64(bytes, 9, limitBytes());
        timer.proposed(loop.nanoTime());
        // M1: one that is far larger than usual is not held while it is in flight.
        boolean isLent = bytes.length <= 2 * TARGET_BYTES;
        if (isLent) group.proposeAndLend(bytes, next.length());
        else group.propose(bytes, next.length());
        inFlight.add(isLent ? next : newEntry());
        proposed++;
    }

    /** U3. Returns whether there was room for the record that puts this version of the protocol in force. */
    boolean addProtocol(int version) {
        return add(RecordKind.PROTOCOL, Reader.of(new Writer().u16(version).toArray()), Priority.SYSTEM);
    }

    @Override
    public void afterApply(Runnable task) {
        long last = proposed + closed.size() + (isEmpty() ? 0 : 1);
        if (last == applied) task.run();
        else waiters.add(new Waiter(last, counted(task)));
    }

    /** The next of this leader's entries has been applied. */
    void applied() {
        applied++;
        long nowMs = clockMs.getAsLong();
        entryMs += (Math.min(MAX_ENTRY_MS, nowMs - oldestSinceMs) - entryMs) / 4;
        oldestSinceMs = nowMs;
        check(applied <= proposed, "a leader applies only its own entries");
        timer.applied(loop.nanoTime());
        while (!waiters.isEmpty() && waiters.getFirst().entry() <= applied)
            waiters.remove().task().run();
        Writer done = inFlight.remove();
        if (spare.size() < MAX_SPARE_ENTRIES) spare.push(done.truncate(HEADER_BYTES));
    }

    @Override
    public void confirm(Runnable task) {
        group.confirm(counted(task));
    }

    /**
     * Whether to take a frame whose answer will wait in {@link #afterApply}. M1: a log may be stuck while its senders repeat
     * themselves for ever, so its waiters may hold only an eighth as much as they leave to the node's other shards.
     */
    boolean admitsWaiter(Priority priority) {
        if (waiters.size() < FEW_WAITERS || 8L * TASK_BYTES * waiters.size() <= tasks.roomBytes(priority))
            return admitsTask(priority);
        tasks.countRefusal();
        return false;
    }

    /** Whether to take a frame whose answer will wait in {@link #confirm}. */
    boolean admitsTask(Priority priority) {
        return tasks.admits(TASK_BYTES, priority);
    }

    private Runnable counted(Runnable task) {
        tasks.take(TASK_BYTES);
        return () -> {
            tasks.giveBack(TASK_BYTES);
            task.run();
        };
    }

    /** The term is over, and what waits will never run. */
    void close() {
        records.giveBackAll();
        tasks.giveBackAll();
    }
}
