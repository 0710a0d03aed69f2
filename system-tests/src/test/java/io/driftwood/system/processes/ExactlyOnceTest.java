package io.driftwood.system.processes;

import static io.driftwood.system.processes.JobWorker.PAGES;
import static io.driftwood.system.processes.JobWorker.STAGES;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Promise 10: jobs pass through {@code tx.receive} on one shard and, by {@code tx.send}, on another, and each takes effect
 * exactly once in each stage. Meanwhile workers and nodes are killed, paused and cut off, workers expire, and cycles run.
 * {@code -Djobs=N} changes their number.
 */
class ExactlyOnceTest extends ClusterCase {
    private static final int JOBS = Integer.getInteger("jobs", 100_000);
    private static final int JOBS_A_SEND = 100;
    private static final int CAPACITY = 1000;
    private static final int WORKERS = 3;

    private final List<Worker> workers = new ArrayList<>();
    private final List<Ref> channelsAndPages = new ArrayList<>();

    /** So that the jobs last through all the faults, however fast the machine is. */
    private final Semaphore maySend = new Semaphore(0);

    private final AtomicInteger sent = new AtomicInteger();
    private int hired;

    private record Worker(String name, Process process, Path log) {}

    private interface Fault {
        void inflictAndMend() throws Exception;
    }

    @Test
    void eachJobTakesEffectOnceWhateverFails() throws Exception {
        // The least delay gives each node a proxy, by which it can be cut off.
        start(plan(4).memory(256 << 20).delayMs(0.001));
        Driftwood heap = closing(Driftwood.connect(
                Options.seeds(cluster().seeds()).connectTimeout(PATIENCE).deadline(PATIENCE)));
        createChannelsAndLedger(heap.scope());
        for (int i = 0; i < WORKERS; i++) workers.add(hire());

        List<Fault> faults = faults();
        var threads = closing(Executors.newVirtualThreadPerTaskExecutor());
        closing(threads::shutdownNow);
        Future<?> sender = threads.submit(() -> sendAll(heap));
        Future<?> cycles = threads.submit(this::keepCollecting);
        int share = Math.ceilDiv(JOBS, faults.size());
        for (int i = 0; i < faults.size(); i++) {
            maySend.release(share);
            int underWay = i * share + share / 2;
            await(
                    "job " + underWay + " to be sent",
                    () -> workersLive() && (sent.get() >= underWay || sender.isDone()));
            faults.get(i).inflictAndMend();
            cluster().awaitSettled(PATIENCE);
        }
        sender.get();
        await(
                "each job to have had an effect",
                () -> workersLive() && ledger(heap).noneMatch(field -> field == 0));
        // The workers go on until no message is left, not even a leased one, so that a late repeat would show.
        awaitOnlyTheLedgerIsLeft();
        cycles.cancel(true);

        assertEquals(0, ledger(heap).filter(field -> (int) field != 1).count(), "effects that were not made once");
        long repeats = ledger(heap).filter(field -> field > 1).count();
        System.out.printf(
                "%,d jobs took effect once in each of %d stages, %,d times as a repeat%n", JOBS, STAGES, repeats);
        assertTrue(repeats > 0, "the faults met jobs that were leased");
    }

    /** Shards 1 and 2 have the channels. */
    private List<Fault> faults() {
        return List.of(
                () -> kill(0),
                () -> killNode(leaderOf(1)),
                () -> pause(1, JobWorker.LEASE.minusMillis(500)),
                () -> pauseNode(leaderOf(2)),
                () -> cutOff(2, JobWorker.DEADLINE),
                () -> cutOffNode(leaderOf(1)),
                () -> evict(0),
                () -> expire(1),
                () -> {
                    int node = leaderOf(2);
                    cluster().pause(node);
                    // Its transactions are left prepared at the other shards.
                    kill(2);
                    killNode(node);
                },
                () -> {
                    cluster().killAll();
                    for (int node = 1; node <= cluster().size(); node++)
                        cluster().start(node);
                });
    }

    private void createChannelsAndLedger(Scope scope) {
        for (int stage = 0; stage < STAGES; stage++)
            channelsAndPages.add(scope.openChannel(Place.onShard(1 + stage), CAPACITY));
        Draft page = Draft.of(0, 0, STAGES * Math.ceilDiv(JOBS, PAGES), 0);
        IntStream.range(0, PAGES)
                .mapToObj(i ->
                        scope.async().allocate(Place.onShard(1 + i % cluster().size()), page))
                .toList()
                .forEach(made -> channelsAndPages.add(made.join()));
        scope.setRoot(JobWorker.ROOT, scope.allocate(Draft.of().refs(channelsAndPages.toArray(Ref[]::new))));
    }

    private boolean sendAll(Driftwood heap) throws InterruptedException {
        for (int first = 0; first < JOBS; first = sent.get()) {
            int from = first;
            int end = Math.min(JOBS, first + JOBS_A_SEND);
            maySend.acquire(end - from);
            try (Scope scope = heap.scope()) {
                insist(() -> scope.transact(tx -> {
                    for (int job = from; job < end; job++) {
                        Ref order =
                                tx.create(Place.onShard(3 + job % 2), Draft.of().longs(job));
                        tx.send(
                                channelsAndPages.getFirst(),
                                Draft.of().longs(job).refs(order));
                    }
                    return end;
                }));
            }
            sent.set(end);
        }
        return true;
    }

    private boolean keepCollecting() throws InterruptedException {
        while (true) {
            try {
                cluster().operator().collect();
            } catch (RefusedException _) {
                // The coordinator is being broken.
            }
            Thread.sleep(300);
        }
    }

    /** Each job's field for each stage. */
    private LongStream ledger(Driftwood heap) {
        try (Scope scope = heap.scope()) {
            List<View> pages = channelsAndPages.stream().skip(STAGES).map(scope.async()::read).toList().stream()
                    .map(CompletableFuture::join)
                    .toList();
            return LongStream.of(IntStream.range(0, JOBS * STAGES)
                    .mapToLong(i -> pages.get(i / STAGES % PAGES).getLong(JobWorker.field(i / STAGES, i % STAGES)))
                    .toArray());
        }
    }

    /** The sender may hold blanks on the orders' shards, so only those of the channels are counted. */
    private void awaitOnlyTheLedgerIsLeft() {
        int mostOnAShard = PAGES / cluster().size() + 2;
        cluster()
                .await(
                        "free every message",
                        PATIENCE,
                        status -> workersLive()
                                && status.settled()
                                && status.shards().stream()
                                        .limit(STAGES)
                                        .allMatch(shard -> shard.objects() <= mostOnAShard));
    }

    private Worker hire() throws IOException {
        String name = "worker-" + ++hired;
        Path log = directory().resolve(name + ".log");
        List<String> command = javaCommand(JobWorker.class, name);
        command.addAll(cluster().seeds());
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        closing(process::destroyForcibly);
        return new Worker(name, process, log);
    }

    private boolean workersLive() {
        for (Worker worker : workers)
            assertTrue(worker.process.isAlive(), () -> assertDoesNotThrow(() -> Files.readString(worker.log)));
        return true;
    }

    private void kill(int worker) throws Exception {
        workers.get(worker).process.destroyForcibly().waitFor();
        workers.set(worker, hire());
    }

    /** For longer than its messages' leases, so it wakes up in transactions whose jobs others have done. */
    private void pause(int worker, Duration time) throws Exception {
        signal(worker, "STOP");
        Thread.sleep(time);
        signal(worker, "CONT");
    }

    private void signal(int worker, String name) throws Exception {
        long pid = workers.get(worker).process.pid();
        assertEquals(
                0,
                new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid)
                        .start()
                        .waitFor());
    }

    private void cutOff(int worker, Duration time) throws Exception {
        tell(worker, JobWorker.CUT);
        Thread.sleep(time);
        tell(worker, JobWorker.MEND);
    }

    private void tell(int worker, char order) throws IOException {
        OutputStream orders = workers.get(worker).process.getOutputStream();
        orders.write(order);
        orders.flush();
    }

    private void evict(int worker) {
        cluster().operator().ask(AdminCommand.EVICT, String.valueOf(awaitProgramOf(worker)));
    }

    private void expire(int worker) throws IOException {
        int program = awaitProgramOf(worker);
        tell(worker, JobWorker.CUT);
        cluster()
                .await(
                        "expire the worker",
                        PATIENCE,
                        status -> status.settled()
                                && status.programs().stream().noneMatch(listed -> listed.id() == program));
        tell(worker, JobWorker.MEND);
    }

    private int awaitProgramOf(int worker) {
        Predicate<ClusterStatus.Program> isIt = program -> program.name().equals(workers.get(worker).name);
        return cluster()
                .await(
                        "list the worker",
                        PATIENCE,
                        status -> status.programs().stream().anyMatch(isIt))
                .programs()
                .stream()
                .filter(isIt)
                .toList()
                .getLast()
                .id();
    }

    private int leaderOf(int shard) {
        return cluster()
                .numberOf(
                        cluster().awaitSettled(PATIENCE).shards().get(shard - 1).leader());
    }

    private void killNode(int node) throws InterruptedException {
        cluster().kill(node);
        Thread.sleep(1000);
        cluster().start(node);
    }

    private void pauseNode(int node) throws InterruptedException {
        cluster().pause(node);
        Thread.sleep(2500);
        cluster().resume(node);
    }

    private void cutOffNode(int node) throws InterruptedException {
        cluster().cutOff(node);
        Thread.sleep(2500);
        cluster().reconnect(node);
    }
}
