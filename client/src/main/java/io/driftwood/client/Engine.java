package io.driftwood.client;

import io.driftwood.client.internal.ProgramProtocol;
import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.roots.RootSet;
import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.Network;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Reader;
import java.lang.ref.Cleaner;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Joins the callers' threads to the {@link ProgramProtocol}, which only the loop may touch. */
final class Engine implements Actor {
    private static final int MAX_WAITING_CALLS = Limit.WAITING_CALLS.max();
    private static final int WORK_PER_TURN = 2048;
    private static final CallFailure BEHIND = new CallFailure(CallFailure.Kind.REFUSED, Limit.WAITING_CALLS.reached());
    static final CallFailure STOPPED = new CallFailure(CallFailure.Kind.CLOSED, "the client has been closed");

    final Loop loop;
    final ProgramProtocol program;
    final Waiters waiters;
    private final Mailbox mailbox;
    private final @Nullable Cleaner cleaner;
    private final @Nullable CallListener listener;
    private volatile Topology topology = new Topology(ClusterMap.EMPTY);
    private volatile boolean stopped;
    private volatile @Nullable CallFailure expiry;
    /** The promises of {@link #after}. Only the loop uses it. */
    private final Set<CallFuture<Void>> timers = new LinkedHashSet<>();

    // Both are set on the loop, when the program has joined.
    Runnable onExpiry = () -> {};
    volatile BooleanSupplier isClientClosed = () -> false;

    /** Only ever compared with the current thread, for which a stale value gives the same answer. */
    private @Nullable Thread loopThread;

    Engine(Options options, Loop loop, Network network, Runnable wake, @Nullable Cleaner cleaner) {
        this.loop = loop;
        this.cleaner = cleaner;
        listener = options.listener;
        mailbox = new Mailbox(wake);
        waiters = new Waiters(loop, () -> isOnLoop() && !stopped, options.spins);
        program = new ProgramProtocol(
                loop, network, options.seeds, options.cluster, map -> topology = new Topology(map), this::expired);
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
        if (loopThread == null) loopThread = Thread.currentThread();
        waiters.wake(); // first, so that they run while the loop sends
        program.readClock();
        // A1: a queue here would keep commits behind new work, and no session would know of it.
        mailbox.drain(Math.max(WORK_PER_TURN, mailbox.size()));
        boolean more = program.endTurn();
        waiters.wake();
        return more || !mailbox.sleep();
    }

    /** For work that must not be refused. There is at most one piece for each handle or scope that the caller made. */
    void post(Runnable work) {
        if (!stopped) mailbox.post(work, Integer.MAX_VALUE);
    }

    void start(Runnable call, CallFuture<?> promise) {
        start(call, promise, MAX_WAITING_CALLS);
    }

    private void start(Runnable call, CallFuture<?> promise, int maxWaiting) {
        if (stopped) promise.failed(whyStopped());
        else if (!mailbox.post(call, maxWaiting)) promise.failed(BEHIND);
        // The loop may have stopped between the check and the post. The program had ended by then, so nothing ran.
        else if (stopped) promise.failed(whyStopped());
    }

    private void expired(CallFailure why) {
        expiry = why;
        onExpiry.run();
    }

    private CallFailure whyStopped() {
        CallFailure expired = expiry;
        return expired == null || isClientClosed.getAsBoolean() ? STOPPED : expired;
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
        report(kind, promise);
        start(call, promise);
    }

    /** The listener, if there is one, will be told of a call that begins now. */
    void report(CallListener.Kind kind, CompletableFuture<?> outcome) {
        if (listener == null) return;
        long beganNs = loop.nanoTime();
        var unused = outcome.handle((value, failure) -> {
            listener.ended(kind, loop.nanoTime() - beganNs, failure);
            return true;
        });
    }

    /** On the caller's thread. A call's wait for the loop counts, since on a busy machine that can be long. */
    long deadline(long timeoutNs) {
        return loop.nanoTime() + timeoutNs;
    }

    /** On the loop, once the program has ended. Calls still in the queue fail as they reach it. */
    void stop() {
        stopped = true;
        waiters.wake();
        mailbox.drain(Integer.MAX_VALUE);
        for (CallFuture<Void> timer : List.copyOf(timers)) timer.failed(whyStopped());
    }

    void release(RootSet rootSet) {
        post(() -> program.release(rootSet));
    }

    void releaseWhenDropped(HandleOwner owner, RootSet rootSet) {
        if (cleaner != null) cleaner.register(owner, () -> release(rootSet));
    }

    /** Throws unless the handle is open, names an object, and is this client's. */
    void checkOwns(Ref handle) {
        handle.owner.checkOpen();
        if (handle.isPending()) throw new BadArgumentException("this object's transaction or batch has not committed");
        if (handle.owner.engine == this) return;
        CallFailure expired = expiry != null ? expiry : handle.owner.engine.expiry;
        if (expired != null) throw new ExpiredException(expired.message(), false);
        throw new BadArgumentException("the handle is another client's; pass it by a channel, a root or a ticket");
    }

    boolean isOnLoop() {
        return Thread.currentThread() == loopThread;
    }

    void checkMayBlock() {
        if (isOnLoop())
            throw new IllegalStateException("a blocking call on the client's own loop would never end; use async()");
    }

    <T> T await(CompletableFuture<T> future) {
        // This saves the wrapper that join would throw, and its stack trace.
        if (waiters.await(future) instanceof DriftwoodException failure) throw failure.inThisThread();
        try {
            return future.join();
        } catch (CompletionException e) {
            throw inThisThread(e);
        }
    }

    private static RuntimeException inThisThread(Exception wrapper) {
        return wrapper.getCause() instanceof DriftwoodException ours
                ? ours.inThisThread()
                : new CompletionException(wrapper);
    }

    Topology topology() {
        return topology;
    }

    int nodeOf(int shard) {
        return topology.nodeOf(shard);
    }

    long cluster() {
        return topology.cluster;
    }
}
