package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Transaction;
import io.driftwood.simulator.ContentionScene.Calls;
import io.driftwood.simulator.ContentionScene.Program;
import io.driftwood.testing.KnownBug;
import io.driftwood.testing.Slow;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RequestKind;
import io.driftwood.wire.message.ProgramHeader;
import io.driftwood.wire.message.WriteMessage;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** X5 and X7: what one program's prepared transactions cost another. */
@Slow
class OthersLocksTest {
    private final ContentionScene scene = new ContentionScene(3, 50 * MS, 1);
    private final Program other = scene.new Program("other", 3);
    private final AsyncScope ours =
            scene.program.client.scope(Duration.ofSeconds(20)).async();
    private final AsyncScope theirs = other.client.scope(Duration.ofSeconds(20)).async();

    @AfterEach
    void close() {
        scene.close();
    }

    @Test
    void aReadOfOneFieldDoesNotConflictWithAnAddToAnother() {
        assertNull(failureOfAReadBeside((tx, vessel) -> tx.add(vessel, 1, 1)));
    }

    @Test
    @KnownBug("other-field-conflicts")
    void norWithAWriteOfAnother() {
        assertNull(failureOfAReadBeside((tx, vessel) -> tx.setLong(vessel, 1, 1)));
    }

    /** The vessel is on shard 2. Both programs also write a cell of their own, on shards 1 and 3. */
    private @Nullable Throwable failureOfAReadBeside(BiConsumer<Transaction, Ref> change) {
        Ref vessel = scene.await(ours.allocate(Place.onShard(2), Draft.of().longs(900, 0)));
        scene.await(ours.setRoot("vessel", vessel));
        Ref same = requireNonNull(scene.await(theirs.getRoot("vessel")));
        scene
                .new Calls(
                        other,
                        heap -> heap.transact(tx -> {
                            tx.setLong(other.cells.getLast(), 0, 1);
                            change.accept(tx, same);
                            return completedFuture(true);
                        }))
                .by(1, 0);
        Throwable failure = null;
        for (int i = 0; i < 50 && failure == null; i++) {
            failure = scene.await(ours.transactOnce(tx -> tx.getLongAsync(vessel, 0)
                            .thenAccept(capacity -> tx.setLong(scene.program.cells.getFirst(), 0, capacity)))
                    .handle((_, thrown) -> thrown));
        }
        return failure;
    }

    @Test
    void aLoadersLocksAreToLastForUnderASecond() {
        assertLocksGoSoon(200);
    }

    @Test
    void soTheyAreIfItHasABacklog() {
        assertLocksGoSoon(30_000);
    }

    /** Promise 19. If it is killed, each lock lasts for as long as it has asked, so this covers a kill at any moment. */
    private void assertLocksGoSoon(int inFlight) {
        scene
                .new Calls(
                        other,
                        _ -> theirs.transact(tx -> {
                            tx.add(other.cells.get(0), 0, -1);
                            tx.add(other.cells.get(1), 0, 1);
                            return completedFuture(true);
                        }))
                .by(inFlight, 10 * MS);
        var longestMs = new AtomicInteger();
        scene.net.tapArrivals(frame -> {
            if (frame.type() == MessageType.WRITE) longestMs.accumulateAndGet(patienceMs(frame.body()), Math::max);
        });
        scene.world.runUntil(() -> longestMs.get() > 1000, 8 * SECOND);
        assertTrue(longestMs.get() > 0 && longestMs.get() <= 1000, "its locks were to last for " + longestMs + " ms");
    }

    /** The most that any prepare in the frame asks for. */
    private static int patienceMs(Reader frame) {
        new ProgramHeader().read(frame);
        int most = 0;
        for (frame.skip(WriteMessage.HEAD_BYTES); frame.hasMore(); ) {
            Reader request = Reader.of(frame.bytes());
            if (RequestKind.read(request) != RequestKind.PREPARE) continue;
            request.skip(Long.BYTES + Short.BYTES);
            most = Math.max(most, request.u16());
        }
        return most;
    }
}
