package io.driftwood.torture.load;

import io.driftwood.client.Batch;
import io.driftwood.client.Draft;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Result;
import io.driftwood.client.Scope;
import io.driftwood.torture.check.LeaseCheck;
import io.driftwood.torture.check.OverloadCheck;
import io.driftwood.torture.record.CallOutcome;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import io.driftwood.torture.record.Recorder.Entry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * One more program, which adds to a counter on each shard. Each add also rewrites a large object, so it is far cheaper to ask
 * than to do, and the nodes are full at a rate that can still be recorded. A counter shows any refused add that ran.
 */
public final class Flood implements AutoCloseable {
    private static final int OBJECT_BYTES = 256 << 10;
    private static final int REWRITES = 2;
    private static final int CALLERS_PER_SHARD = 16;

    private final RecordingSession session;
    private final Scope scope;
    private final List<Ref> counters;
    private final AtomicLong done = new AtomicLong();
    private final AtomicLong unanswered = new AtomicLong();

    public Flood(ClusterAccess access, Recorder recorder) {
        session = new RecordingSession(
                access.connect("flood", LeaseCheck.LEASE_MS, () -> true).orElseThrow(), recorder);
        scope = session.heap.scope(); // until the session closes
        Draft large = Draft.of().longs(0).bytes(new byte[OBJECT_BYTES], new byte[0]);
        counters = session.shards().stream()
                .map(shard -> session.insist(() -> session.allocate(scope, Place.onShard(shard), large)))
                .toList();
    }

    /** How many adds a second get done for callers who wait for their answers. */
    public double findLimit(long forMs) {
        Semaphore callers = new Semaphore(CALLERS_PER_SHARD * counters.size());
        long before = done.get();
        for (BooleanSupplier going = StatusPoller.within(forMs); going.getAsBoolean(); ) {
            callers.acquireUninterruptibly();
            add(callers::release);
        }
        return (done.get() - before) * 1000.0 / forMs;
    }

    /** Whatever becomes of the earlier adds. Returns how many a second were done meanwhile. */
    public double offer(double perSecond, long forMs) {
        long before = done.get();
        long dueNs = System.nanoTime();
        for (BooleanSupplier going = StatusPoller.within(forMs); going.getAsBoolean(); ) {
            dueNs += (long) (RecordingSession.random().nextExponential() * 1e9 / perSecond);
            LockSupport.parkNanos(dueNs - System.nanoTime());
            add(() -> {});
        }
        return (done.get() - before) * 1000.0 / forMs;
    }

    private void add(Runnable answered) {
        int index = RecordingSession.random().nextInt(counters.size());
        Batch batch = scope.batch();
        // An object is written anew when a field changes its length.
        for (int i = 1; i <= REWRITES; i++) batch.setBytes(counters.get(index), 1, new byte[i % 2 * 1024]);
        Result<Long> old = batch.getAndAdd(counters.get(index), 0, 1);
        Entry entry = begin("add", index);
        unanswered.incrementAndGet();
        record(batch.commitAsync(), entry, old, answered);
    }

    private void record(CompletableFuture<?> call, Entry entry, Result<Long> old, Runnable answered) {
        var _ = call.handle((_, wrapped) -> {
            Throwable failure = wrapped instanceof CompletionException ? wrapped.getCause() : wrapped;
            if (failure instanceof OutcomeUnknownException unknown) {
                entry.end(CallOutcome.UNKNOWN, 0);
                record(unknown.outcome(), entry, old, () -> {});
            } else {
                if (failure == null) done.incrementAndGet();
                if (failure == null) entry.done(old.get());
                else session.failed(entry, new CompletionException(failure));
                unanswered.decrementAndGet();
            }
            answered.run();
            return true;
        });
    }

    private Entry begin(String op, int index) {
        int shard = session.shards().get(index);
        return session.begin(LoadNames.COUNTER, op, OverloadCheck.FLOOD_KEY + shard)
                .shard(shard);
    }

    /** Reads each counter, once every add has ended. */
    public void audit() {
        for (BooleanSupplier going = StatusPoller.within(30_000); unanswered.get() > 0 && going.getAsBoolean(); )
            Clock.sleepMs(20);
        for (int i = 0; i < counters.size(); i++) {
            int index = i;
            session.insist(() -> session.number(begin("read", index), () -> scope.getLong(counters.get(index), 0)));
        }
    }

    @Override
    public void close() {
        session.close();
    }
}
