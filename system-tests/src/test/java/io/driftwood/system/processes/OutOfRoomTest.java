package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapFullException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.Shortage;
import io.driftwood.wire.Shortage.Cause;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The heap is filled for one cause at a time. Status warns of it first, and then the refusal and the metrics name it. */
class OutOfRoomTest extends ClusterCase {
    private static final int SHARD_BYTES = 16 << 20;

    /** A hundredth of a shard. */
    private static final Draft BLOCK = Draft.of().bytes(solid(SHARD_BYTES / 100));

    private @Nullable Driftwood heap;

    @Test
    void liveData() throws IOException {
        Scope holder = closing(startAndConnect(1L << 30).scope());
        String refusal = fill(Cause.LIVE_DATA, scope -> {
            for (int shard = 1; shard <= 3; shard++) holder.keep(scope.allocate(Place.onShard(shard), BLOCK));
        });
        assertTrue(refusal.contains("The cause is live data") && refusal.contains("add nodes"), refusal);
    }

    @Test
    void oneFullShard() throws IOException {
        Scope holder = closing(startAndConnect(SHARD_BYTES).scope());
        String refusal = fill(Cause.FULL_SHARD, scope -> holder.keep(scope.allocate(Place.onShard(2), BLOCK)));
        assertTrue(refusal.contains("a full shard, not a full cluster"), refusal);
        assertFalse(cluster().status().problems().toString().contains("add nodes"));
    }

    @Test
    void theDisk() throws IOException {
        start(plan(3).nodeOptions("--disk=128m")).awaitSettled(PATIENCE);
        heap = connect();
        Scope holder = closing(heap.scope());
        String refusal = fill(Cause.DISK, scope -> {
            for (int shard = 1; shard <= 3; shard++) holder.keep(scope.allocate(Place.onShard(shard), BLOCK));
        });
        assertTrue(refusal.contains("The cause is the disk"), refusal);
    }

    /** A book on one shard holds blocks on another, so only cycles can free them. Each replacement leaves old garbage. */
    @Test
    void aSilentProgram() throws IOException {
        Scope holder = closing(startAndConnect(SHARD_BYTES).scope());
        Ref book = holder.allocate(Place.onShard(1), Draft.of(0, 60, 0, 0));
        int[] next = {0};
        Consumer<Scope> replace = scope -> scope.setRef(book, next[0]++ % 60, scope.allocate(Place.onShard(2), BLOCK));
        for (int i = 0; i < 60; i++) step(replace, PATIENCE);
        long loaded = cluster().status().cycle().cycle();
        cluster().await("complete a cycle", PATIENCE, status -> status.lastFullCycle() > loaded);
        int programs = cluster().status().programs().size();
        Process victim = startIdleProgram();
        cluster().await("list it", PATIENCE, status -> status.programs().size() > programs);
        victim.destroyForcibly();
        cluster().await("go on without it", PATIENCE, status -> status.partialCycles() > 0);

        String refusal = fill(Cause.SILENT_PROGRAM, replace);
        assertTrue(refusal.matches(".*The cause is a silent program.* live data was 6\\d% .*evict.*"), refusal);
        assertFalse(cluster().status().problems().toString().contains("add nodes"));
    }

    /** Even with shortcuts, a chain that alternates between two shards takes hundreds of hops, and here each takes 50 ms. */
    @Test
    void aSlowCycle() throws IOException {
        start(plan(3).memory(3L * SHARD_BYTES).delayMs(50).nodeOptions("--shard-cap=" + SHARD_BYTES));
        heap = connect();
        Scope holder = closing(heap.scope(PATIENCE));
        Ref book = holder.allocate(Place.onShard(1), Draft.of(0, 1, 0, 0));
        Draft large = Draft.of().bytes(new byte[SHARD_BYTES / 20]);
        for (int i = 0; i < 11; i++) holder.allocate(Place.onShard(2), large);
        step(
                scope -> scope.transact(tx -> {
                    Ref link = null;
                    for (int i = 0; i < 4000; i++)
                        link = tx.create(
                                Place.onShard(1 + i % 2 * 2), Draft.of().refs(link));
                    tx.replaceRoot("chain", link);
                    return link;
                }),
                PATIENCE);
        cluster().operator().ask(AdminCommand.COLLECT, "");
        cluster()
                .await(
                        "get deep into a mark",
                        PATIENCE,
                        status -> status.cycle().phase().equals("MARK")
                                && status.cycle().phaseMs() > 2000);

        String refusal =
                fill(Cause.SLOW_CYCLE, scope -> scope.setRef(book, 0, scope.allocate(Place.onShard(2), large)));
        assertTrue(refusal.contains("The cause is a slow cycle"), refusal);
    }

    private Driftwood startAndConnect(long shardCapBytes) {
        start(plan(3).memory(3L * SHARD_BYTES).nodeOptions("--lease=10m", "--shard-cap=" + shardCapBytes))
                .awaitSettled(PATIENCE);
        heap = connect();
        return heap;
    }

    /** Takes steps, ten a second at most, until one is refused for want of room. Returns the refusal's message. */
    private String fill(Cause cause, Consumer<Scope> work) throws IOException {
        boolean warned = false;
        while (true) {
            try {
                step(work, Duration.ofSeconds(8));
            } catch (HeapFullException full) {
                assertTrue(warned, "status gave the cause and a time, before the first refusal");
                ClusterStatus status = cluster()
                        .await(
                                "name the cause",
                                PATIENCE,
                                seen -> !seen.shortages().isEmpty());
                assertEquals(
                        List.of(cause),
                        status.shortages().stream().map(Shortage::cause).toList());
                String metric =
                        "driftwood_shortage_shards{cause=\"" + cause.name().toLowerCase(Locale.ROOT) + "\"}";
                assertTrue(metricsOf(cluster().numberOf(status.coordinator())).contains(metric));
                return String.valueOf(full.getMessage());
            } catch (RefusedException | OutcomeUnknownException slow) {
                continue; // A busy machine may not answer in time.
            }
            warned |= cluster().status().shortages().stream()
                    .anyMatch(shortage -> shortage.cause() == cause && shortage.fullInMs() > 0);
            LockSupport.parkNanos(100_000_000);
        }
    }

    private void step(Consumer<Scope> work, Duration deadline) {
        try (Scope scope = Objects.requireNonNull(heap).scope(deadline)) {
            work.accept(scope);
        }
    }

    /** Zeros would take next to no room on the disk. */
    private static byte[] solid(int length) {
        byte[] bytes = new byte[length];
        Arrays.fill(bytes, (byte) 1);
        return bytes;
    }
}
