package io.driftwood.torture.load;

import io.driftwood.client.Draft;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import io.driftwood.torture.record.Recorder.Entry;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;

/**
 * Programs that come and go: {@link Visitor}s, which close with calls under way, and a {@link Rejoiner}, which is evicted. This
 * is their host. It stays, fills their channel, builds and drops an index, and at the end takes what they have left.
 */
public final class Departures implements AutoCloseable {
    /** The name of all that come and go. One whose leaving was not heard must be evicted. */
    public static final String VISITOR = "visitor";

    private static final int VISITORS_AT_ONCE = 3;
    private static final int TRAY_CAPACITY = 8;

    private final ClusterAccess access;
    private final Recorder recorder;
    private final String root;
    private final RecordingSession session;
    private final RecordingSession auditor;
    private final Ref tray;

    /** @param round the name from which the round's objects hang */
    public Departures(ClusterAccess access, Recorder recorder, String round) {
        this.access = access;
        this.recorder = recorder;
        root = round + "/visits";
        session = FixtureManager.connect(access, recorder);
        auditor = FixtureManager.connect(access, recorder);
        Scope held = session.heap.scope(); // until the session closes
        tray = session.insist(
                () -> session.step("open", root, Ref.class, () -> held.openChannel(session.anyShard(), TRAY_CAPACITY)));
        Ref tally = session.insist(
                () -> session.allocate(held, session.anyShard(), Draft.of().longs(0)));
        FixtureManager.setRoot(session, held, root, Fixtures.list(session, held, List.of(tray, tally)));
    }

    public void start() {
        session.atRate(60, scope -> send(number -> scope.send(tray, Payloads.of(number))));
        session.atRate(
                20,
                scope -> send(number -> scope.transact(tx -> {
                    tx.create(session.anyShard(), Draft.of().longs(number));
                    tx.send(tray, Draft.of().bytes(Payloads.of(number)));
                    return number;
                })));
        for (int i = 0; i < VISITORS_AT_ONCE; i++) session.flatOut(_ -> Visitor.visit(access, recorder, root));
        session.start(() -> Rejoiner.run(access, session, root + "-count"));
        IndexChurn.start(session);
    }

    private void send(LongConsumer send) {
        long number = RecordingSession.freshValue();
        session.run(parcel(recorder, "send").value(number).announce(), () -> send.accept(number));
    }

    static Entry parcel(Recorder recorder, String op) {
        return recorder.begin(LoadNames.PARCEL, op, "tray");
    }

    /** Waits for the last visitors to go. */
    public void stop() {
        session.close();
    }

    /** Call it once no visitor is listed any more. */
    @Override
    public void close() {
        try (auditor;
                Scope scope = auditor.heap.scope()) {
            List<Ref> parts = Fixtures.elements(auditor, scope, Fixtures.root(auditor, scope, root));
            for (boolean more = true; more; )
                more = auditor.insist(() -> take(scope, parts.getFirst())).isPresent();
            auditor.insist(() -> auditor.number(
                    auditor.begin(LoadNames.COUNTER, "read", Visitor.TALLY), () -> scope.getLong(parts.getLast(), 0)));
            parcel(recorder, "audit").done(0);
        }
    }

    private Optional<?> take(Scope scope, Ref channel) {
        return ChannelLoad.receive(
                auditor, scope, parcel(recorder, "take"), channel, Duration.ZERO, got -> Payloads.check(got.bytes()));
    }
}
