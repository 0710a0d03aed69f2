package io.driftwood.torture.load;

import io.driftwood.client.Draft;
import io.driftwood.client.Message;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder.Entry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Numbered messages. Each carries the only reference to an enclosure on some other shard, which holds the same number.
 * Those sent to a vault stay there through all the round's faults, so each one is a test of a confirmed allocation.
 */
final class ChannelLoad {
    private static final int BURST = 3;
    private static final Duration WAIT = Duration.ofMillis(100);

    private final RecordingSession session;
    private final Fixtures fixtures;

    ChannelLoad(RecordingSession session, Fixtures fixtures) {
        this.session = session;
        this.fixtures = fixtures;
    }

    void start(double intensity) {
        session.atRate(35 * intensity, scope -> send(scope, RecordingSession.any(fixtures.mailboxes())));
        session.atRate(4 * intensity, scope -> send(scope, RecordingSession.any(fixtures.vaults())));
        for (Ref mailbox : fixtures.mailboxes()) session.flatOut(scope -> take(scope, mailbox, WAIT));
    }

    void drain(Ref channel) {
        for (boolean more = true; more; ) {
            try (Scope scope = session.heap.scope()) {
                more = session.insist(() -> take(scope, channel, Duration.ZERO));
            }
        }
    }

    /** Sends a few without waiting between them. Each one's record names the one before it. */
    private void send(Scope scope, Ref channel) {
        Map<Long, Ref> enclosures = new LinkedHashMap<>();
        Place place = session.anyShard();
        for (int i = 0; i < BURST; i++) {
            long number = RecordingSession.freshValue();
            enclosures.put(number, session.allocate(scope, place, Draft.of().longs(number)));
        }
        List<Runnable> answers = new ArrayList<>();
        long previous = 0;
        for (long number : enclosures.keySet()) {
            Entry entry = begin("send", channel).value(number).expect(previous).announce();
            CompletableFuture<Void> sent = scope.async().send(channel, Payloads.of(number), enclosures.get(number));
            answers.add(() -> session.run(entry, sent::join));
            previous = number;
        }
        FixtureManager.inParallel(answers, Runnable::run);
    }

    private boolean take(Scope scope, Ref channel, Duration wait) {
        Optional<Message> taken =
                receive(session, scope, begin("take", channel), channel, wait, got -> Payloads.check(got.bytes()));
        taken.ifPresent(message -> {
            Ref enclosure = message.ref(0);
            if (enclosure == null || session.read(scope, enclosure).getLong(0) != Payloads.check(message.bytes()))
                throw new WrongValueException("a message came with the wrong enclosure, " + enclosure);
        });
        return taken.isPresent();
    }

    private Entry begin(String op, Ref channel) {
        return session.begin(LoadNames.MAIL, op, channel.toString()).shard(channel.homeShard());
    }

    static Optional<Message> receive(
            RecordingSession session,
            Scope scope,
            Entry entry,
            Ref channel,
            Duration wait,
            ToLongFunction<Message> result) {
        return record(session, entry, () -> receive(scope, channel, wait), result);
    }

    /** A take's {@code expect} is 1 if its message is marked as a repeat. */
    static Optional<Message> record(
            RecordingSession session,
            Entry entry,
            Supplier<@Nullable Message> receive,
            ToLongFunction<Message> result) {
        return session.call(entry.announce(), Message.class, receive, message -> {
            entry.expect(message.isRepeat() ? 1 : 0);
            return result.applyAsLong(message);
        });
    }

    private static @Nullable Message receive(Scope scope, Ref channel, Duration wait) {
        try {
            return scope.receive(channel, wait).orElse(null);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
