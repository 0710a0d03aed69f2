package io.driftwood.torture.load;

import io.driftwood.client.Message;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * A program that stays for about a second. Its receives are interrupted and cancelled, and it closes with calls under way.
 * A call that does not say that it may have taken effect is written down as refused, so it must have had none.
 */
final class Visitor {
    static final String TALLY = "tally of visits";

    private static final Duration WAIT = Duration.ofMillis(200);
    private static final int MAX_IMPATIENCE_NS = 3_000_000;

    private final RecordingSession session;

    private Visitor(RecordingSession session) {
        this.session = session;
    }

    static void visit(ClusterAccess access, Recorder recorder, String root) {
        access.connect(Departures.VISITOR, FixtureManager.LONG_LEASE_MS, StatusPoller.within(1_000))
                .ifPresent(heap -> new Visitor(new RecordingSession(heap, recorder)).stay(root));
    }

    private void stay(String root) {
        Scope held = session.heap.scope(); // until the client closes
        session.start(() -> session.inScope(_ -> {
            List<Ref> parts = Fixtures.elements(session, held, Fixtures.root(session, held, root));
            session.flatOut(scope -> add(scope, parts.getLast()));
            session.atRate(15, scope -> receiveAndInterrupt(scope, parts.getFirst()));
            session.atRate(15, scope -> receiveAndCancel(scope, parts.getFirst()));
        }));
        Clock.sleepMs(RecordingSession.random().nextInt(100, 2_000));
        session.closeAtOnce();
    }

    private void add(Scope scope, Ref tally) {
        session.number(session.begin(LoadNames.COUNTER, "add", TALLY).announce(), () -> scope.getAndAdd(tally, 0, 1));
        LockSupport.parkNanos(MAX_IMPATIENCE_NS);
    }

    private void receiveAndInterrupt(Scope scope, Ref tray) {
        CompletableFuture<Optional<Message>> outcome = new CompletableFuture<>();
        take(() -> {
            Thread receiver = Thread.startVirtualThread(() -> {
                try {
                    outcome.complete(scope.receive(tray, WAIT));
                } catch (InterruptedException e) {
                    outcome.complete(Optional.empty());
                } catch (RuntimeException e) {
                    outcome.completeExceptionally(e);
                }
            });
            waitBriefly();
            receiver.interrupt();
            return outcome.join();
        });
    }

    private void receiveAndCancel(Scope scope, Ref tray) {
        take(() -> {
            CompletableFuture<Optional<Message>> outcome = scope.async().receive(tray, WAIT);
            waitBriefly();
            return outcome.cancel(false) ? Optional.empty() : outcome.join();
        });
    }

    private void take(Supplier<Optional<Message>> receive) {
        ChannelLoad.record(
                session,
                Departures.parcel(session.recorder(), "take"),
                () -> receive.get().orElse(null),
                got -> Payloads.check(got.bytes()));
    }

    /** About as long as a take lasts. */
    private static void waitBriefly() {
        LockSupport.parkNanos(RecordingSession.random().nextInt(MAX_IMPATIENCE_NS));
    }
}
