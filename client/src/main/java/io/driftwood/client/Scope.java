package io.driftwood.client;

import io.driftwood.client.internal.threads.BlockingCalls;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where a program works on the heap. Every handle that a call gives back belongs to the scope, and keeps its object
 * alive until the scope closes. Calls take handles of any open scope. Scopes are cheap and only ever grow, so open one
 * for each piece of work, and {@link #keep} what must outlive it. Any number of threads may share one.
 *
 * <p>These calls block, in a way that suits virtual threads; {@link #async} has the same as futures. Each is
 * linearizable, and ends by its deadline in one of three ways: done; a {@link RefusedException}, with no effect; or,
 * for a write, an {@link OutcomeUnknownException}. Since the wait is bounded, only {@link #receive} and {@link #lease} heed interrupts.
 */
public final class Scope implements AutoCloseable {
    final HandleOwner owner;
    private final Engine engine;
    private final AsyncScope async;

    Scope(HandleOwner owner, long timeoutNs) {
        this(owner, timeoutNs, null);
    }

    Scope(HandleOwner owner, long timeoutNs, @Nullable LongSupplier sharedDeadlineNs) {
        this(owner, new AsyncScope(owner, timeoutNs, sharedDeadlineNs));
    }

    private Scope(HandleOwner owner, AsyncScope async) {
        this.owner = owner;
        this.engine = owner.engine;
        this.async = async;
    }

    /** The same calls, as futures. */
    public AsyncScope async() {
        return async;
    }

    /**
     * Shows where the time goes. The listener is told of each answer to the reads, writes and transactions that are begun
     * in this scope from now on, before the call that it belongs to ends. It runs on the client's loop, and must not block.
     */
    public void trace(Consumer<Span> listener) {
        owner.trace(new ScopeTrace(listener));
    }

    /** A handle in this scope on the same object. It asks nothing of the cluster, and the old handle stays valid. */
    public Ref keep(Ref handle) {
        engine.checkOwns(handle);
        return owner.forNext().copy(handle.owner, handle.id());
    }

    /**
     * Runs a strictly serializable transaction, over any objects on any shards, and returns what its body did. After a
     * conflict the body runs again, until the deadline brings a refusal. So it does for a while if one shard is full and
     * another is not. If the body throws, nothing has changed. Once it has committed, its handles belong to this scope.
     */
    public <T extends @Nullable Object> T transact(Function<Transaction, T> body) {
        return TransactionRunner.<T>run(async.<T>firstAttempt(true), body);
    }

    /** The same, but the body runs once, and a conflict is a {@link ConflictException}. */
    public <T extends @Nullable Object> T transactOnce(Function<Transaction, T> body) {
        return TransactionRunner.<T>run(async.<T>firstAttempt(false), body);
    }

    /** For a call on a data structure that is several requests: the same scope, but they have one deadline between them, from now. */
    public Scope forOneCall() {
        if (async.sharedDeadlineNs != null) return this;
        long deadlineNs = engine.deadline(async.timeoutNs());
        return new Scope(owner, async.timeoutNs(), () -> deadlineNs);
    }

    /** For such a call that blocks. Its thread can then find its steps, should they wait behind the application's blocked callbacks. */
    public <T extends @Nullable Object> T blockFor(Supplier<T> steps) {
        return BlockingCalls.<T>enclose(steps);
    }

    /**
     * For a data structure that has just been opened by name. It asks the cluster to promise that this program will hear before the root
     * changes, so that checks need not ask. Should that fail, they ask, and try for a promise again.
     */
    public void relyOn(NamedRoot root) {
        engine.checkMayBlock();
        CallFuture<Void> asked = new CallFuture<>();
        long deadlineNs = engine.deadline(async.timeoutNs());
        engine.start(
                () -> engine.program.delegations.renew(root.delegation, deadlineNs, () -> asked.done(null)), asked);
        await(asked);
    }

    /** For a data structure that has just been read. Throws {@link ClosedException} unless the root still pointed to it. */
    public void checkRoot(NamedRoot root) {
        engine.checkMayBlock();
        await(async.checkRoot(root));
    }

    /**
     * For a write to a data structure, which must be made in the scope that it is given. It does nothing if the root has gone, and the root
     * is checked again after it. If the root goes in between, the {@link ClosedException} says that the write may have taken effect. If it
     * can't be checked in time, the outcome is unknown.
     */
    public <T extends @Nullable Object> T writeUnder(NamedRoot root, Function<Scope, T> write) {
        engine.checkMayBlock();
        NamedWrite call = new NamedWrite(owner, root);
        if (!call.isGuarded()) checkRoot(root);
        T value;
        try {
            value = write.apply(new Scope(owner, async.under(call)));
        } catch (RuntimeException failure) {
            CompletableFuture<T> told = call.ended(null, failure, engine.deadline(async.timeoutNs()));
            Throwable verdict = await(told.handle((none, thrown) -> thrown));
            throw verdict != failure && verdict instanceof DriftwoodException ours ? ours.inThisThread() : failure;
        } catch (Error broken) {
            call.handles.handOver();
            throw broken;
        }
        return await(call.ended(value, null, engine.deadline(async.timeoutNs())));
    }

    /** The same for a write that gives a future. */
    public <T extends @Nullable Object> CompletableFuture<T> writeUnderAsync(
            NamedRoot root, Function<Scope, CompletableFuture<T>> write) {
        NamedWrite call = new NamedWrite(owner, root);
        Scope under = new Scope(owner, async.under(call));
        CompletableFuture<T> written =
                call.isGuarded() ? write.apply(under) : async.checkRoot(root).thenCompose(none -> write.apply(under));
        return written.handle((value, failure) -> failure)
                .thenCompose(failure -> call.<T>ended(
                        failure == null ? written.join() : null, failure, engine.deadline(async.timeoutNs())));
    }

    /** Begins an atomic batch. It runs where the objects that it works on are, or anywhere if it only allocates. */
    public Batch batch() {
        return async.batch(Place.anywhere());
    }

    /** Begins an atomic batch that allocates at a place. If it works on existing objects, it runs where they are. */
    public Batch batch(Place place) {
        return async.batch(place);
    }

    /** Makes an object wherever the library likes. */
    public Ref allocate(Draft fields) {
        return await(blocking().allocate(fields));
    }

    /** Makes an object. */
    public Ref allocate(Place place, Draft fields) {
        return await(blocking().allocate(place, fields));
    }

    /** Adds empty fields until the object has at least so many of each kind. */
    public void grow(Ref object, int refs, int longs, int blobs) {
        await(blocking().grow(object, refs, longs, blobs));
    }

    /** Reads a whole object. */
    public View read(Ref object) {
        return await(blocking().read(object));
    }

    /** Reads an object and those that a path leads to from it. See {@link View#follow}. */
    public View read(Ref object, ReadPath path) {
        return await(blocking().read(object, path));
    }

    /** The same for what a field points to, or null if it is null. The object itself, which may be large, is not sent. */
    public @Nullable View follow(Ref object, int field, ReadPath path) {
        return await(blocking().follow(object, field, path));
    }

    public @Nullable Ref getRef(Ref object, int field) {
        return await(blocking().getRef(object, field));
    }

    public long getLong(Ref object, int field) {
        return await(blocking().getLong(object, field));
    }

    public byte[] getBytes(Ref object, int field) {
        return await(blocking().getBytes(object, field));
    }

    public void setRef(Ref object, int field, @Nullable Ref value) {
        await(blocking().setRef(object, field, value));
    }

    public void setLong(Ref object, int field, long value) {
        await(blocking().setLong(object, field, value));
    }

    public void setBytes(Ref object, int field, byte[] value) {
        await(blocking().setBytes(object, field, value));
    }

    /** Sets a field and returns what it held. */
    public @Nullable Ref swapRef(Ref object, int field, @Nullable Ref value) {
        return await(blocking().swapRef(object, field, value));
    }

    public long swapLong(Ref object, int field, long value) {
        return await(blocking().swapLong(object, field, value));
    }

    public byte[] swapBytes(Ref object, int field, byte[] value) {
        return await(blocking().swapBytes(object, field, value));
    }

    /** Sets a field if it holds what is expected, and says whether it did. */
    public boolean compareAndSetRef(Ref object, int field, @Nullable Ref expected, @Nullable Ref value) {
        return await(blocking().compareAndSetRef(object, field, expected, value));
    }

    public boolean compareAndSetLong(Ref object, int field, long expected, long value) {
        return await(blocking().compareAndSetLong(object, field, expected, value));
    }

    public boolean compareAndSetBytes(Ref object, int field, byte[] expected, byte[] value) {
        return await(blocking().compareAndSetBytes(object, field, expected, value));
    }

    /** Sets a field if it holds what is expected, and returns what it held. */
    public @Nullable Ref compareAndExchangeRef(Ref object, int field, @Nullable Ref expected, @Nullable Ref value) {
        return await(blocking().compareAndExchangeRef(object, field, expected, value));
    }

    public long compareAndExchangeLong(Ref object, int field, long expected, long value) {
        return await(blocking().compareAndExchangeLong(object, field, expected, value));
    }

    /** Adds to a field and returns what it held. */
    public long getAndAdd(Ref object, int field, long delta) {
        return await(blocking().getAndAdd(object, field, delta));
    }

    /** What a named root points to, or null if there is none. Named roots outlive every program. */
    public @Nullable Ref getRoot(String name) {
        return await(blocking().getRoot(name));
    }

    /**
     * Gives an object a name, or removes the root if the value is null. If another object has that name, it is a {@link
     * BadArgumentException}, since all that hangs from that one would be lost: see {@link #replaceRoot}.
     */
    public void setRoot(String name, @Nullable Ref value) {
        await(blocking().setRoot(name, value));
    }

    public void removeRoot(String name) {
        await(blocking().removeRoot(name));
    }

    /** Sets a named root whatever it pointed to, and returns that. */
    public @Nullable Ref replaceRoot(String name, @Nullable Ref value) {
        return await(blocking().replaceRoot(name, value));
    }

    /** Sets a named root if it is as expected, where null means that there is none. */
    public boolean compareAndSetRoot(String name, @Nullable Ref expected, @Nullable Ref value) {
        return await(blocking().compareAndSetRoot(name, expected, value));
    }

    /** For {@code Schema.declare}, and not for programs: the one way to change {@link Roots#TYPES}, which every other call refuses. */
    public boolean compareAndSetTypes(@Nullable Ref expected, Ref declarations) {
        return await(blocking().compareAndSetAnyRoot(Roots.TYPES, expected, Objects.requireNonNull(declarations)));
    }

    /** Up to {@code limit} names of roots, in order, from the first that comes after {@code after}. Begin with "". At most 1,024. */
    public List<String> listRoots(String after, int limit) {
        return await(blocking().listRoots(after, limit));
    }

    /** Where the object is now. */
    public Location locate(Ref object) {
        return await(blocking().locate(object));
    }

    /**
     * Whether the object has yet to be collected. Asking does not keep it alive.
     *
     * @throws BadArgumentException if the id is another cluster's, such as the one that this was restored from
     */
    public boolean exists(ObjectId id) {
        return await(blocking().exists(id));
    }

    /**
     * The same for a {@link Ref#id}.
     *
     * @throws BadArgumentException if this cluster was restored from a backup, since it can't tell whose id that is
     */
    public boolean exists(long id) {
        return await(blocking().exists(id));
    }

    /** Moves an object, and returns when the move is over. Every reference to it goes on working. Channels cannot move. */
    public void migrate(Ref object, Place destination) {
        await(blocking().migrate(object, destination));
    }

    /** Makes a channel: a queue of messages, which is an object like any other. Put it near its receivers. */
    public Ref openChannel(Place place, int capacity) {
        return await(blocking().openChannel(place, capacity));
    }

    /**
     * Adds a message to a channel, which from then on keeps its references alive. This program's messages to a channel
     * arrive in the order of the calls, even if it does not wait between them; one that is refused never arrives. At a full
     * channel it waits for room, up to the deadline.
     */
    public void send(Ref channel, byte[] bytes, @Nullable Ref... refs) {
        await(blocking().send(channel, bytes, refs));
    }

    /** The same, for a message with any fields. See {@link Message#view}. */
    public void send(Ref channel, Draft message) {
        await(blocking().send(channel, message));
    }

    /**
     * Gives the next message, or nothing if none comes in time. The message is acknowledged as soon as it has been returned, so
     * it comes again, as a {@link Message#isRepeat repeat}, only if this program dies or expires in that moment. If it dies later,
     * it has had the message. For work that must outlive its worker, use {@link Transaction#receive} or {@link #lease}.
     *
     * <p>A receive that fails, or is interrupted or cancelled, leaves its message in the channel. Its outcome is never unknown.
     */
    public Optional<Message> receive(Ref channel, Duration timeout) throws InterruptedException {
        return receive(channel, timeout, CompletableFuture::completedFuture);
    }

    /**
     * The same, for a message that is of no use until more has been read, as a record's lists must be. It counts as received
     * only once the function's future has completed. That runs on the client's loop. If it is refused, so is the receive.
     *
     * @throws UnreadableMessageException if the future fails in any other way
     */
    public <T> Optional<T> receive(Ref channel, Duration timeout, Function<Message, CompletableFuture<T>> readRest)
            throws InterruptedException {
        if (Thread.interrupted()) throw new InterruptedException();
        return awaitMessages(blocking().receive(channel, timeout, readRest), timeout);
    }

    /** For the typed layer: the same, with a last step on the caller's thread. The message counts as received once that has returned. */
    public <W, T> Optional<T> receive(
            Ref channel, Duration timeout, Function<Message, CompletableFuture<W>> readRest, Function<W, T> decode)
            throws InterruptedException {
        if (Thread.interrupted()) throw new InterruptedException();
        return blocking().plainReceive(readRest).run(channel, Options.nanos(timeout), decode);
    }

    /**
     * Leases the next message, or gives nothing if none comes in time. It stays in its channel until it is acknowledged, and is
     * delivered again if that has not happened when the lease's time is up or this scope closes.
     */
    public Optional<LeasedMessage<Message>> lease(Ref channel, Duration leaseTime, Duration timeout)
            throws InterruptedException {
        return lease(channel, 1, leaseTime, timeout).stream().findFirst();
    }

    /** The same for up to so many messages, in order. It waits only for the first, and gives fewer if they are large. */
    public List<LeasedMessage<Message>> lease(Ref channel, int most, Duration leaseTime, Duration timeout)
            throws InterruptedException {
        if (Thread.interrupted()) throw new InterruptedException();
        return awaitMessages(blocking().lease(channel, most, leaseTime, timeout), timeout);
    }

    /**
     * Removes leased messages from their channels, all of them or none.
     *
     * @throws LeaseEndedException if it is too late for any
     */
    public void acknowledge(Collection<? extends LeasedMessage<?>> leases) {
        await(blocking().acknowledge(leases));
    }

    /**
     * Turns a handle into bytes that can travel through any other system. The object stays alive until they are {@link
     * #redeem redeemed} or their life ends, whatever becomes of this program.
     */
    public byte[] issueTicket(Ref object, Duration life) {
        return await(blocking().issueTicket(object, life));
    }

    /** Turns a ticket back into a handle. It works once: after that, a {@link NoTicketException}. */
    public Ref redeem(byte[] ticket) {
        return await(blocking().redeem(ticket));
    }

    /** How long each of its calls may take. */
    public Duration deadline() {
        return Duration.ofNanos(async.timeoutNs());
    }

    public boolean isOpen() {
        return !owner.isClosed();
    }

    /** Lets go of every handle. It never waits. Writes that are in flight go on, and hold what they need. */
    @Override
    public void close() {
        // A peek's handles are its attempt's, which still needs them.
        if (!owner.isAttempt()) owner.close();
    }

    private <T> T await(CompletableFuture<T> call) {
        return engine.await(call, async.timeoutNs());
    }

    private <T> T awaitMessages(CompletableFuture<T> call, Duration wait) throws InterruptedException {
        return ReceiveCall.await(engine, call, Options.nanos(wait), async.timeoutNs());
    }

    private AsyncScope blocking() {
        engine.checkMayBlock();
        return async;
    }
}
