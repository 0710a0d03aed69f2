package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.VersionRange;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** M4: changes to a shard's tables count as work, so a frame that is full of them gives others a turn. */
class ChargedWorkTest {
    private static final int ROUNDS = 100;
    private static final int ROWS = 500;

    private final Rig rig = new Rig(1 << 20).onFirstProtocol();
    private final long object = rig.allocate();

    @AfterEach
    void close() {
        rig.close();
    }

    /** Sends the requests again and again in one frame. Only the later version may leave some for another. */
    private void assertCutShortAfterSwitch(int protocol, Writer... requests) {
        rig.switchTo(protocol);
        List<byte[]> frame = new ArrayList<>();
        for (int i = 0; i < ROUNDS; i++) for (Writer request : requests) frame.add(request.toArray());
        rig.submit(MessageType.WRITE, frame);
        rig.settle();
        List<Outcome> outcomes = new ArrayList<>();
        for (Reader reply = rig.nextReply(); reply.hasMore(); reply.skip(reply.i32()))
            outcomes.add(Outcome.read(reply));
        assertEquals(
                protocol == VersionRange.FIRST ? List.of(Outcome.OK) : List.of(Outcome.OK, Outcome.BUSY),
                outcomes.stream().distinct().toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 10})
    void locksThatAreTakenAndReleased(int protocol) {
        Writer prepare = CommitRequests.prepare(1);
        for (int i = 0; i < ROWS; i++)
            prepare.code(Op.SET_LONG).i64(rig.allocate()).i32(0).i64(1);
        assertCutShortAfterSwitch(protocol, prepare, CommitRequests.abort(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 10})
    void changesOfRoots(int protocol) {
        assertCutShortAfterSwitch(protocol, rootChanges(ROWS));
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 10})
    void tickets(int protocol) {
        Writer batch = new Writer();
        for (int i = 0; i < ROWS; i++)
            batch.code(Op.ISSUE_TICKET)
                    .i64(object)
                    .i64(1)
                    .i64(1000)
                    .code(Op.REDEEM_TICKET)
                    .i64(1);
        assertCutShortAfterSwitch(protocol, batch);
    }

    @Test
    void oneBatchCannotChangeRootsWithoutEnd() {
        rig.switchTo(ShardSettings.SINCE_PROTOCOL);
        Reader reply = rig.write(rootChanges(100_001));
        assertEquals(Outcome.BAD_ARGUMENT, Outcome.read(reply));
        assertTrue(Reader.of(reply.bytes()).string().contains("65,536 changes"));
        assertEquals(0, rig.leader.root("r"));
    }

    private Writer rootChanges(int count) {
        Writer batch = new Writer();
        for (int i = 0; i < count; i++) batch.code(Op.SET_ROOT).string("r").i64(i % 2 == 0 ? object : 0);
        return batch;
    }
}
