package io.driftwood.system.processes;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Writers move windows of keys along, so that leaves split ahead of them and merge behind, while each node in turn is
 * killed or paused. Each writer knows exactly what it should find.
 */
class MapFaultsTest extends ClusterCase {
    private static final int WRITERS = 6;

    /** A writer's step adds so many keys, and removes those of the step that is so far back. */
    private static final int KEYS_PER_STEP = 12;

    private static final int WINDOW_STEPS = 8;

    private static final Executor THREADS = Thread::startVirtualThread;

    @Immutable
    record Job(int writer, long number) {
        static final Index<Job, Integer> BY_WRITER = Index.of("writer", Integer.class, Job::writer);
    }

    private volatile boolean isRunning = true;

    private final class Writer {
        private final int id;
        private final Schema schema;
        private final HeapSortedMap<Job, Job> queue;
        private final HeapMap<Job, Job> plain;
        private final HeapList<Job> steps;
        private final AtomicLong done = new AtomicLong();

        Writer(int id, Schema schema) {
            this.id = id;
            this.schema = schema;
            queue = HeapSortedMap.open(schema, "queue", Job.class, Job.class, Job.BY_WRITER);
            plain = HeapMap.open(schema, "plain", Job.class, Job.class);
            steps = HeapList.open(schema, "steps-" + id, Job.class);
        }

        void run() {
            for (long step = 0; isRunning; step = done.incrementAndGet()) {
                long at = step;
                once(scope -> scope.update(tx -> {
                    check(tx, at);
                    jobs(at, at + 1).forEach(job -> assertNull(queue.put(tx, job, job)));
                    jobs(at - WINDOW_STEPS, at - WINDOW_STEPS + 1)
                            .forEach(job -> requireNonNull(queue.remove(tx, job)));
                    steps.add(tx, new Job(id, at));
                }));
                jobs(at, at + 1).forEach(job -> once(scope -> assertNull(plain.putIfAbsent(scope, job, job))));
                jobs(at - 1, at).skip(4).forEach(job -> once(scope -> requireNonNull(plain.remove(scope, job))));
            }
        }

        /** An assertion that fails in a doomed attempt does not count (X8). */
        private void check(Context context, long step) {
            assertEquals(step, steps.size(context));
            assertEquals(
                    step == 0 ? null : new Job(id, step * KEYS_PER_STEP - 1),
                    queue.get(context, new Job(id, step * KEYS_PER_STEP - 1)));
        }

        void audit() {
            long step = done.get();
            List<Job> window = jobs(step - WINDOW_STEPS, step).toList();
            Range<Job> own = Range.atLeast(new Job(id, 0)).andBelow(new Job(id + 1, 0));
            once(scope -> {
                check(scope, step);
                assertEquals(window, values(queue.stream(scope, own)));
                assertEquals(window, values(queue.find(scope, Job.BY_WRITER, id)));
                Map<Long, Job> found = new TreeMap<>();
                plain.forEach(each -> {
                    if (each.key().writer == id) assertNull(found.put(each.key().number, each.value()));
                });
                assertEquals(
                        jobs(0, step)
                                .filter(job -> job.number % KEYS_PER_STEP < 4 || job.number / KEYS_PER_STEP == step - 1)
                                .toList(),
                        List.copyOf(found.values()));
                assertEquals(
                        LongStream.range(0, step)
                                .mapToObj(each -> new Job(id, each))
                                .toList(),
                        values(steps.stream(scope)));
            });
        }

        private Stream<Job> jobs(long fromStep, long toStep) {
            return LongStream.range(Math.max(0, fromStep) * KEYS_PER_STEP, Math.max(0, toStep) * KEYS_PER_STEP)
                    .mapToObj(number -> new Job(id, number));
        }

        private void once(Consumer<TypedScope> call) {
            insist(() -> {
                try (TypedScope scope = schema.scope()) {
                    call.accept(scope);
                }
            });
        }
    }

    private static <K> List<Job> values(Stream<HeapEntry<K, Job>> entries) {
        return entries.map(HeapEntry::value).toList();
    }

    @Test
    void noEntryIsLostOrRepeatedWhileNodesFail() {
        start(plan(3));
        List<Schema> programs = List.of(Schema.declare(connect(), Job.class), Schema.declare(connect(), Job.class));
        List<Writer> writers = new ArrayList<>();
        for (int id = 0; id < WRITERS; id++) {
            int next = id;
            insist(() -> writers.add(new Writer(next, programs.get(next % 2))));
        }
        List<CompletableFuture<Void>> running = writers.stream()
                .map(writer -> CompletableFuture.runAsync(writer::run, THREADS))
                .toList();
        Runnable awaitProgress = () -> {
            for (Writer writer : writers) {
                long from = writer.done.get();
                await("progress", () -> {
                    running.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
                    return writer.done.get() >= from + 2;
                });
            }
        };
        try {
            for (int node = 1; node <= 3; node++) {
                awaitProgress.run();
                if (node == 2) cluster().pause(node);
                else cluster().kill(node);
                awaitProgress.run();
                if (node == 2) cluster().resume(node);
                else cluster().start(node);
                cluster().awaitSettled(PATIENCE);
            }
        } finally {
            isRunning = false;
        }
        running.forEach(CompletableFuture::join);
        writers.forEach(Writer::audit);
    }
}
