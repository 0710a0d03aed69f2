package io.driftwood.simulator.workload;

import static io.driftwood.simulator.world.World.MS;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.Draft;
import io.driftwood.client.Message;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import io.driftwood.simulator.check.MessageHistory.Delivery;
import io.driftwood.simulator.check.MessageHistory.Effect;
import io.driftwood.simulator.check.MessageHistory.Sent;
import io.driftwood.simulator.workload.ChannelWorkload.Channel;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Transactions that receive a message (T2). Each writes its attempt's number in a logbook on some shard, and may read a root and
 * send to channels. So the logbook says in the end exactly which attempts have committed, even of those whose programs died,
 * and each must have taken its message and sent its own.
 *
 * <p>A job either blocks in {@code tx.receive}, on a thread of its own, or leases its message first and has the transaction acknowledge it.
 */
final class JobWorkload {
    private static final String LOGBOOK = "logbook";

    private static final Duration LEASE = Duration.ofSeconds(5);

    private final World world;
    private final RootedFixtures fixtures;
    private final List<Channel> channels;
    private final List<Attempt> attempts = new ArrayList<>();
    private boolean isAudited;

    private static final class Attempt {
        final Delivery delivery;
        final List<Sent> sends = new ArrayList<>();
        Effect effect = Effect.IN_DOUBT;

        Attempt(Delivery delivery) {
            this.delivery = delivery;
        }

        void ended(boolean hasCommitted) {
            effect = hasCommitted ? Effect.DONE : Effect.NONE;
            // A later attempt may have committed with the same lease.
            if (delivery.effect != Effect.DONE) delivery.effect = effect;
            for (Sent sent : sends) sent.ended(hasCommitted);
        }
    }

    JobWorkload(World world, RootedFixtures fixtures, List<Channel> channels) {
        this.world = world;
        this.fixtures = fixtures;
        this.channels = channels;
    }

    private @Nullable Ref findLogbook(SimulatedProgram program) {
        return fixtures.find(
                program,
                LOGBOOK,
                scope -> scope.async().allocate(program.somewhere(), Draft.of().bytes(new byte[0])));
    }

    void work(SimulatedProgram program, Channel channel, Ref ref, Duration wait) {
        Ref logbook = findLogbook(program);
        if (logbook != null) new Job(program, channel, ref, logbook, wait).start();
    }

    private final class Job {
        private final SimulatedProgram program;
        private final Channel channel;
        private final Ref ref;
        private final Ref logbook;
        private final Duration wait;
        private final WorkloadCall<Boolean> call;
        private @Nullable Attempt latest;
        private @Nullable Message first;
        private long leasedByNs;

        Job(SimulatedProgram program, Channel channel, Ref ref, Ref logbook, Duration wait) {
            this.program = program;
            this.channel = channel;
            this.ref = ref;
            this.logbook = logbook;
            this.wait = wait;
            call = new WorkloadCall<>(
                    "do a job", program.random.chance(70) ? this::receive : this::lease, ref, logbook);
        }

        void start() {
            program.start(call.whenDone(_ -> endAttempt(true)).whenRefused(_ -> endAttempt(false)));
        }

        private void endAttempt(boolean hasCommitted) {
            if (!hasCommitted) program.abandoned(call);
            if (latest != null) latest.ended(hasCommitted);
            latest = null;
        }

        private CompletableFuture<Boolean> receive(Scope scope) {
            return program.callers().call(program.random.split(), () -> scope.transact(this::receiveAndWork));
        }

        private boolean receiveAndWork(Transaction tx) {
            beginAttempt();
            long began = channel.history.now();
            if (first == null) leasedByNs = world.nowNs();
            Optional<Message> got = tx.receive(ref, wait);
            checkIsTheSame(got);
            if (got.isPresent()) return tx.await(work(tx, got.get(), note(got.get(), began)));
            channel.history.foundNothing(began);
            return false;
        }

        private CompletableFuture<Boolean> lease(Scope scope) {
            long began = channel.history.now();
            return scope.async().lease(ref, LEASE, wait).thenCompose(got -> {
                if (got.isEmpty()) {
                    channel.history.foundNothing(began);
                    return completedFuture(false);
                }
                Message message = got.get().message();
                Delivery delivery = note(message, began);
                return scope.async().transact(tx -> {
                    beginAttempt();
                    tx.acknowledge(got.get());
                    return work(tx, message, delivery);
                });
            });
        }

        private void beginAttempt() {
            if (call.attempts++ > 0) endAttempt(false);
        }

        private Delivery note(Message message, long began) {
            program.read(call, message.ref(0));
            return channel.noteDelivery(message, this, began);
        }

        private CompletableFuture<Boolean> work(Transaction tx, Message message, Delivery delivery) {
            CompletableFuture<?> root = program.random.chance(30) ? tx.getRootAsync(LOGBOOK) : completedFuture(true);
            return root.thenCompose(_ -> tx.readAsync(logbook, ReadPath.NONE))
                    .thenCompose(book -> program.dawdle(20 * MS).thenApply(_ -> write(tx, book, message, delivery)));
        }

        /** A transaction's lease lasts for over a second, whatever its deadline. */
        private void checkIsTheSame(Optional<Message> got) {
            if (first == null) first = got.orElse(null);
            else if (world.nowNs() - leasedByNs < 500 * MS && !program.hasExpired()) {
                if (got.isEmpty() || got.get().attempt() != first.attempt())
                    world.fail("a transaction's attempts did not share a lease", program + " at " + channel.root);
                world.count("messages: given to a second attempt");
            }
        }

        private boolean write(Transaction tx, View book, Message message, Delivery delivery) {
            Attempt attempt = new Attempt(delivery);
            byte[] pages = book.getBytes(0);
            tx.setBytes(
                    logbook,
                    0,
                    new Writer()
                            .raw(pages, 0, pages.length)
                            .i32(attempts.size())
                            .toArray());
            attempts.add(attempt);
            delivery.effect = Effect.IN_DOUBT;
            latest = attempt;
            int percent = program.random.oneOf(0, 0, 50, 100);
            for (Channel next : channels) {
                Ref to = program.fixture(next.root);
                if (to == null || !program.random.chance(percent)) continue;
                Ref enclosed = attempt.sends.isEmpty() ? message.ref(0) : null;
                attempt.sends.add(next.noteSend(program, enclosed == null ? 0 : enclosed.id(), false));
                tx.send(to, ChannelWorkload.draft(attempt.sends.getLast(), enclosed));
            }
            return true;
        }
    }

    /** True once the logbook has been read. */
    boolean audit(SimulatedProgram auditor) {
        if (isAudited || attempts.isEmpty()) return true;
        Ref logbook = findLogbook(auditor);
        if (logbook != null)
            auditor.start(new WorkloadCall<>("audit", scope -> scope.async().getBytes(logbook, 0), logbook)
                    .whenDone(this::settle));
        return false;
    }

    private void settle(byte[] pages) {
        isAudited = true;
        Set<Integer> committed = new HashSet<>();
        for (Reader in = Reader.of(pages); in.hasMore(); ) committed.add(in.i32());
        Set<Delivery> acknowledged = new HashSet<>();
        for (int number = 0; number < attempts.size(); number++) {
            Attempt attempt = attempts.get(number);
            boolean hasCommitted = committed.contains(number);
            if (attempt.effect == (hasCommitted ? Effect.NONE : Effect.DONE))
                world.fail("a job's outcome was not what its caller was told", "attempt " + number);
            if (hasCommitted && !acknowledged.add(attempt.delivery))
                world.fail("a job took effect twice", "attempt " + number);
            attempt.ended(hasCommitted);
        }
    }
}
