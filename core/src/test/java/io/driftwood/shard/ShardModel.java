package io.driftwood.shard;

import static java.util.Objects.requireNonNull;

import io.driftwood.shard.access.ClaimTable;
import io.driftwood.shard.access.Pins;
import io.driftwood.shard.access.RequestFailure;
import io.driftwood.wire.ClaimedUse;
import io.driftwood.wire.Limit;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Presence;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.RequestKind;
import io.driftwood.wire.SizeClasses;
import io.driftwood.wire.TableLayout;
import io.driftwood.wire.Writer;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What each operation means, as plainly as it can be said. A request runs on a copy of the whole {@link ModelState},
 * which is thrown away if it fails, so there is no undoing to get wrong. It decodes the request for itself.
 */
final class ShardModel {
    ModelState state;

    /** Roughly the bytes that requests have handled. A shard may answer BUSY to the rest of a frame that handles many. */
    long workBytes;

    /** The operations that the latest request got through, whether or not it failed later. */
    final List<Op> completed = new ArrayList<>();

    /** That of the latest request, or null if it was a batch. */
    @Nullable
    RequestKind requestKind;

    // Of the request that is running.
    private Reader in = new Reader();
    private Writer out = new Writer();
    private final List<Long> named = new ArrayList<>();
    private int allocated;
    private long found;
    boolean ignoresClaims;
    private boolean hasNames;
    private FrameKind kind = FrameKind.READ;

    /** @param body the results, or what follows another outcome, unless that is words */
    record Reply(Outcome outcome, Writer body) {}

    ShardModel(long limitBytes) {
        state = new ModelState(limitBytes);
    }

    Reply run(byte[] request, FrameKind kind) {
        ModelState before = state;
        state = before.copy();
        in = Reader.of(request);
        out = new Writer();
        completed.clear();
        named.clear();
        this.kind = kind;
        ignoresClaims = false;
        allocated = 0;
        found = Refs.NULL;
        requestKind = null;
        try {
            requestKind = RequestKind.read(in);
            hasNames = requestKind == null;
            require(hasNames || kind == FrameKind.WRITE);
            if (requestKind != null) new ModelCommit(this, in).run(requestKind, out);
            for (boolean first = true; in.hasMore(); first = false) perform(Op.read(in), first);
            require(named.size() == allocated);
            return new Reply(Outcome.OK, out);
        } catch (RequestFailure | MalformedException e) {
            if (requestKind == null) before.takeBack(state);
            state = before;
            Writer detail = new Writer();
            if (kind == FrameKind.IMMUTABLE_READ) return new Reply(Outcome.UNCONFIRMED, detail);
            if (!(e instanceof RequestFailure failure)) return new Reply(Outcome.BAD_ARGUMENT, detail);
            return new Reply(failure.outcome, detail.raw(failure.detail, 0, failure.detail.length));
        } finally {
            workBytes += out.length() + 32L * named.size();
        }
    }

    void perform(Op op, boolean first) {
        require(kind == FrameKind.WRITE || !op.writes());
        require(kind != FrameKind.IMMUTABLE_READ || op == Op.READ || op == Op.FOLLOW);
        step(op, first);
        completed.add(op);
    }

    /** A new operation does not compile until it has a meaning here, and operands in {@link HostileRequests}. */
    private Object step(Op op, boolean first) {
        return switch (op) {
            case READ -> read(readable(target()));
            case VISIT -> readable(target());
            case FOLLOW -> follow(readable(target()), (in.u8() & 1) != 0);
            case GET_REF -> out.i64(refField());
            case GET_LONG -> out.i64(longField());
            case GET_BYTES -> out.bytes(pick(visible().blobs()));
            case LOCATE -> locate(in.i64());
            case EXPECT_REF -> expect(refField() == target());
            case EXPECT_LONG -> expect(longField() == in.i64());
            case EXPECT_WITHIN -> expect(isWithin(readable(target()), in.i32()));
            case EXPECT_TYPE -> expectType(visible(), in.u16());
            case GET_ROOT -> out.i64(state.roots.getOrDefault(rootName(), Refs.NULL));
            case LIST_ROOTS -> listRoots(in.string(), in.i32());
            case ALLOCATE -> out.i64(allocate());
            case EXPECT_BYTES -> expect(Arrays.equals(pick(visible().blobs()), in.bytes()));
            case ADD_WITHIN -> addWithin(addable(target()));
            case GROW -> grow(writable(), in.i32(), in.i32(), in.i32());
            case SET_REF, SWAP_REF, CAS_REF -> writeRef(op, writable());
            case SET_LONG, SWAP_LONG, CAS_LONG, ADD -> writeLong(op, writable());
            case SET_BYTES, SWAP_BYTES, CAS_BYTES -> writeBytes(op, writable());
            case SET_ROOT, SWAP_ROOT, CAS_ROOT -> writeRoot(op, rootName());
            case OPEN_CHANNEL -> openChannel(make(allocated++), in.i32());
            case SEND -> send(target());
            case LEASE -> lease(target(), in.u16(), in.i64());
            case ACKNOWLEDGE -> acknowledge(target(), in.i64(), in.i32());
            case EXPECT_LEASE -> expectLease(target(), in.i64(), in.i32());
            case RELEASE -> release(in.i64(), in.i32());
            case ISSUE_TICKET -> issueTicket(target(), in.i64(), in.i64());
            case REDEEM_TICKET -> redeemTicket(in.i64());
            case MIGRATE -> migrate(first, withoutAdds(movable(target())), in.i64(), in.u16());
            case GET_MOVE -> out.code(state.outcomeOf(in.i64()));
            case EXPECT_IMAGE -> expectImage(state.get(withoutAdds(readable(target()))), ModelObject.read(in));
            case EXPECT_ROOT -> expect(state.roots.getOrDefault(rootName(), Refs.NULL) == in.i64());
            case EXPECT_DELEGATED -> state.delegations.expectUnrecalled(in.i64(), in.i64());
            case GET_ENTRY -> getEntry(readableByKey(target()));
            case EXPECT_ENTRY -> expect(entry(readableByKey(target()), false).value() == target());
            case EXPECT_ENTRY_FITS ->
                expect(state.fits(entry(readableByKey(target()), false).value(), in.i64()));
            case SET_ENTRY, SWAP_ENTRY -> writeEntry(op, writableByKey(target()));
            case APPEND_REF -> append(writable());
            case SET_IMAGE -> setImage(withoutAdds(writable()), ModelObject.read(in));
            case PUTS -> throw new RequestFailure(Outcome.BAD_ARGUMENT);
            case CLAIM -> state.claim(in.i64(), in.i64(), in.u16(), ClaimTable.readObjects(in), out);
            case IGNORE_CLAIMS -> {
                ignoresClaims = true;
                yield true;
            }
        };
    }

    static void require(boolean holds) {
        require(holds, Outcome.BAD_ARGUMENT);
    }

    static void require(boolean holds, Outcome otherwise) {
        if (!holds) throw new RequestFailure(otherwise);
    }

    private Writer expect(boolean holds) {
        require(holds, Outcome.CONFLICT);
        return out;
    }

    private Writer expectType(ModelObject object, int type) {
        require(object.type() == type, Outcome.WRONG_TYPE);
        return out;
    }

    private long make(int name) {
        return make(name, SizeClasses.UNSIZED);
    }

    private long make(int name, int sizeClass) {
        require(name < 1 << 16);
        while (named.size() <= name) named.add(state.create(sizeClass));
        return named.get(name);
    }

    private long target() {
        return target(in.i64());
    }

    private long target(long ref) {
        if (!Refs.isName(ref) || !hasNames) return ref;
        if (ref == Refs.FOUND) {
            expect(state.objects.containsKey(found) && state.get(found).type() != ObjectLayout.FORWARDER);
            return found;
        }
        require(Refs.slot(ref) < allocated);
        return named.get(Refs.slot(ref));
    }

    long value(long ref) {
        require(hasNames || !Refs.isName(ref));
        if (Refs.isName(ref)) return make(Refs.slot(ref));
        require(ref == Refs.NULL || Refs.shard(ref) != Refs.DIRECTORY);
        return Refs.shard(ref) == Rig.SHARD ? existing(ref) : ref;
    }

    private long existing(long ref) {
        require(Refs.shard(ref) == Rig.SHARD);
        if (!state.objects.containsKey(ref)) throw new RequestFailure(Outcome.FREED, ref);
        return ref;
    }

    private long readable(long ref) {
        state.transactions.requireNoKeyWriters(readableByKey(ref));
        return ref;
    }

    private ModelTable entry(long ref, boolean toWrite) {
        byte[] key = ModelTable.readKey(state.get(ref).publicImage(), in);
        state.transactions.requireKeyFree(ref, key, toWrite);
        if (toWrite) requireFreeFor(ref, ClaimedUse.writeOfKey(TableLayout.hash(key, 0, key.length)));
        return ModelTable.of(state.get(ref), key);
    }

    private long readableByKey(long ref) {
        ModelObject object = state.get(existing(ref));
        if (object.type() == ObjectLayout.FORWARDER)
            throw new RequestFailure(Outcome.MOVED, ref, object.refs().getFirst());
        require(object.type() != ObjectLayout.BLANK, Outcome.UNDELIVERED);
        state.transactions.requireNoWriter(ref);
        require(object.isReadable());
        return ref;
    }

    private long withoutAdds(long ref) {
        state.transactions.requireNoAdds(ref, ModelLock.ALL_LONGS);
        return ref;
    }

    void requireUnawaited(long ref) {
        requireFreeFor(ref, ClaimedUse.READ_NO_LONG);
    }

    void requireFreeFor(long ref, ClaimedUse use) {
        require(
                ignoresClaims
                        || state.claimsOn(ref).stream()
                                .noneMatch(claim -> use.clashesWith(ModelState.useOf(claim, ref))),
                Outcome.CLAIMED);
    }

    private boolean isWithin(long ref, int field) {
        require(field >= 0);
        List<Long> longs = state.get(ref).longs();
        var bounds = new ModelLock(ModelLock.Mode.ADD, ref, field, 0, in.i64(), in.i64());
        return state.transactions.isWithinBounds(bounds, field < longs.size() ? longs.get(field) : 0);
    }

    void checkSettled(long ref) {
        require(state.get(ref).type() != ObjectLayout.BLANK, Outcome.UNDELIVERED);
        state.transactions.requireNoWriter(ref);
        state.transactions.requireNoKeyWriters(ref);
    }

    private long unfrozen(long ref) {
        require(!state.isFrozen(readableByKey(ref)), Outcome.FROZEN);
        require(state.get(ref).type() <= ObjectLayout.MAX_USER_TYPE);
        return ref;
    }

    private long writable() {
        return writable(target());
    }

    long writable(long ref) {
        requireFreeFor(addable(movable(ref)), ClaimedUse.WRITE);
        return ref;
    }

    long writableByKey(long ref) {
        state.transactions.requireUnread(unfrozen(ref));
        return mutable(ref);
    }

    long addable(long ref) {
        return mutable(readable(ref));
    }

    private long mutable(long ref) {
        require(!state.get(unfrozen(ref)).isImmutable());
        return ref;
    }

    private long movable(long ref) {
        state.transactions.requireUnread(unfrozen(readable(ref)));
        state.transactions.requireNoKeyUsers(ref);
        return ref;
    }

    private ModelObject visible() {
        return state.get(readable(target())).publicImage();
    }

    private long refField() {
        return pick(visible().refs());
    }

    private long longField() {
        long ref = readableByKey(target());
        return state.get(ref).longs().get(settledLong(ref));
    }

    private int settledLong(long ref) {
        int field = field(state.get(ref).longs());
        state.transactions.requireNoAdds(ref, field);
        return field;
    }

    private <T> T pick(List<T> fields) {
        return fields.get(field(fields));
    }

    private int field(List<?> fields) {
        int field = in.i32();
        require(field >= 0 && field < fields.size());
        return field;
    }

    private Writer read(long ref) {
        require(kind != FrameKind.IMMUTABLE_READ || state.get(ref).isImmutable());
        return state.get(withoutAdds(ref)).publicImage().write(out);
    }

    private Writer follow(long ref, boolean isShown) {
        require(kind != FrameKind.IMMUTABLE_READ || state.get(ref).isImmutable());
        if (isShown) read(ref);
        for (ModelEdge edge : ModelEdge.readAll(in, in.u16())) follow(ref, edge);
        return out;
    }

    private void follow(long from, ModelEdge edge) {
        if (edge.field() == -1) {
            List<Long> refs = state.get(from).publicImage().refs();
            int count = Math.min(refs.size(), edge.times());
            out.u16(count);
            for (long ref : refs.subList(0, count)) show(ref, true, edge.below());
            return;
        }
        List<Long> passed = new ArrayList<>(List.of(from));
        while (passed.size() <= edge.times()) {
            List<Long> refs = state.get(passed.getLast()).publicImage().refs();
            long next = edge.field() < refs.size() ? refs.get(edge.field()) : Refs.NULL;
            if (!show(next, edge.times() == 1 || !passed.contains(next), edge.below())) return;
            passed.add(next);
        }
    }

    /** Returns whether it was present. */
    private boolean show(long ref, boolean isWanted, List<ModelEdge> below) {
        ModelObject object = isWanted ? state.objects.get(ref) : null;
        if (object != null && kind == FrameKind.IMMUTABLE_READ && !object.isImmutable()) object = null;
        if (object != null) checkSettled(ref);
        out.i64(ref).bool(object != null && object.isReadable());
        if (object == null || !object.isReadable()) return false;
        read(ref);
        for (ModelEdge edge : below) follow(ref, edge);
        return true;
    }

    private Writer locate(long ref) {
        ModelObject object = state.objects.get(ref);
        if (object == null) return out.code(Presence.GONE).i64(Refs.NULL);
        if (object.type() == ObjectLayout.FORWARDER)
            return out.code(Presence.FORWARDED).i64(object.refs().getFirst());
        return out.code(state.isFrozen(ref) ? Presence.MOVING : Presence.HERE).i64(ref);
    }

    private Writer listRoots(String after, int limit) {
        var names = state.roots.tailMap(after, false).keySet().stream();
        return out.list(names.limit(Math.clamp(limit, 0, 1024)).toList(), (name, to) -> to.string(name));
    }

    private long addWithin(long ref) {
        int field = field(state.get(ref).longs());
        requireFreeFor(ref, ClaimedUse.addTo(field));
        var add = new ModelLock(ModelLock.Mode.ADD, ref, field, in.i64(), in.i64(), in.i64());
        long old = state.get(ref).longs().get(field);
        state.transactions.admit(add, old);
        return state.put(ref, state.get(ref).withLong(field, old + add.delta()));
    }

    private Writer append(long ref) {
        int counter = settledLong(ref);
        long value = value(in.i64());
        long used = state.get(ref).longs().get(counter);
        expect(used >= 0 && used < state.get(ref).refs().size());
        state.put(ref, state.get(ref).withRef((int) used, value).withLong(counter, used + 1));
        return hasNames ? out.i64(used) : out;
    }

    private long allocate() {
        ModelObject given = ModelObject.read(in);
        require(given.type() <= ObjectLayout.MAX_USER_TYPE);
        long blank = make(allocated++, SizeClasses.of(given.bytes()));
        require(state.get(blank).type() == ObjectLayout.BLANK);
        state.put(blank, given);
        return resolve(blank, given);
    }

    private long setImage(long ref, ModelObject given) {
        require(given.type() == state.get(ref).type() && !given.isImmutable());
        return resolve(rewrite(ref, given), given);
    }

    private long resolve(long blank, ModelObject given) {
        List<Long> refs = new ArrayList<>();
        for (long ref : given.refs()) refs.add(value(ref));
        return state.put(blank, new ModelObject(given.type(), refs, given.longs(), given.blobs(), given.isImmutable()));
    }

    private long grow(long ref, int refs, int longs, int blobs) {
        require(refs <= ObjectLayout.MAX_REFS && longs <= ObjectLayout.MAX_LONGS && blobs <= ObjectLayout.MAX_BLOBS);
        return rewrite(ref, state.get(ref).grown(refs, longs, blobs));
    }

    private long rewrite(long ref, ModelObject object) {
        workBytes += object.bytes() + state.get(ref).bytes();
        require(object.bytes() <= ObjectLayout.MAX_BYTES);
        return state.put(ref, object);
    }

    private Writer writeRef(Op op, long ref) {
        int field = field(state.get(ref).refs());
        long old = state.get(ref).refs().get(field);
        boolean matches = op != Op.CAS_REF || target() == old;
        long value = value(in.i64());
        if (matches) state.put(ref, state.get(ref).withRef(field, value));
        return op == Op.SET_REF ? out : out.i64(old);
    }

    private Writer writeLong(Op op, long ref) {
        int field = settledLong(ref);
        long old = state.get(ref).longs().get(field);
        boolean matches = op != Op.CAS_LONG || in.i64() == old;
        long value = in.i64() + (op == Op.ADD ? old : 0);
        if (matches) state.put(ref, state.get(ref).withLong(field, value));
        return op == Op.SET_LONG ? out : out.i64(old);
    }

    private Writer writeBytes(Op op, long ref) {
        int field = field(state.get(ref).blobs());
        byte[] old = state.get(ref).blobs().get(field);
        boolean matches = op != Op.CAS_BYTES || Arrays.equals(in.bytes(), old);
        byte[] value = in.bytes();
        if (matches) rewrite(ref, state.get(ref).withBlob(field, value));
        return op == Op.SET_BYTES ? out : out.bytes(old);
    }

    private boolean getEntry(long ref) {
        ModelTable table = entry(ref, false);
        state.transactions.requireNoAdds(ref, 0);
        found = table.value();
        out.i64(table.object().longs().getFirst()).u8(table.size());
        boolean isShown = in.bool();
        if (isShown && state.objects.containsKey(found)) checkSettled(found);
        return show(found, isShown, ModelEdge.readAll(in, in.u16()));
    }

    private Writer writeEntry(Op op, long ref) {
        ModelTable table = entry(ref, true);
        int capacity = in.u8();
        long value = value(in.i64());
        expect(value == Refs.NULL || table.size() < capacity);
        rewrite(ref, table.with(value));
        return op == Op.SET_ENTRY
                ? out
                : out.i64(table.value()).u8(state.get(ref).refs().size());
    }

    String rootName() {
        byte[] name = in.bytes();
        require(name.length >= 1 && name.length <= 256);
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(name))
                    .toString();
        } catch (CharacterCodingException e) {
            throw new MalformedException(e.toString());
        }
    }

    static long keyOf(String root) {
        return Refs.claimOnRoot(root.getBytes(StandardCharsets.UTF_8));
    }

    private Writer writeRoot(Op op, String name) {
        long old = state.roots.getOrDefault(name, Refs.NULL);
        boolean matches = op != Op.CAS_ROOT || target() == old;
        long value = value(in.i64());
        if (matches && value != old) state.transactions.requireUnread(keyOf(name));
        if (matches && value != old) state.delegations.checkRecalled(name);
        if (matches && value == Refs.NULL) state.roots.remove(name);
        else if (matches) state.roots.put(name, value);
        return op == Op.SET_ROOT ? out : out.i64(old);
    }

    private Writer openChannel(long blank, int capacity) {
        require(capacity > 0 && state.get(blank).type() == ObjectLayout.BLANK);
        state.put(blank, ModelObject.empty(ObjectLayout.CHANNEL, 2, 2).withLong(1, capacity));
        return out.i64(blank);
    }

    long channel(long ref) {
        boolean isChannel = state.objects.containsKey(ref) && state.get(ref).type() == ObjectLayout.CHANNEL;
        if (!isChannel) readable(ref);
        require(isChannel);
        return ref;
    }

    private Writer send(long target) {
        long name = in.i64();
        require(Refs.isName(name) && name != Refs.FOUND);
        long message = target(name);
        checkSettled(channel(target));
        state.channels.checkSend(target, 0);
        checkSettled(message);
        require(state.get(message).type() <= ObjectLayout.MAX_USER_TYPE);
        state.channels.commit(state.channels.makeCell(target, message));
        return out;
    }

    private Writer lease(long target, int most, long leaseMs) {
        require(most <= 4096 && leaseMs >= 0 && leaseMs <= 86_400_000);
        if (state.channels.waiting(channel(target)) == 0) checkSettled(target);
        return state.channels.lease(target, most, leaseMs == 0 ? Long.MAX_VALUE : state.clockMs + leaseMs, out);
    }

    private ModelLock expectLease(long target, long cell, int attempt) {
        return state.channels.beginAcknowledgement(channel(target), cell, attempt);
    }

    ModelLock checkAcknowledgement(long target, long cell, int attempt) {
        ModelLock lock = expectLease(target, cell, attempt);
        state.transactions.requireNoWriter(cell);
        state.channels.previous(target, cell);
        return lock;
    }

    private Writer acknowledge(long target, long cell, int attempt) {
        state.channels.commit(checkAcknowledgement(target, cell, attempt));
        return out;
    }

    private Writer release(long cell, int attempt) {
        state.channels.release(cell, attempt);
        return out;
    }

    private Writer issueTicket(long ref, long number, long lifeMs) {
        existing(ref);
        require(lifeMs > 0 && lifeMs <= Limit.TICKET_LIFE_MS.max() && !state.tickets.containsKey(number));
        state.tickets.put(number, new Pins.Ticket(number, ref, state.clockMs + lifeMs, Pins.NO_TOKEN));
        return out;
    }

    private Writer redeemTicket(long number) {
        require(state.tickets.containsKey(number), Outcome.NO_TICKET);
        return out.i64(requireNonNull(state.tickets.remove(number)).ref());
    }

    private Writer migrate(boolean first, long ref, long home, int destination) {
        require(first && !in.hasMore());
        if (destination == Rig.SHARD) return out.i64(0);
        require(destination != Refs.DIRECTORY && destination <= Refs.MAX_SHARD);
        boolean isHomeKnown = Refs.shard(home) == Rig.SHARD || Refs.shard(home) == Rig.OTHER_SHARD;
        require(destination == Rig.OTHER_SHARD && isHomeKnown, Outcome.BUSY);
        require(!state.arriving.containsValue(ref), Outcome.FROZEN);
        require(state.departing.size() < 128, Outcome.BUSY);
        state.departing.put(++state.departures, new ModelState.Departure(ref, home, Move.Stage.SAVE));
        return out.i64(state.departures);
    }

    private Writer expectImage(ModelObject object, ModelObject expected) {
        return expect(object.type() != ObjectLayout.CHANNEL && Arrays.equals(imageOf(object), imageOf(expected)));
    }

    private static byte[] imageOf(ModelObject object) {
        return object.write(new Writer()).toArray();
    }
}
