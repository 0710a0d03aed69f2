package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** T4: a full shard's moves to a silent one. To call one off takes room for a copy of the object's references. */
class FullShardMovesTest {
    private static final int LIMIT_BYTES = 64 << 10;

    private final Rig rig = new Rig(LIMIT_BYTES);

    @BeforeEach
    void upgrade() {
        rig.switchTo(OutgoingMigrations.EARLY_COPIES_SINCE_PROTOCOL);
    }

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void theObjectThawsAndCanBeUnlinked() {
        assertEquals(Outcome.OK, unlink(stuckObject(1)));
    }

    @Test
    void soDoesOneWhoseReferencesTakeMoreThanTheOverdraft() {
        assertEquals(Outcome.OK, unlink(stuckObject(LIMIT_BYTES / 8 / Long.BYTES)));
    }

    @Test
    void soDoManyThatTogetherTakeMore() {
        rig.collects = false;
        long[] objects = LongStream.range(0, 8).map(_ -> pointing(100)).toArray();
        for (long object : objects) assertEquals(Outcome.OK, migrate(object));
        fill();
        callOff();
        for (long object : objects) assertEquals(Outcome.OK, unlink(object));
    }

    @Test
    void suchAMoveIsRefusedIfTheShardIsFullAlreadyAndANarrowOneIsNot() {
        rig.collects = false;
        long wide = pointing(LIMIT_BYTES / 8 / Long.BYTES);
        long narrow = pointing(1);
        fill();
        assertEquals(Outcome.HEAP_FULL, migrate(wide));
        assertEquals(Outcome.OK, unlink(wide));
        assertEquals(Outcome.OK, migrate(narrow));
    }

    /** T2. It takes no room to empty a channel, so the overdraft is all for this. */
    @Test
    void aMessageCanStillBeLeasedAndReleasedBesideSuchAnObject() {
        long channel = rig.results(new Writer().code(Op.OPEN_CHANNEL).i32(10)).i64();
        rig.results(Rig.allocation(new Writer()).code(Op.SEND).i64(channel).i64(Refs.name(0)));
        stuckObject(LIMIT_BYTES / 8 / Long.BYTES);
        Reader leased =
                rig.results(new Writer().code(Op.LEASE).i64(channel).u16(1).i64(0));
        assertEquals(1, leased.i32());
        rig.results(new Writer().code(Op.RELEASE).i64(leased.i64()).i32(leased.i32()));
        assertEquals(
                1,
                rig.results(new Writer().code(Op.GET_LONG).i64(channel).i32(0)).i64());
    }

    /** T4. Nor may it let go of what the destination's copy points to. */
    @Test
    void whatItPointedToStaysPinned() {
        long object = stuckObject(LIMIT_BYTES / 8 / Long.BYTES);
        long target = rig.leader.edges(object)[0];
        unlink(object);
        assertTrue(Arrays.stream(rig.leader.pins())
                .flatMap(pin -> Arrays.stream(rig.leader.edges(pin)))
                .anyMatch(ref -> ref == target));
    }

    /** The shard fills after its move has begun. */
    private long stuckObject(int refs) {
        rig.collects = false;
        long object = pointing(refs);
        assertEquals(Outcome.OK, migrate(object));
        fill();
        callOff();
        return object;
    }

    private long pointing(int refs) {
        long[] fields = new long[refs];
        fields[0] = rig.allocate();
        return rig.allocate(fields);
    }

    private void fill() {
        Outcome outcome = Outcome.OK;
        while (outcome == Outcome.OK) outcome = Outcome.read(rig.write(Rig.allocation(new Writer())));
        assertEquals(Outcome.HEAP_FULL, outcome);
    }

    private Outcome migrate(long object) {
        return Outcome.read(
                rig.write(new Writer().code(Op.MIGRATE).i64(object).i64(object).u16(Rig.OTHER_SHARD)));
    }

    private void callOff() {
        rig.nowNs += 4_000_000_000L;
        rig.settle();
        rig.settle();
    }

    private Outcome unlink(long object) {
        return Outcome.read(
                rig.write(new Writer().code(Op.SET_REF).i64(object).i32(0).i64(Refs.NULL)));
    }
}
