package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Draft;
import io.driftwood.client.OutOfBoundsException;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Transaction;
import io.driftwood.simulator.cluster.Tuning;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** X8 and X10: a transaction fails only as it would in some serial order. An array's length is kept on another shard. */
class ReshapedObjectsTest extends ThreeNodeCase {
    private final AsyncScope scope =
            connectOnceOpen(Duration.ofSeconds(5)).scope().async();
    private final Ref length = await(scope.allocate(Place.onShard(1), Draft.of().longs(8)));
    private final Ref array = await(scope.allocate(Place.onShard(2), Draft.of().longs(new long[8])));

    ReshapedObjectsTest() {
        super(Tuning.PRODUCTION, MS);
    }

    private CompletableFuture<Void> afterARead(Consumer<Transaction> rest) {
        return scope.transact(tx -> tx.getLongAsync(length, 0).thenRun(() -> rest.accept(tx)));
    }

    private Throwable failureOf(Consumer<Transaction> rest) {
        return await(afterARead(rest).handle((_, failure) -> failure));
    }

    @Test
    void aFieldThatHasGoneSinceItWasReadIsAConflict() {
        var last = scope.transact(tx -> tx.getLongAsync(length, 0)
                .thenCompose(size -> tx.getLongAsync(array, (int) (size - 1))
                        .thenCompose(value -> size == 4
                                ? CompletableFuture.completedFuture(value)
                                : afterARead(rival -> {
                                            rival.setLong(length, 0, 4);
                                            rival.setFields(array, Draft.of().longs(1, 2, 3, 4));
                                        })
                                        .thenApply(_ -> value))));
        assertEquals(4, await(last));
    }

    @Test
    void aWriteToAFieldThatIsNotThereIsStillAMistake() {
        assertInstanceOf(BadArgumentException.class, failureOf(tx -> tx.setLong(array, 8, 1)));
    }

    @Test
    void toFollowAFieldThatIsNotThereGivesNullAndCommits() {
        assertEquals(
                true,
                await(scope.transactOnce(
                        tx -> tx.followAsync(array, 3, ReadPath.NONE).thenApply(found -> {
                            tx.setLong(length, 0, 8);
                            return found == null;
                        }))));
    }

    @Test
    void anAddIsJudgedAfterTheAppendsBeforeIt() {
        Ref page = await(scope.allocate(Draft.of(0, 8, 1, 0).setLong(0, 1)));
        for (boolean addsFirst : new boolean[] {false, true})
            assertInstanceOf(OutOfBoundsException.class, failureOf(tx -> {
                if (addsFirst) tx.add(page, 0, 0, 0, 1);
                tx.appendRef(page, 0, array);
                tx.add(page, 0, 0, 0, 1);
            }));
        await(afterARead(tx -> {
            tx.add(page, 0, 1, 2, 2);
            tx.appendRef(page, 0, array);
            tx.add(page, 0, 2, 5, 5);
        }));
        assertEquals(array, await(scope.getRef(page, 2)));
        assertEquals(5, await(scope.getLong(page, 0)));
    }
}
