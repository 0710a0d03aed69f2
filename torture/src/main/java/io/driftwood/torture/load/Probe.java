package io.driftwood.torture.load;

import io.driftwood.client.Batch;
import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.torture.record.Loads;
import io.driftwood.torture.record.Recorder.Entry;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends a read every millisecond, to each shard in turn, from a program that does nothing else. The program holds
 * plenty of handles, so that reporting its roots is real work. Any pause of a node or of the client shows as a slow read.
 */
final class Probe {
    private static final long TICK_NS = 1_000_000;
    static final int HANDLES_ON_SHARD = 500;
    private static final int MAX_WAITING = 4_000;

    private Probe() {}

    static void start(Session session, Scope held, Props props) {
        for (Ref neighbour : props.settled()) {
            session.insist(() -> {
                Batch batch = held.batch(Place.near(neighbour));
                for (int i = 0; i < HANDLES_ON_SHARD; i++) batch.allocate(Draft.of());
                session.act("allocate", neighbour, batch::commit);
                return batch;
            });
        }
        Thread.ofPlatform().daemon().name("probe").start(() -> tick(session, held, props.settled()));
    }

    private static void tick(Session session, Scope scope, List<Ref> targets) {
        Semaphore room = new Semaphore(MAX_WAITING);
        long due = System.nanoTime();
        for (int turn = 0; session.isRunning(); turn = (turn + 1) % targets.size()) {
            due = Math.max(due + TICK_NS, System.nanoTime());
            LockSupport.parkNanos(due - System.nanoTime());
            if (!room.tryAcquire()) continue;
            Ref target = targets.get(turn);
            Entry entry = session.begin(Loads.PROBE, "read", "").shard(target.homeShard());
            session.start(() -> {
                session.inScope(_ -> session.number(entry, () -> scope.getLong(target, 0)));
                room.release();
            });
        }
    }
}
