package io.driftwood.simulator.workload;

import io.driftwood.client.Message;
import io.driftwood.client.Ref;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Channels that every program sends to and takes from: each message exactly once, and in order for its sender (T2). */
final class Mail {
    private final World world;
    private final Fixtures fixtures;
    private final List<Channel> channels = List.of(new Channel("channel 1", 6), new Channel("channel 2", 1000));
    private long clock;

    private static final class Channel {
        final String root;
        final int capacity;
        final List<Letter> letters = new ArrayList<>();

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

    private static final class Letter {
        final Program sender;
        final long enclosed;
        boolean acknowledged;
        long acknowledgedAt;
        boolean refused;
        long receiveBegan;
        long receiveEnded;

        Letter(Program sender, long enclosed) {
            this.sender = sender;
            this.enclosed = enclosed;
        }

        boolean wasTaken() {
            return receiveEnded != 0;
        }
    }

    Mail(World world, Fixtures fixtures) {
        this.world = world;
        this.fixtures = fixtures;
    }

    private @Nullable Ref find(Program program, Channel channel) {
        return fixtures.find(
                program, channel.root, scope -> scope.async().openChannel(program.somewhere(), channel.capacity));
    }

    void play(Program program) {
        if (program.dice.chance(50)) receive(program);
        else for (int left = program.dice.oneOf(1, 1, 3); left > 0; left--) send(program, null);
    }

    void send(Program program, @Nullable Ref enclosed) {
        Channel channel = program.dice.pick(channels);
        Ref ref = find(program, channel);
        if (ref == null) return;
        Letter letter = new Letter(program, enclosed == null ? 0 : enclosed.id());
        byte[] number = new Writer().i32(channel.letters.size()).toArray();
        channel.letters.add(letter);
        program.start(new Call<>("send", scope -> scope.async().send(ref, number, new Ref[] {enclosed}), ref, enclosed)
                .whenDone(_ -> {
                    letter.acknowledged = true;
                    letter.acknowledgedAt = ++clock;
                })
                .whenRefused(_ -> letter.refused = true));
    }

    void receive(Program program) {
        receive(program, program.dice.pick(channels), program.dice.oneOf(0, 0, 20, 200), () -> {});
    }

    private void receive(Program program, Channel channel, int waitMs, Runnable empty) {
        Ref ref = find(program, channel);
        if (ref == null) return;
        long began = ++clock;
        channel.unansweredReceives++;
        program.start(new Call<Optional<Message>>(
                        "receive", scope -> scope.async().receive(ref, Duration.ofMillis(waitMs)), ref)
                .whenDone(message -> {
                    channel.unansweredReceives--;
                    if (message.isEmpty()) channel.emptyAt = Math.max(channel.emptyAt, began);
                    message.ifPresentOrElse(taken -> open(program, channel, taken, began), empty);
                })
                .whenRefused(_ -> channel.unansweredReceives--));
    }

    private void open(Program program, Channel channel, Message message, long began) {
        int number = Reader.of(message.bytes()).i32();
        Letter letter = channel.letters.get(number);
        Ref enclosed = message.ref(0);
        if (letter.wasTaken()) fail("a message was taken twice", channel, number);
        if (letter.enclosed != (enclosed == null ? 0 : enclosed.id())) fail("a message was altered", channel, number);
        // What the auditor finds has been in the channel all along. Any other program may have taken it much earlier.
        if (channel.auditing && letter.acknowledged && letter.acknowledgedAt < channel.emptyAt)
            fail("a receive found nothing while a message was waiting", channel, number);
        letter.receiveBegan = began;
        letter.receiveEnded = ++clock;
        program.keep(enclosed);
    }

    /** Takes a step towards emptying every channel. True if they are. */
    boolean audit(Program auditor) {
        for (Channel channel : channels) {
            if (channel.drained || channel.letters.isEmpty()) continue;
            channel.auditing = true;
            receive(auditor, channel, 0, () -> channel.drained = true);
            return false;
        }
        return true;
    }

    void check() {
        for (Channel channel : channels) {
            int excused = channel.unansweredReceives;
            for (int number = 0; number < channel.letters.size(); number++) {
                Letter letter = channel.letters.get(number);
                if (letter.wasTaken() && letter.refused) fail("a refused message arrived", channel, number);
                if (letter.wasTaken() && wasOvertaken(channel, number))
                    fail("a message was overtaken", channel, number);
                if (channel.drained && letter.acknowledged && !letter.wasTaken() && excused-- == 0)
                    fail("an acknowledged message was lost", channel, number);
            }
        }
    }

    private static boolean wasOvertaken(Channel channel, int number) {
        Letter letter = channel.letters.get(number);
        return channel.letters.subList(number, channel.letters.size()).stream()
                .anyMatch(later ->
                        later.sender == letter.sender && later.wasTaken() && later.receiveEnded < letter.receiveBegan);
    }

    private void fail(String kind, Channel channel, int number) {
        world.fail(kind, "message " + number + " of " + channel.root + ", from " + channel.letters.get(number).sender);
    }
}
