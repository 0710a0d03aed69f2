package io.driftwood.client;

import io.driftwood.client.internal.ProgramProtocol;
import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.roots.RootSet;
import io.driftwood.client.internal.threads.BlockingCalls;
import io.driftwood.client.internal.threads.DroppedHandles;
import io.driftwood.client.internal.threads.ListenerQueue;
import io.driftwood.client.internal.threads.LongWaits;
import io.driftwood.client.internal.threads.Mailbox;
import io.driftwood.client.internal.threads.Rota;
import io.driftwood.client.internal.threads.Waiters;
import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.Network;
import io.driftwood.transport.EventLoop;
import io.driftwood.transport.LoopThread;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Reader;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Joins the callers' threads to one loop's {@link ProgramProtocol}, which only that loop may touch. */
final class Engine implements Actor {
    private static final int MAX_WAITING_CALLS = Limit.WAITING_CALLS.max();
    private static final int WORK_PER_TURN = 2048;
    /** For the outcomes that a failed loop has settled to reach their callers. */
    private static final long LAST_OUTCOMES_NS = 2_000_000_000;

    private static final CallFailure BEHIND = new CallFailure(CallFailure.Kind.REFUSED, Limit.WAITING_CALLS.reached());
    static final CallFailure STOPPED = new CallFailure(CallFailure.Kind.CLOSED, "the client has been closed");

    final Loop loop;
    final ProgramProtocol program;
    /** How many new objects have been given an {@link EarlyHash}, or a stand-in for their ids. */
    final AtomicLong earlyHashes = new AtomicLong();

    /** The client's, so it outlasts a program. */
    final AtomicReference<TypeNames> typeNames;

    final LongWaits longWaits;
    final Waiters waiters;
    final RoomWaits roomWaits = new RoomWaits();
    final OpenBodies openBodies = new OpenBodies(() -> deadline(0), this::afterUnrefused);
    /** That of the program's first loop, which has the lease and does all the work on channels. It may be this one. */
    final Engine first;
    /** Those of all the program's loops. */
    final Rota<Engine> all;

    /** By ticket: the redeems under way, and when each is over. The program's loops share the first's. */
    final Map<Long, CompletableFuture<Void>> redeems = new ConcurrentHashMap<>();

    private final int index;
    private final Mailbox<CallFuture<?>> mailbox;
    /** Null on somebody else's loop, where the JVM's collections must not decide what happens. */
    private final @Nullable EventLoop ownLoop;

    private final DroppedHandles droppedHandles = new DroppedHandles();
    private final Consumer<RootSet> release = this::release;
    private final ListenerQueue listenerQueue;
    private final @Nullable CallListener listener;
    private volatile Topology topology = new Topology(ClusterMap.EMPTY);
    final OpenCalls openCalls;
    private volatile boolean stopped;
    private volatile long stoppedNs;
    private volatile @Nullable Long abortedNs;
    private volatile @Nullable CallFailure expiry;
    /** See {@link Driftwood#embed}. It is set before any caller has the client. */
    @Nullable
    Consumer<CompletableFuture<?>> block;

    /** See {@link SnapshotClient}. It is set before any caller has the client. */
    boolean readsSnapshot;

    /** The promises of {@link #after}. Only the loop uses it. */
    private final Set<CallFuture<Void>> timers = new LinkedHashSet<>();

    private volatile Runnable onExpiry = () -> {};

    /** Set when the program has joined. */
    volatile BooleanSupplier isClientClosed = () -> false;

    /** Of somebody else's loop. Only ever compared with the current thread, for which a stale value gives the same answer. */
    private @Nullable Thread loopThread;

    Engine(Options options, Loop loop, Network network, Runnable wake, @Nullable EventLoop ownLoop) {
        this(options, loop, network, wake, ownLoop, null);
    }

    /** @param first null, unless this is for a further loop. The first must then stand still meanwhile */
    Engine(
            Options options,
            Loop loop,
            Network network,
            Runnable wake,
            @Nullable EventLoop ownLoop,
            @Nullable Engine first) {
        this.first = first == null ? this : first;
        all = first == null ? new Rota<>(this) : first.all;
        listenerQueue = first == null ? new ListenerQueue() : first.listenerQueue;
        openCalls = new OpenCalls(first == null ? null : first.openCalls);
        this.loop = loop;
        this.ownLoop = ownLoop;
        listener = options.listener;
        typeNames = options.typeNames;
        longWaits = options.longWaits;
        mailbox = new Mailbox<>(wake, openCalls::add);
        waiters = new Waiters(loop, () -> isOnLoop() && !stopped, options.spins);
        program = new ProgramProtocol(
                loop,
                this::post,
                first == null ? null : first.program,
                network,
                options.seeds,
                options.cluster,
                first == null ? options.joinedCluster : first.cluster(),
                this::mapChanged,
                this::expired);
        index = program.loopIndex();
    }

    private void mapChanged(ClusterMap map) {
        if (first == this) topology = new Topology(map);
    }

    @Override
    public void receive(Link from, Reader frame) {
        mailbox.awake();
        program.receive(from, frame);
    }

    @Override
    public void disconnected(Link link) {
        program.disconnected(link);
    }

    @Override
    public boolean endTurn() {
        if (ownLoop == null && loopThread == null) loopThread = Thread.currentThread();
        waiters.wake(); // first, so that they run while the loop sends
        program.readClock();
        droppedHandles.take(WORK_PER_TURN, release);
        // A1: a queue here would keep commits behind new work, and no session would know of it.
        mailbox.drain(Math.max(WORK_PER_TURN, mailbox.size()));
        boolean more = program.endTurn();
        waiters.wake();
        return more || !mailbox.sleep();
    }

    /** For work that must not be refused. There is at most one piece for each handle, scope or transaction that the caller made. */
    void post(Runnable work) {
        if (!stopped) mailbox.post(work, null, Integer.MAX_VALUE);
    }

    /** The promise is kept until it completes. Work that has no outcome is for {@link #post}. */
    void start(Runnable call, CallFuture<?> promise) {
        start(call, promise, MAX_WAITING_CALLS);
    }

    private void start(Runnable call, CallFuture<?> promise, int maxWaiting) {
        if (stopped) promise.failed(whyStopped());
        else if (!mailbox.post(call, promise, maxWaiting)) promise.failed(BEHIND);
        // The loop may have stopped between the check and the post. The program had ended by then, so nothing ran.
        else if (stopped) promise.failed(whyStopped());
    }

    /** From any of the program's loops, and perhaps more than once. */
    void expired(CallFailure why) {
        expiry = why;
        onExpiry.run();
    }

    /** On the loop. The task runs before any call has failed of the expiry, or at once if the program has expired already. */
    void whenExpired(Runnable task) {
        onExpiry = task;
        if (expiry != null) task.run();
    }

    boolean hasExpired() {
        return expiry != null;
    }

    CallFailure whyStopped() {
        CallFailure expired = first.expiry;
        return expired == null || first.isClientClosed.getAsBoolean() ? STOPPED : expired;
    }

    CallFuture<Void> after(long delayNs) {
        return after(delayNs, MAX_WAITING_CALLS);
    }

    /** For a call that has been let in already. It fails only if the program ends. */
    CallFuture<Void> afterUnrefused(long delayNs) {
        return after(delayNs, Integer.MAX_VALUE);
    }

    private CallFuture<Void> after(long delayNs, int maxWaiting) {
        CallFuture<Void> promise = new CallFuture<>();
        start(
                () -> {
                    if (stopped) promise.failed(whyStopped());
                    else timers.add(promise);
                    loop.schedule(delayNs, () -> {
                        timers.remove(promise);
                        promise.done(null);
                    });
                },
                promise,
                maxWaiting);
        return promise;
    }

    void start(CallListener.Kind kind, Runnable call, CallFuture<?> promise) {
        report(kind, promise, () -> 0);
        start(call, promise);
    }

    /** The listener, if there is one, will be told of a call that begins now, less its wait for messages. */
    void report(CallListener.Kind kind, CompletableFuture<?> outcome, LongSupplier idleNs) {
        if (listener == null) return;
        long beganNs = loop.nanoTime();
        var unused = outcome.handle((value, failure) -> {
            long tookNs = Math.max(0, loop.nanoTime() - beganNs - idleNs.getAsLong());
            tell(() -> listener.ended(kind, tookNs, CallFuture.unwrapped(failure)));
            return true;
        });
    }

    boolean hasListener() {
        return listener != null;
    }

    /** A caller's thread leaves it to the loop, where a listener that blocks cannot keep the call from ending. */
    private void tell(Runnable event) {
        if (ownLoop == null || stopped || isOnLoop()) listenerQueue.tell(event);
        else mailbox.post(() -> LoopThread.callBack(() -> listenerQueue.tell(event)), null, MAX_WAITING_CALLS);
    }

    /** On the caller's thread. A call's wait for the loop counts, since on a busy machine that can be long. */
    long deadline(long timeoutNs) {
        return loop.nanoTime() + timeoutNs;
    }

    /** On the loop, once the program has ended. Calls still in the queue fail as they reach it. */
    void stop() {
        stoppedNs = loop.nanoTime();
        stopped = true;
        waiters.wake();
        mailbox.drain(Integer.MAX_VALUE);
        for (CallFuture<Void> timer : List.copyOf(timers)) timer.failed(whyStopped());
        longWaits.rouse();
    }

    /** On the loop, after a failure that may have left anything half done: ends every call. False if that met another failure. */
    boolean abort(CallFailure why) {
        boolean isOrderly = abortedNs == null;
        abortedNs = loop.nanoTime();
        try {
            program.close(why, () -> {});
        } catch (RuntimeException | Error halfDone) {
            isOrderly = false;
        }
        // A task that throws has left the mailbox, and those behind it have calls to end too.
        do {
            openCalls.makeRoomInRoster();
            try {
                stop();
            } catch (RuntimeException | Error halfDone) {
                isOrderly = false;
            }
        } while (mailbox.size() > 0);
        openCalls.failAll(why);
        longWaits.rouse();
        return isOrderly;
    }

    /** Through the mailbox, and so after any copy that was made of the handle. */
    private void release(RootSet rootSet) {
        post(() -> program.release(rootSet));
    }

    boolean releasesDropped() {
        return ownLoop != null;
    }

    void releaseWhenDropped(HandleOwner owner) {
        if (releasesDropped()) droppedHandles.keepFor(owner, owner.rootSet);
    }

    void keepFor(Object holder, Object kept) {
        droppedHandles.keepFor(holder, kept);
    }

    /** Throws unless the handle is open, names an object, and is this client's. Work with it may then be posted to this loop. */
    void checkOwns(Ref handle) {
        handle.owner.checkOpen();
        if (handle.isPending()) throw new BadArgumentException("this object's transaction or batch has not committed");
        handle.owner.checkConfirmed(handle.id);
        if (handle.owner.engine == this) return;
        Engine other = handle.owner.engine.first;
        if (other == first) {
            borrow(handle.owner);
            return;
        }
        CallFailure expired = first.expiry != null ? first.expiry : other.expiry;
        if (expired != null) throw new ExpiredException(expired.message(), false);
        throw new BadArgumentException("the handle is another client's; pass it by a channel, a root or a ticket");
    }

    /** T6. From any thread, before it posts work to this loop that takes references from the owner. */
    void borrow(HandleOwner owner) {
        if (owner.engine != this) owner.rootSet.lendTo(index);
    }

    /** On the loop: whether the owner's closing has got here ahead of the present piece of work. If not, its handles are still held. */
    boolean isReleased(HandleOwner owner) {
        return owner.engine == this ? owner.rootSet.isReleased() : !owner.rootSet.isLentTo(index);
    }

    boolean isOnLoop() {
        return ownLoop == null ? Thread.currentThread() == loopThread : ownLoop.inLoop();
    }

    boolean isOnAnyLoop() {
        if (ownLoop == null) return first.isOnLoop();
        return Thread.currentThread() instanceof LoopThread
                && all.members().stream().anyMatch(Engine::isOnLoop);
    }

    void checkMayBlock() {
        if (isOnAnyLoop())
            throw new IllegalStateException("a blocking call on the client's own loop would never end; use async()");
        BlockingCalls.begin();
    }

    /** For a call that has just been made, and has so long. */
    <T> T await(CompletableFuture<T> future, long timeoutNs) {
        return await(future, BlockedCall.Effect.UNKNOWN, countdown(timeoutNs));
    }

    <T> T await(CompletableFuture<T> future, BlockedCall.Effect effect, LongSupplier timeLeftNs) {
        return new BlockedCall<>(this, future, effect, timeLeftNs).await();
    }

    /** Gives what is left of so long from now. */
    LongSupplier countdown(long timeoutNs) {
        long dueNs = deadline(timeoutNs);
        return () -> dueNs - loop.nanoTime();
    }

    /** Before a caller's thread waits. An embedded loop may have no turn until that thread gives way. */
    void letLoopRunUntil(CompletableFuture<?> future) {
        if (block != null && !future.isDone()) block.accept(future);
    }

    /** From a thread that waits for these callbacks. */
    void runThoseThatLackAThread(Predicate<Runnable> own) {
        if (ownLoop != null) ownLoop.spareThreads().runHere(own);
    }

    /** Null while it runs. */
    @Nullable
    Long stoppedNs() {
        return stopped ? stoppedNs : null;
    }

    /** How long an outcome may yet take to come. An expiry alone sets no bound, since a call may go on with the next program. */
    long untilLastOutcomesNs() {
        long leftNs = Long.MAX_VALUE;
        for (Engine each : all.members()) {
            Long sinceNs = each.abortedNs;
            if (sinceNs != null && (stopped || each == this))
                leftNs = Math.min(leftNs, sinceNs + LAST_OUTCOMES_NS - loop.nanoTime());
        }
        return stopped && first.isClientClosed.getAsBoolean()
                ? Math.min(leftNs, stoppedNs + LAST_OUTCOMES_NS - loop.nanoTime())
                : leftNs;
    }

    Topology topology() {
        return first.topology;
    }

    int nodeOf(int shard) {
        return first.topology.nodeOf(shard);
    }

    long cluster() {
        return first.topology.cluster;
    }
}
