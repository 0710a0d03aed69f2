package io.driftwood.simulator.world;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The threads of one simulated program, for code that blocks. They take no part in deciding what happens, since only one thread
 * of a run is ever awake.
 *
 * <ol>
 *   <li>An event of the world wakes a caller, and the world's own thread sleeps.
 *   <li>The caller runs until the client would block it. It then wakes the world, and sleeps.
 *   <li>When the future that it waits for completes, it is given another event, a little later. A paused process's events are held
 *       up, and a dead one's never run.
 * </ol>
 *
 * So threads interleave only where they block. Races on the client's own memory are for tests with real threads.
 */
public final class BlockingCallers implements AutoCloseable {
    /** In real time. It only turns a caller that blocks behind the simulator's back into a failure, in place of a hang. */
    private static final long MAX_AWAKE_SECONDS = 300;

    private final World world;
    private final SimulatedProcess process;
    private final List<Strand> strands = new ArrayList<>();
    private final Semaphore worldsTurn = new Semaphore(0);
    private @Nullable Strand awake;
    private boolean isClosed;

    /** Unwinds a caller when the run is over. */
    private static final class RunEnded extends Error {
        private static final long serialVersionUID = 1;

        RunEnded() {
            super(null, null, false, false);
        }
    }

    private final class Strand {
        final Semaphore turn = new Semaphore(0);
        final SeededRandom random;
        final Thread thread;
        boolean hasEnded;

        Strand(SeededRandom random, Runnable body) {
            this.random = random;
            thread = Thread.ofVirtual().unstarted(() -> run(body));
        }

        private void run(Runnable body) {
            turn.acquireUninterruptibly();
            try {
                if (!isClosed) body.run();
            } catch (RuntimeException | Error crash) {
                if (!isClosed) world.crashed(crash);
            } finally {
                hasEnded = true;
                worldsTurn.release();
            }
        }

        /** A thread is now and then kept waiting for a core. */
        void wakeSoon() {
            process.schedule(random.below(random.chance(2) ? 20 * World.MS : 50 * World.US), () -> wake(this));
        }
    }

    public BlockingCallers(World world, SimulatedProcess process) {
        this.world = world;
        this.process = process;
    }

    public void start(SeededRandom random, Runnable body) {
        Strand strand = new Strand(random, body);
        strands.add(strand);
        strand.thread.start();
        strand.wakeSoon();
    }

    /** Makes a blocking call on a thread of its own. The future completes on the world's thread, as that of any other call does. */
    public <T> CompletableFuture<T> call(SeededRandom random, Supplier<T> call) {
        CompletableFuture<T> outcome = new CompletableFuture<>();
        start(random, () -> {
            try {
                T value = call.get();
                process.schedule(0, () -> outcome.complete(value));
            } catch (RuntimeException failure) {
                process.schedule(0, () -> outcome.completeExceptionally(failure));
            }
        });
        return outcome;
    }

    private void wake(Strand strand) {
        if (awake != null) throw new IllegalStateException("a caller was woken by another, and not by the world");
        awake = strand;
        strand.turn.release();
        try {
            if (!worldsTurn.tryAcquire(MAX_AWAKE_SECONDS, TimeUnit.SECONDS))
                throw new IllegalStateException(
                        "a caller is stuck at " + Arrays.toString(strand.thread.getStackTrace()));
        } catch (InterruptedException e) {
            throw new IllegalStateException("the run was interrupted", e);
        }
        awake = null;
    }

    /** On a caller's thread. Lets the world go on until the future is done. */
    public void block(CompletableFuture<?> future) {
        Strand strand = awake;
        if (strand == null || strand.thread != Thread.currentThread())
            throw new IllegalStateException("only a caller's thread may block");
        if (isClosed) throw new RunEnded();
        var _ = future.whenComplete((_, _) -> strand.wakeSoon());
        worldsTurn.release();
        strand.turn.acquireUninterruptibly();
        if (isClosed) throw new RunEnded();
    }

    public void sleep(long ns) {
        CompletableFuture<Boolean> rested = new CompletableFuture<>();
        process.schedule(ns, () -> rested.complete(true));
        block(rested);
    }

    /** Whether every caller has returned. */
    public boolean haveEnded() {
        return strands.stream().allMatch(strand -> strand.hasEnded);
    }

    /** The JVM keeps a thread that sleeps, and with it the whole run. */
    @Override
    public void close() {
        isClosed = true;
        for (Strand strand : strands) if (!strand.hasEnded && awake == null) wake(strand);
    }
}
