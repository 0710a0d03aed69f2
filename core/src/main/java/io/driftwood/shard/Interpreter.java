package io.driftwood.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.driftwood.gc.local.ClientRootSet;
import io.driftwood.heap.Heap;
import io.driftwood.heap.HeapAccessException;
import io.driftwood.wire.Limit;
import io.driftwood.wire.LockMode;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.PathLayout;
import io.driftwood.wire.Presence;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TransactionId;
import io.driftwood.wire.Utf8;
import io.driftwood.wire.Writer;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the requests of a frame, each wholly or not at all. {@link Op} gives the layout of each operation. */
final class Interpreter {
    private static final Logger LOG = LoggerFactory.getLogger(Interpreter.class);

    /** Once a frame has read, rewritten or undone this much, its other requests get BUSY, and others get a turn. */
    private static final int FRAME_BUDGET_BYTES = 1 << 20;

    /**
     * The same for all the frames of an entry, which can be a thousand. What is logged outlasts its sender, a failover and a
     * restart, so its cost must be bounded as its bytes are.
     */
    private static final int ENTRY_BUDGET_BYTES = 8 << 20;

    /** About as many bytes can be copied in the time that it takes to look at one claim, and to queue for one object. */
    private static final int WORK_BYTES_PER_CLAIM = 64;

    private static final int WORK_BYTES_PER_CLAIMED_OBJECT = 512;

    private static final int MAX_RESERVE = Limit.RESERVED_OBJECTS.max();
    private static final int MAX_LISTED_ROOTS = Limit.LISTED_ROOTS.max();

    private final ShardState state;
    private final Heap heap;
    private final Mutator mutator;
    private final Operands operands;
    private final Results results;
    private final PathWalker walker;
    private final Tables tables;
    private final Reader in = new Reader();
    private final RequestFailure conflict = new RequestFailure(Outcome.CONFLICT);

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
        this.tables = new Tables(heap, mutator, operands, results);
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

    /** For a frame that writes, what its record says of the sender's token. */
    void beginWrite(int token) {
        this.token = token;
    }

    /**
     * Appends an outcome for each request to the reply, and returns how many there were.
     *
     * @param roomBytes a request whose results would take the reply past this is refused
     * @param ifNoRoom what it is told, unless earlier requests of the frame have taken some of that room. Null is a bare BUSY
     */
    int run(
            Reader frame,
            int program,
            FrameKind kind,
            Writer reply,
            long number,
            @Nullable ClientRootSet clientRoots,
            int roomBytes,
            @Nullable RequestFailure ifNoRoom) {
        this.program = program;
        this.kind = kind;
        results.beginFrame(reply, number, clientRoots, roomBytes, ifNoRoom);
        boolean isEntrySpent = kind == FrameKind.WRITE && entryBudgetBytes < 0;
        int replyAt = reply.length();
        int budgetEnd = replyAt + FRAME_BUDGET_BYTES;
        int count = 0;
        for (; frame.hasMore(); count++) {
            in.slice(frame, frame.i32());
            results.beginRequest();
            try {
                results.checkRoomToRun();
                if (isEntrySpent || reply.length() > budgetEnd) throw new RequestFailure(Outcome.BUSY);
                runRequest();
                if (hasConflict) budgetEnd -= fail(conflict);
                else results.endRequest();
            } catch (RequestFailure failure) {
                budgetEnd -= fail(failure);
            } catch (MalformedException e) {
                budgetEnd -= fail(new RequestFailure("malformed request: " + e.getMessage()));
            } catch (HeapAccessException bug) {
                budgetEnd -= fail(survive(bug));
            }
            budgetEnd -= finish();
        }
        int workBytes = replyAt + FRAME_BUDGET_BYTES - budgetEnd;
        // Results are only copied, which is much quicker than other work.
        if (kind == FrameKind.WRITE) entryBudgetBytes -= workBytes + (reply.length() - replyAt) / 4;
        return count;
    }

    /** How many requests at the end of the latest frame found no room in its reply at all. */
    int unrun() {
        return results.unrun();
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

    private int fail(RequestFailure failure) {
        mutator.rollBack();
        if (failure.outcome == Outcome.HEAP_FULL) refusedAllocations++;
        // I2: a deposed leader has not seen what was created, moved or delivered since. BUSY says nothing of the heap.
        boolean mayBeStale = kind == FrameKind.IMMUTABLE_READ && failure.outcome != Outcome.BUSY;
        return results.fail(mayBeStale ? new RequestFailure(Outcome.UNCONFIRMED) : failure);
    }

    /** Returns the request's work, in bytes. A node has many shards, so none keeps the buffers of its largest request. */
    private int finish() {
        hasConflict = false;
        ignoresClaims = false;
        operands.reset();
        state.locks.endRequest();
        return mutator.finish();
    }

    private void runRequest() {
        for (boolean first = true; in.hasMore(); first = false) {
            Op op = Op.read(in);
            if (kind == FrameKind.IMMUTABLE_READ && op != Op.READ && op != Op.FOLLOW)
                throw new RequestFailure(Outcome.UNCONFIRMED);
            if (!op.writes()) read(op);
            else if (kind == FrameKind.WRITE) write(op, first);
            else throw new RequestFailure(op + " was sent as a read");
            if (hasConflict) return;
            // A move is alone in its request, and its number is shorter than a refusal would be.
            if (op != Op.MIGRATE) results.checkSize();
        }
        operands.end();
        // X9. Only now, since a prepare says that it has its turn after it has named its locks.
        if (ignoresClaims || state.locks.taken().isEmpty()) return;
        for (LockTable.Lock lock : state.locks.taken()) state.claims.checkNoWriterWaits(lock.object());
    }

    private void read(Op op) {
        switch (op) {
            case READ -> walker.image(readable());
            case VISIT -> readable();
            case FOLLOW -> follow(readable());
            case GET_REF -> results.ref(nextRef(readable()));
            case GET_LONG -> results.plain().i64(nextLong(readable()));
            case GET_BYTES -> {
                int slot = readable();
                results.blob(slot, blobField(slot));
            }
            case LOCATE -> locate(in.i64());
            case GET_MOVE -> results.plain().code(state.outgoing.outcomeOf(in.i64()));
            case EXPECT_REF -> expect(nextRef(readable()) == operands.target(in));
            case EXPECT_LONG -> expect(nextLong(readable()) == in.i64());
            case EXPECT_TYPE -> expectType(readable(), in.u16());
            case EXPECT_IMAGE -> expectImage(readable());
            case EXPECT_ROOT -> expectRoot(rootName());
            case GET_ENTRY -> expect(tables.get(readable(), in, walker, kind));
            case EXPECT_ENTRY -> expect(tables.expect(readable(), in));
            case EXPECT_ENTRY_FITS -> expect(tables.expectFits(readable(), in));
            case EXPECT_LEASE -> state.channels.expectLease(operands.target(in), in.i64(), in.i32(), program);
            case GET_ROOT -> results.ref(state.pins.root(rootName()));
            case LIST_ROOTS -> {
                List<String> names = state.pins.namesAfter(in.string(), Math.clamp(in.i32(), 0, MAX_LISTED_ROOTS));
                results.plain().list(names, (name, out) -> out.string(name));
            }
            default -> throw new AssertionError(op);
        }
    }

    private void write(Op op, boolean first) {
        switch (op) {
            case ALLOCATE -> {
                long ref = operands.nextNew();
                operands.fill(Refs.slot(ref), in);
                results.ref(ref);
            }
            case RESERVE -> reserve(in.u16());
            case FILL -> operands.fill(mutator.existing(operands.target(in)), in);
            case GROW -> grow(writable());
            case SET_REF, SWAP_REF, CAS_REF -> writeRef(op, writable());
            case SET_LONG, SWAP_LONG, CAS_LONG, ADD -> writeLong(op, writable());
            case SET_BYTES, SWAP_BYTES, CAS_BYTES -> writeBytes(op, writable());
            case SET_ENTRY, SWAP_ENTRY -> expect(tables.write(writable(), in, op == Op.SWAP_ENTRY));
            case SET_IMAGE -> operands.setImage(writable(), in);
            case SWAP_ROOT, CAS_ROOT -> writeRoot(op, rootName());
            case OPEN_CHANNEL -> {
                long ref = operands.nextNew();
                state.channels.open(ref, in.i32());
                results.ref(ref);
            }
            case SEND -> send(operands.target(in));
            case LEASE -> lease(operands.target(in), in.u16(), in.i64());
            case ACKNOWLEDGE -> state.channels.acknowledge(operands.target(in), in.i64(), in.i32(), program);
            case RELEASE -> state.channels.release(in.i64(), in.i32(), program);
            case ISSUE_TICKET -> issueTicket(operands.target(in));
            case REDEEM_TICKET -> redeemTicket(in.i64());
            case MIGRATE -> results.plain().i64(migrate(first, movable()));
            case POST -> post(in.i64());
            case PREPARE -> prepare(first, transaction());
            case COMMIT -> state.home.commit(transaction(), peer(in.u16()));
            case ABORT -> abort(first, transaction());
            case CLAIM -> claim(transaction(), in.i64(), in.u16());
            case IGNORE_CLAIMS -> ignoresClaims = true;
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

    private int writable() {
        int slot = movable();
        if (ObjectLayout.isImmutable(heap.header(slot)))
            throw new RequestFailure(Refs.format(heap.refAt(slot)) + " is immutable");
        if (!ignoresClaims) state.claims.checkUnclaimed(heap.refAt(slot));
        return slot;
    }

    private int movable() {
        long ref = operands.target(in);
        int slot = mutator.writable(ref);
        if (heap.type(slot) > ObjectLayout.MAX_USER_TYPE) throw new RequestFailure(Refs.format(ref) + " is a channel");
        return slot;
    }

    private int field(int slot, int count, String kind) {
        int field = in.i32();
        if (field >= 0 && field < count) return field;
        throw new RequestFailure(
                Refs.format(heap.refAt(slot)) + " has no " + kind + " field " + field + ": it has " + count);
    }

    private int refField(int slot) {
        return field(slot, walker.refCount(slot), "reference");
    }

    private int longField(int slot) {
        return field(slot, ObjectLayout.longs(heap.header(slot)), "long");
    }

    private int blobField(int slot) {
        return field(slot, ObjectLayout.blobs(heap.header(slot)), "byte");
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

    private void expectImage(int slot) {
        int at = in.position();
        int size = ObjectLayout.skip(in);
        expect(heap.type(slot) != ObjectLayout.CHANNEL && heap.hasImage(slot, in.array(), at, size));
    }

    /** X8: at a participant, the root must stay as it is until the home has validated its own part. */
    private void expectRoot(String name) {
        expect(state.pins.root(name) == in.i64());
        if (state.locks.isPreparing()) state.locks.add(new LockTable.Lock(keyOfRoot(name), Refs.NULL), 0);
    }

    private static long keyOfRoot(String name) {
        return Refs.claimOnRoot(name.getBytes(UTF_8));
    }

    private void expectType(int slot, int expected) {
        int type = heap.type(slot);
        if (type == expected) return;
        throw new RequestFailure(
                Outcome.WRONG_TYPE,
                "expected type " + expected + ", but " + Refs.format(heap.refAt(slot)) + " is of type " + type);
    }

    private void follow(int slot) {
        int flags = in.u8();
        if ((flags & PathLayout.SHOW_TARGET) != 0) walker.image(slot);
        walker.walk(slot, in, kind, (flags & PathLayout.PASS_ON) != 0);
    }

    Tables tables() {
        return tables;
    }

    PassedOn passedOn() {
        return walker.passedOn;
    }

    private void send(long channel) {
        // X9: a plain send that keeps finding the tail locked claims it, so that the locks run out.
        if (state.locks.isPreparing() && !ignoresClaims) state.claims.checkNoWriterWaits(channel);
        state.channels.send(channel, operands.own(in));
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
        if (!heap.contains(ref)) out.code(Presence.GONE).i64(Refs.NULL);
        else if (heap.type(slot) == ObjectLayout.FORWARDER)
            out.code(Presence.FORWARDED).i64(heap.getRef(slot, 0));
        else out.code(heap.isFrozen(slot) ? Presence.MOVING : Presence.HERE).i64(ref);
    }

    private void reserve(int count) {
        if (count > MAX_RESERVE) throw new RequestFailure(Limit.RESERVED_OBJECTS.exceededBy(count));
        for (int i = 0; i < count; i++) results.ref(mutator.create());
    }

    private void grow(int slot) {
        int refs = in.i32();
        int longs = in.i32();
        int blobs = in.i32();
        String excess = ObjectLayout.tooManyFields(refs, longs, blobs);
        if (excess != null) throw new RequestFailure(excess);
        long old = heap.header(slot);
        long header = ObjectLayout.grown(old, refs, longs, blobs);
        if (header != old) mutator.grow(slot, header);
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

    private String rootName() {
        byte[] name = in.bytes();
        if (name.length == 0) throw new RequestFailure("a root's name cannot be empty");
        if (name.length > Pins.MAX_NAME_BYTES) throw new RequestFailure(Limit.ROOT_NAME_BYTES.exceededBy(name.length));
        return Utf8.decode(name);
    }

    private void writeRoot(Op op, String name) {
        if (state.peers.rootShard() == 0) throw new RequestFailure(Outcome.BUSY);
        // Nobody would look for it here, so it could never be listed or removed.
        if (state.peers.rootShard() != heap.shard())
            throw new RequestFailure("named roots are kept by shard " + state.peers.rootShard());
        Pins pins = state.pins;
        long old = pins.root(name);
        boolean matches = op != Op.CAS_ROOT || operands.target(in) == old;
        long ref = operands.value(in);
        results.ref(old);
        if (!matches || ref == old) return;
        state.locks.checkUnread(keyOfRoot(name));
        if (!ignoresClaims) state.claims.checkUnclaimed(keyOfRoot(name));
        if (old == Refs.NULL && pins.rootCount() == Pins.MAX_ROOTS)
            throw new RequestFailure(Limit.ROOTS.reached() + "; keep more in a map");
        state.collector.barrier().onUnpin(old);
        pins.setRoot(name, ref);
        mutator.onRollback(() -> pins.setRoot(name, old));
    }

    private void issueTicket(long ref) {
        long number = in.i64();
        long lifeMs = in.i64();
        mutator.existing(ref);
        if (lifeMs <= 0) throw new RequestFailure("a ticket's life must be positive");
        if (lifeMs > Limit.TICKET_LIFE_MS.max()) throw new RequestFailure(Limit.TICKET_LIFE_MS.exceededBy(lifeMs));
        if (state.pins.ticket(number) != null) throw new RequestFailure("that ticket exists already");
        state.pins.checkRoomForTicket(token);
        var ticket = new Pins.Ticket(number, ref, state.clockMs + lifeMs, token);
        state.pins.add(ticket);
        mutator.onRollback(() -> state.pins.remove(ticket));
    }

    private void redeemTicket(long number) {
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
        if (destination == heap.shard()) return 0;
        if (destination == Refs.DIRECTORY) throw new RequestFailure("there is no shard " + destination);
        if (destination > Refs.MAX_SHARD) throw new RequestFailure(Limit.SHARD_NUMBER.exceededBy(destination));
        // Each step is repeated until it is answered, so a move that named no shard would never end.
        if (!state.peers.isOpen(destination) || !state.peers.isOpen(Refs.shard(home)))
            throw new RequestFailure(Outcome.BUSY);
        // T4. If the next move began before the last had shortened the way from home, its own compare-and-set there
        // could come first and fail, and then so would every later one: the chain of forwarders would grow for ever.
        if (state.incoming.isArriving(heap.refAt(slot))) throw new RequestFailure(Outcome.FROZEN);
        long move = state.outgoing.start(slot, home, destination);
        mutator.onRollback(state.outgoing::cancelLatest);
        return move;
    }

    private void post(long blank) {
        peer(Refs.shard(blank));
        state.home.post(blank, operands.posted(in));
    }

    private void prepare(boolean first, TransactionId id) {
        int home = peer(in.u16());
        int patienceMs = in.u16();
        if (!first) throw new RequestFailure("a prepare must begin its request");
        state.participant.prepare(id, home, patienceMs);
        for (int left = in.count(9); left > 0; left--) state.participant.lock(operands.target(in), LockMode.read(in));
    }

    /** Being alone, it cannot be followed by a failure, and so needs no undoing. */
    private void abort(boolean first, TransactionId id) {
        if (!first || in.hasMore()) throw new RequestFailure("an abort must be alone in its request");
        state.participant.decide(id, false);
    }

    private void claim(TransactionId id, long timestamp, int lifeMs) {
        ClaimTable claims = state.claims;
        SortedMap<Long, Boolean> objects = ClaimTable.readObjects(in);
        ClaimTable.Claim old = claims.remove(id);
        mutator.onRollback(() -> {
            claims.remove(id);
            if (old != null) claims.add(old);
        });
        mutator.charge(WORK_BYTES_PER_CLAIMED_OBJECT
                * (objects.size() + (old == null ? 0 : old.objects().size())));
        long endMs = state.clockMs + Math.min(lifeMs, Limit.CLAIM_MS.max());
        var claim = new ClaimTable.Claim(id, timestamp > 0 ? timestamp : claims.nextTimestamp(objects), endMs, objects);
        claims.checkRoomFor(claim);
        claims.add(claim);
        mutator.charge(WORK_BYTES_PER_CLAIM * claims.rivals(claim));
        results.plain().i64(claim.timestamp()).i32(claims.turnsBefore(claim));
    }

    private TransactionId transaction() {
        return new TransactionId(program, in.i64());
    }

    /** What is sent to another shard is repeated until it is answered, so it must be one that exists. */
    private int peer(int shard) {
        if (shard == heap.shard()) throw new RequestFailure("shard " + shard + " is this one");
        if (!state.peers.isOpen(shard)) throw new RequestFailure(Outcome.BUSY);
        return shard;
    }
}
