package io.driftwood.simulator.workload;

import io.driftwood.client.Draft;
import io.driftwood.client.Message;
import io.driftwood.client.Ref;
import io.driftwood.client.Transaction;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Channels that every program sends to and takes from: each message exactly once, and in order for its sender (T2). */
final class ChannelWorkload {
    private static final long UNKNOWN = -1;

    private final World world;
    private final RootedFixtures fixtures;
    private final List<Channel> channels = List.of(new Channel("channel 1", 6), new Channel("channel 2", 1000));
    private long clock;

    private static final class Channel {
        final String root;
        final int capacity;
        final List<SentMessage> messages = new ArrayList<>();

        /** Each may have taken a message that nobody will ever see. */
        int unansweredReceives;

        /** When the latest receive began that has found nothing. */
        long emptyAt;

        boolean auditing;
        boolean drained;

        Channel(String root, int capacity) {
            this.root = root;
            this.capacity = capacity;
        }
    }

    private static final class SentMessage {
        final SimulatedProgram sender;
        /** UNKNOWN for an object that the sending transaction makes. */
        final long enclosed;

        /** Not so of a transaction's send, which later ones may pass before it commits. It passes no earlier one. */
        boolean isOrdered = true;

        boolean acknowledged;
        long acknowledgedAt;
        boolean refused;
        long receiveBegan;
        long receiveEnded;

        SentMessage(SimulatedProgram sender, long enclosed) {
            this.sender = sender;
            this.enclosed = enclosed;
        }

        boolean wasTaken() {
            return receiveEnded != 0;
        }
    }

    ChannelWorkload(World world, RootedFixtures fixtures) {
        this.world = world;
        this.fixtures = fixtures;
    }

    private @Nullable Ref find(SimulatedProgram program, Channel channel) {
        return fixtures.find(
                program, channel.root, scope -> scope.async().openChannel(program.somewhere(), channel.capacity));
    }

    void play(SimulatedProgram program) {
        if (program.random.chance(50)) receive(program);
        else for (int left = program.random.oneOf(1, 1, 3); left > 0; left--) send(program, null);
    }

    void send(SimulatedProgram program, @Nullable Ref enclosed) {
        Channel channel = program.random.pick(channels);
        Ref ref = find(program, channel);
        if (ref == null) return;
        SentMessage sent = new SentMessage(program, enclosed == null ? 0 : enclosed.id());
        byte[] number = new Writer().i32(channel.messages.size()).toArray();
        channel.messages.add(sent);
        program.start(new WorkloadCall<>(
                        "send", scope -> scope.async().send(ref, number, new Ref[] {enclosed}), ref, enclosed)
                .whenDone(_ -> {
                    sent.acknowledged = true;
                    sent.acknowledgedAt = ++clock;
                })
                .whenRefused(_ -> sent.refused = true));
    }

    /** A send that is to be part of a transaction. */
    interface Sending {
        void send(ShellTransaction move, Transaction tx, @Nullable Ref enclosed);
    }

    /** If that is null, the program has begun to find the channel. */
    @Nullable
    Sending sending(SimulatedProgram program) {
        Channel channel = program.random.pick(channels);
        Ref ref = find(program, channel);
        if (ref == null) return null;
        return (move, tx, enclosed) -> {
            long id = enclosed == null ? 0 : move.isNew(enclosed) ? UNKNOWN : enclosed.id();
            SentMessage sent = new SentMessage(program, id);
            sent.isOrdered = false;
            byte[] number = new Writer().i32(channel.messages.size()).toArray();
            channel.messages.add(sent);
            tx.send(ref, Draft.of().refs(enclosed).bytes(number));
            move.onOutcome(committed -> {
                sent.refused = !committed;
                sent.acknowledged = committed;
                sent.acknowledgedAt = ++clock;
            });
        };
    }

    void receive(SimulatedProgram program) {
        receive(program, program.random.pick(channels), program.random.oneOf(0, 0, 20, 200), () -> {});
    }

    private void receive(SimulatedProgram program, Channel channel, int waitMs, Runnable empty) {
        Ref ref = find(program, channel);
        if (ref == null) return;
        long began = ++clock;
        channel.unansweredReceives++;
        program.start(new WorkloadCall<Optional<Message>>(
                        "receive", scope -> scope.async().receive(ref, Duration.ofMillis(waitMs)), ref)
                .whenDone(message -> {
                    channel.unansweredReceives--;
                    if (message.isEmpty()) channel.emptyAt = Math.max(channel.emptyAt, began);
                    message.ifPresentOrElse(taken -> open(program, channel, taken, began), empty);
                })
                .whenRefused(_ -> channel.unansweredReceives--));
    }

    private void open(SimulatedProgram program, Channel channel, Message message, long began) {
        int number = Reader.of(message.bytes()).i32();
        SentMessage sent = channel.messages.get(number);
        Ref enclosed = message.ref(0);
        if (sent.wasTaken()) fail("a message was taken twice", channel, number);
        if (sent.enclosed == UNKNOWN ? enclosed == null : sent.enclosed != (enclosed == null ? 0 : enclosed.id()))
            fail("a message was altered", channel, number);
        // What the auditor finds has been in the channel all along. Any other program may have taken it much earlier.
        if (channel.auditing && sent.acknowledged && sent.acknowledgedAt < channel.emptyAt)
            fail("a receive found nothing while a message was waiting", channel, number);
        sent.receiveBegan = began;
        sent.receiveEnded = ++clock;
        program.keep(enclosed);
    }

    /** Takes a step towards emptying every channel. True if they are. */
    boolean audit(SimulatedProgram auditor) {
        for (Channel channel : channels) {
            if (channel.drained || channel.messages.isEmpty()) continue;
            channel.auditing = true;
            receive(auditor, channel, 0, () -> channel.drained = true);
            return false;
        }
        return true;
    }

    void check() {
        for (Channel channel : channels) {
            int excused = channel.unansweredReceives;
            for (int number = 0; number < channel.messages.size(); number++) {
                SentMessage sent = channel.messages.get(number);
                if (sent.wasTaken() && sent.refused) fail("a refused message arrived", channel, number);
                if (sent.wasTaken() && wasOvertaken(channel, number)) fail("a message was overtaken", channel, number);
                if (channel.drained && sent.acknowledged && !sent.wasTaken() && excused-- == 0)
                    fail("an acknowledged message was lost", channel, number);
            }
        }
    }

    private static boolean wasOvertaken(Channel channel, int number) {
        SentMessage sent = channel.messages.get(number);
        return channel.messages.subList(number, channel.messages.size()).stream()
                .anyMatch(later -> later.sender == sent.sender
                        && sent.isOrdered
                        && later.wasTaken()
                        && later.receiveEnded < sent.receiveBegan);
    }

    private void fail(String kind, Channel channel, int number) {
        world.fail(kind, "message " + number + " of " + channel.root + ", from " + channel.messages.get(number).sender);
    }
}
