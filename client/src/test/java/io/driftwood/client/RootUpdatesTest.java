package io.driftwood.client;

import static io.driftwood.client.Stage.frame;
import static io.driftwood.client.Stage.id;
import static io.driftwood.client.Stage.image;
import static io.driftwood.client.Stage.ok;
import static io.driftwood.client.Stage.result;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Stage.Sent;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Outcome;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What the program tells each shard's local collector: L2. */
class RootUpdatesTest {
    private final Stage stage = new Stage();
    private final Scope scope = stage.heap.scope();
    private final Ref a = stage.lend(scope, id(1, 1));
    private int lastSlot = 1;

    private record Update(long sequence, long resolved, boolean exportAll, long[] held, long[] sent) {}

    @Test
    void aReleaseIsToldWithinASecondAndThenThereIsSilence() {
        assertArrayEquals(new long[] {a.id()}, next(1).held());
        stage.pass(10_000);
        stage.none(MessageType.ROOT_UPDATE);
        scope.close();
        Update last = next(1);
        assertEquals(0, last.held().length);
        assertEquals(1, last.resolved());
        stage.pass(10_000);
        stage.none(MessageType.ROOT_UPDATE);
    }

    @Test
    void anExportIsRepeatedUntilItIsAcknowledged() {
        var write = scope.async().setRef(stage.lend(scope, id(2, 1)), 0, a);
        stage.reply(stage.one(MessageType.WRITE), ok());
        assertTrue(write.isDone());
        scope.close();
        assertArrayEquals(new long[] {a.id()}, next(1).sent());
        Update repeat = next(1);
        assertArrayEquals(new long[] {a.id()}, repeat.sent());
        stage.deliver(1, frame(MessageType.ROOT_UPDATE_ACK, 1).i64(repeat.sequence()));
        stage.pass(1000);
        stage.take(MessageType.ROOT_UPDATE);
        stage.pass(10_000);
        stage.none(MessageType.ROOT_UPDATE);
    }

    @Test
    void anUnresolvedRequestKeepsItsReferencesAndWhatItBorrowed() {
        var swap = scope.async().swapRef(a, 0, null);
        Sent outstanding = stage.one(MessageType.WRITE);
        scope.close();
        Update update = next(1);
        assertFalse(swap.isDone());
        assertEquals(outstanding.number() - 1, update.resolved());
        assertArrayEquals(new long[] {a.id()}, update.held());
    }

    @Test
    void listsThatAreTooLongBecomeExportAll() {
        Ref far = stage.lend(scope, id(2, 1));
        next(1);
        Scope brief = stage.heap.scope();
        var read = brief.async().read(a);
        stage.reply(
                stage.one(MessageType.READ),
                ok(image(LongStream.range(2, 20_002).map(i -> id(1, (int) i)).toArray())));
        Ref[] refs = new Ref[20_000];
        for (int i = 0; i < refs.length; i++)
            refs[i] = requireNonNull(result(read).getRef(i));
        var made = scope.async().allocate(Place.near(far), Draft.of().refs(refs));
        brief.close();
        stage.reply(stage.one(MessageType.WRITE), Stage.outcome(Outcome.OK, id(2, 2)));
        assertTrue(made.isDone());
        // An update that is sent early, to empty the list, must not take back what the last one said was held.
        for (Update early : updates(1)) assertTrue(early.exportAll() || early.held().length == 1);
        Update update = next(1);
        assertTrue(update.exportAll());
        assertTrue(update.sent().length <= MessageType.MAX_REFS);
        assertTrue(next(1).exportAll());
    }

    @Test
    void amongHundredsOfShardsOneThatLendsLittleIsToldEveryTwoSeconds() {
        use400Shards();
        for (int i = 0; i < 60; i++) {
            lendFromShard1(1);
            stage.pass(100);
        }
        assertEquals(3, updates(1).size());
    }

    @Test
    void aShardThatLendsMuchNeedNotWaitForThat() {
        use400Shards();
        lendFromShard1(300);
        stage.pass(500);
        assertEquals(301, updates(1).get(0).held().length);
    }

    @Test
    void theMoreAProgramHoldsTheMoreAShardMustLendToCauseAScan() {
        long[] many = LongStream.range(2, 20_002).map(i -> id(2, (int) i)).toArray();
        var read = scope.async().read(a);
        stage.reply(stage.one(MessageType.READ), ok(image(many)));
        assertTrue(read.isDone());
        use400Shards();
        lendFromShard1(300);
        stage.pass(500);
        assertEquals(List.of(), updates(1));
        lendFromShard1(400);
        stage.pass(500);
        assertEquals(1, updates(1).size());
    }

    /** It returns just after a round of updates. */
    private void use400Shards() {
        stage.openShards(400);
        for (int shard = 2; shard <= 400; shard++) stage.lend(scope, id(shard, 1));
        while (updates(1).isEmpty()) stage.pass(100);
    }

    private void lendFromShard1(int count) {
        for (int i = 0; i < count; i++) stage.lend(scope, id(1, ++lastSlot));
    }

    private Update next(int shard) {
        stage.pass(1000);
        List<Update> updates = updates(shard);
        return updates.get(updates.size() - 1);
    }

    private List<Update> updates(int shard) {
        return stage.take(MessageType.ROOT_UPDATE).stream()
                .filter(frame -> frame.group() == shard)
                .map(Sent::in)
                .map(in -> new Update(in.i64(), in.i64(), in.bool(), in.longs(), in.longs()))
                .toList();
    }
}
