package io.driftwood.shard;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.shard.activity.Inspections;
import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Writer;
import io.driftwood.wire.activity.HotSpot;
import io.driftwood.wire.activity.HotSpot.Event;
import io.driftwood.wire.activity.ShardSample;
import io.driftwood.wire.activity.ShardUsage;
import io.driftwood.wire.activity.TypeUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a shard tells the commands {@code top} and {@code du}. */
class InspectionsTest {
    private final Rig rig = new Rig(1 << 30);

    @AfterEach
    void close() {
        assertEquals(rig.leader.digest(), rig.follower.digest(), "nothing of it is replicated");
        rig.close();
    }

    private Inspections inspections() {
        return requireNonNull(rig.leader.inspections());
    }

    /** Returns its timer. */
    private Runnable beginSample(long number) {
        List<Runnable> timers = new ArrayList<>();
        rig.onSchedule = timers::add;
        assertNull(inspections().sample(number, 1000));
        rig.onSchedule = _ -> {};
        return timers.getFirst();
    }

    private ShardSample end(long number, Runnable timer) {
        assertNull(inspections().sample(number, 1000));
        timer.run();
        return requireNonNull(inspections().sample(number, 1000));
    }

    private static Writer replace(long object, long expected, long value) {
        Writer commit = CommitRequests.commit();
        CommitWriter.expectLong(commit, object, 0, expected);
        CommitWriter.setLong(commit, object, 0, value);
        return commit;
    }

    private static List<List<Long>> listed(ShardSample sample, Event event) {
        return sample.spots().stream()
                .filter(spot -> spot.event() == event)
                .map(spot -> List.of(spot.where().object(), spot.count()))
                .toList();
    }

    @Test
    void fewRequestsAreCountedExactlyAndEachOperatorSeesOnlyItsOwnSpan() {
        long object = rig.allocate();
        Runnable first = beginSample(1);
        rig.write(replace(object, 0, 1));
        Runnable second = beginSample(2);
        rig.write(replace(object, 1, 2));
        rig.startAnotherProgram();
        rig.write(replace(object, 1, 3));

        ShardSample sample = end(1, first);
        assertEquals(3, sample.requests());
        assertEquals(List.of(List.of(object, 2L)), listed(sample, Event.WRITE));
        assertEquals(List.of(List.of(object, 1L)), listed(sample, Event.READ));
        assertEquals(List.of(List.of(object, 1L)), listed(sample, Event.CONFLICT));
        assertEquals(2, sample.spots().getLast().programs()[0]);
        assertEquals(List.of(List.of(object, 1L)), listed(end(2, second), Event.WRITE));
    }

    @Test
    void theBusiestAreFoundAmongFarMoreObjectsThanTheTableHolds() {
        rig.collects = false;
        long[] objects = LongStream.range(0, 5000).map(_ -> rig.allocate()).toArray();
        SplittableRandom random = new SplittableRandom(1);
        Runnable timer = beginSample(1);
        for (int frame = 0; frame < 2000; frame++) {
            List<byte[]> adds = new ArrayList<>();
            // In turn, which a sampler with a fixed gap could miss. The first three have 2% each.
            for (int i = 0; i < 100; i++) {
                long object = objects[i < 6 ? i / 2 : random.nextInt(3, objects.length)];
                adds.add(new Writer().code(Op.ADD).i64(object).i32(0).i64(1).toArray());
            }
            rig.submit(MessageType.WRITE, adds);
            rig.settle();
            rig.nextReply();
        }
        List<HotSpot> most = end(1, timer).spots().subList(0, 3);
        assertEquals(
                List.of(objects[0], objects[1], objects[2]),
                most.stream().map(spot -> spot.where().object()).sorted().toList());
        for (HotSpot spot : most) assertEquals(4000.0, (double) spot.count(), 1000.0);
    }

    @Test
    void aSampleEndsWithTheTerm() {
        long object = rig.allocate();
        Inspections deposed = inspections();
        Runnable timer = beginSample(1);
        rig.failOver();
        assertNull(rig.follower.inspections());
        rig.write(replace(object, 0, 1));
        timer.run();
        assertNull(deposed.sample(1, 1000));
        assertEquals(0, end(1, beginSample(1)).requests());
    }

    @Test
    void onlySoManyRunAtOnce() {
        Runnable first = beginSample(1);
        for (int number = 2; number <= 4; number++) beginSample(number);
        assertThrows(IllegalArgumentException.class, () -> inspections().usage(5));
        first.run();
        assertNull(inspections().usage(5));
        assertThrows(IllegalArgumentException.class, () -> inspections().sample(6, Long.MAX_VALUE));
    }

    @Test
    void aScanAccountsForEveryByteInSlices() {
        rig.collects = false;
        for (int i = 0; i < 100; i++) {
            Writer batch = new Writer();
            for (int j = 0; j < 100; j++) Rig.allocation(batch);
            batch.code(Op.ALLOCATE).i64(ObjectLayout.header(9, 0, 1000, 0)).reserve(8000);
            rig.results(batch);
        }
        rig.leaseUnsized(3);

        assertNull(inspections().usage(1));
        int slices = 0;
        while (inspections().slice()) slices++;
        assertTrue(slices >= 5, "10,000 objects took " + slices + " slices");
        ShardUsage usage = requireNonNull(inspections().usage(1));
        assertEquals(
                List.of(List.of(0L, 10_000L), List.of(9L, 100L), List.of((long) ObjectLayout.BLANK, 3L)),
                usage.types().stream()
                        .map(each -> List.of((long) each.type(), each.objects()))
                        .toList());
        assertEquals(
                rig.leader.stats().bytes(),
                usage.overheadBytes()
                        + usage.types().stream().mapToLong(TypeUsage::bytes).sum());
    }
}
