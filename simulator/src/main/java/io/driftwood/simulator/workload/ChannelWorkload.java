package io.driftwood.simulator.workload;

import static io.driftwood.simulator.world.World.MS;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.Draft;
import io.driftwood.client.LeaseEndedException;
import io.driftwood.client.LeasedMessage;
import io.driftwood.client.Message;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.Transaction;
import io.driftwood.simulator.check.MessageHistory;
import io.driftwood.simulator.check.MessageHistory.Delivery;
import io.driftwood.simulator.check.MessageHistory.Effect;
import io.driftwood.simulator.check.MessageHistory.Sent;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Channels that every program sends to, receives from and leases from (T2). {@link JobWorkload} does so in transactions. */
final class ChannelWorkload {
    /** In place of the id of an enclosure that the sending transaction makes. */
    private static final long UNKNOWN = -1;

    private final World world;
    private final RootedFixtures fixtures;
    private final JobWorkload jobs;
    final List<Channel> channels;

    /** A channel, and its books. */
    final class Channel {
        final String root;
        final MessageHistory history;
        private final int capacity;
        private final List<Long> enclosures = new ArrayList<>();
        private boolean isDrained;

        Channel(String root, int capacity) {
            this.root = root;
            this.capacity = capacity;
            history = new MessageHistory(world, root);
        }

        /** If that is null, the program has begun to find it. */
        @Nullable
        Ref find(SimulatedProgram program) {
            return fixtures.find(program, root, scope -> scope.async().openChannel(program.somewhere(), capacity));
        }

        Sent noteSend(SimulatedProgram sender, long enclosed, boolean keepsItsPlace) {
            enclosures.add(enclosed);
            return history.send(sender, keepsItsPlace);
        }

        Delivery noteDelivery(Message message, Object call, long began) {
            int number = Reader.of(message.bytes()).i32();
            long expected = enclosures.get(number);
            long enclosed = message.view().getId(0);
            if (expected == UNKNOWN ? enclosed == 0 : enclosed != expected)
                world.fail("a message was altered", "message " + number + " of " + root);
            if (message.isRepeat()) world.count("messages: repeated");
            return history.delivered(number, message.attempt(), call, began);
        }
    }

    ChannelWorkload(World world, RootedFixtures fixtures) {
        this.world = world;
        this.fixtures = fixtures;
        channels = List.of(new Channel("channel 1", 6), new Channel("channel 2", 1000));
        jobs = new JobWorkload(world, fixtures, channels);
    }

    static Draft draft(Sent sent, @Nullable Ref enclosed) {
        return Draft.of().refs(enclosed).bytes(new Writer().i32(sent.number).toArray());
    }

    void play(SimulatedProgram program) {
        if (program.random.chance(50)) receive(program);
        else for (int left = program.random.oneOf(1, 1, 3); left > 0; left--) send(program, null);
    }

    void send(SimulatedProgram program, @Nullable Ref enclosed) {
        Channel channel = program.random.pick(channels);
        Ref ref = channel.find(program);
        if (ref == null) return;
        Sent sent = channel.noteSend(program, enclosed == null ? 0 : enclosed.id(), true);
        program.start(new WorkloadCall<>("send", scope -> scope.async().send(ref, draft(sent, enclosed)), ref, enclosed)
                .whenDone(_ -> sent.ended(true))
                .whenRefused(_ -> sent.ended(false)));
    }

    /** A send that is to be part of a transaction. */
    interface Sending {
        void send(ShellTransaction move, Transaction tx, @Nullable Ref enclosed);
    }

    /** If that is null, the program has begun to find the channel. */
    @Nullable
    Sending sending(SimulatedProgram program) {
        Channel channel = program.random.pick(channels);
        Ref ref = channel.find(program);
        if (ref == null) return null;
        return (move, tx, enclosed) -> {
            long id = enclosed == null ? 0 : move.isNew(enclosed) ? UNKNOWN : enclosed.id();
            Sent sent = channel.noteSend(program, id, false);
            tx.send(ref, draft(sent, enclosed));
            move.onOutcome(sent::ended);
        };
    }

    /** In any of the three ways. */
    void receive(SimulatedProgram program) {
        Channel channel = program.random.pick(channels);
        Ref ref = channel.find(program);
        if (ref == null) return;
        Duration wait = Duration.ofMillis(program.random.oneOf(0, 0, 20, 200));
        switch (program.random.nextInt(3)) {
            case 0 -> receive(program, channel, ref, wait, program.random.chance(25), () -> {});
            case 1 -> new Leasing(program, channel, ref, wait).start();
            default -> jobs.work(program, channel, ref, wait);
        }
    }

    private void receive(
            SimulatedProgram program, Channel channel, Ref ref, Duration wait, boolean cancels, Runnable ifEmpty) {
        long began = channel.history.now();
        program.start(new WorkloadCall<Optional<Message>>(
                        "receive",
                        scope -> {
                            var receive = scope.async().receive(ref, wait);
                            if (cancels)
                                program.process().schedule(program.random.below(5 * MS), () -> receive.cancel(false));
                            // A program that has begun to close is told of no outcome, but may still be given a
                            // message.
                            program.when(receive, got -> received(program, channel, got, began, ifEmpty), _ -> {});
                            return receive.exceptionallyCompose(failure -> failure instanceof CancellationException
                                    ? completedFuture(Optional.empty())
                                    : receive);
                        },
                        ref)
                .whenDone(got -> got.ifPresent(message -> program.keep(message.ref(0)))));
    }

    private void received(
            SimulatedProgram program, Channel channel, Optional<Message> got, long began, Runnable ifEmpty) {
        if (got.isEmpty()) {
            channel.history.foundNothing(began);
            ifEmpty.run();
            return;
        }
        Delivery delivery = channel.noteDelivery(got.get(), got, began);
        delivery.effect = Effect.IN_DOUBT;
        delivery.hasReceiverEnded = () -> program.hasEnded() || program.hasExpired();
    }

    /** Leases a few messages, and perhaps outstays the lease. It acknowledges some, and leaves the rest to its scope's close. */
    private final class Leasing {
        private final SimulatedProgram program;
        private final Channel channel;
        private final Ref ref;
        private final Duration wait;
        private final int leaseMs;
        private final long began;
        private final WorkloadCall<@Nullable Void> call;
        private List<Delivery> acknowledged = List.of();

        Leasing(SimulatedProgram program, Channel channel, Ref ref, Duration wait) {
            this.program = program;
            this.channel = channel;
            this.ref = ref;
            this.wait = wait;
            leaseMs = program.random.oneOf(5, 40, 600_000);
            began = channel.history.now();
            call = new WorkloadCall<>("lease", this::lease, ref);
        }

        void start() {
            call.attempts = 1;
            program.start(call.whenDone(_ -> acknowledged.forEach(delivery -> delivery.effect = Effect.DONE))
                    .whenRefused(refusal -> {
                        acknowledged.forEach(delivery -> delivery.effect = Effect.NONE);
                        if (refusal instanceof LeaseEndedException && 2 * (world.nowNs() - call.startNs) < leaseMs * MS)
                            world.fail("a lease ended before its time", program + " at " + channel.root);
                    }));
        }

        private CompletableFuture<@Nullable Void> lease(Scope scope) {
            return scope.async()
                    .lease(ref, program.random.oneOf(1, 1, 3), Duration.ofMillis(leaseMs), wait)
                    .thenCompose(leases -> {
                        if (leases.isEmpty()) channel.history.foundNothing(began);
                        List<Delivery> deliveries =
                                leases.stream().map(this::note).toList();
                        return program.dawdle(100 * MS).thenCompose(_ -> finish(scope, leases, deliveries));
                    });
        }

        private Delivery note(LeasedMessage<Message> lease) {
            program.read(call, lease.message().ref(0));
            return channel.noteDelivery(lease.message(), this, began);
        }

        /** Those at the end, so that messages also leave from the middle of the queue. */
        private CompletableFuture<@Nullable Void> finish(
                Scope scope, List<LeasedMessage<Message>> leases, List<Delivery> deliveries) {
            int from = Math.min(leases.size(), program.random.oneOf(0, 0, 0, 1, 3));
            if (from > 0 && program.random.chance(50)) leases.getFirst().release();
            if (from == leases.size() || program.hasEnded()) return completedFuture(null);
            program.keep(leases.getLast().message().ref(0));
            acknowledged = deliveries.subList(from, leases.size());
            acknowledged.forEach(delivery -> delivery.effect = Effect.IN_DOUBT);
            return scope.async().acknowledge(leases.subList(from, leases.size()));
        }
    }

    /** Takes a step towards emptying every channel, and reading what the jobs have done. True if there is none left. */
    boolean audit(SimulatedProgram auditor) {
        for (Channel channel : channels) {
            if (channel.isDrained || channel.history.isEmpty()) continue;
            Ref ref = channel.find(auditor);
            if (ref != null) receive(auditor, channel, ref, Duration.ZERO, false, () -> channel.isDrained = true);
            return false;
        }
        return jobs.audit(auditor);
    }

    void check() {
        for (Channel channel : channels) channel.history.check(channel.isDrained);
    }
}
