package io.driftwood.torture.load;

import io.driftwood.client.Batch;
import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder.Entry;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;

/**
 * Sends a read every millisecond and a write every two, to each shard in turn, from a program that does nothing else. The
 * program holds plenty of handles, so that reporting its roots is real work. Any pause of a node or of the client shows as
 * a slow call.
 */
final class LatencyProbe {
    private static final long READ_PERIOD_NS = 1_000_000;
    private static final long WRITE_PERIOD_NS = 2_000_000;
    static final int HANDLES_ON_SHARD = 500;
    private static final int MAX_WAITING = 4_000;

    private LatencyProbe() {}

    static void start(RecordingSession session, Scope held, Fixtures fixtures) {
        List<Ref> own = fixtures.settled().stream()
                .map(neighbour -> session.insist(() -> allocateNear(session, held, neighbour)))
                .toList();
        every(
                READ_PERIOD_NS,
                session,
                "read",
                fixtures.settled(),
                (entry, target) -> session.number(entry, () -> held.getLong(target, 0)));
        // It overwrites a reference, so that the barrier has work to do.
        every(
                WRITE_PERIOD_NS,
                session,
                "write",
                own,
                (entry, target) -> session.run(entry, () -> held.setRef(target, 0, target)));
    }

    /** Returns the one object that has a field. */
    private static Ref allocateNear(RecordingSession session, Scope held, Ref neighbour) {
        Batch batch = held.batch(Place.near(neighbour));
        Ref first = batch.allocate(Draft.of(0, 1, 0, 0));
        for (int i = 1; i < HANDLES_ON_SHARD; i++) batch.allocate(Draft.of());
        session.step("allocate", neighbour, batch::commit);
        return first;
    }

    private static void every(
            long periodNs, RecordingSession session, String op, List<Ref> targets, BiConsumer<Entry, Ref> call) {
        Semaphore room = new Semaphore(MAX_WAITING);
        Thread.ofPlatform().daemon().name(op + "-probe").start(() -> {
            long due = System.nanoTime();
            for (int turn = 0; session.isRunning(); turn = (turn + 1) % targets.size()) {
                due = Math.max(due + periodNs, System.nanoTime());
                LockSupport.parkNanos(due - System.nanoTime());
                if (!room.tryAcquire()) continue;
                Ref target = targets.get(turn);
                Entry entry = session.begin(LoadNames.PROBE, op, "").shard(target.homeShard());
                session.start(() -> {
                    session.inScope(_ -> call.accept(entry, target));
                    room.release();
                });
            }
        });
    }
}
