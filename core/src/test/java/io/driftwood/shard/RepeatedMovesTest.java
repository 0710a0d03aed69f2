package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** T4: a window of large objects is sent again if it is lost, but not while it is still crossing a narrow link. */
class RepeatedMovesTest {
    private static final long MS = 1_000_000;
    private static final int MOVES = 100;

    private final Rig rig = new Rig(200 << 20);

    @BeforeEach
    void startMovesOf10KB() {
        for (int i = 0; i < MOVES; i++) {
            long object = rig.allocate();
            rig.setRoot(object);
            rig.results(new Writer().code(Op.GROW).i64(object).i32(0).i32(1250).i32(0));
            rig.results(new Writer().code(Op.MIGRATE).i64(object).i64(object).u16(Rig.OTHER_SHARD));
        }
    }

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void noneIsRepeatedWhileTheyAreAnsweredInTurn() {
        List<MoveMessage> crossing = saves();
        assertEquals(MOVES, crossing.size());
        for (MoveMessage move : crossing) {
            pass(20);
            answer(move);
        }
        assertEquals(0, saves().size());
    }

    @Test
    void ifAllAreLostTheOldestAreRepeatedAsSoonAsASmallOneWouldBe() {
        MoveMessage oldest = saves().getFirst();
        pass(220);
        List<MoveMessage> repeats = saves();
        assertEquals(oldest.id(), repeats.getFirst().id());
        assertTrue(repeats.size() < 10, repeats.size() + " repeats");
    }

    @Test
    void oneThatIsLostIsRepeatedThoughOthersAreAnswered() {
        List<MoveMessage> crossing = saves();
        MoveMessage lost = crossing.removeFirst();
        for (MoveMessage move : crossing.subList(0, 11)) {
            pass(20);
            answer(move);
        }
        assertEquals(List.of(lost.id()), saves().stream().map(MoveMessage::id).toList());
    }

    private void pass(int millis) {
        for (int i = 0; i < millis; i += 5) {
            rig.nowNs += 5 * MS;
            rig.settle();
        }
    }

    private void answer(MoveMessage move) {
        Writer ack = new Writer();
        new MoveAckMessage(Rig.OTHER_SHARD, move.id(), move.stage(), Rig.REMOTE).write(ack);
        rig.fromOtherShard(MessageType.MOVE_ACK, ack);
    }

    /** Those that have been sent since the last call. */
    private List<MoveMessage> saves() {
        List<MoveMessage> saves = new ArrayList<>();
        while (!rig.otherShard.frames.isEmpty()) {
            Reader frame = Reader.of(rig.otherShard.frames.remove());
            if (MessageType.read(frame) != MessageType.MOVE || frame.u16() != Rig.OTHER_SHARD) continue;
            MoveMessage move = MoveMessage.read(frame);
            if (move.stage() == Move.Stage.SAVE) saves.add(move);
        }
        return saves;
    }
}
