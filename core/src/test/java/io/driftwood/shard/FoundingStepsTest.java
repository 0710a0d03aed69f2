package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.GcCommand;
import io.driftwood.wire.Ancestry;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Findings;
import io.driftwood.wire.FoundingPhase;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.VersionRange;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.MessageBody;
import io.driftwood.wire.message.ProbeAckMessage;
import io.driftwood.wire.message.ProbeMessage;
import io.driftwood.wire.message.StepDoneMessage;
import io.driftwood.wire.message.StepMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One shard's part in a founding in which the other shard has lost everything. */
class FoundingStepsTest {
    private final Rig rig = new Rig(64 << 20);
    private final List<Integer> probeSizes = new ArrayList<>();
    private int step;

    @AfterEach
    void close() {
        rig.close();
    }

    private void beginFounding() {
        ClusterMap map = rig.context.routes().map();
        var ancestry = new Ancestry(1, 0, 0, true, new int[0], new int[] {Rig.OTHER_SHARD});
        rig.context.routes().update(map.withVersion(map.version() + 1).withAncestry(ancestry));
        rig.failOver();
        rig.otherShard.frames.clear();
    }

    private void send(MessageBody message) {
        Writer body = new Writer();
        message.write(body);
        rig.fromOtherShard(message.type(), body);
    }

    /** Asks until the step is done, or for a while, and answers every probe that nothing is there. */
    private @Nullable Findings ask(FoundingPhase phase) {
        for (int tries = 0; tries < 20; tries++) {
            send(new StepMessage(step, phase));
            while (!rig.otherShard.frames.isEmpty()) {
                Reader frame = Reader.of(rig.otherShard.frames.remove());
                MessageType type = MessageType.read(frame);
                frame.u16();
                if (type == MessageType.STEP_DONE)
                    return StepDoneMessage.read(frame).findings();
                if (type != MessageType.PROBE) continue;
                ProbeMessage probe = ProbeMessage.read(frame);
                probeSizes.add(probe.refs().length);
                send(new ProbeAckMessage(Rig.OTHER_SHARD, probe.token(), probe.refs()));
            }
        }
        return null;
    }

    private Findings take(FoundingPhase phase) {
        step++;
        return Objects.requireNonNull(ask(phase));
    }

    private Findings survey() {
        take(FoundingPhase.DROP);
        take(FoundingPhase.SETTLE);
        take(FoundingPhase.PRUNE);
        return take(FoundingPhase.SURVEY);
    }

    private static Writer allocation(int line) {
        return new Writer()
                .code(Op.ALLOCATE)
                .i64(ObjectLayout.header(ObjectLayout.FIRST_DECLARED_TYPE + line, 0, 0, 0));
    }

    /** H9: the first step skips generations only in the later version. */
    @Test
    void aLogOfTheFirstProtocolIsRaisedBeforeTheFirstStep() {
        rig.onFirstProtocol();
        long object = rig.allocate();
        ClusterMap map = rig.context.routes().map();
        rig.context
                .routes()
                .update(map.withVersion(map.version() + 1)
                        .withProtocol(VersionRange.SPOKEN.oldest())
                        .withAncestry(new Ancestry(0, 0, 0, true, new int[0], new int[0])));
        rig.failOver();
        assertEquals(VersionRange.FIRST, rig.follower.protocol());
        take(FoundingPhase.DROP);
        assertEquals(VersionRange.SPOKEN.oldest(), rig.follower.protocol());
        assertTrue(rig.follower.contains(object));
    }

    @Test
    void theTypeOfAnObjectIsInUse() {
        rig.results(allocation(3));
        beginFounding();
        assertEquals(4, survey().typesInUse());
    }

    /** A message has a type of the runtime's while it waits. */
    @Test
    void soIsThatOfAMessage() {
        long channel = rig.results(new Writer().code(Op.OPEN_CHANNEL).i32(4)).i64();
        rig.results(allocation(700).code(Op.SEND).i64(channel).i64(Refs.name(0)));
        beginFounding();
        assertEquals(701, survey().typesInUse());
    }

    @Test
    void everyLostReferenceIsCountedAndNoProbeHasMoreThanABatch() {
        long[] refs = new long[50_000];
        for (int field = 0; field < refs.length; field++) refs[field] = Refs.of(Rig.OTHER_SHARD, field, 1);
        rig.allocate(refs);
        beginFounding();
        Findings findings = survey();
        assertEquals(refs.length, findings.lostReferences());
        assertEquals(Findings.MAX_LISTED, findings.listedReferences().size());
        assertTrue(probeSizes.size() > 2 && probeSizes.stream().allMatch(size -> size <= 20_480), probeSizes::toString);
    }

    @Test
    void aNewLeaderSaysAllThatTheShardHasPruned() {
        long blank = rig.leaseUnsized(3)[0];
        beginFounding();
        take(FoundingPhase.DROP);
        take(FoundingPhase.SETTLE);
        assertEquals(3, take(FoundingPhase.PRUNE).pruned());
        rig.failOver();
        assertEquals(3, Objects.requireNonNull(ask(FoundingPhase.PRUNE)).pruned());
        assertFalse(rig.leader.contains(blank));
    }

    @Test
    void aForwarderToALostObjectIsPruned() {
        long object = rig.allocate();
        rig.results(new Writer().code(Op.MIGRATE).i64(object).i64(object).u16(Rig.OTHER_SHARD));
        assertEquals(1, rig.acknowledgeMoves());
        assertTrue(rig.leader.contains(object));
        beginFounding();
        take(FoundingPhase.DROP);
        take(FoundingPhase.SETTLE);
        assertEquals(1, take(FoundingPhase.PRUNE).pruned());
        assertFalse(rig.leader.contains(object));
    }

    @Test
    void aLostReferenceDoesNotKeepWhatHasItsSlotNow() {
        long garbage = rig.allocate();
        long lost = garbage + 1;
        Writer save = new Writer();
        new MoveMessage(Rig.OTHER_SHARD, 1, Move.Stage.SAVE, 0).write(save);
        rig.fromOtherShard(
                MessageType.MOVE, save.i64(ObjectLayout.header(0, 1, 0, 0)).i64(lost));
        long holder = rig.leader.pins()[0];
        ClusterMap map = rig.context.routes().map();
        var salvaged = new Ancestry(1, 0, 0, false, new int[] {Rig.SHARD}, new int[0]);
        rig.context.routes().update(map.withVersion(map.version() + 1).withAncestry(salvaged));
        rig.failOver();
        assertEquals(Refs.slot(garbage), Refs.slot(rig.leader.edges(holder)[0]));

        rig.barrierOn(1);
        rig.trace(1);
        rig.command(new GcCommand.Sweep(1));
        assertTrue(rig.leader.contains(holder));
        assertFalse(rig.leader.contains(garbage));
    }

    @Test
    void theFormerProgramsAreFenced() {
        rig.allocate();
        beginFounding();
        assertEquals(1, take(FoundingPhase.DROP).highestProgram());
        rig.program.frames.clear();
        rig.submit(MessageType.READ, List.of());
        assertEquals(
                List.of(MessageType.EXPIRED),
                rig.program.frames.stream()
                        .map(frame -> MessageType.of(frame[0]))
                        .toList());
    }

    @Test
    void aLeaderWhoseLogIsStuckFinishesNoStep() {
        beginFounding();
        rig.isLogStuck = true;
        step++;
        assertNull(ask(FoundingPhase.DROP));
        rig.isLogStuck = false;
        assertNotNull(ask(FoundingPhase.DROP));
    }

    @Test
    void anObjectThatWasLeavingStaysAndIsNotSentAgain() {
        long object = rig.allocate();
        rig.results(new Writer().code(Op.MIGRATE).i64(object).i64(object).u16(Rig.OTHER_SHARD));
        beginFounding();
        rig.settle();
        assertEquals(0, rig.acknowledgeMoves());
        take(FoundingPhase.DROP);
        send(new StepMessage(++step, FoundingPhase.SETTLE));
        assertEquals(0, rig.acknowledgeMoves());
        assertNotNull(ask(FoundingPhase.SETTLE));
        assertEquals(0, rig.leader.edges(object).length);
    }
}
