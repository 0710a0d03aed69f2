package io.driftwood.shard;

import io.driftwood.gc.local.ClientRootSet;
import io.driftwood.heap.Heap;
import io.driftwood.heap.HeapAccessException;
import io.driftwood.shard.access.ClaimTable;
import io.driftwood.shard.access.LeaseTable;
import io.driftwood.shard.access.LockTable;
import io.driftwood.shard.access.Mutator;
import io.driftwood.shard.access.NamedRoots;
import io.driftwood.shard.access.Pins;
import io.driftwood.shard.access.RequestFailure;
import io.driftwood.shard.access.Results;
import io.driftwood.shard.access.Shapes;
import io.driftwood.shard.access.TableSpace.Table;
import io.driftwood.shard.activity.ContentionCounts;
import io.driftwood.shard.activity.Sampler;
import io.driftwood.shard.commit.Commits;
import io.driftwood.shard.commit.Guards;
import io.driftwood.shard.commit.LikelyLosers;
import io.driftwood.wire.BoundedAdd;
import io.driftwood.wire.ClaimedUse;
import io.driftwood.wire.Limit;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.PathLayout;
import io.driftwood.wire.Presence;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.RequestKind;
import io.driftwood.wire.RequestPlace;
import io.driftwood.wire.TransactionId;
import io.driftwood.wire.Writer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the requests of a frame, each wholly or not at all. It interprets a batch one {@link Op} at a time, and takes it back if one
 * fails. The other kinds of request go to {@link Commits}.
 */
final class Interpreter {
    private static final Logger LOG = LoggerFactory.getLogger(Interpreter.class);

    /**
     * As {@link RunningFrame}'s, for all the frames of an entry, which can be a thousand. What is logged outlasts its sender, a failover and a
     * restart, so its cost must be bounded as its bytes are.
     */
    private static final int ENTRY_BUDGET_BYTES = 8 << 20;

    /** About as many bytes can be copied in the time that it takes to look at one claim, and to queue for one object. */
    private static final int WORK_BYTES_PER_CLAIM = 64;

    private static final int WORK_BYTES_PER_CLAIMED_OBJECT = 512;

    /** The same for a lock, a root or a ticket that comes or goes. */
    private static final int WORK_BYTES_PER_ROW = 128;

    /** To read the clock after each would take a hundredth of their time. */
    private static final int REQUESTS_PER_LOOK = 4;

    private static final int MAX_LISTED_ROOTS = Limit.LISTED_ROOTS.max();

    private final ShardState state;
    private final Heap heap;
    private final Mutator mutator;
    private final Operands operands;
    private final Results results;
    private final PathWalker walker;
    private final Tables tables;
    private final Guards guards;
    private final Commits commits;
    private final Culprits culprits;
    private final EarlierOutcomes earlier = new EarlierOutcomes();
    private final Reader in = new Reader();
    private final RequestFailure conflict = new RequestFailure(Outcome.CONFLICT);

    // Only a leader has these, and a sampler only while an operator is looking.
    private @Nullable ContentionCounts counts;
    private @Nullable Sampler sampler;

    private int entryBudgetBytes;
    private int program;
    private int token;
    private FrameKind kind = FrameKind.READ;

    /** An expectation of this request was not met. That is too common to be thrown: unwinding takes microseconds. */
    private boolean hasConflict;

    private boolean ignoresClaims;

    private boolean hasLoggedBug;
    private long refusedAllocations;

    Interpreter(ShardState state) {
        this.state = state;
        this.heap = state.heap;
        this.mutator = state.mutator;
        this.operands = new Operands(heap, mutator);
        this.results = new Results(heap);
        this.walker = new PathWalker(state, results);
        this.tables = new Tables(state.parts, operands, results);
        this.guards = new Guards(state.parts, operands::target);
        this.culprits = new Culprits(state);
        this.commits = new Commits(state.parts, state.outbox, state.home, state.participant);
    }

    /** Checks that a frame divides into requests. What is wrong inside one fails only that request. */
    static void checkFraming(Reader frame) {
        if (frame.remaining() > MessageType.MAX_REQUEST_BYTES)
            throw new MalformedException(Limit.FRAME_BYTES.exceededBy(frame.remaining()));
        for (int count = 0; frame.hasMore(); count++) {
            if (count == MessageType.MAX_REQUESTS) throw new MalformedException(Limit.FRAME_REQUESTS.reached());
            frame.skip(frame.i32());
        }
    }

    void beginEntry() {
        entryBudgetBytes = ENTRY_BUDGET_BYTES;
    }

    /** For a frame that writes, what its record says of the sender's token, and its session. */
    void beginWrite(RunningFrame frame, int token, ClientSession session) {
        if (entryBudgetBytes < 0) frame.refuseRest();
        earlier.beginFrame(session);
        this.token = token;
    }

    /** Appends an outcome to the frame's reply for each of the requests, or for the first few if it must stop. */
    void run(Reader requests, RunningFrame frame, @Nullable ClientRootSet clientRoots, BooleanSupplier mustStop) {
        program = frame.program;
        kind = frame.kind;
        frame.direct(results, clientRoots);
        while (requests.hasMore()) {
            in.slice(requests, requests.i32());
            in.mark();
            boolean isSpent = frame.isSpent();
            frame.workBytes += runOrRefuse(isSpent) + finish();
            if (clientRoots != null) state.noteRequest(!isSpent);
            if (++frame.count % REQUESTS_PER_LOOK == 0 && mustStop.getAsBoolean()) break;
        }
        frame.unrun += results.unrun();
        results.endRequests();
        // Results are only copied, which is much quicker than other work.
        if (kind == FrameKind.WRITE && !requests.hasMore())
            entryBudgetBytes -= frame.workBytes + frame.resultBytes() / 4;
    }

    /** Returns how many bytes of results were wasted. */
    private int runOrRefuse(boolean isBusy) {
        results.beginRequest();
        if (sampler != null) sampler.beginRequest(program);
        try {
            results.checkRoomToRun();
            if (isBusy) throw new RequestFailure(Outcome.BUSY);
            runRequest();
            if (hasConflict) return fail(conflict);
            succeed();
            return 0;
        } catch (RequestFailure failure) {
            return fail(failure);
        } catch (MalformedException e) {
            return fail(new RequestFailure("malformed request: " + e.getMessage()));
        } catch (HeapAccessException bug) {
            return fail(survive(bug));
        }
    }

    /**
     * H3. The request is in the log, so to stop here would stop every member, and again at each restart. No other
     * exception is caught: one that only the leader met would fail the request there, and let it run on the followers.
     */
    private RequestFailure survive(HeapAccessException bug) {
        if (!hasLoggedBug) LOG.error("shard {} refused a request that met a bug; please report it", heap.shard(), bug);
        hasLoggedBug = true;
        return new RequestFailure("internal error: " + bug.getMessage());
    }

    /** T3: requests that found no room for their objects or their results, since this member was loaded. */
    long refusedAllocations() {
        return refusedAllocations;
    }

    private void succeed() {
        results.endRequest();
        if (kind == FrameKind.WRITE) earlier.add(Outcome.OK);
    }

    void countIn(@Nullable ContentionCounts leaders) {
        counts = leaders;
        state.participant.onAbort = leaders == null ? null : () -> leaders.aborts++;
    }

    void sampleWith(@Nullable Sampler next) {
        sampler = next;
    }

    private RequestFailure blame(RequestFailure failure) {
        RequestFailure told = culprits.blame(failure, in);
        if (counts != null) counts.add(failure.outcome);
        if (sampler != null && sampler.isSampling())
            sampler.contended(failure.outcome, culprits.latest(), culprits::latestKey);
        return told;
    }

    private int fail(RequestFailure cause) {
        RequestFailure failure = Culprits.hasOne(cause.outcome) ? blame(cause) : cause;
        if (sampler != null) sampler.failed();
        if (kind == FrameKind.WRITE) earlier.add(failure.outcome);
        mutator.rollBack();
        if (failure.outcome == Outcome.HEAP_FULL) refusedAllocations++;
        // I2: a deposed leader has not seen what was created, moved or delivered since. BUSY says nothing of the heap.
        boolean mayBeStale = kind == FrameKind.IMMUTABLE_READ && failure.outcome != Outcome.BUSY;
        if (kind == FrameKind.WRITE && state.hasSettings()) return results.fail(failure.withTextOfFixedLength());
        return results.fail(mayBeStale ? new RequestFailure(Outcome.UNCONFIRMED) : failure);
    }

    /** Returns the request's work, in bytes. A node has many shards, so none keeps the buffers of its largest request. */
    private int finish() {
        if (sampler != null) sampler.endRequest(kind == FrameKind.WRITE);
        hasConflict = false;
        ignoresClaims = false;
        state.claims.heedsOnlyFirm = false;
        operands.reset();
        int rowBytes = state.hasSettings() ? WORK_BYTES_PER_ROW * mutator.changedRows() : 0;
        return rowBytes + mutator.finish() + earlier.takeWorkBytes();
    }

    private void runRequest() {
        RequestKind request = RequestKind.read(in);
        if (request == RequestKind.BEHIND && state.protocol < RequestPlace.SINCE_PROTOCOL)
            throw new RequestFailure(RequestPlace.UNKNOWN_YET);
        if (request == RequestKind.BEHIND && kind == FrameKind.WRITE) {
            Outcome ahead = earlier.at(RequestPlace.read(in));
            if (ahead != Outcome.OK) throw new RequestFailure(ahead == Outcome.CHANNEL_FULL ? ahead : Outcome.BUSY);
            request = RequestKind.read(in);
        }
        if (request == null) runBatch();
        else if (kind == FrameKind.WRITE) expect(commits.run(request, in, program, results));
        else throw new RequestFailure(request + " was sent as a read");
    }

    private void runBatch() {
        for (boolean first = true; in.hasMore(); first = false) {
            Op op = Op.read(in);
            if (kind == FrameKind.IMMUTABLE_READ && op != Op.READ && op != Op.FOLLOW)
                throw new RequestFailure(Outcome.UNCONFIRMED);
            if (!op.writes()) read(op);
            else if (kind == FrameKind.WRITE) write(op, first);
            else throw new RequestFailure(op + " was sent as a read");
            if (state.pager != null) state.pager.betweenReads();
            if (hasConflict) return;
            // A move is alone in its request, and its number is shorter than a refusal would be.
            if (op != Op.MIGRATE) results.checkSize();
        }
        operands.end();
    }

    private void read(Op op) {
        switch (op) {
            case READ -> walker.image(readable(), false);
            case VISIT -> readable();
            case FOLLOW -> follow(readable());
            case GET_REF -> results.ref(nextRef(readable()));
            case GET_LONG -> results.plain().i64(nextLong(readableByKey()));
            case GET_BYTES -> {
                int slot = readable();
                results.blob(slot, blobField(slot));
            }
            case LOCATE -> locate(in.i64());
            case GET_MOVE -> results.plain().code(state.outgoing.outcomeOf(in.i64(), kind == FrameKind.WRITE));
            case GET_ENTRY -> expect(tables.get(readableByKey(), in, walker, kind));
            case EXPECT_ENTRY_FITS -> expect(tables.expectFits(readableByKey(), in));
            case GET_ROOT -> results.ref(state.pins.root(NamedRoots.readName(in)));
            case LIST_ROOTS -> {
                List<String> names = state.pins.namesAfter(in.string(), Math.clamp(in.i32(), 0, MAX_LISTED_ROOTS));
                results.plain().list(names, (name, out) -> out.string(name));
            }
            default -> expect(guards.holds(op, in, program));
        }
    }

    private void write(Op op, boolean first) {
        mutator.checkWritable();
        switch (op) {
            case ALLOCATE -> results.ref(operands.allocate(in));
            case GROW -> grow(writable());
            case SET_REF, SWAP_REF, CAS_REF -> writeRef(op, writable());
            case SET_LONG, SWAP_LONG, CAS_LONG, ADD -> writeLong(op, writable());
            case SET_BYTES, SWAP_BYTES, CAS_BYTES -> writeBytes(op, writable());
            case SET_ENTRY, SWAP_ENTRY ->
                expect(tables.write(operands.target(in), in, op == Op.SWAP_ENTRY, ignoresClaims));
            case APPEND_REF -> expect(append(writable()));
            case ADD_WITHIN -> addWithin(operands.target(in));
            case SET_IMAGE -> operands.setImage(withoutAdds(writable()), in);
            case SET_ROOT, SWAP_ROOT, CAS_ROOT -> writeRoot(op, NamedRoots.readName(in));
            case OPEN_CHANNEL -> {
                long ref = operands.nextNew();
                state.channels.open(ref, in.i32());
                results.ref(ref);
            }
            case SEND -> state.channels.send(operands.target(in), operands.own(in));
            case LEASE -> lease(operands.target(in), in.u16(), in.i64());
            case ACKNOWLEDGE -> state.channels.acknowledge(operands.target(in), in.i64(), in.i32(), program);
            case RELEASE -> state.channels.release(in.i64(), in.i32(), program);
            case ISSUE_TICKET -> issueTicket(operands.target(in));
            case REDEEM_TICKET -> redeemTicket(in.i64());
            case MIGRATE -> results.plain().i64(migrate(first, withoutAdds(mutator.movable(operands.target(in)))));
            case PUTS -> throw new RequestFailure("only a commit has puts");
            case CLAIM -> claim(new TransactionId(program, in.i64()), in.i64(), in.u16());
            case IGNORE_CLAIMS -> {
                ignoresClaims = state.claims.heedsOnlyFirm || state.protocol < ClaimedUse.FIRM_SINCE_PROTOCOL;
                state.claims.heedsOnlyFirm = true;
            }
            default -> throw new AssertionError(op);
        }
    }

    private int readable() {
        int slot = mutator.readable(operands.target(in));
        // I2: a later leader may have changed it.
        if (kind == FrameKind.IMMUTABLE_READ && !ObjectLayout.isImmutable(heap.header(slot)))
            throw new RequestFailure(Outcome.UNCONFIRMED);
        return slot;
    }

    private int readableByKey() {
        return mutator.readableByKey(operands.target(in));
    }

    private int writable() {
        return mutator.editable(operands.target(in), ignoresClaims);
    }

    /** X10: what replaces or moves a whole object waits for its pending adds. */
    private int withoutAdds(int slot) {
        state.locks.checkNoAdds(heap.refAt(slot), LockTable.ALL_LONGS);
        return slot;
    }

    private int refField(int slot) {
        return Shapes.refField(heap.refAt(slot), heap.header(slot), in);
    }

    /** X10: one that is to be read or set, and so must have no pending adds. */
    private int longField(int slot) {
        int field = Shapes.longField(heap.refAt(slot), heap.header(slot), in);
        state.locks.checkNoAdds(heap.refAt(slot), field);
        return field;
    }

    private int blobField(int slot) {
        return Shapes.blobField(heap.refAt(slot), heap.header(slot), in);
    }

    private long nextRef(int slot) {
        return heap.getRef(slot, refField(slot));
    }

    private long nextLong(int slot) {
        return heap.getLong(slot, longField(slot));
    }

    private void expect(boolean holds) {
        if (!holds) hasConflict = true;
    }

    private void follow(int slot) {
        int flags = in.u8();
        // U1: a member of the earlier release would give another reply to a request in the log.
        boolean skipsAdds = (flags & PathLayout.SKIP_ADDS) != 0 && kind != FrameKind.WRITE;
        if ((flags & PathLayout.SHOW_TARGET) != 0) walker.image(slot, skipsAdds);
        walker.walk(slot, in, kind, (flags & PathLayout.PASS_ON) != 0);
    }

    LikelyLosers likelyLosers() {
        return commits.likelyLosers;
    }

    Results results() {
        return results;
    }

    Tables tables() {
        return tables;
    }

    PassedOn passedOn() {
        return walker.passedOn;
    }

    private void lease(long channel, int most, long leaseMs) {
        if (most > Limit.LEASE_BATCH.max()) throw new RequestFailure(Limit.LEASE_BATCH.exceededBy(most));
        if (leaseMs < 0 || leaseMs > Limit.MESSAGE_LEASE_MS.max())
            throw new RequestFailure(Limit.MESSAGE_LEASE_MS.exceededBy(leaseMs));
        long endMs = leaseMs == 0 ? LeaseTable.NO_END : state.clockMs + leaseMs;
        state.channels.lease(channel, most, program, endMs, results);
    }

    private void locate(long ref) {
        int slot = Refs.slot(ref);
        Writer out = results.plain();
        // V1. Nothing will fill a backup's blank. Its object, if any, was made after the cut.
        if (!heap.contains(ref) || (mutator.isReadOnly() && heap.isBlank(ref)))
            out.code(Presence.GONE).i64(Refs.NULL);
        else if (heap.type(slot) == ObjectLayout.FORWARDER)
            out.code(Presence.FORWARDED).i64(state.forwarders.targetOf(ref));
        else out.code(heap.isFrozen(slot) ? Presence.MOVING : Presence.HERE).i64(ref);
    }

    private void grow(int slot) {
        long header = Shapes.grown(heap.header(slot), in);
        if (header != heap.header(slot)) mutator.grow(slot, header);
    }

    private void addWithin(long ref) {
        int slot = mutator.addable(ref);
        int field = Shapes.longField(ref, heap.header(slot), in);
        if (!ignoresClaims) state.claims.checkFreeFor(ref, ClaimedUse.addTo(field));
        BoundedAdd add = BoundedAdd.read(in);
        state.locks.checkAdd(ref, field, heap.getLong(slot, field), add);
        mutator.setLong(slot, field, heap.getLong(slot, field) + add.delta());
    }

    private boolean append(int slot) {
        int counter = longField(slot);
        long ref = operands.value(in);
        long used = heap.getLong(slot, counter);
        if (used < 0 || used >= ObjectLayout.refs(heap.header(slot))) return false;
        mutator.setRef(slot, (int) used, ref);
        mutator.setLong(slot, counter, used + 1);
        results.plain().i64(used);
        return true;
    }

    private void writeRef(Op op, int slot) {
        int field = refField(slot);
        long old = heap.getRef(slot, field);
        boolean matches = op != Op.CAS_REF || operands.target(in) == old;
        long ref = operands.value(in);
        if (matches) mutator.setRef(slot, field, ref);
        if (op != Op.SET_REF) results.ref(old);
    }

    private void writeLong(Op op, int slot) {
        int field = longField(slot);
        long old = heap.getLong(slot, field);
        boolean matches = op != Op.CAS_LONG || in.i64() == old;
        long value = in.i64();
        if (matches) mutator.setLong(slot, field, op == Op.ADD ? old + value : value);
        if (op != Op.SET_LONG) results.plain().i64(old);
    }

    private void writeBytes(Op op, int slot) {
        int blob = blobField(slot);
        Writer out = results.plain();
        int oldAt = out.length() + 4;
        if (op != Op.SET_BYTES) results.blob(slot, blob);
        boolean matches = true;
        if (op == Op.CAS_BYTES) {
            int length = in.i32();
            int at = in.skip(length);
            matches = Arrays.equals(in.array(), at, at + length, out.array(), oldAt, out.length());
        }
        int length = in.i32();
        int at = in.skip(length);
        if (matches) mutator.setBlob(slot, blob, in.array(), at, length);
    }

    /** M4: a batch is applied in one turn, and could change the same row for as long as it had bytes. */
    private void countChangedRow() {
        if (state.hasSettings() && mutator.changedRows() == Limit.TABLE_CHANGES.max())
            throw new RequestFailure(Limit.TABLE_CHANGES.reached());
        mutator.countChangedRows(1);
    }

    private void writeRoot(Op op, String name) {
        countChangedRow();
        NamedRoots roots = state.roots;
        roots.checkKeptHere();
        long old = roots.get(name);
        boolean matches = op != Op.CAS_ROOT || operands.target(in) == old;
        long ref = operands.value(in);
        if (op != Op.SET_ROOT) results.ref(old);
        if (!matches || ref == old) return;
        roots.protection.checkRoomFor(Map.of(name, ref));
        roots.checkChangeable(name, ignoresClaims);
        if (old == Refs.NULL) roots.checkRoomFor(1);
        mutator.onRollback(roots.set(name, ref, program));
    }

    private void issueTicket(long ref) {
        countChangedRow();
        long number = in.i64();
        long lifeMs = in.i64();
        mutator.existing(ref);
        if (lifeMs <= 0) throw new RequestFailure("a ticket's life must be positive");
        if (lifeMs > Limit.TICKET_LIFE_MS.max()) throw new RequestFailure(Limit.TICKET_LIFE_MS.exceededBy(lifeMs));
        if (state.pins.ticket(number) != null) throw new RequestFailure("that ticket exists already");
        state.pins.checkRoomForTicket(token, state.space);
        var ticket = new Pins.Ticket(number, ref, state.clockMs + lifeMs, token);
        state.pins.add(ticket);
        mutator.onRollback(() -> state.pins.remove(ticket));
    }

    private void redeemTicket(long number) {
        countChangedRow();
        Pins.Ticket ticket = state.pins.ticket(number);
        if (ticket == null) throw new RequestFailure(Outcome.NO_TICKET);
        state.unpin(ticket);
        mutator.onRollback(() -> state.pins.add(ticket));
        results.ref(ticket.ref());
    }

    private long migrate(boolean first, int slot) {
        long home = in.i64();
        int destination = in.u16();
        if (!first || in.hasMore()) throw new RequestFailure("a migration must be alone in its request");
        if (destination == heap.shard()) {
            state.incoming.acceptForwarded(new long[] {heap.refAt(slot)}); // T7: this reports its last move as made.
            return 0;
        }
        if (destination == Refs.DIRECTORY) throw new RequestFailure("there is no shard " + destination);
        if (destination > Refs.MAX_SHARD) throw new RequestFailure(Limit.SHARD_NUMBER.exceededBy(destination));
        // Each step is repeated until it is answered, so a move that named no shard would never end.
        if (!state.peers.isOpen(destination) || !state.peers.isOpen(Refs.shard(home)))
            throw new RequestFailure(Outcome.BUSY);
        // T4. If the next move began before the last had shortened the way from home, its own compare-and-set there
        // could come first and fail, and then so would every later one: the chain of forwarders would grow for ever.
        if (state.incoming.isArriving(heap.refAt(slot))) throw new RequestFailure(Outcome.FROZEN);
        state.space.checkRoom(Table.MOVES, Move.ROW_BYTES);
        long move = state.outgoing.start(
                slot, home, destination, state.protocol >= OutgoingMigrations.EARLY_COPIES_SINCE_PROTOCOL);
        mutator.onRollback(state.outgoing::cancelLatest);
        return move;
    }

    private void claim(TransactionId id, long timestamp, int lifeMs) {
        countChangedRow();
        boolean isFirm = lifeMs == ClaimedUse.FIRM && state.protocol >= ClaimedUse.FIRM_SINCE_PROTOCOL;
        ClaimTable claims = state.claims;
        SortedMap<Long, ClaimedUse> objects = ClaimTable.readObjects(in);
        ClaimTable.Claim old = claims.remove(id);
        mutator.onRollback(() -> {
            claims.remove(id);
            if (old != null) claims.add(old);
        });
        mutator.charge(WORK_BYTES_PER_CLAIMED_OBJECT
                * (objects.size() + (old == null ? 0 : old.objects().size())));
        long endMs = state.clockMs + Math.min(lifeMs, Limit.CLAIM_MS.max());
        var claim = new ClaimTable.Claim(id, timestamp > 0 ? timestamp : claims.nextTimestamp(objects), endMs, objects);
        long proposed = claim.timestamp();
        if (isFirm) claim = claim.firm();
        claims.checkRoomFor(claim, state.space);
        claims.add(claim);
        mutator.charge(WORK_BYTES_PER_CLAIM * claims.rivals(claim));
        results.plain().i64(proposed).i32(claims.turnsBefore(claim));
    }
}
