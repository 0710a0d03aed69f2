package io.driftwood.simulator.workload;

import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.simulator.world.World;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Objects under roots that are set once. Whoever first needs one makes it, so setting up meets faults like the rest. */
final class RootedFixtures {
    private final World world;
    private final Map<String, Long> ids = new TreeMap<>();
    private final Set<Long> offered = new HashSet<>();

    RootedFixtures(World world) {
        this.world = world;
    }

    /** The program's handle on it. If that is null, the program has begun to find it, or to make it. */
    @Nullable
    Ref find(SimulatedProgram program, String root, Function<Scope, CompletableFuture<Ref>> make) {
        Ref known = program.fixture(root);
        if (known != null) return known;
        boolean wasSet = ids.containsKey(root);
        program.start(new WorkloadCall<@Nullable Ref>(
                        "get a root", scope -> scope.async().getRoot(root))
                .whenDone(found -> {
                    if (found != null) found(program, root, found);
                    else if (wasSet) world.fail("an acknowledged root was lost", root);
                    else
                        program.start(new WorkloadCall<>("make a fixture", make)
                                .whenDone(made -> publish(program, root, made)));
                }));
        return null;
    }

    private void publish(SimulatedProgram program, String root, Ref made) {
        long id = made.id();
        offered.add(id);
        program.start(
                new WorkloadCall<>("claim a root", scope -> scope.async().compareAndSetRoot(root, null, made), made)
                        .whenDone(won -> {
                            if (won) record(root, id);
                        }));
    }

    private void found(SimulatedProgram program, String root, Ref ref) {
        record(root, ref.id());
        program.keepFixture(root, ref);
    }

    boolean includes(long ref) {
        return offered.contains(ref);
    }

    private void record(String root, long id) {
        if (ids.computeIfAbsent(root, _ -> id) != id) world.fail("a root was claimed twice", root);
    }
}
