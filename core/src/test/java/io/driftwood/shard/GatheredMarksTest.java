package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.GcCommand;
import io.driftwood.gc.Phase;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.BarriersMessage;
import io.driftwood.wire.message.GatherMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** G17: a shard that has acknowledged a program's marks for another owes them to the mark. */
class GatheredMarksTest {
    private static final int MAX_QUEUED = 1024;

    private final Rig rig = new Rig(
            1 << 30,
            new CollectorSettings(8192, 200_000_000, 1L << 40, 1L << 40, 42, 2000, MAX_QUEUED, 64, 24, 64, 1L << 30));

    @AfterEach
    void close() {
        rig.close();
    }

    private void beginCycle() {
        rig.switchTo(BarriersMessage.SINCE_PROTOCOL);
        rig.barrierOn(1);
    }

    private void gather(long cycle, long... refs) {
        Writer body = new Writer();
        new GatherMessage(cycle, 9, refs).write(body);
        rig.leader.fromProgram(MessageType.GATHER, 1, rig.program, Reader.of(body.toArray()));
    }

    private List<MessageType> answers() {
        rig.settle();
        List<MessageType> types = new ArrayList<>();
        while (!rig.program.frames.isEmpty())
            types.add(MessageType.of(rig.program.frames.remove()[0]));
        return types;
    }

    @Test
    void aLaterLeaderPassesThemOnOnceAndIsNotPassiveUntilThen() {
        beginCycle();
        gather(1, Rig.REMOTE);
        gather(1, Rig.REMOTE);
        assertEquals(List.of(MessageType.MARK_ACK, MessageType.MARK_ACK), answers());
        rig.failOver();
        rig.trace(1);
        assertFalse(rig.poll().passive());
        assertEquals(List.of(Rig.REMOTE), rig.acknowledgeMarks());
        assertTrue(rig.poll().passive());
    }

    @Test
    void itsOwnAmongThemAreTracedFrom() {
        long held = rig.allocate(Rig.REMOTE);
        beginCycle();
        gather(1, held, Refs.NULL, Refs.of(Rig.SHARD, 1 << 20, 1), Refs.of(77, 1, 1));
        assertEquals(List.of(MessageType.MARK_ACK), answers());
        rig.trace(1);
        assertEquals(List.of(Rig.REMOTE), rig.acknowledgeMarks());
    }

    @Test
    void aDeadReferenceKeepsNothingThatHasItsSlot() {
        long garbage = rig.allocate(Rig.REMOTE);
        beginCycle();
        gather(1, Refs.of(Rig.SHARD, Refs.slot(garbage), Refs.generation(garbage) + 1));
        assertEquals(List.of(MessageType.MARK_ACK), answers());
        rig.trace(1);
        assertEquals(List.of(), rig.acknowledgeMarks());
    }

    @Test
    void thoseThatAreLoggedBehindTraceAreNotAcknowledged() {
        beginCycle();
        rig.leader.gcCommandHandler().command(new GcCommand.Trace(1, ExpiredPrograms.NONE), _ -> {});
        gather(1, Rig.REMOTE);
        assertFalse(answers().contains(MessageType.MARK_ACK));
    }

    @Test
    void itDeclinesThoseOfAnotherCycleAndMoreThanItHasRoomFor() {
        beginCycle();
        gather(2, Rig.REMOTE);
        assertEquals(List.of(MessageType.GATHER_DECLINED), answers());
        for (int i = 0; i < 20; i++)
            gather(
                    1,
                    LongStream.range(0, 100)
                            .map(slot -> Refs.of(Rig.OTHER_SHARD, (int) slot, 1))
                            .toArray());
        assertEquals(
                1,
                answers().stream().filter(type -> type == MessageType.MARK_ACK).count());
        assertEquals(Phase.BARRIER_ON, rig.poll().phase());
    }

    @Test
    void itDeclinesUntilItsLogHasSwitched() {
        rig.onFirstProtocol().barrierOn(1);
        gather(1, Rig.REMOTE);
        assertEquals(List.of(MessageType.GATHER_DECLINED), answers());
    }
}
