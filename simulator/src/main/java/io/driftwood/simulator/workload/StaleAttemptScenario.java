package io.driftwood.simulator.workload;

import static io.driftwood.simulator.world.World.SECOND;

import io.driftwood.client.Draft;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import io.driftwood.simulator.world.SimulatedHost;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * X11: as {@link StaleReadScenario}, for a reader whose transactions have all written, so that it expects the next to. They share an
 * object that has a version, and points to an object that each write replaces.
 */
public final class StaleAttemptScenario {
    private static final String ROOT = "versioned object";

    private final Workload workload;
    private final RootedFixtures fixtures;
    private final List<SimulatedProgram> pair = new ArrayList<>();
    private long latestSeen;

    StaleAttemptScenario(Workload workload, RootedFixtures fixtures) {
        this.workload = workload;
        this.fixtures = fixtures;
        for (int i = 0; i < 2; i++) workload.launch(Workload.LONG_LEASE_MS, 2000, pair::add);
    }

    /** Returns the object's shard, or 0 if there was no room for it. */
    public int prepare() {
        if (!workload.world.runUntil(() -> pair.size() == 2, 5 * SECOND)) return 0;
        // In a full heap the object is never made, and each step would only wait out its second.
        for (int i = 0; i < 7 && (i < 2 || hasObject()); i++) {
            write();
            step(pair.getFirst(), StaleAttemptScenario::advance);
        }
        Ref shared = pair.getFirst().fixture(ROOT);
        return shared == null || pair.getLast().fixture(ROOT) == null ? 0 : shared.homeShard();
    }

    private boolean hasObject() {
        return pair.stream().anyMatch(program -> program.fixture(ROOT) != null);
    }

    public SimulatedHost reader() {
        return pair.getFirst().host();
    }

    public void write() {
        step(pair.getLast(), StaleAttemptScenario::advance);
    }

    public void read() {
        step(pair.getFirst(), (_, shared) -> shared.getLong(0));
    }

    private static long advance(Transaction tx, View shared) {
        tx.setLong(shared.ref(), 0, shared.getLong(0) + 1);
        tx.setRef(shared.ref(), 0, tx.create(Draft.of()));
        return shared.getLong(0) + 1;
    }

    /** @param body gives the version that it leaves */
    private void step(SimulatedProgram program, BiFunction<Transaction, View, Long> body) {
        workload.runUntilIdle(program, () -> {
            Ref shared = fixtures.find(
                    program, ROOT, scope -> scope.async().allocate(program.somewhere(), Draft.of(0, 1, 1, 0)));
            if (shared != null) transact(program, shared, body);
        });
    }

    private void transact(SimulatedProgram program, Ref shared, BiFunction<Transaction, View, Long> body) {
        long least = latestSeen;
        WorkloadCall<Long> call = new WorkloadCall<>(
                "a transaction on a version",
                scope -> scope.async()
                        .transact(tx -> tx.readAsync(shared, ReadPath.NONE).thenApply(view -> {
                            checkExists(program, view.getRef(0));
                            return body.apply(tx, view);
                        })),
                shared);
        program.start(call.whenDone(version -> {
            if (version < least)
                workload.world.fail("a transaction read the past", program + " saw " + version + " after " + least);
            latestSeen = Math.max(latestSeen, version);
        }));
    }

    private static void checkExists(SimulatedProgram program, @Nullable Ref ref) {
        if (ref != null) program.received(ref);
    }

    public void close() {
        pair.forEach(SimulatedProgram::close);
    }
}
