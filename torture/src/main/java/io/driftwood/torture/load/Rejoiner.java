package io.driftwood.torture.load;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.ExpiredException;
import io.driftwood.client.Operator;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.torture.record.CallOutcome;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder.Entry;
import io.driftwood.wire.AdminCommand;
import java.util.Objects;
import java.util.concurrent.CompletionException;

/**
 * The only writer of a counter. It is evicted every second or so, rejoins, and settles the add that was in doubt by a read,
 * as the manual advises. An add that the read missed is written down as refused, so the counter shows it if it lands later.
 */
final class Rejoiner {
    private final RecordingSession host;
    private final Driftwood heap;
    private final String root;
    private long count;

    private Rejoiner(RecordingSession host, Driftwood heap, String root) {
        this.host = host;
        this.heap = heap;
        this.root = root;
    }

    /** Until the host stops. */
    static void run(ClusterAccess access, RecordingSession host, String root) {
        boolean made = host.inScope(scope -> FixtureManager.setRoot(
                host,
                scope,
                root,
                host.insist(
                        () -> host.allocate(scope, host.anyShard(), Draft.of().longs(0)))));
        if (!made) return;
        access.connectRejoining(Departures.VISITOR, host::isRunning).ifPresent(connected -> {
            try (Driftwood heap = connected;
                    Operator operator = access.operator()) {
                host.flatOut(_ -> evictSoon(host, operator, heap));
                Rejoiner rejoiner = new Rejoiner(host, heap, root);
                while (host.isRunning()) rejoiner.addOne();
            }
        });
    }

    private static void evictSoon(RecordingSession host, Operator operator, Driftwood heap) {
        Clock.sleepMs(RecordingSession.random().nextInt(300, 1_500));
        if (!host.isRunning()) return;
        String id = Integer.toString(heap.programId());
        Entry entry = host.begin(LoadNames.WATCH, "evict-visitor", id);
        try {
            operator.ask(AdminCommand.EVICT, id);
            entry.done(1);
        } catch (DriftwoodException e) {
            entry.note(e.toString()).done(0);
        }
    }

    private void addOne() {
        try (Scope scope = heap.scope()) {
            Ref counter = Objects.requireNonNull(scope.getRoot(root));
            Entry entry = host.begin(LoadNames.COUNTER, "add", root).announce();
            try {
                count = add(scope, counter, entry) + 1;
                entry.done(count - 1);
            } catch (RefusedException | ExpiredException e) {
                entry.note(e.toString()).end(e.mayHaveTakenEffect() ? CallOutcome.UNKNOWN : CallOutcome.REFUSED, 0);
                if (e.mayHaveTakenEffect()) settle(entry);
            }
        } catch (RefusedException | ExpiredException e) {
            Clock.sleepMs(10);
        } catch (RuntimeException e) {
            throw host.failed(host.begin(LoadNames.STEP, "task", root), e);
        }
    }

    private static long add(Scope scope, Ref counter, Entry entry) {
        try {
            return scope.getAndAdd(counter, 0, 1);
        } catch (OutcomeUnknownException unknown) {
            entry.end(CallOutcome.UNKNOWN, 0);
            try {
                return (Long) unknown.outcome().join();
            } catch (CompletionException e) {
                throw e.getCause() instanceof DriftwoodException cause ? cause : e;
            }
        }
    }

    private void settle(Entry add) {
        while (host.isRunning()) {
            try (Scope scope = heap.scope()) {
                boolean landed = scope.getLong(Objects.requireNonNull(scope.getRoot(root)), 0) > count;
                add.note("settled by a read");
                if (landed) add.done(count++);
                else add.end(CallOutcome.REFUSED, 0);
                return;
            } catch (RefusedException | ExpiredException e) {
                Clock.sleepMs(10);
            }
        }
    }
}
