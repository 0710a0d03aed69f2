package io.driftwood.torture.load;

import io.driftwood.client.Batch;
import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Result;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder.Entry;
import java.util.List;
import java.util.Objects;

/**
 * Registers that are three objects on one shard: an elder, its twin, and a token that each write makes anew. One batch
 * writes the same value to all three, and one read follows the edges to them, so nobody may ever see them differ.
 */
final class AtomicBatchLoad {
    private static final int TWIN = 0;
    private static final int TOKEN = 1;
    private static final ReadPath FAMILY = ReadPath.edge(TWIN).and(TOKEN);
    private static final long TURN_US = 20_000;

    private final RecordingSession session;
    private final List<Ref> elders;

    AtomicBatchLoad(RecordingSession session, Scope held, String root) {
        this.session = session;
        elders = Fixtures.elements(session, held, Fixtures.root(session, held, name(root)));
    }

    static String name(String root) {
        return root + "/twins";
    }

    /** The object to hang from the root. */
    static Ref create(RecordingSession session, Scope scope) {
        List<Ref> elders = session.shards().stream()
                .limit(Fixtures.MAX_SHARDS)
                .map(shard -> session.insist(() -> {
                    Batch batch = scope.batch(Place.onShard(shard));
                    Draft zero = Draft.of().longs(0);
                    Ref elder = batch.allocate(Draft.of().longs(0).refs(batch.allocate(zero), batch.allocate(zero)));
                    session.step("allocate", shard, batch::commit);
                    return elder;
                }))
                .toList();
        return Fixtures.list(session, scope, elders);
    }

    void start(double intensity) {
        session.atRate(60 * intensity, scope -> {
            Ref elder = elders.get((int) (session.recorder().clock().nowUs() / TURN_US % elders.size()));
            View seen = read(scope, elder);
            if (RecordingSession.random().nextBoolean()) swap(scope, seen);
            else replace(scope, seen);
        });
    }

    void audit(Scope scope) {
        for (Ref elder : elders) session.insist(() -> read(scope, elder));
    }

    private View read(Scope scope, Ref elder) {
        return session.call(begin("read", elder), View.class, () -> scope.read(elder, FAMILY), AtomicBatchLoad::agreed)
                .orElseThrow();
    }

    private void swap(Scope scope, View elder) {
        long value = RecordingSession.freshValue();
        Batch batch = scope.batch();
        Result<Long> first = batch.swapLong(elder.ref(), 0, value);
        batch.setRef(elder.ref(), TOKEN, batch.allocate(Draft.of().longs(value)));
        Result<Long> second = batch.swapLong(kin(elder, TWIN).ref(), 0, value);
        session.commit(
                begin("swap", elder.ref()).value(value).announce(), batch, () -> same(first.get(), second.get()));
    }

    /** The expectation comes late, so a batch that loses its race has writes to undo. */
    private void replace(Scope scope, View elder) {
        long value = RecordingSession.freshValue();
        long expect = elder.getLong(0);
        Batch batch = scope.batch().setLong(kin(elder, TWIN).ref(), 0, value);
        batch.setRef(elder.ref(), TOKEN, batch.allocate(Draft.of().longs(value)));
        batch.expectLong(elder.ref(), 0, expect).setLong(elder.ref(), 0, value);
        session.commit(begin("cas", elder.ref()).expect(expect).value(value).announce(), batch, () -> expect);
    }

    private static long agreed(View elder) {
        return same(
                same(elder.getLong(0), kin(elder, TWIN).getLong(0)),
                kin(elder, TOKEN).getLong(0));
    }

    private static long same(long one, long other) {
        if (one != other)
            throw new WrongValueException("objects that are only written together held " + one + " and " + other);
        return one;
    }

    private static View kin(View elder, int field) {
        return Objects.requireNonNull(elder.follow(field));
    }

    private Entry begin(String op, Ref elder) {
        return session.begin(LoadNames.BATCH, op, elder.toString()).shard(elder.homeShard());
    }
}
