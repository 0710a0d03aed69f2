package io.driftwood.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** The threads that make blocking calls on a {@link Stage}. One runs only while the test's own thread waits for it. */
final class StagedCallers {
    private final List<Caller> callers = new ArrayList<>();
    private final Semaphore stagesTurn = new Semaphore(0);

    private final class Caller extends Thread {
        final Semaphore turn = new Semaphore(0);
        CompletableFuture<?> awaited = CompletableFuture.completedFuture(null);
        private final Runnable body;

        Caller(Runnable body) {
            this.body = body;
            setDaemon(true);
        }

        @Override
        public void run() {
            turn.acquireUninterruptibly();
            body.run();
            callers.remove(this);
            stagesTurn.release();
        }
    }

    /** The call begins in the stage's next turn. */
    <T> CompletableFuture<T> start(Supplier<T> call) {
        return CompletableFuture.supplyAsync(call, body -> {
            Caller caller = new Caller(body);
            callers.add(caller);
            caller.start();
        });
    }

    /** Any other thread really waits. */
    void block(CompletableFuture<?> future) {
        if (!(Thread.currentThread() instanceof Caller caller)) return;
        caller.awaited = future;
        stagesTurn.release();
        caller.turn.acquireUninterruptibly();
    }

    /** Runs one that can go on, until it blocks or ends. False if none can. */
    boolean runOne() {
        for (Caller caller : callers) {
            if (!caller.awaited.isDone()) continue;
            caller.turn.release();
            stagesTurn.acquireUninterruptibly();
            return true;
        }
        return false;
    }
}
