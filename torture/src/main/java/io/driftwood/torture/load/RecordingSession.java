package io.driftwood.torture.load;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Batch;
import io.driftwood.client.ClosedException;
import io.driftwood.client.ConflictException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.ExpiredException;
import io.driftwood.client.FreedException;
import io.driftwood.client.NoTicketException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.PartlyDoneException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.freight.WrongAnswerException;
import io.driftwood.torture.record.CallOutcome;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import io.driftwood.torture.record.Recorder.Entry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One connection to the cluster, the threads that use it, and the rule that every call is written down. */
final class RecordingSession implements AutoCloseable {
    /** For each load. It is enough that calls stuck at one shard don't starve the rest. */
    private static final int MAX_TASKS = 1_000;

    private static final int RESOLVE_S = 20;
    private static final int PATIENCE_S = 240;

    final Driftwood heap;
    private final Recorder recorder;
    private final List<Integer> shards;
    private final ExecutorService tasks = Executors.newVirtualThreadPerTaskExecutor();
    private volatile boolean stopping;
    private volatile boolean closing;
    private volatile boolean expired;
    private Runnable beforeExpiry = () -> {};

    /** A call did not succeed. It has been written down, and the task that made it gives up. */
    static final class Failed extends RuntimeException {
        private static final long serialVersionUID = 1;

        final CallOutcome outcome;

        Failed(CallOutcome outcome, Throwable cause) {
            super(cause.toString(), cause, false, false);
            this.outcome = outcome;
        }
    }

    RecordingSession(Driftwood heap, Recorder recorder) {
        this.heap = heap;
        this.recorder = recorder;
        shards = heap.nodes().stream()
                .flatMap(node -> node.shards().stream())
                .sorted()
                .toList();
    }

    static ThreadLocalRandom random() {
        return ThreadLocalRandom.current();
    }

    static <T> T any(List<T> choices) {
        return choices.get(random().nextInt(choices.size()));
    }

    /** Never 0, in effect never repeated, and small enough for a reader whose JSON numbers are doubles. */
    static long freshValue() {
        return random().nextLong(1, 1L << 53);
    }

    List<Integer> shards() {
        return shards;
    }

    Place anyShard() {
        return Place.onShard(any(shards));
    }

    Place shardOtherThan(int shard) {
        return Place.onShard(
                shards.stream().filter(other -> other != shard).findFirst().orElseThrow());
    }

    Recorder recorder() {
        return recorder;
    }

    Entry begin(String load, String op, String key) {
        return recorder.begin(load, op, key);
    }

    boolean isRunning() {
        return !stopping && !expired;
    }

    boolean isExpired() {
        return expired;
    }

    /** Runs once, before any call is written down as expired. */
    synchronized void beforeExpiry(Runnable task) {
        beforeExpiry = task;
    }

    private synchronized void expire() {
        if (!expired) beforeExpiry.run();
        expired = true;
    }

    <T> T step(String op, Object key, Class<T> type, Supplier<@Nullable T> call) {
        return call(begin(LoadNames.STEP, op, key.toString()), type, call, _ -> 0)
                .orElseThrow(() -> new WrongValueException(op + " of " + key + " gave nothing"));
    }

    View read(Scope scope, Ref object) {
        return step("read", object, View.class, () -> scope.read(object));
    }

    Ref allocate(Scope scope, Place place, Draft fields) {
        return step("allocate", place, Ref.class, () -> scope.allocate(place, fields));
    }

    void migrate(Scope scope, Ref object) {
        step("migrate", object, () -> scope.migrate(object, anyShard()));
    }

    void step(String op, Object key, Runnable call) {
        run(begin(LoadNames.STEP, op, key.toString()), call);
    }

    void run(Entry entry, Runnable call) {
        try {
            complete(entry, call);
            entry.done(0);
        } catch (RuntimeException e) {
            throw failed(entry, e);
        }
    }

    /** A batch whose expectation fails is written down as refused, since it must have no effect. */
    void commit(Entry entry, Batch batch, LongSupplier result) {
        try {
            complete(entry, batch::commit);
            entry.done(result.getAsLong());
        } catch (RuntimeException e) {
            if (!(unwrap(e) instanceof ConflictException)) throw failed(entry, e);
            entry.note("lost the race").end(CallOutcome.REFUSED, 0);
        }
    }

    /** Makes a write to an immutable object, which must end in the error that says so. */
    void reject(Entry entry, Runnable write) {
        try {
            complete(entry, write);
        } catch (RuntimeException e) {
            if (!(unwrap(e) instanceof BadArgumentException error)
                    || !String.valueOf(error.getMessage()).contains("immutable")) throw failed(entry, e);
            entry.note("immutable").end(CallOutcome.REFUSED, 0);
            return;
        }
        throw failed(entry, new WrongValueException("the write gave no error"));
    }

    private static void complete(Entry entry, Runnable call) {
        try {
            call.run();
        } catch (RuntimeException e) {
            await(entry, e);
        }
    }

    /** Makes a call that gives back a number. */
    long number(Entry entry, LongSupplier call) {
        return call(entry, Long.class, call::getAsLong, Long::longValue).orElseThrow();
    }

    /**
     * Makes one call of the client. If its outcome is unknown, that is written down, and then it is awaited.
     *
     * @param result turns the answer into the record's number, and throws if the answer is wrong; null counts as 0
     */
    <T> Optional<T> call(Entry entry, Class<T> type, Supplier<@Nullable T> call, ToLongFunction<T> result) {
        try {
            Optional<T> answer;
            try {
                answer = Optional.ofNullable(call.get());
            } catch (RuntimeException e) {
                answer = await(entry, e).map(type::cast);
            }
            entry.done(answer.isEmpty() ? 0 : result.applyAsLong(answer.get()));
            return answer;
        } catch (RuntimeException e) {
            throw failed(entry, e);
        }
    }

    private static Optional<?> await(Entry entry, RuntimeException thrown) {
        if (!(unwrap(thrown) instanceof OutcomeUnknownException unknown)) throw thrown;
        entry.end(CallOutcome.UNKNOWN, 0);
        Object answer = unknown.outcome().join();
        return answer instanceof Optional<?> maybe ? maybe : Optional.ofNullable(answer);
    }

    Failed failed(Entry entry, RuntimeException thrown) {
        Throwable cause = unwrap(thrown);
        if (cause instanceof Failed already) return already;
        CallOutcome outcome = classify(cause);
        if (outcome == CallOutcome.EXPIRED) expire();
        if (outcome == CallOutcome.ERROR) cause.printStackTrace();
        entry.note(cause.getClass().getSimpleName() + ": " + cause.getMessage()).end(outcome, 0);
        return new Failed(outcome, cause);
    }

    private CallOutcome classify(Throwable cause) {
        return switch (cause) {
            case RefusedException _, NoTicketException _ -> CallOutcome.REFUSED;
            case OutcomeUnknownException _, PartlyDoneException _ -> CallOutcome.UNKNOWN;
            case ExpiredException _ -> CallOutcome.EXPIRED;
            case FreedException _ -> CallOutcome.FREED;
            case WrongValueException _, WrongAnswerException _ -> CallOutcome.WRONG;
            case ClosedException closed
            when closing -> closed.mayHaveTakenEffect() ? CallOutcome.UNKNOWN : CallOutcome.REFUSED;
            default -> CallOutcome.ERROR;
        };
    }

    private static Throwable unwrap(Throwable thrown) {
        boolean wrapper = thrown instanceof CompletionException || thrown instanceof ExecutionException;
        return wrapper && thrown.getCause() != null ? unwrap(thrown.getCause()) : thrown;
    }

    /** Repeats work that must get done, whatever is being done to the cluster, and that does no harm if repeated. */
    <T> T insist(Supplier<T> work) {
        for (long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(PATIENCE_S); ; Clock.sleepMs(100)) {
            try {
                return work.get();
            } catch (Failed | DriftwoodException e) {
                CallOutcome outcome = e instanceof Failed failed ? failed.outcome : classify(e);
                boolean passing = outcome == CallOutcome.REFUSED || outcome == CallOutcome.UNKNOWN;
                if (!passing || stopping || System.nanoTime() > end) throw e;
            }
        }
    }

    /** Starts tasks at random instants, without waiting for earlier ones, until the session stops. */
    void atRate(double perSecond, Consumer<Scope> task) {
        Semaphore room = new Semaphore(MAX_TASKS);
        start(() -> {
            for (long due = System.nanoTime(); isRunning(); ) {
                due = Math.max(due, System.nanoTime() - 50_000_000)
                        + (long) (random().nextExponential() * 1e9 / perSecond);
                // At a low rate the next may be due in a minute. Slept through, that would pass for a call that hangs.
                for (long left; isRunning() && (left = due - System.nanoTime()) > 0; )
                    LockSupport.parkNanos(Math.min(left, 200_000_000));
                if (!room.tryAcquire()) continue;
                start(() -> {
                    inScope(task);
                    room.release();
                });
            }
        });
    }

    /** Runs the task again as soon as it ends, until the session stops. */
    void flatOut(Consumer<Scope> task) {
        start(() -> {
            while (isRunning()) {
                if (!inScope(task)) Clock.sleepMs(5);
            }
        });
    }

    void start(Runnable task) {
        try {
            tasks.execute(task);
        } catch (RejectedExecutionException e) {
            if (!stopping) throw e;
        }
    }

    /** False if the task gave up. */
    boolean inScope(Consumer<Scope> task) {
        try (Scope scope = heap.scope()) {
            task.accept(scope);
            return true;
        } catch (RuntimeException e) {
            failed(begin(LoadNames.STEP, "task", ""), e);
            return false;
        }
    }

    /** Lets the tasks end, and gives unknown outcomes some time to become known. Closing the client ends the rest. */
    @Override
    public void close() {
        stopping = true;
        tasks.shutdown();
        awaitTasks();
        closeAtOnce();
    }

    /** With whatever calls are under way. */
    void closeAtOnce() {
        stopping = true;
        tasks.shutdown();
        closing = true;
        try {
            heap.close();
        } finally {
            if (!awaitTasks())
                begin(LoadNames.WATCH, "broken", "REFUSAL")
                        .note("a call of " + recorder.who() + " hung, and did not end even when the client was closed")
                        .done(0);
        }
    }

    private boolean awaitTasks() {
        try {
            return tasks.awaitTermination(RESOLVE_S, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
