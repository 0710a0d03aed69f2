package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a forced recovery leaves of a migration. The second rig stands for the first's other shard. */
class ForgottenMovesTest {
    private final Rig source = new Rig(1 << 20);
    private final Rig destination = new Rig(1 << 20);

    @AfterEach
    void close() {
        source.close();
        destination.close();
    }

    @Test
    void aCopyIsUnpinnedThoughItsShardHasLostTheEndOfTheMove() {
        long object = source.allocate();
        source.results(new Writer().code(Op.MIGRATE).i64(object).i64(object).u16(Rig.OTHER_SHARD));
        source.acknowledgeMoves();
        save(1);

        source.forceOtherShard();
        assertUnpinned();
    }

    @Test
    void aCopyIsUnpinnedThoughItsSourceHasLostTheWholeMove() {
        save(1);

        source.epoch = 1;
        source.failOver();
        source.allocate();
        assertUnpinned();
    }

    private void save(long id) {
        Writer save = new Writer();
        new MoveMessage(Rig.SHARD, id, Move.Stage.SAVE, id).write(save);
        destination.fromOtherShard(
                MessageType.MOVE, save.i64(ObjectLayout.header(0, 0, 1, 0)).i64(7));
        assertEquals(1, destination.leader.pins().length);
    }

    private void assertUnpinned() {
        questionsOfASecond(); // They are lost.
        for (MoveMessage question : questionsOfASecond()) {
            Writer body = new Writer();
            question.write(body);
            destination.fromOtherShard(MessageType.MOVE, body);
            new MoveAckMessage(Rig.OTHER_SHARD, question.id(), question.stage(), 0).write(body.truncate(0));
            source.fromOtherShard(MessageType.MOVE_ACK, body);
        }
        assertArrayEquals(new long[0], destination.leader.pins());
        assertTrue(questionsOfASecond().isEmpty());
    }

    private List<MoveMessage> questionsOfASecond() {
        source.nowNs += 1_000_000_000;
        source.settle();
        List<MoveMessage> questions = new ArrayList<>();
        while (!source.otherShard.frames.isEmpty()) {
            Reader frame = Reader.of(source.otherShard.frames.remove());
            if (MessageType.read(frame) == MessageType.MOVE && frame.u16() == Rig.OTHER_SHARD)
                questions.add(MoveMessage.read(frame));
        }
        return questions;
    }
}
