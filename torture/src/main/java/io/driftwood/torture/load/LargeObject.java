package io.driftwood.torture.load;

import io.driftwood.client.Batch;
import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import java.util.function.BooleanSupplier;

/** An object of nearly the largest size, which an honest program holds while hostile ones write and read it. */
public final class LargeObject implements AutoCloseable {
    public static final int BYTES = 2_097_000;
    private static final long PATIENCE_MS = 15_000;

    private final RecordingSession session;
    private final Ref object;

    public LargeObject(ClusterAccess access, Recorder recorder, int shard) {
        session = FixtureManager.connect(access, recorder);
        Scope held = session.heap.scope(); // until the session closes
        Draft draft = Draft.of().longs(0).bytes(new byte[BYTES]);
        object = session.insist(() -> session.allocate(held, Place.onShard(shard), draft));
    }

    public long id() {
        return object.id();
    }

    /** Writes down whether a write with a large reply gets through, now that the attack is over. */
    public void checkServed(String attack) {
        Recorder.Entry entry = session.begin(LoadNames.WATCH, "served", attack).shard(object.homeShard());
        boolean served = false;
        for (BooleanSupplier going = StatusPoller.within(PATIENCE_MS);
                !served && going.getAsBoolean();
                Clock.sleepMs(100)) served = session.inScope(this::addAndRead);
        entry.done(served ? 1 : 0);
    }

    private void addAndRead(Scope scope) {
        Batch batch = scope.batch();
        var _ = batch.getAndAdd(object, 0, 1);
        var _ = batch.read(object);
        Recorder.Entry entry = session.begin(LoadNames.STEP, "add", object.toString());
        try {
            batch.commit(); // an unknown outcome is not awaited, since the shard may be gone for good
            entry.done(0);
        } catch (RuntimeException e) {
            throw session.failed(entry, e);
        }
    }

    @Override
    public void close() {
        session.close();
    }
}
