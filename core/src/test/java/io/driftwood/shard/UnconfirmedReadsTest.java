package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.PassedReadMessage;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The races of I2 to I4 that seeds seldom reach. The program holds an immutable parent, and no longer its child. */
class UnconfirmedReadsTest {
    private static final long[] NOTHING = {};

    private final Rig rig = new Rig(1 << 20);
    private final long child = allocate(Refs.NULL);
    private final long parent = allocate(child);

    UnconfirmedReadsTest() {
        rig.updateRoots(0, new long[] {parent});
    }

    @AfterEach
    void close() {
        rig.close();
    }

    private long allocate(long edge) {
        long header = ObjectLayout.header(0, 1, 0, 0) | ObjectLayout.IMMUTABLE;
        return rig.results(new Writer().code(Op.ALLOCATE).i64(header).i64(edge)).i64();
    }

    private static byte[] read(long ref) {
        return new Writer().code(Op.READ).i64(ref).toArray();
    }

    private Outcome readUnconfirmed(long ref) {
        rig.submit(MessageType.IMMUTABLE_READ, List.of(read(ref)));
        rig.settle();
        return Outcome.read(rig.nextReply());
    }

    @Test
    void i2AnObjectThatThisLeaderHasNotSeenIsNotCalledFreed() {
        assertEquals(Outcome.UNCONFIRMED, readUnconfirmed(Refs.of(Rig.SHARD, 1000, 1)));
    }

    @Test
    void i3WhatAnUnconfirmedReadShowsIsLent() {
        assertEquals(Outcome.OK, readUnconfirmed(parent));
        rig.updateRoots(1, NOTHING);
        assertArrayEquals(new long[] {child}, rig.leader.objects());
    }

    @Test
    void i4WhatAPassedReadShowsIsExported() {
        Writer passed = new Writer();
        new PassedReadMessage(1, 0).write(passed);
        rig.fromOtherShard(MessageType.PASSED_READ, passed.bytes(read(parent)));
        assertEquals(MessageType.PASSED_REPLY, MessageType.of(rig.program.frames.remove()[0]));
        rig.updateRoots(0, NOTHING);
        assertArrayEquals(new long[] {child}, rig.leader.objects());
    }
}
