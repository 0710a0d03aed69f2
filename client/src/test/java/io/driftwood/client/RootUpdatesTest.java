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
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What the program tells each shard's local collector: L2. */
class RootUpdatesTest {
    private final Stage stage = new Stage();
    private final Scope scope = stage.heap.scope();
    private final Ref a = stage.lend(scope, id(1, 1));

    private record Notice(long sequence, long resolved, boolean exportAll, long[] held, long[] sent) {}

    @Test
    void aReleaseIsToldWithinASecondAndThenThereIsSilence() {
        assertArrayEquals(new long[] {a.id()}, next(1).held());
        stage.pass(10_000);
        stage.none(MessageType.ROOT_UPDATE);
        scope.close();
        Notice last = next(1);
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
        Notice repeat = next(1);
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
        Notice notice = next(1);
        assertFalse(swap.isDone());
        assertEquals(outstanding.number() - 1, notice.resolved());
        assertArrayEquals(new long[] {a.id()}, notice.held());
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
        var fill = scope.async().fill(far, Draft.of().refs(refs));
        brief.close();
        stage.reply(stage.one(MessageType.WRITE), ok());
        assertTrue(fill.isDone());
        // A notice that is sent early, to empty the list, must not take back what the last one said was held.
        for (Notice early : notices(1)) assertTrue(early.exportAll() || early.held().length == 1);
        Notice notice = next(1);
        assertTrue(notice.exportAll());
        assertTrue(notice.sent().length <= MessageType.MAX_REFS);
        assertTrue(next(1).exportAll());
    }

    private Notice next(int shard) {
        stage.pass(1000);
        List<Notice> notices = notices(shard);
        return notices.get(notices.size() - 1);
    }

    private List<Notice> notices(int shard) {
        return stage.take(MessageType.ROOT_UPDATE).stream()
                .filter(frame -> frame.group() == shard)
                .map(Sent::in)
                .map(in -> new Notice(in.i64(), in.i64(), in.bool(), in.longs(), in.longs()))
                .toList();
    }
}
