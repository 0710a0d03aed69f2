package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.Phase;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliveryKind;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** X5: what a participant makes of a small write to a large object, with the default settings. */
class LargeObjectWritesTest {
    private static final int WIDTH = 200_000;
    private static final int WRITES = 11;
    private static final int PAGES = 600;

    private final Rig rig = new Rig(1 << 30);

    LargeObjectWritesTest() {
        rig.switchTo(11);
    }

    @AfterEach
    void close() {
        rig.close();
    }

    private long allocateWide() {
        return rig.results(wideImage(new Writer().code(Op.ALLOCATE), 0)).i64();
    }

    private static Writer wideImage(Writer request, long value) {
        return wideImage(request, 0, WIDTH, value);
    }

    private static Writer wideImage(Writer request, int from, int to, long value) {
        request.i64(ObjectLayout.header(0, to - from, 1, 0));
        for (int field = from; field < to; field++) request.i64(Refs.of(Rig.OTHER_SHARD, field, 1));
        return request.i64(value);
    }

    private long[] allocatePages() {
        long[] pages = new long[PAGES];
        for (int i = 0; i < PAGES; i++) {
            Writer request = new Writer().code(Op.ALLOCATE).i64(ObjectLayout.header(0, 0, 1024, 0));
            request.reserve(1024 * Long.BYTES);
            pages[i] = rig.results(request).i64();
        }
        Arrays.sort(pages);
        return pages;
    }

    private static Writer setLongs(Writer request, long value, long... objects) {
        for (long object : objects) request.code(Op.SET_LONG).i64(object).i32(0).i64(value);
        return request;
    }

    private void commit(long number) {
        rig.fromOtherShard(MessageType.DELIVER, CommitRequests.decision(DeliveryKind.COMMIT, number));
        assertEquals(0, rig.leader.preparedTransactions());
    }

    @Test
    void plainWritesThatCutNoEdgeLeaveTheCycleAlone() {
        long wide = allocateWide();
        rig.barrierOn(1);
        for (int number = 1; number <= WRITES; number++) rig.results(setLongs(new Writer(), number, wide));
        assertEquals(Phase.BARRIER_ON, rig.poll().phase());
    }

    @Test
    void commitsThatCutNoEdgeLeaveTheCycleAlone() {
        long wide = allocateWide();
        rig.barrierOn(1);
        for (int number = 1; number <= WRITES; number++) {
            rig.results(setLongs(CommitRequests.prepare(number), number, wide));
            commit(number);
        }
        assertEquals(Phase.BARRIER_ON, rig.poll().phase());
    }

    @Test
    void abortsThatCutNoEdgeLeaveTheMarkAlone() {
        long wide = allocateWide();
        rig.setRoot(wide);
        rig.barrierOn(1);
        rig.trace(1);
        for (int number = 1; number <= WRITES; number++) {
            rig.results(setLongs(CommitRequests.prepare(number), number, wide));
            rig.results(CommitRequests.abort(number));
        }
        assertEquals(Phase.TRACING, rig.poll().phase());
    }

    @Test
    void newImagesThatCutNoEdgeLeaveTheCycleAlone() {
        long wide = allocateWide();
        rig.barrierOn(1);
        for (int number = 1; number <= WRITES; number++)
            rig.results(wideImage(new Writer().code(Op.SET_IMAGE).i64(wide), number));
        assertEquals(Phase.BARRIER_ON, rig.poll().phase());
    }

    @Test
    void soDoThoseThatDropTheLastField() {
        long wide = allocateWide();
        rig.barrierOn(1);
        dropLastFields(wide);
        assertEquals(Phase.BARRIER_ON, rig.poll().phase());
    }

    private void dropLastFields(long wide) {
        for (int number = 1; number <= WRITES; number++)
            rig.results(wideImage(new Writer().code(Op.SET_IMAGE).i64(wide), 0, WIDTH - number, 0));
    }

    @Test
    void soDoThoseThatDropTheFirst() {
        long wide = allocateWide();
        rig.barrierOn(1);
        for (int number = 1; number <= WRITES; number++)
            rig.results(wideImage(new Writer().code(Op.SET_IMAGE).i64(wide), number, WIDTH, 0));
        assertEquals(Phase.BARRIER_ON, rig.poll().phase());
    }

    @Test
    void andThoseThatDropSomeAtTheFrontAndAddAsManyAtTheEnd() {
        long wide = allocateWide();
        rig.barrierOn(1);
        for (int number = 1; number <= WRITES; number++)
            rig.results(wideImage(new Writer().code(Op.SET_IMAGE).i64(wide), 99 * number, WIDTH + 99 * number, 0));
        assertEquals(Phase.BARRIER_ON, rig.poll().phase());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void andTransactionsThatShiftEveryField(boolean commits) {
        long wide = allocateWide();
        rig.barrierOn(1);
        for (int number = 1; number <= WRITES; number++) {
            rig.results(
                    wideImage(CommitRequests.prepare(number).code(Op.SET_IMAGE).i64(wide), number, WIDTH, 0));
            if (commits) commit(number);
            else rig.results(CommitRequests.abort(number));
        }
        assertEquals(Phase.BARRIER_ON, rig.poll().phase());
    }

    @Test
    void aPreparedImagePinsLittleOfWhatItsObjectHasAlready() {
        long wide = allocateWide();
        rig.results(wideImage(CommitRequests.prepare(1).code(Op.SET_IMAGE).i64(wide), 99, WIDTH + 99, 0));
        List<Long> pins = LongStream.of(rig.leader.pins()).boxed().toList();
        for (int field = WIDTH; field < WIDTH + 99; field++)
            assertTrue(pins.contains(Refs.of(Rig.OTHER_SHARD, field, 1)));
        assertTrue(pins.size() < 200, pins.size() + " pins");
    }

    @Test
    void aFullShardPreparesWhateverDoesNotGrow() {
        long[] pages = allocatePages();
        long bytes = rig.leader.sizeBytes();
        rig.setLimit(PAGES * 8192L);
        for (int page = 0; page < PAGES; page++)
            rig.results(setLongs(CommitRequests.prepare(1 + page), 1, pages[page]));
        assertEquals(bytes, rig.leader.sizeBytes());
    }

    @Test
    void theHomeSetsALongInManyPages() {
        assertEquals(Outcome.OK, Outcome.read(rig.write(setLongs(new Writer(), 1, allocatePages()))));
    }

    @Test
    void aParticipantSetsALongInManyPages() {
        long[] pages = allocatePages();
        assertEquals(Outcome.OK, Outcome.read(rig.write(setLongs(CommitRequests.prepare(1), 1, pages))));
    }
}
