package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.raft.StateMachine;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RequestsTest {
    private final Rig rig = new Rig(4 << 20);

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void aRequestCanMakeACycleByName() {
        Reader refs = rig.results(Rig.allocation(Rig.allocation(new Writer(), Refs.name(1)), Refs.name(0)));
        long first = refs.i64();
        long second = refs.i64();
        assertArrayEquals(new long[] {second}, rig.leader.edges(first));
        assertArrayEquals(new long[] {first}, rig.leader.edges(second));
    }

    @Test
    void aRequestThatFailsLateLeavesNoTrace() {
        long object = rig.allocate(Rig.REMOTE);
        Writer request = Rig.allocation(new Writer(), object);
        request.code(Op.SET_REF).i64(object).i32(0).i64(Refs.name(0));
        request.code(Op.GROW).i64(object).i32(5).i32(5).i32(1);
        request.code(Op.SET_BYTES).i64(object).i32(0).string("hello");
        request.code(Op.SWAP_ROOT).string("root").i64(object);
        request.code(Op.EXPECT_LONG).i64(object).i32(0).i64(99);
        assertEquals(Outcome.CONFLICT, Outcome.read(rig.write(request)));
        assertArrayEquals(new long[] {object}, rig.leader.objects());
        assertArrayEquals(new long[] {Rig.REMOTE}, rig.leader.edges(object));
        assertEquals(0, rig.leader.pins().length);
    }

    /** A second fill would be undone to a blank, on which the earlier changes would then be undone, out of bounds. */
    @Test
    void aBatchCannotFillOneOfItsOwnObjectsByItsGuessedReference() {
        for (Op fill : List.of(Op.PUTS, Op.SET_IMAGE)) {
            try (Rig fresh = new Rig(1 << 20)) {
                // A name that is used before its image has come has no size class, and so opens the second word.
                Writer request = Rig.allocation(new Writer(), Refs.name(1));
                request.code(fill).i64(Refs.of(Rig.SHARD, 64, 1)).i64(ObjectLayout.header(0, 0, 0, 0));
                Outcome expected = fill == Op.PUTS ? Outcome.BAD_ARGUMENT : Outcome.UNDELIVERED;
                assertEquals(expected, Outcome.read(fresh.write(Rig.allocation(request))));
                assertEquals(0, fresh.leader.objects().length);
            }
        }
    }

    @Test
    void aQueuedMessageCannotBeReachedChangedOrMoved() {
        long channel = rig.results(new Writer().code(Op.OPEN_CHANNEL).i32(4)).i64();
        Writer send = Rig.allocation(new Writer(), Rig.REMOTE);
        long message =
                rig.results(send.code(Op.SEND).i64(channel).i64(Refs.name(0))).i64();
        long cell = rig.leader.edges(channel)[0];
        for (long part : List.of(channel, cell, message)) {
            for (Writer attack : List.of(
                    new Writer().code(Op.GET_REF).i64(part).i32(0),
                    new Writer().code(Op.SET_REF).i64(part).i32(0).i64(Refs.NULL),
                    new Writer().code(Op.SEND).i64(channel).i64(part),
                    new Writer().code(Op.MIGRATE).i64(part).i64(part).u16(Rig.OTHER_SHARD)))
                assertEquals(Outcome.BAD_ARGUMENT, Outcome.read(rig.write(attack)));
        }
        Reader shown = rig.results(new Writer().code(Op.READ).i64(channel));
        assertEquals(
                List.of(ObjectLayout.header(ObjectLayout.CHANNEL, 0, 2, 0), 1L, 4L),
                List.of(shown.i64(), shown.i64(), shown.i64()));

        Reader taken =
                rig.results(new Writer().code(Op.LEASE).i64(channel).u16(1).i64(0));
        assertEquals(List.of(1, cell, 1), List.of(taken.i32(), taken.i64(), taken.i32()));
        assertEquals(List.of(ObjectLayout.header(0, 1, 1, 0), Rig.REMOTE), List.of(taken.i64(), taken.i64()));
    }

    /** R7: a program sends one to wait for a shard that its map lacked. */
    @Test
    void aReadOfNothingIsAnswered() {
        rig.submit(MessageType.READ, List.of(new byte[0]));
        rig.settle();
        assertEquals(Outcome.OK, Outcome.read(rig.nextReply()));
    }

    @Test
    void aNameThatIsNotUtf8IsRefusedRatherThanTakenForAnother() {
        Writer request = new Writer().code(Op.SWAP_ROOT).bytes(new byte[] {-1}).i64(Rig.REMOTE);
        assertEquals(Outcome.BAD_ARGUMENT, Outcome.read(rig.write(request)));
    }

    @Test
    void byteFieldsChangeSizeWithoutDisturbingTheirNeighbours() {
        long object = rig.allocate();
        Writer request = new Writer().code(Op.GROW).i64(object).i32(0).i32(0).i32(3);
        for (String text : List.of("0:long enough to move it", "2:last", "1:middle", "0:short")) {
            request.code(Op.SET_BYTES).i64(object).i32(text.charAt(0) - '0').string(text);
        }
        for (int field = 0; field < 3; field++)
            request.code(Op.GET_BYTES).i64(object).i32(field);
        Reader results = rig.results(request);
        assertEquals(
                List.of("0:short", "1:middle", "2:last"),
                List.of(results.string(), results.string(), results.string()));
    }

    @Test
    void aRepeatedWriteGetsItsFirstAnswerFromANewLeader() {
        long counter = rig.allocate();
        Writer add = new Writer().code(Op.ADD).i64(counter).i32(0).i64(1);
        assertEquals(0, rig.results(add).i64());
        rig.failOver();
        Reader again =
                rig.send(MessageType.WRITE, new Writer().i64(2).i64(1).i64(1).bytes(add.toArray()));
        again.skip(5);
        assertEquals(0, again.i64());
        assertEquals(1, rig.results(add).i64());
    }

    @Test
    void aFullShardRefusesToAllocateAndStillUnlinks() {
        long holder = rig.allocate(Rig.REMOTE);
        Outcome outcome = Outcome.OK;
        while (outcome == Outcome.OK) outcome = Outcome.read(rig.write(Rig.allocation(new Writer(), new long[1000])));
        assertEquals(Outcome.HEAP_FULL, outcome);
        rig.setRef(holder, 0, Refs.NULL);
        rig.updateRoots(0, new long[] {holder});
        rig.allocate(new long[1000]);
    }

    @Test
    void randomBytesFailOnlyTheirOwnRequest() {
        SplittableRandom random = new SplittableRandom(7);
        long[] known = {
            rig.allocate(0, 0),
            rig.allocate(Rig.REMOTE),
            Refs.name(0),
            Refs.name(1),
            0,
            Rig.REMOTE,
            ObjectLayout.header(0, 1, 0, 0),
            ObjectLayout.header(0, 0, 0, 1)
        };
        for (int i = 0; i < 100_000; i++) {
            Writer request = new Writer();
            for (int ops = 1 + random.nextInt(3); ops > 0; ops--) {
                request.u8(random.nextInt(Op.MIGRATE.code())).i64(known[random.nextInt(known.length)]);
                for (int more = random.nextInt(4); more > 0; more--) {
                    if (random.nextBoolean()) request.i32(random.nextInt(-1, 5));
                    else request.i64(known[random.nextInt(known.length)]);
                }
            }
            Outcome.read(rig.write(request));
        }
    }

    @Test
    void aCheckpointTakenMidCycleRestoresAnEqualMember() {
        long object = rig.allocate(Rig.REMOTE, 0);
        rig.setRoot(object);
        rig.barrierOn(1);
        rig.setRef(object, 0, rig.allocate());
        rig.results(new Writer().code(Op.ISSUE_TICKET).i64(object).i64(5).i64(1000));
        rig.results(new Writer().code(Op.MIGRATE).i64(object).i64(object).u16(Rig.OTHER_SHARD));
        long digest = rig.leader.digest();
        StateMachine.Checkpoint checkpoint = rig.leader.beginCheckpoint();
        Shard restored = rig.newMember();
        for (boolean more = true; more; rig.allocate()) {
            Writer chunk = new Writer();
            more = checkpoint.writeChunk(chunk, 16);
            restored.restore(Reader.of(chunk.toArray()));
        }
        assertEquals(digest, restored.digest());
        restored.close();
    }
}
