package io.driftwood.shard;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.PathLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliveryKind;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** X10: adds to one long of one object, prepared and at once. {@link ShardFuzzTest} mixes them with everything else. */
class EscrowTest {
    private static final long MIN = Long.MIN_VALUE;
    private static final long MAX = Long.MAX_VALUE;
    private static final int ROOM = 0;
    private static final int OTHER = 1;

    private final Rig rig = new Rig(1 << 30);
    private final long vessel = rig.results(
                    ModelObject.empty(0, 1, 2).withLong(ROOM, 10).write(new Writer().code(Op.ALLOCATE)))
            .i64();

    private record Add(long delta, long least, long most) {
        boolean allows(long sum) {
            return least <= sum && sum <= most;
        }
    }

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void anAddIsLetInIfItFitsWhicheverCommitAndRefusedOnlyIfItNeverDoes() {
        assertEquals(Outcome.OK, prepare(1, new Add(-4, 0, MAX)));
        assertEquals(Outcome.OK, prepare(2, new Add(-4, 0, MAX)));
        assertEquals(Outcome.LOCKED, prepare(3, new Add(-4, 0, MAX)));
        assertEquals(Outcome.OUT_OF_BOUNDS, prepare(3, new Add(-11, 0, MAX)));
        decide(1, false);
        assertEquals(Outcome.OK, prepare(3, new Add(-4, 0, MAX)));
        decide(3, true);
        decide(2, true);
        assertEquals(2, rig.results(get(ROOM)).i64());
    }

    @Test
    void everyKindOfAddKeepsTheBoundsOfThoseThatArePending() {
        prepare(1, new Add(-8, 0, MAX));
        for (Writer request : List.of(new Writer(), CommitRequests.commit(), CommitRequests.prepare(2)))
            assertEquals(Outcome.LOCKED, add(request, new Add(-3, MIN, MAX)));
        assertEquals(
                Outcome.LOCKED,
                outcome(new Writer().code(Op.ADD).i64(vessel).i32(ROOM).i64(-3)));
        assertEquals(Outcome.OK, add(CommitRequests.commit(), new Add(-2, MIN, MAX)));
    }

    @Test
    void aSumThatALongCannotHoldIsOutOfBounds() {
        assertEquals(Outcome.OUT_OF_BOUNDS, prepare(1, new Add(MAX, MIN, MAX)));
        assertEquals(Outcome.OK, prepare(1, new Add(MAX - 10, MIN, MAX)));
        assertEquals(Outcome.OK, prepare(2, new Add(MIN, MIN, MAX)));
        assertEquals(Outcome.OK, prepare(3, new Add(-10, MIN, MAX)));
        assertEquals(Outcome.LOCKED, prepare(4, new Add(1, MIN, MAX)));
        assertEquals(Outcome.LOCKED, prepare(4, new Add(-1, MIN, MAX)));
    }

    @Test
    void onlyWhatTouchesTheFieldWaitsForItsAdds() {
        prepare(1, new Add(1, MIN, MAX));
        assertEquals(Outcome.LOCKED, outcome(get(ROOM)));
        assertEquals(Outcome.LOCKED, outcome(set(new Writer(), ROOM)));
        assertEquals(Outcome.LOCKED, outcome(new Writer().code(Op.READ).i64(vessel)));
        assertEquals(
                Outcome.LOCKED,
                outcome(new Writer().code(Op.MIGRATE).i64(vessel).i64(vessel).u16(Rig.OTHER_SHARD)));
        rig.results(get(OTHER));
        rig.setRef(vessel, 0, Rig.REMOTE);
        rig.results(set(CommitRequests.prepare(2), OTHER));
        decide(1, true);
        decide(2, true);
        assertEquals(11, rig.results(get(ROOM)).i64());
        assertEquals(7, rig.results(get(OTHER)).i64());
    }

    @Test
    void anEstimateLeavesOutPendingAddsButWaitsForAWriterAndInTheLog() {
        prepare(1, new Add(1, MIN, MAX));
        prepare(2, new Add(2, MIN, MAX));
        prepare(3, new Add(4, MIN, MAX));
        decide(2, true);
        decide(3, false);
        Writer estimate = new Writer()
                .code(Op.FOLLOW)
                .i64(vessel)
                .u8(PathLayout.SHOW_TARGET | PathLayout.SKIP_ADDS)
                .u16(0);
        Reader reply = read(estimate);
        assertEquals(Outcome.OK, Outcome.read(reply));
        assertEquals(12, ModelObject.read(Reader.of(reply.bytes())).longs().get(ROOM));
        assertEquals(Outcome.LOCKED, outcome(estimate));
        rig.results(set(CommitRequests.prepare(4), OTHER));
        assertEquals(Outcome.LOCKED, Outcome.read(read(estimate)));
    }

    @Test
    void aNewShapeIsNotPreparedOverPendingAdds() {
        prepare(1, new Add(1, MIN, MAX));
        Writer request = CommitRequests.prepare(2);
        CommitWriter.grow(request, vessel, 2, 2, 0);
        assertEquals(Outcome.LOCKED, outcome(request));
    }

    @Test
    void anAddWaitsOnlyForTheReadersOfItsField() {
        rig.results(CommitRequests.prepare(1)
                .code(Op.EXPECT_LONG)
                .i64(vessel)
                .i32(OTHER)
                .i64(0));
        assertEquals(Outcome.OK, add(CommitRequests.commit(), new Add(1, MIN, MAX)));
        rig.results(CommitRequests.prepare(2)
                .code(Op.EXPECT_LONG)
                .i64(vessel)
                .i32(ROOM)
                .i64(11));
        assertEquals(Outcome.LOCKED, add(CommitRequests.commit(), new Add(1, MIN, MAX)));
    }

    @Test
    void aReadersClaimHoldsBackNewAddsUntilItLapses() {
        rig.results(new Writer()
                .code(Op.CLAIM)
                .i64(1)
                .i64(0)
                .u16(100)
                .i32(1)
                .i64(vessel)
                .bool(false));
        assertEquals(Outcome.CLAIMED, prepare(1, new Add(1, MIN, MAX)));
        rig.nowNs += 200_000_000;
        assertEquals(Outcome.OK, prepare(1, new Add(1, MIN, MAX)));
    }

    /**
     * The model is one number, to which each transaction adds at its commit point. For one that was prepared, that is when its
     * home decides, and the shard hears of it some time later.
     */
    @Test
    void everyAddIsWithinItsBoundsAtItsCommitPoint() {
        Random random = new Random(1);
        TreeMap<Long, Add> undecided = new TreeMap<>();
        TreeMap<Long, Boolean> undelivered = new TreeMap<>();
        Set<Outcome> seen = EnumSet.noneOf(Outcome.class);
        long serial = 10;
        for (long number = 1; number <= 20_000; number++) {
            Add add = new Add(random.nextInt(-6, 7), random.nextInt(5), random.nextInt(16, 21));
            boolean isAtHome = random.nextInt(3) == 0;
            Outcome outcome = isAtHome ? add(CommitRequests.commit(), add) : prepare(number, add);
            seen.add(outcome);
            if (outcome == Outcome.LOCKED) assertFalse(undecided.isEmpty() && undelivered.isEmpty());
            else assertEquals(add.allows(serial + add.delta), outcome == Outcome.OK);
            if (outcome == Outcome.OK && isAtHome) serial += add.delta;
            else if (outcome == Outcome.OK) undecided.put(number, add);

            Map.Entry<Long, Add> decided = undecided.floorEntry(number - random.nextInt(12));
            if (decided != null) {
                boolean commits = random.nextInt(3) > 0;
                if (commits) serial += decided.getValue().delta;
                assertTrue(!commits || decided.getValue().allows(serial));
                undecided.remove(decided.getKey());
                undelivered.put(decided.getKey(), commits);
            }
            Long delivered = undelivered.floorKey(number - random.nextInt(24));
            if (delivered != null) decide(delivered, requireNonNull(undelivered.remove(delivered)));
            if (random.nextInt(100) == 0) rig.failOver();
        }
        undecided.keySet().forEach(number -> decide(number, false));
        undelivered.forEach(this::decide);
        assertEquals(serial, rig.results(get(ROOM)).i64());
        assertEquals(Set.of(Outcome.OK, Outcome.LOCKED, Outcome.OUT_OF_BOUNDS), seen);
    }

    private Outcome prepare(long transaction, Add add) {
        return add(CommitRequests.prepare(transaction), add);
    }

    private Outcome add(Writer request, Add add) {
        CommitWriter.addWithin(request, vessel, ROOM, add.delta, add.least, add.most);
        return outcome(request);
    }

    private void decide(long transaction, boolean commits) {
        DeliveryKind decision = commits ? DeliveryKind.COMMIT : DeliveryKind.ABORT;
        rig.fromOtherShard(MessageType.DELIVER, CommitRequests.decision(decision, transaction));
    }

    private Writer get(int field) {
        return new Writer().code(Op.GET_LONG).i64(vessel).i32(field);
    }

    private Writer set(Writer request, int field) {
        return request.code(Op.SET_LONG).i64(vessel).i32(field).i64(7);
    }

    private Reader read(Writer request) {
        rig.submit(MessageType.READ, List.of(request.toArray()));
        rig.settle();
        return rig.nextReply();
    }

    private Outcome outcome(Writer request) {
        return Outcome.read(rig.write(request));
    }
}
