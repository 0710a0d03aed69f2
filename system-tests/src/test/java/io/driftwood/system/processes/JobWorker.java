package io.driftwood.system.processes;

import static java.util.Objects.requireNonNull;

import io.driftwood.client.Driftwood;
import io.driftwood.client.ExpiredException;
import io.driftwood.client.Message;
import io.driftwood.client.Options;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import io.driftwood.platform.Link;
import io.driftwood.transport.Credentials;
import io.driftwood.transport.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;

/**
 * A process that does the jobs of {@link ExactlyOnceTest}. It never asks what became of a transaction, since {@code
 * tx.receive} promises that it need not. Its arguments are its name and the seeds, and its input cuts and mends its network.
 */
final class JobWorker {
    static final Duration DEADLINE = Duration.ofSeconds(2);
    static final Duration LEASE = Duration.ofSeconds(5);
    static final char CUT = 'c';
    static final char MEND = 'm';

    /** The root has a channel for each stage, and then the pages of the ledger. */
    static final String ROOT = "jobs";

    static final int STAGES = 2;
    static final int PAGES = 4000;

    /** A job's field in the ledger counts its effects in the low half, and those that came of a repeat in the high half. */
    static final long ONE_REPEAT = 1L << 32;

    private static final int THREADS_A_STAGE = 48;
    private static volatile boolean isCutOff;

    private JobWorker() {}

    static void main(String[] arguments) throws IOException {
        // The test finds it dead, and shows its log.
        Thread.setDefaultUncaughtExceptionHandler((_, thrown) -> {
            thrown.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        Options options = Options.seeds(List.of(arguments).subList(1, arguments.length))
                .name(arguments[0])
                .deadline(DEADLINE)
                .lease(LEASE)
                .connectTimeout(ClusterCase.PATIENCE);
        Thread.ofPlatform().daemon().start(() -> {
            while (true) workUntilExpired(options);
        });
        for (int order; (order = System.in.read()) >= 0; ) isCutOff = order == CUT;
        Runtime.getRuntime().halt(0);
    }

    private static void workUntilExpired(Options options) {
        try (EventLoop loop = EventLoop.forClient("worker", Link.Role.PROGRAM, Credentials.NONE)) {
            var network = new TappedNetwork(loop, loop.grouping(), (_, _, _) -> !isCutOff);
            var embedded = Driftwood.embed(options, loop, network, loop::wake);
            loop.start(() -> network.around(embedded.actor()));
            Driftwood heap = embedded.connected().join();
            try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
                View root = findRoot(heap.scope());
                for (int i = 0; i < STAGES * THREADS_A_STAGE; i++) {
                    int stage = i % STAGES;
                    threads.execute(() -> work(heap, root, stage));
                }
            } catch (ExpiredException _) {
                // It joins again.
            }
            heap.closeAsync().join();
        }
    }

    private static View findRoot(Scope scope) {
        while (true) {
            try {
                return scope.read(requireNonNull(scope.getRoot(ROOT)));
            } catch (RefusedException _) {
                // A node is being broken.
            }
        }
    }

    private static void work(Driftwood heap, View root, int stage) {
        Ref channel = requireNonNull(root.getRef(stage));
        while (true) {
            try (Scope scope = heap.scope()) {
                scope.transact(
                        tx -> tx.receive(channel, Duration.ofSeconds(1)).map(job -> doJob(tx, root, stage, job)));
            } catch (RefusedException | OutcomeUnknownException _) {
                // If it has not committed, the job comes again.
            } catch (ExpiredException _) {
                return;
            }
        }
    }

    /** The order is on another shard than its message, which has the only reference to it. */
    private static long doJob(Transaction tx, View root, int stage, Message job) {
        long number = job.view().getLong(0);
        View order = tx.read(requireNonNull(job.ref(0)));
        if (order.getLong(0) != number) throw new AssertionError("job " + number + " came with " + order);
        Ref page = requireNonNull(root.getRef(STAGES + (int) (number % PAGES)));
        int field = field(number, stage);
        tx.setLong(page, field, tx.read(page).getLong(field) + 1 + (job.isRepeat() ? ONE_REPEAT : 0));
        if (stage + 1 < STAGES) tx.send(requireNonNull(root.getRef(stage + 1)), job.asDraft());
        return number;
    }

    static int field(long job, int stage) {
        return (int) (job / PAGES) * STAGES + stage;
    }
}
