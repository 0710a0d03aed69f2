package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.directory.DirectorySettings;
import io.driftwood.shard.Shard;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.testing.Slow;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** M2: shards whose tables were filled on large nodes lose a member, and the only other node has a sixteenth of the room. */
@Slow
class FullTablesTest extends ThreeNodeCase {
    private static final DirectorySettings SETTINGS =
            DirectorySettings.DEFAULT.withTableBytes(8 << 10).withGraceNs(5 * SECOND);
    private static final long SMALL_BYTES = 1L << 30;

    FullTablesTest() {
        super(large(Tuning.PRODUCTION), MS);
    }

    private static Tuning large(Tuning usual) {
        return new Tuning(
                64 * SMALL_BYTES,
                usual.turnNs(),
                usual.diskNs(),
                SETTINGS,
                usual.collector(),
                usual.replication(),
                usual.storage(),
                usual.budgetBytes());
    }

    @Test
    void aNodeIsSentNoMoreTablesThanItsJavaHeapHolds() {
        AsyncScope heap = connectOnceAtRest().scope().async();
        for (int shard = 1; shard <= 3; shard++) {
            Ref object = await(heap.allocate(Place.onShard(shard), Draft.of()));
            for (int i = 0; i < 120; i++) await(heap.issueTicket(object, Duration.ofSeconds(40)));
        }
        cluster.machines().getLast().destroy();
        world.runFor(2 * SECOND);
        Machine small = cluster.addMachine();
        small.retune(cluster.tuning().withMemory(SMALL_BYTES));
        world.runFor(25 * SECOND);

        long heldBytes = IntStream.rangeClosed(1, 3)
                .mapToObj(requireNonNull(small.node())::shard)
                .filter(Objects::nonNull)
                .mapToLong(Shard::tableBytes)
                .sum();
        long roomBytes = SETTINGS.tableBytesOfNode(SMALL_BYTES);
        assertTrue(heldBytes > roomBytes / 2 && heldBytes <= 1.5 * roomBytes, heldBytes + " bytes of " + roomBytes);
        assertTrue(
                requireNonNull(cluster.status()).problems().toString().contains("No other node has room"),
                cluster::describe);
        assertTrue(world.runUntil(cluster::isRepaired, 90 * SECOND), "once the tickets have ended");
    }
}
