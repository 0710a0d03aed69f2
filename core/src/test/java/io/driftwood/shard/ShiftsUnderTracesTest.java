package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.GcCommand;
import io.driftwood.gc.Phase;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliveryKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** L7: both traces find all that a wide object had, however writes, commits and aborts shift it between their slices. */
class ShiftsUnderTracesTest {
    private final Rig rig = new Rig(
            1 << 30,
            new CollectorSettings(256, 200_000_000, 1L << 40, 1L << 30, 42, 2000, 1 << 20, 64, 24, 64, 1L << 30));
    private final List<Long> all = new ArrayList<>();
    private List<Long> fields = List.of();
    private long holder;

    /** What the fields will be if the transaction that is prepared commits. Empty if there is none. */
    private List<Long> undecided = List.of();

    private long transaction;

    static IntStream seeds() {
        return IntStream.rangeClosed(1, 30);
    }

    @BeforeEach
    void allocate() {
        for (int i = 0; i < 3000; i++) all.add(i % 10 == 0 ? rig.allocate() : Refs.of(Rig.OTHER_SHARD, i, 1));
        fields = all;
        holder = rig.results(image(new Writer().code(Op.ALLOCATE), fields)).i64();
        rig.setRoot(holder);
        rig.collects = false;
    }

    @AfterEach
    void close() {
        rig.close();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aMarkAndItsNextLeaders(int seed) {
        Random random = new Random(seed);
        Set<Long> marks = new HashSet<>();
        rig.barrierOn(1);
        change(random, true);
        rig.trace(1);
        for (int step = 0; !rig.poll().passive(); step++) {
            assertTrue(step < 5000, "the mark ends");
            slice();
            change(random, step < 30);
            if (step < 30 && random.nextInt(20) == 0) rig.failOver();
            marks.addAll(rig.acknowledgeMarks());
        }
        rig.collects = true;
        rig.command(new GcCommand.Sweep(1));
        assertEquals(Phase.SWEPT, rig.poll().phase());
        for (long ref : all) assertTrue(rig.follower.contains(ref) || marks.contains(ref), Refs.format(ref));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aLocalTrace(int seed) {
        Random random = new Random(seed);
        long garbage = rig.allocate();
        rig.updateRoots(0, new long[0]);
        for (int step = 0; step < 5000 && rig.follower.contains(garbage); step++) {
            slice();
            if (step < 30) change(random, false);
        }
        assertFalse(rig.follower.contains(garbage));
        for (long ref : all) assertTrue(Refs.shard(ref) != Rig.SHARD || rig.follower.contains(ref), Refs.format(ref));
    }

    private void slice() {
        rig.nowNs += 100_000;
        rig.leader.slice();
        rig.settle();
    }

    /** @param cuts whether edges may go */
    private void change(Random random, boolean cuts) {
        if (!undecided.isEmpty()) {
            decide(random.nextBoolean());
            return;
        }
        List<Long> next = new ArrayList<>(fields);
        Collections.rotate(next.subList(random.nextInt(300), next.size()), random.nextInt(-600, 600));
        if (cuts) next.subList(0, random.nextInt(20)).clear();
        Writer request = new Writer();
        if (random.nextBoolean()) {
            fields = next;
        } else {
            undecided = next;
            request = CommitRequests.prepare(++transaction, 8000);
        }
        rig.results(image(request.code(Op.SET_IMAGE).i64(holder), next));
    }

    private void decide(boolean commits) {
        DeliveryKind decision = commits ? DeliveryKind.COMMIT : DeliveryKind.ABORT;
        rig.fromOtherShard(MessageType.DELIVER, CommitRequests.decision(decision, transaction));
        if (commits) fields = undecided;
        undecided = List.of();
    }

    private static Writer image(Writer request, List<Long> refs) {
        request.i64(ObjectLayout.header(0, refs.size(), 0, 0));
        refs.forEach(request::i64);
        return request;
    }
}
