package io.driftwood.simulator.founding;

import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.testing.KnownBug;
import io.driftwood.testing.Slow;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A backup restores to any size. Each of the last three of six nodes could hold the whole heap. */
@Slow
class RestoreOnMixedSizesTest extends RestoreCase {
    private static final Tuning SMALL = LARGE.withMemory(430 << 10).withDisk(1290 << 10);

    @Test
    void theClusterOpensIfTheFirstThreeAreAsLarge() {
        assertOpensWith(LARGE, _ -> {});
    }

    @Test
    @KnownBug("restore-on-mixed-sizes")
    void andIfTheyAreSmall() {
        assertOpensWith(SMALL, _ -> {});
    }

    @Test
    void smallNodesSayWhatTheyNeedAndTheClusterOpensOnceTheyHaveIt() {
        assertOpensWith(SMALL, cluster -> {
            world.runFor(45 * SECOND);
            for (Machine machine : cluster.machines()) {
                var health = requireNonNull(machine.node()).health();
                assertTrue(health.toString().contains("restart them with more memory and disk"), health::toString);
                if (health.healthy()) continue;
                machine.crash(false);
                machine.retune(LARGE);
                machine.start();
            }
        });
    }

    private void assertOpensWith(Tuning firstThree, Consumer<Cluster> meanwhile) {
        Remains restored = restoredDisks(LARGE);
        try (ShadowShards later = shadows.successor();
                Cluster cluster = new Cluster(world, network(), random.split(), LARGE, later, NODES)) {
            cluster.beginOnGivenDisks();
            for (Machine machine : cluster.machines()) {
                String address = machine.host().address();
                machine.replaceDisk(requireNonNull(restored.disks().get(address)));
                if (requireNonNull(restored.plan().map().nodeAt(address)).id() <= 3) machine.retune(firstThree);
            }
            meanwhile.accept(cluster);
            assertTrue(
                    world.runUntil(
                            () -> cluster.map().version() > 0
                                    && !cluster.map().ancestry().isFounding(),
                            90 * SECOND),
                    () -> "it lets no program in: "
                            + cluster.machines().stream()
                                    .map(machine ->
                                            requireNonNull(machine.node()).health())
                                    .toList());
        }
    }
}
