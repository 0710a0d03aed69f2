package io.driftwood.simulator.workload;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;

import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The program of a {@link StagedRace}. It holds its handles by name, and each of its steps runs the world until it is over. */
final class ScriptedProgram {
    private static final long PATIENCE_NS = 10 * SECOND;

    final SimulatedProgram program;
    private final World world;

    /** The race can't be staged in this run. That breaks no promise, and a count shows if it happens in every run. */
    static final class NotStaged extends RuntimeException {
        NotStaged(String why) {
            super(why);
        }
    }

    ScriptedProgram(Workload workload) {
        world = workload.world;
        List<SimulatedProgram> joined = new ArrayList<>();
        workload.useOneLoop();
        workload.launch(Workload.LONG_LEASE_MS, 2000, joined::add);
        await("the program to join", () -> !joined.isEmpty());
        program = joined.getFirst();
    }

    /** Returns after the very event that meets the goal. */
    void await(String what, BooleanSupplier goal) {
        if (!world.runUntil(goal, PATIENCE_NS)) throw new NotStaged("it waited in vain for " + what);
    }

    /** The same for a goal that is costly to look at. */
    void poll(String what, BooleanSupplier goal) {
        for (long endNs = world.nowNs() + PATIENCE_NS; !goal.getAsBoolean(); world.runFor(10 * MS))
            if (world.nowNs() >= endNs || world.violation() != null)
                throw new NotStaged("it waited in vain for " + what);
    }

    /** Makes the calls in one turn, and waits for none of them. */
    void start(List<? extends WorkloadCall<?>> calls) {
        program.process().run(() -> calls.forEach(program::start));
    }

    void awaitOutcomes() {
        await("its calls", () -> program.calls() == 0);
    }

    <T extends @Nullable Object> void complete(WorkloadCall<T> call) {
        boolean[] isDone = {false};
        start(List.of(call.whenDone(call.done.andThen(_ -> isDone[0] = true))));
        awaitOutcomes();
        if (!isDone[0]) throw new NotStaged("it could not " + call.what);
    }

    /** The new object has these references and one number, which is 0. */
    Ref allocate(String name, int shard, @Nullable Ref... refs) {
        Draft fields = Draft.of().refs(refs).longs(0);
        complete(new WorkloadCall<>("make a prop", scope -> scope.async().allocate(Place.onShard(shard), fields), refs)
                .whenDone(made -> program.keepFixture(name, made)));
        return held(name);
    }

    Ref getRef(String name, Ref object, int field) {
        complete(new WorkloadCall<@Nullable Ref>(
                        "get a prop", scope -> scope.async().getRef(object, field), object)
                .whenDone(found -> program.keepFixture(name, Objects.requireNonNull(found))));
        return held(name);
    }

    private Ref held(String name) {
        return Objects.requireNonNull(program.fixture(name));
    }

    void drop(String... names) {
        program.process().run(() -> List.of(names).forEach(program::dropFixture));
    }
}
