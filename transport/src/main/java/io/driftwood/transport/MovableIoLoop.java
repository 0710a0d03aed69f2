package io.driftwood.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What Netty's channels take for their event loop. It is driven from outside, as Netty's {@code ManualIoEventLoop} is. That
 * one belongs to a single thread for good, and ours must pass to another when a callback blocks ({@link CallbackQueue}).
 */
final class MovableIoLoop extends AbstractScheduledEventExecutor implements IoEventLoop {
    private final Supplier<Thread> owner;
    private final BooleanSupplier isWoken;
    private final IoHandler handler;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Promise<@Nullable Void> terminated = newPromise();
    private final IoHandlerContext sleep = new Sleep();
    private long maxSleepNs;

    /** @param isWoken Netty asks this after it has announced that it may sleep, so no wake-up can fall in between */
    MovableIoLoop(IoHandlerFactory factory, Supplier<Thread> owner, BooleanSupplier isWoken) {
        this.owner = owner;
        this.isWoken = isWoken;
        handler = factory.newHandler(this);
    }

    /** Waits for input, for so long at most, and does all that is ready. Returns how many things that was. */
    int run(long waitNs) {
        maxSleepNs = waitNs;
        return handler.run(sleep) + runTasks();
    }

    int runNow() {
        return run(0);
    }

    private int runTasks() {
        fetchFromScheduledTaskQueue(tasks);
        int count = 0;
        for (Runnable task; (task = tasks.poll()) != null; count++) safeExecute(task);
        return count;
    }

    /** From any thread. */
    void wakeUp() {
        if (!isTerminated()) handler.wakeup();
    }

    /** Closes every channel that is left, and the selector. */
    void destroy() {
        runTasks();
        handler.prepareToDestroy();
        runTasks();
        cancelScheduledTasks();
        terminated.trySuccess(null);
        handler.destroy();
        runTasks();
    }

    private final class Sleep implements IoHandlerContext {
        @Override
        public boolean canBlock() {
            return maxSleepNs > 0 && tasks.isEmpty() && !hasScheduledTasks() && !isWoken.getAsBoolean();
        }

        @Override
        public long delayNanos(long nowNs) {
            return Math.min(maxSleepNs, MovableIoLoop.this.delayNanos(nowNs, maxSleepNs));
        }

        @Override
        public long deadlineNanos() {
            if (maxSleepNs <= 0) return -1;
            long nowNs = ticker().nanoTime();
            return nowNs + delayNanos(nowNs);
        }
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (!inEventLoop()) wakeUp();
    }

    @Override
    public boolean inEventLoop(Thread thread) {
        return thread == owner.get();
    }

    @Override
    public Future<IoRegistration> register(IoHandle handle) {
        try {
            return newSucceededFuture(handler.register(handle));
        } catch (Exception e) {
            return newFailedFuture(e);
        }
    }

    @Override
    public ChannelFuture register(Channel channel) {
        return register(new DefaultChannelPromise(channel, this));
    }

    @Override
    public ChannelFuture register(ChannelPromise promise) {
        return register(promise.channel(), promise);
    }

    @Override
    public ChannelFuture register(Channel channel, ChannelPromise promise) {
        channel.unsafe().register(this, promise);
        return promise;
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
        return handler.isCompatible(type);
    }

    @Override
    public boolean isIoType(Class<? extends IoHandler> type) {
        return handler.getClass().equals(type);
    }

    @Override
    public IoEventLoop next() {
        return this;
    }

    @Override
    public IoEventLoopGroup parent() {
        return this;
    }

    @Override
    public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
        throw new UnsupportedOperationException("only its own thread ends it");
    }

    @Override
    public void shutdown() {
        shutdownGracefully();
    }

    @Override
    public Future<?> terminationFuture() {
        return terminated;
    }

    @Override
    public boolean isShuttingDown() {
        return isTerminated();
    }

    @Override
    public boolean isShutdown() {
        return isTerminated();
    }

    @Override
    public boolean isTerminated() {
        return terminated.isDone();
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
        return terminated.await(timeout, unit);
    }
}
