package io.driftwood.client;

import io.driftwood.client.internal.ProgramProtocol;
import io.driftwood.client.internal.channels.LeaseTerms;
import io.driftwood.client.internal.routing.Where;
import io.driftwood.wire.Limit;
import io.driftwood.wire.ObjectIds;
import io.driftwood.wire.Op;
import io.driftwood.wire.Presence;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The calls of a {@link Scope}, as futures. See there for what each does.
 *
 * <p>Futures complete on the client's loop, or one of its {@link Options#loops(int) loops}, so what is chained to them runs there: it is the fastest place
 * to make the next call, and it should never block. If it does, other calls wait for up to 0.4 s, and then go on without it
 * on other threads. A mistake that shows at once, such as a closed handle, is thrown;
 * anything else fails the future. Calls that are in flight together may take effect in any order, except sends to one
 * channel. A call holds its arguments, so their scopes may close as soon as it has been made.
 */
public final class AsyncScope {
    private static final Result.Decoder<Void> NOTHING = (call, in) -> null;

    private final HandleOwner owner;
    private final Engine engine;
    private final ProgramProtocol program;
    private final long timeoutNs;

    /** When its calls all end, unless it is null. A peek's moves on with its transaction's. */
    final @Nullable LongSupplier sharedDeadlineNs;

    /** Null unless its writes are parts of one call on a structure that was opened by name. */
    private final @Nullable NamedWrite under;

    AsyncScope(HandleOwner owner, long timeoutNs, @Nullable LongSupplier sharedDeadlineNs) {
        this(owner, timeoutNs, sharedDeadlineNs, null);
    }

    private AsyncScope(
            HandleOwner owner, long timeoutNs, @Nullable LongSupplier sharedDeadlineNs, @Nullable NamedWrite under) {
        this.owner = owner;
        this.engine = owner.engine;
        this.program = engine.program;
        this.timeoutNs = timeoutNs;
        this.sharedDeadlineNs = sharedDeadlineNs;
        this.under = under;
    }

    AsyncScope under(NamedWrite call) {
        return new AsyncScope(owner, timeoutNs, sharedDeadlineNs, call);
    }

    long timeoutNs() {
        return sharedDeadlineNs == null ? timeoutNs : Math.max(1, sharedDeadlineNs.getAsLong() - engine.deadline(0));
    }

    public CompletableFuture<Ref> allocate(Draft fields) {
        return allocate(Place.anywhere(), fields);
    }

    public CompletableFuture<Ref> allocate(Place place, Draft fields) {
        ClientCall call = call();
        Batch batch = new Batch(call, place);
        if (place.neighbour != null) call.mayLeaveNeighbour();
        Ref made = batch.allocate(fields);
        return batch.send(call.expect((self, in) -> self.resultOn(made)));
    }

    public CompletableFuture<Void> grow(Ref object, int refs, int longs, int blobs) {
        return single().grow(object, refs, longs, blobs).commitAsync();
    }

    public CompletableFuture<View> read(Ref object) {
        return read(object, ReadPath.NONE);
    }

    public CompletableFuture<View> read(Ref object, ReadPath path) {
        return read(object, PathRead.ITSELF, path);
    }

    /** See {@link io.driftwood.client.typed.TypedScope#estimateAll}. What the path leads to is read as usual. */
    public CompletableFuture<View> estimate(Ref object, ReadPath path) {
        engine.checkOwns(object);
        PathRead read = new PathRead(owner.forNext(), object, path, engine.deadline(timeoutNs()));
        read.start();
        return read;
    }

    public CompletableFuture<@Nullable View> follow(Ref object, int field, ReadPath path) {
        return read(object, ReadPath.checkField(field), path);
    }

    private CompletableFuture<View> read(Ref object, int field, ReadPath path) {
        engine.checkOwns(object);
        PathRead read = new PathRead(owner.forNext(), object, field, path, engine.deadline(timeoutNs()));
        read.start();
        return read;
    }

    /**
     * Looks up a key in a {@link io.driftwood.wire.TableLayout table}, and unless the path is null, reads the value and
     * that path from it. A key that the table does not cover is a {@link ConflictException}.
     */
    public CompletableFuture<Lookup> lookUp(Ref table, byte[] key, @Nullable ReadPath path) {
        engine.checkOwns(table);
        PathRead read = new PathRead(owner.forNext(), table, key, path, engine.deadline(timeoutNs()));
        read.start();
        return read.thenQuietly(read::lookup);
    }

    public CompletableFuture<@Nullable Ref> getRef(Ref object, int field) {
        Batch batch = single();
        return batch.send(batch.getRef(object, field));
    }

    public CompletableFuture<Long> getLong(Ref object, int field) {
        Batch batch = single();
        return batch.send(batch.getLong(object, field));
    }

    public CompletableFuture<byte[]> getBytes(Ref object, int field) {
        Batch batch = single();
        return batch.send(batch.getBytes(object, field));
    }

    public CompletableFuture<Void> setRef(Ref object, int field, @Nullable Ref value) {
        return single().setRef(object, field, value).commitAsync();
    }

    public CompletableFuture<Void> setLong(Ref object, int field, long value) {
        return single().setLong(object, field, value).commitAsync();
    }

    public CompletableFuture<Void> setBytes(Ref object, int field, byte[] value) {
        return single().setBytes(object, field, value).commitAsync();
    }

    public CompletableFuture<@Nullable Ref> swapRef(Ref object, int field, @Nullable Ref value) {
        Batch batch = single();
        return batch.send(batch.swapRef(object, field, value));
    }

    public CompletableFuture<Long> swapLong(Ref object, int field, long value) {
        Batch batch = single();
        return batch.send(batch.swapLong(object, field, value));
    }

    public CompletableFuture<byte[]> swapBytes(Ref object, int field, byte[] value) {
        Batch batch = single();
        return batch.send(batch.swapBytes(object, field, value));
    }

    public CompletableFuture<Boolean> compareAndSetRef(
            Ref object, int field, @Nullable Ref expected, @Nullable Ref value) {
        Batch batch = single();
        return batch.send(batch.compareAndSetRef(object, field, expected, value));
    }

    public CompletableFuture<Boolean> compareAndSetLong(Ref object, int field, long expected, long value) {
        Batch batch = single();
        return batch.send(batch.compareAndSetLong(object, field, expected, value));
    }

    public CompletableFuture<Boolean> compareAndSetBytes(Ref object, int field, byte[] expected, byte[] value) {
        Batch batch = single();
        return batch.send(batch.compareAndSetBytes(object, field, expected, value));
    }

    public CompletableFuture<@Nullable Ref> compareAndExchangeRef(
            Ref object, int field, @Nullable Ref expected, @Nullable Ref value) {
        Batch batch = single();
        return batch.send(batch.compareAndExchangeRef(object, field, expected, value));
    }

    public CompletableFuture<Long> compareAndExchangeLong(Ref object, int field, long expected, long value) {
        Batch batch = single();
        return batch.send(batch.compareAndExchangeLong(object, field, expected, value));
    }

    public CompletableFuture<Long> getAndAdd(Ref object, int field, long delta) {
        Batch batch = single();
        return batch.send(batch.getAndAdd(object, field, delta));
    }

    public CompletableFuture<@Nullable Ref> getRoot(String name) {
        ClientCall call = onRoot(Op.GET_ROOT, name);
        return call.send(call.expect(ClientCall::readRef));
    }

    /** For collections: makes a call that holds so many bytes of the Java heap until it ends, and sends so many. It is refused unless both fit. */
    public <T extends @Nullable Object> CompletableFuture<T> holding(
            long bytes, long requestBytes, Ref structure, Supplier<CompletableFuture<T>> call) {
        Runnable giveBack = engine.openCalls.makeRoomForValue(bytes, requestBytes, structure.id);
        if (giveBack == null) return CompletableFuture.failedFuture(CallFuture.exception(OpenCalls.FULL));
        try {
            return call.get().whenComplete((value, failure) -> giveBack.run());
        } catch (RuntimeException | Error thrown) {
            giveBack.run();
            throw thrown;
        }
    }

    public CompletableFuture<Void> checkRoot(NamedRoot root) {
        owner.checkOpen();
        return new RootChecks(owner, root.alone).check(engine.deadline(timeoutNs()));
    }

    public CompletableFuture<Void> setRoot(String name, @Nullable Ref value) {
        if (value == null) return removeRoot(name);
        long wanted = value.id();
        ClientCall call =
                onRoot(Op.CAS_ROOT, Roots.checkNotReserved(name)).compared(null).value(value);
        CallFuture<Long> found = call.send(call.expect((self, in) -> in.i64()));
        CallFuture<Void> promise = new CallFuture<>();
        checkWasUnset(name, wanted, found, promise);
        return promise;
    }

    private static void checkWasUnset(
            String name, long wanted, CompletableFuture<?> found, CompletableFuture<Void> set) {
        var unused = found.handle((old, failure) -> {
                    if (failure instanceof OutcomeUnknownException unknown) {
                        CompletableFuture<Void> late = new CompletableFuture<>();
                        checkWasUnset(name, wanted, unknown.outcome(), late);
                        return set.completeExceptionally(
                                new OutcomeUnknownException(String.valueOf(unknown.getMessage()), late));
                    }
                    if (failure != null) return set.completeExceptionally(failure);
                    boolean wasUnset = old.equals(Refs.NULL) || old.equals(wanted);
                    return wasUnset ? set.complete(null) : set.completeExceptionally(Roots.rootIsSet(name));
                })
                .exceptionally(set::completeExceptionally);
    }

    public CompletableFuture<Void> removeRoot(String name) {
        ClientCall call = onRoot(Op.SWAP_ROOT, Roots.checkNotReserved(name)).value(null);
        return call.send(call.expect(NOTHING));
    }

    public CompletableFuture<@Nullable Ref> replaceRoot(String name, @Nullable Ref value) {
        ClientCall call = onRoot(Op.SWAP_ROOT, Roots.checkNotReserved(name)).value(value);
        return call.send(call.expect(ClientCall::readRef));
    }

    public CompletableFuture<Boolean> compareAndSetRoot(String name, @Nullable Ref expected, @Nullable Ref value) {
        return compareAndSetAnyRoot(Roots.checkNotReserved(name), expected, value);
    }

    CompletableFuture<Boolean> compareAndSetAnyRoot(String name, @Nullable Ref expected, @Nullable Ref value) {
        long wanted = expected == null ? Refs.NULL : expected.id();
        ClientCall call = onRoot(Op.CAS_ROOT, name).compared(expected).value(value);
        return call.send(call.expect((self, in) -> in.i64() == wanted));
    }

    public CompletableFuture<List<String>> listRoots(String after, int limit) {
        if (limit > Limit.LISTED_ROOTS.max()) throw new BadArgumentException(Limit.LISTED_ROOTS.exceededBy(limit));
        ClientCall call = onRoot(Op.LIST_ROOTS, after).field(limit);
        return call.send(call.expect((self, in) -> in.list(Reader::string)));
    }

    public CompletableFuture<Location> locate(Ref object) {
        CallFuture<Location> promise = new CallFuture<>();
        long deadlineNs = engine.deadline(timeoutNs());
        return start(object, promise, () -> program.locate(object.id, deadlineNs, promise.after(this::location)));
    }

    public CompletableFuture<Boolean> exists(ObjectId id) {
        String objection = ObjectIds.objectionTo(id.cluster(), id.id(), engine.topology().map);
        if (objection != null) throw new BadArgumentException(objection);
        return existsHere(id.id());
    }

    public CompletableFuture<Boolean> exists(long id) {
        String objection = ObjectIds.objectionToBare(id, engine.topology().map);
        if (objection != null)
            throw new BadArgumentException(
                    objection + ". Use ref.objectId(), or heap.objectId(id) if you know that the id is this cluster's");
        return existsHere(id);
    }

    private CompletableFuture<Boolean> existsHere(long id) {
        if (Refs.shard(id) == Refs.DIRECTORY || Refs.isName(id))
            throw new BadArgumentException(id + " is not an object's id");
        if (engine.topology().map.isOfLostShard(id)) return CompletableFuture.completedFuture(false);
        // A view's map is final, so a shard that it lacks was opened afterwards.
        if (engine.readsSnapshot && engine.topology().map.shard(Refs.shard(id)) == null)
            return CompletableFuture.completedFuture(false);
        ClientCall call = call().begin(Op.LOCATE);
        call.where(new Where(Where.Kind.HOME, id));
        call.ops.i64(id);
        return call.send(call.expect((self, in) -> Presence.read(in) != Presence.GONE));
    }

    public CompletableFuture<Void> migrate(Ref object, Place destination) {
        owner.checkMayWrite();
        CallFuture<Void> promise = new CallFuture<>();
        long deadlineNs = engine.deadline(timeoutNs());
        Where where = destination.where();
        Ref neighbour = destination.neighbour == null ? object : destination.neighbour;
        engine.checkOwns(neighbour);
        return start(object, promise, () -> {
            if (engine.isReleased(neighbour.owner)) promise.failed(HandleOwner.CLOSED);
            else program.migrate(object.id, where, deadlineNs, promise);
        });
    }

    public CompletableFuture<Ref> openChannel(Place place, int capacity) {
        ClientCall call = call();
        call.where(place.where());
        if (place.neighbour != null) call.begin(Op.VISIT).target(place.neighbour);
        call.begin(Op.OPEN_CHANNEL).field(capacity);
        return call.send(call.expect(ClientCall::readRef));
    }

    public CompletableFuture<Void> send(Ref channel, byte[] bytes, @Nullable Ref... refs) {
        return send(channel, Draft.of().refs(refs).bytes(bytes));
    }

    public CompletableFuture<Void> send(Ref channel, Draft message) {
        ClientCall call = new ClientCall(owner.forChannels(), timeoutNs(), 32);
        engine.first.program.keepInOrder(call, channel.id());
        return new Batch(call, Place.anywhere()).sendMessage(channel, message).commitAsync();
    }

    public CompletableFuture<Optional<Message>> receive(Ref channel, Duration timeout) {
        return receive(channel, timeout, CompletableFuture::completedFuture);
    }

    <T> CompletableFuture<Optional<T>> receive(
            Ref channel, Duration timeout, Function<Message, CompletableFuture<T>> readRest) {
        return plainReceive(readRest).start(channel, Options.nanos(timeout));
    }

    <T> PlainReceive<T> plainReceive(Function<Message, CompletableFuture<T>> readRest) {
        return new PlainReceive<>(owner.forChannels(), timeoutNs(), readRest);
    }

    /** For the typed layer: a {@link #read} of a part of a message. It ends a receive, so it is never refused for an overload. */
    public CompletableFuture<View> readPart(Ref part, ReadPath path) {
        engine.checkOwns(part);
        PathRead read = new PathRead(owner.forNext(), part, PathRead.ITSELF, path, engine.deadline(timeoutNs()));
        read.continuesWork = true;
        read.start();
        return read;
    }

    public CompletableFuture<Optional<LeasedMessage<Message>>> lease(
            Ref channel, Duration leaseTime, Duration timeout) {
        return lease(channel, 1, leaseTime, timeout, leases -> leases.stream().findFirst());
    }

    public CompletableFuture<List<LeasedMessage<Message>>> lease(
            Ref channel, int most, Duration leaseTime, Duration timeout) {
        return lease(channel, most, leaseTime, timeout, leases -> leases);
    }

    /** The future is the call's own, so that to cancel it gives the messages back. */
    private <R> CompletableFuture<R> lease(
            Ref channel,
            int most,
            Duration leaseTime,
            Duration timeout,
            Function<List<LeasedMessage<Message>>, R> result) {
        if (most < 1) throw new BadArgumentException("a lease must be of at least one message, not " + most);
        if (most > Limit.LEASE_BATCH.max()) throw new BadArgumentException(Limit.LEASE_BATCH.exceededBy(most));
        long leaseMs = Math.max(1, Options.nanos(Options.positive(leaseTime, "lease time")) / 1_000_000);
        if (leaseMs > Limit.MESSAGE_LEASE_MS.max())
            throw new BadArgumentException(Limit.MESSAGE_LEASE_MS.exceededBy(leaseMs));
        HandleOwner holder = owner.forChannels();
        var acknowledger = new LeasedMessage.Acknowledger(lease -> acknowledge(List.of(lease)), this::timeoutNs);
        ReceiveCall<R> call = new ReceiveCall.Leasing<>(
                holder,
                all -> result.apply(all.stream()
                        .map(held -> new LeasedMessage<Message>(acknowledger, holder, held, message -> message))
                        .toList()));
        return call.start(channel, new LeaseTerms(channel.id, most, leaseMs), Options.nanos(timeout), timeoutNs());
    }

    public CompletableFuture<Void> acknowledge(Collection<? extends LeasedMessage<?>> leases) {
        List<LeasedMessage<?>> all = List.copyOf(leases);
        return transact(tx -> {
            all.forEach(tx::acknowledge);
            return CompletableFuture.completedFuture(null);
        });
    }

    public CompletableFuture<byte[]> issueTicket(Ref object, Duration life) {
        return TicketCalls.issue(owner.forNext(), timeoutNs(), object, life);
    }

    /** If this very future is cancelled or timed out, or the client is closed meanwhile, the ticket is put back, for a day. */
    public CompletableFuture<Ref> redeem(byte[] ticket) {
        return TicketCalls.redeem(owner.forNext(), timeoutNs(), ticket);
    }

    /**
     * The body gives a future, and must not block: it reads with {@link Transaction#readAsync}. After a conflict it runs again
     * on the client's loop.
     */
    public <T> CompletableFuture<T> transact(Function<Transaction, ? extends CompletionStage<T>> body) {
        return TransactionRunner.runAsync(this.<T>firstAttempt(true), body);
    }

    public <T> CompletableFuture<T> transactOnce(Function<Transaction, ? extends CompletionStage<T>> body) {
        return TransactionRunner.runAsync(this.<T>firstAttempt(false), body);
    }

    <T extends @Nullable Object> Attempt<T> firstAttempt(boolean retries) {
        owner.checkOpen();
        return Attempt.first(owner, timeoutNs(), retries, under);
    }

    Batch batch(Place place) {
        ClientCall call = new ClientCall(owner.forNext(), timeoutNs, 320).partOf(under);
        if (sharedDeadlineNs != null) call.endBy(sharedDeadlineNs.getAsLong());
        return new Batch(call, place);
    }

    private Batch single() {
        return new Batch(call(), Place.anywhere());
    }

    private ClientCall call() {
        return new ClientCall(owner.forNext(), timeoutNs(), 32).partOf(under);
    }

    private ClientCall onRoot(Op op, String name) {
        return call().onRoot(op, name);
    }

    /** Runs work on the loop, if the object is still held when its turn comes. */
    private <T> CallFuture<T> start(Ref object, CallFuture<T> promise, Runnable work) {
        owner.checkOpen();
        engine.checkOwns(object);
        engine.start(
                () -> {
                    if (engine.isReleased(object.owner)) promise.failed(HandleOwner.CLOSED);
                    else work.run();
                },
                promise);
        return promise;
    }

    private Location location(long ref) {
        return new Location(Refs.shard(ref), engine.nodeOf(Refs.shard(ref)));
    }
}
