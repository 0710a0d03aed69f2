package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Roots;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.typed.Schema;
import io.driftwood.testing.Slow;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * An older and a newer program make random calls on objects, maps, lists, indexes and channels, in scopes and in transactions. The {@link
 * VersionModel} says what each must read and when it must be refused, and every search must equal a scan. For more seeds, give {@code
 * -DversionSeeds}.
 */
@Slow
class TwoVersionsFuzzTest {
    private static final int SEEDS = Integer.getInteger("versionSeeds", 6);
    private static final int STEPS = 400;
    private static final int EXCHANGES = 60;

    @Test
    void whenTheOlderDeclaresFirst() throws Exception {
        runSeeds(false);
    }

    @Test
    void whenTheNewerDeclaresFirst() throws Exception {
        runSeeds(true);
    }

    private static void runSeeds(boolean isNewerFirst) throws Exception {
        try (EmbeddedCluster cluster = EmbeddedCluster.start();
                Driftwood heap = cluster.connect();
                ExecutorService threads = Executors.newFixedThreadPool(6)) {
            if (isNewerFirst) {
                declareNewerWithFloats(heap);
            } else {
                Schema.declare(heap, TwoVersions.Old.TYPES.toArray(Class<?>[]::new));
                Schema.declare(heap, TwoVersions.MiddlePart.class);
            }
            AtomicInteger stale = new AtomicInteger();
            AtomicInteger exchanged = new AtomicInteger();
            List<Callable<Integer>> runs = LongStream.range(0, SEEDS)
                    .<Callable<Integer>>mapToObj(seed -> () -> {
                        try (TwoVersionsRun run =
                                new TwoVersionsRun(heap, 2 * seed + (isNewerFirst ? 1 : 0), isNewerFirst)) {
                            run.run(STEPS);
                            int refused = run.refusals;
                            stale.addAndGet(run.overwritesRefused);
                            run.exchange(EXCHANGES);
                            exchanged.addAndGet(run.overwritesStored);
                            return refused;
                        }
                    })
                    .toList();
            int refusals = 0;
            for (Future<Integer> run : threads.invokeAll(runs)) refusals += run.get();
            assertTrue(refusals > 0 && refusals < SEEDS * STEPS / 5, refusals + " steps were refused");
            assertTrue(stale.get() > SEEDS, "only " + stale + " steps would have overwritten newer data");
            assertTrue(exchanged.get() > SEEDS, "only " + exchanged + " steps exchanged newer data");
        }
    }

    /** A float must be declared before its double. So the first version is the newer one in all else. */
    private static void declareNewerWithFloats(Driftwood heap) {
        Schema.declare(heap, TwoVersions.New.TYPES.toArray(Class<?>[]::new));
        try (Scope scope = heap.scope()) {
            View registry = scope.read(requireNonNull(scope.getRoot(Roots.TYPES)));
            byte[][] lines = IntStream.range(0, registry.bytesCount())
                    .mapToObj(line -> registry.getString(line)
                            .replace("double weight", "float weight")
                            .getBytes(StandardCharsets.UTF_8))
                    .toArray(byte[][]::new);
            Ref changed = scope.allocate(
                    Place.onShard(heap.rootShard()), Draft.of(registry.type()).bytes(lines));
            assertTrue(scope.compareAndSetTypes(registry.ref(), changed));
        }
    }
}
