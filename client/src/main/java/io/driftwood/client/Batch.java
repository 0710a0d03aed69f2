package io.driftwood.client;

import io.driftwood.client.internal.ProgramProtocol;
import io.driftwood.wire.Op;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Operations that happen in order, in one request, wholly or not at all. The objects that they work on must be on one
 * shard, where any new objects go too; the references that they store may point anywhere.
 *
 * <pre>{@code
 * Batch batch = scope.batch();
 * Ref route = batch.declare();
 * Ref leg = batch.allocate(Draft.of(LEG).refs(route));
 * batch.allocate(route, Draft.of(ROUTE).refs(leg));
 * batch.expectLong(shipment, VERSION, 7).setRef(shipment, PLAN, route);
 * batch.commit();      // route and leg are now ordinary handles
 * }</pre>
 *
 * A batch is built by one thread and sent once. The operations are those of {@link Scope}.
 */
public final class Batch {
    private static final Result.Decoder<Long> LONG = (call, in) -> in.i64();
    private static final Result.Decoder<byte[]> BYTES = (call, in) -> in.bytes();

    private final ClientCall call;
    private final boolean visitsNeighbour;
    private List<Ref> created = List.of();

    /** How many bytes of the request belong to operations that were accepted whole. */
    private int soundBytes;

    Batch(ClientCall call, Place place) {
        this.call = call;
        call.where(place.where());
        // Visiting the neighbour makes the request follow it, if it has migrated.
        visitsNeighbour = place.neighbour != null && !place.neighbour.isPending();
        if (place.neighbour != null) call.begin(Op.VISIT).target(place.neighbour);
        end();
    }

    /** A handle on an object that this batch will allocate later, so that earlier ones can point to it. */
    public Ref declare() {
        return new Ref(call.owner.forNext(), Refs.NULL);
    }

    /** Makes an object. Until the batch commits, the handle can be used only in this batch. */
    public Ref allocate(Draft fields) {
        return allocate(declare(), fields);
    }

    /** Makes an object that was {@link #declare declared}, and returns the same handle. */
    public Ref allocate(Ref declared, Draft fields) {
        if (declared.id != Refs.NULL) throw new BadArgumentException("the handle has been allocated already");
        if (declared.owner.engine != call.owner.engine)
            throw new BadArgumentException("the handle was declared by another scope's batch");
        withParts(fields).writeTo(begin(Op.ALLOCATE));
        if (created.isEmpty()) created = new ArrayList<>();
        declared.id = Refs.name(created.size());
        created.add(declared);
        end((self, in) -> {
            ProgramProtocol program = self.owner.engine.program;
            declared.id = in.i64();
            program.hold(declared.owner.rootSet, declared.id);
            return declared;
        });
        return declared;
    }

    private Draft withParts(Draft fields) {
        return fields.hasParts() ? fields.withParts(this::allocate) : fields;
    }

    /** The message is a new object that the program never holds. */
    Batch sendMessage(Ref channel, Draft message) {
        withParts(message).writeTo(begin(Op.ALLOCATE));
        call.begin(Op.SEND).target(channel).ops.i64(Refs.name(created.size()));
        return end();
    }

    /** Adds empty fields until the object has at least so many of each kind. */
    public Batch grow(Ref object, int refs, int longs, int blobs) {
        begin(Op.GROW).target(object).ops.i32(refs).i32(longs).i32(blobs);
        return end();
    }

    /** Unless the field has this value, the batch does nothing and fails with a {@link ConflictException}. */
    public Batch expectRef(Ref object, int field, @Nullable Ref value) {
        on(Op.EXPECT_REF, object, field).compared(value);
        return end();
    }

    /** Unless the field has this value, the batch does nothing and fails with a {@link ConflictException}. */
    public Batch expectLong(Ref object, int field, long value) {
        on(Op.EXPECT_LONG, object, field).ops.i64(value);
        return end();
    }

    /** Unless the object is of this type, the batch does nothing and fails with a {@link WrongTypeException}. */
    public Batch expectType(Ref object, int type) {
        begin(Op.EXPECT_TYPE).target(object).ops.u16(Draft.checkType(type));
        return end();
    }

    public Result<View> read(Ref object) {
        begin(Op.READ).target(object);
        return end((self, in) -> self.readView(object.id, in));
    }

    public Result<@Nullable Ref> getRef(Ref object, int field) {
        on(Op.GET_REF, object, field);
        return end(ClientCall::readRef);
    }

    public Result<Long> getLong(Ref object, int field) {
        on(Op.GET_LONG, object, field);
        return end(LONG);
    }

    public Result<byte[]> getBytes(Ref object, int field) {
        on(Op.GET_BYTES, object, field);
        return end(BYTES);
    }

    public Batch setRef(Ref object, int field, @Nullable Ref value) {
        on(Op.SET_REF, object, field).value(value);
        return end();
    }

    public Batch setLong(Ref object, int field, long value) {
        on(Op.SET_LONG, object, field).ops.i64(value);
        return end();
    }

    public Batch setBytes(Ref object, int field, byte[] value) {
        on(Op.SET_BYTES, object, field).ops.bytes(value);
        return end();
    }

    public Result<@Nullable Ref> swapRef(Ref object, int field, @Nullable Ref value) {
        on(Op.SWAP_REF, object, field).value(value);
        return end(ClientCall::readRef);
    }

    public Result<Long> swapLong(Ref object, int field, long value) {
        on(Op.SWAP_LONG, object, field).ops.i64(value);
        return end(LONG);
    }

    public Result<byte[]> swapBytes(Ref object, int field, byte[] value) {
        on(Op.SWAP_BYTES, object, field).ops.bytes(value);
        return end(BYTES);
    }

    /** The batch goes on whether or not it matched. To stop it, use {@link #expectRef}. */
    public Result<Boolean> compareAndSetRef(Ref object, int field, @Nullable Ref expected, @Nullable Ref value) {
        on(Op.CAS_REF, object, field).compared(expected).value(value);
        return end((self, in) -> in.i64() == (expected == null ? Refs.NULL : expected.id));
    }

    public Result<Boolean> compareAndSetLong(Ref object, int field, long expected, long value) {
        on(Op.CAS_LONG, object, field).ops.i64(expected).i64(value);
        return end((self, in) -> in.i64() == expected);
    }

    public Result<Boolean> compareAndSetBytes(Ref object, int field, byte[] expected, byte[] value) {
        byte[] wanted = expected.clone();
        on(Op.CAS_BYTES, object, field).ops.bytes(wanted).bytes(value);
        return end((self, in) -> Arrays.equals(in.bytes(), wanted));
    }

    public Result<@Nullable Ref> compareAndExchangeRef(
            Ref object, int field, @Nullable Ref expected, @Nullable Ref value) {
        on(Op.CAS_REF, object, field).compared(expected).value(value);
        return end(ClientCall::readRef);
    }

    public Result<Long> compareAndExchangeLong(Ref object, int field, long expected, long value) {
        on(Op.CAS_LONG, object, field).ops.i64(expected).i64(value);
        return end(LONG);
    }

    public Result<Long> getAndAdd(Ref object, int field, long delta) {
        on(Op.ADD, object, field).ops.i64(delta);
        return end(LONG);
    }

    /**
     * Stores a reference in the field whose number a long holds, adds one to that long, and gives the number. If the object has no such
     * field, the batch fails with a {@link ConflictException}.
     */
    public Result<Long> appendRef(Ref object, int counter, @Nullable Ref value) {
        on(Op.APPEND_REF, object, counter).value(value);
        return end(LONG);
    }

    /**
     * Looks up a key in a {@link io.driftwood.wire.TableLayout table}. Until the next look-up, the batch can work on the
     * value by the handle that this returns. If it does so, and there is none on this shard, that is a conflict.
     * Once the batch has committed, it is an ordinary handle, if the key had a value.
     */
    public Ref lookUp(Ref table, byte[] key) {
        begin(Op.GET_ENTRY).target(table).ops.bytes(key).bool(false).u16(0);
        Ref found = call.lookedUp();
        end((self, in) -> {
            in.skip(Long.BYTES + 1);
            found.id = in.i64();
            if (found.id != Refs.NULL) self.owner.engine.program.hold(found.owner.rootSet, found.id);
            return in.skip(1);
        });
        return found;
    }

    /** Unless the key has this value, or for null has none, the batch fails with a {@link ConflictException}. */
    public Batch expectEntry(Ref table, byte[] key, @Nullable Ref value) {
        begin(Op.EXPECT_ENTRY).target(table).ops.bytes(key);
        call.compared(value);
        return end();
    }

    /**
     * The batch fails with a {@link ConflictException} unless the key has no value, or one that is on this shard, is of the draft's type, and
     * has no more fields of any kind than the draft.
     */
    public Batch expectEntryFits(Ref table, byte[] key, Draft draft) {
        draft.check();
        begin(Op.EXPECT_ENTRY_FITS).target(table).ops.bytes(key).i64(draft.header());
        return end();
    }

    /** @param entries how many the table has now */
    public record Swapped(@Nullable Ref old, int entries) {}

    /** Null removes the entry. Anything else is a conflict if the table has as many entries as the capacity. */
    public Result<Swapped> swapEntry(Ref table, byte[] key, int capacity, @Nullable Ref value) {
        begin(Op.SWAP_ENTRY).target(table).ops.bytes(key).u8(Images.checkCapacity(capacity));
        call.value(value);
        return end((self, in) -> new Swapped(self.readRef(in), in.u8()));
    }

    /** Sends the batch and waits. Afterwards its results have their values. */
    public void commit() {
        Engine engine = call.owner.engine;
        engine.checkMayBlock();
        engine.await(commitAsync(), call.timeoutNs);
    }

    public CompletableFuture<Void> commitAsync() {
        checkSound();
        return send(end((self, in) -> null));
    }

    /** Sends the batch, with the future of its last result. */
    <T> CompletableFuture<T> send(Result<T> last) {
        call.settleNames(created);
        if (visitsNeighbour) call.leaveNeighbourForOtherTargets();
        return call.send(last);
    }

    private ClientCall begin(Op op) {
        checkSound();
        return call.begin(op);
    }

    private ClientCall on(Op op, Ref object, int field) {
        return begin(op).target(object).field(field);
    }

    private Batch end() {
        soundBytes = call.ops.length();
        return this;
    }

    private <T> Result<T> end(Result.Decoder<T> decoder) {
        soundBytes = call.ops.length();
        return call.expect(decoder);
    }

    private void checkSound() {
        if (call.ops.length() != soundBytes)
            throw new BadArgumentException("an earlier operation of this batch was rejected; start a new batch");
    }
}
