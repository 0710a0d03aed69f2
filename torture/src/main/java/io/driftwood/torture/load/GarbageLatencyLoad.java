package io.driftwood.torture.load;

import io.driftwood.client.Batch;
import io.driftwood.client.Draft;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.torture.check.GarbageCheck;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder.Entry;
import java.util.List;
import java.util.OptionalLong;

/**
 * Follows single rings to their end, under load. Each is held by one handle and nothing else while cycles pass, and must
 * survive them. Then it is dropped, and must be gone as soon as three more are complete.
 */
final class GarbageLatencyLoad {
    private static final int CHAIN_LENGTH = 25;

    private final RecordingSession session;
    private final StatusPoller poller;

    GarbageLatencyLoad(RecordingSession session, StatusPoller poller) {
        this.session = session;
        this.poller = poller;
    }

    void start(double intensity) {
        session.atRate(4, _ -> follow());
        session.atRate(40 * intensity, this::dump);
    }

    /** Garbage in bulk: a cycle between two shards, so that it goes on being made when others are down. */
    private void dump(Scope scope) {
        Ref hub = session.allocate(scope, session.anyShard(), Draft.of(0, 1, 0, 0));
        Batch batch = scope.batch(session.anyShard());
        Ref chain = batch.allocate(Draft.of().refs(hub));
        for (int i = 1; i < CHAIN_LENGTH; i++) chain = batch.allocate(Draft.of().refs(chain));
        Ref last = chain;
        session.step("allocate", hub, batch::commit);
        session.step("link", hub, () -> scope.setRef(hub, 0, last));
    }

    private void follow() {
        List<Long> ids;
        try (Scope hand = session.heap.scope()) {
            Ref ring;
            try (Scope bench = session.heap.scope()) {
                List<Ref> members = Rings.make(session, bench, 3);
                ids = members.stream().map(Ref::id).toList();
                ring = hand.keep(members.getFirst());
            }
            if (cyclesPass(RecordingSession.random().nextInt(4)).isEmpty()) return;
            Rings.walk(session, ring);
        }
        OptionalLong cycles = cyclesPass(GarbageCheck.CYCLES);
        if (cycles.isEmpty()) return;
        try (Scope scope = session.heap.scope()) {
            for (long id : ids) {
                Entry entry = session.begin(LoadNames.LITTER, "probe", Long.toString(id));
                session.call(
                        entry.value(cycles.getAsLong()),
                        Boolean.class,
                        () -> scope.exists(session.heap.objectId(id)),
                        is -> is ? 1 : 0);
            }
        }
    }

    private OptionalLong cyclesPass(int count) {
        return poller.awaitCycles(count, session::isRunning);
    }
}
