package io.driftwood.client;

import io.driftwood.platform.Link;
import io.driftwood.transport.EventLoop;
import io.driftwood.transport.LastSteps;
import io.driftwood.transport.LoopThread;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A program's own threads and sockets. It has one loop until it has joined, and starts others when its load needs them. */
final class OwnLoops {
    private static final Logger LOG = LoggerFactory.getLogger("io.driftwood.client.Driftwood");

    final Engine first;
    /** Completes when every loop has stopped. */
    final CompletableFuture<Void> stopped = new CompletableFuture<>();

    /** What the thread of the last loop to stop goes on to do. */
    volatile Runnable afterwards = () -> {};

    private final Options options;
    private final Link.Role role;
    private final BiConsumer<Engine, Throwable> onFailure;
    private final List<Running> loops = new CopyOnWriteArrayList<>();
    private final AtomicInteger unstopped = new AtomicInteger();

    /** Less than was asked for, once a loop could not be started. Only the first loop uses it. */
    private int mostLoops;

    /** @param onFailure as {@link EventLoop#onFailure} */
    OwnLoops(Options options, Link.Role role, BiConsumer<Engine, Throwable> onFailure) {
        this.options = options;
        this.role = role;
        this.onFailure = onFailure;
        mostLoops = options.mostLoops;
        first = start(null);
    }

    private final class Running {
        final EventLoop loop;

        @Nullable
        Engine engine;

        Running(String name) {
            loop = EventLoop.forClient(name, role, options.credentials);
        }

        /** On the new thread, while the one that has started it waits. So a program never counts on a loop that has no thread. */
        Engine makeEngine(@Nullable Engine beside) {
            Engine made = new Engine(options, loop, loop, loop::wake, loop, beside);
            made.openCalls.maxClientBytes = Runtime.getRuntime().maxMemory() / 2;
            made.openCalls.maxBytes = made.openCalls.maxClientBytes / options.mostLoops;
            made.program.limitQueues(made.openCalls.maxBytes);
            loop.onRefused(made.program::turnedAwayBy).onUnresolved(made.program.seeds()::unresolved);
            loop.spareThreads().onLack(made.longWaits::rouse);
            loop.pollWhile(made.waiters::isWorthPolling);
            if (options.lingerNs == Options.ADAPTIVE) loop.spaceTurns(() -> made.program.lingerNs(made.all.onDuty()));
            else loop.spaceTurns(() -> made.program.isBusy() ? options.lingerNs : 0);
            engine = made;
            return made;
        }
    }

    private Engine start(@Nullable Engine beside) {
        Running next = new Running("driftwood-" + options.name + (beside == null ? "" : "-loop-" + loops.size()));
        if (options.addresses != null) next.loop.rememberIn(options.addresses);
        next.loop.onFailure(thrown -> {
            if (next.engine != null) onFailure.accept(next.engine, thrown);
        });
        next.loop.start(() -> next.makeEngine(beside));
        Engine engine = Objects.requireNonNull(next.engine);
        loops.add(next);
        unstopped.incrementAndGet();
        Runnable end = () -> {
            stopped.complete(null);
            afterwards.run();
        };
        var unused = next.loop.stopped().handle((nothing, thrown) -> {
            if (unstopped.decrementAndGet() == 0) LastSteps.insist(end);
            return true;
        });
        return engine;
    }

    /** On the first loop, once the program has joined. */
    void followLoad() {
        new LoopBalancer(
                        first,
                        options,
                        this::startUpTo,
                        index -> loops.get(index).loop.busyNs())
                .start();
    }

    private void startUpTo(int count) {
        try {
            while (loops.size() < Math.min(count, mostLoops)) first.all.add(start(first));
        } catch (RuntimeException | OutOfMemoryError noThreadOrDescriptor) {
            mostLoops = loops.size();
            LoopThread.callBack(() -> LOG.warn(
                    "the client could not start another loop, and goes on with those that it has",
                    noThreadOrDescriptor));
        }
    }

    long packetsSent() {
        return loops.stream()
                .mapToLong(each -> each.loop.traffic().packetsSent())
                .sum();
    }

    /** On that engine's loop. */
    void stop(Engine engine) {
        loops.get(engine.program.loopIndex()).loop.close();
    }

    void awaitThreads() {
        for (Running each : loops) each.loop.awaitThread();
    }
}
