package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.GcCommand;
import io.driftwood.gc.Phase;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** G6 and G10: the leader changes after every possible slice of a mark, and of a sweep. */
class MarkOutlivesLeaderTest {
    private static final long PROGRESS_NS = 1_000_000;
    private static final int WIDTH = 300;

    /** A wide object, and under each of its fields a chain of two that ends on another shard, with garbage in between. */
    private static final class Scene implements AutoCloseable {
        final Rig rig = new Rig(
                1 << 30,
                new CollectorSettings(8, 1L << 40, 1L << 40, 1L << 40, 42, 1 << 20, 1 << 12, 4, 24, 64, PROGRESS_NS));
        /** The nulls make its scan last longer than it takes to log progress. */
        final long[] fields = new long[3 * WIDTH];

        final long wide;
        final long stray = rig.allocate();
        final Set<Long> live = new HashSet<>();
        final Set<Long> remote = new HashSet<>();
        final Set<Long> acknowledged = new HashSet<>();

        Scene() {
            rig.switchTo(11);
            for (int i = 0; i < WIDTH; i++) {
                long far = Refs.of(Rig.OTHER_SHARD, i, 1);
                remote.add(far);
                fields[3 * i] = keep(rig.allocate(keep(rig.allocate(far))));
                if (i % 10 == 0) rig.allocate();
            }
            wide = keep(rig.allocate(fields));
            rig.setRoot(wide);
            rig.barrierOn(1);
            rig.collects = false;
            rig.trace(1);
        }

        private long keep(long ref) {
            live.add(ref);
            return ref;
        }

        /** A program may have read its fields first, and stored them where the mark does not look. */
        void emptyWideObject() {
            rewriteWideObject(new long[0]);
        }

        void rewriteWideObject(long[] refs) {
            Writer request = new Writer().code(Op.SET_IMAGE).i64(wide).i64(ObjectLayout.header(0, refs.length, 0, 0));
            for (long ref : refs) request.i64(ref);
            rig.results(request);
        }

        void receiveMark(long ref) {
            Writer marks = new Writer().u16(Rig.OTHER_SHARD).i64(1).i64(1).u8(0);
            rig.fromOtherShard(MessageType.SHARD_MARK, marks.longs(new long[] {ref}));
        }

        void slice() {
            rig.nowNs += PROGRESS_NS;
            rig.leader.slice();
            rig.settle();
        }

        void finishMark() {
            rig.collects = true;
            for (rig.settle(); !rig.poll().passive(); slice()) acknowledged.addAll(rig.acknowledgeMarks());
            assertEquals(remote, acknowledged);
        }

        void finishSweep() {
            rig.command(new GcCommand.Sweep(1));
            while (!rig.poll().phase().isOver()) slice();
            assertEquals(Phase.SWEPT, rig.poll().phase());
            assertEquals(live, Arrays.stream(rig.follower.objects()).boxed().collect(Collectors.toSet()));
        }

        /** Whatever the old leader had sent is lost. */
        void failOver() {
            rig.otherShard.frames.clear();
            rig.failOver();
        }

        @Override
        public void close() {
            rig.close();
        }
    }

    @Test
    void aNewLeaderMissesNothingWhereverTheLastOneStopped() {
        for (int slices = 0, passive = 0; passive < 12; slices++) {
            try (Scene scene = new Scene()) {
                for (int i = 1; i <= slices; i++) {
                    scene.slice();
                    if (i % 60 == 0) scene.acknowledged.addAll(scene.rig.acknowledgeMarks());
                }
                if (scene.rig.poll().passive()) passive++;
                scene.failOver();
                scene.finishMark();
                scene.finishSweep();
            }
        }
    }

    @Test
    void whatAWideObjectLosesIsMarkedBeforeAnyLeaderIsPassive() {
        for (int slices = 0; slices < 30; slices += 3) {
            try (Scene scene = new Scene()) {
                scene.emptyWideObject();
                for (int i = 0; i < slices; i++) scene.slice();
                scene.rig.isLogStuck = true;
                for (int i = 0; i < 20; i++) scene.slice();
                scene.acknowledged.addAll(scene.rig.acknowledgeMarks());
                assertFalse(scene.rig.poll().passive());
                scene.rig.isLogStuck = false;
                scene.failOver();
                scene.finishMark();
                scene.finishSweep();
            }
        }
    }

    /** G16. Half of its fields stay, but only until the next write, of which the barrier hears nothing. */
    @Test
    void aWideObjectThatTheBarrierHasFinishedLosesNothing() {
        for (int slices = 0; slices < 30; slices += 3) {
            try (Scene scene = new Scene()) {
                scene.rewriteWideObject(Arrays.copyOf(scene.fields, 3 * WIDTH / 2));
                scene.emptyWideObject();
                for (int i = 0; i < slices; i++) scene.slice();
                if (slices % 2 == 0) scene.failOver();
                scene.finishMark();
                scene.finishSweep();
            }
        }
    }

    /** G8. Were it marked from there, a mark for it would seem to need no log. */
    @Test
    void andWhatIsStoredInItLaterIsNotMarkedFromIt() {
        for (int slices = 0; slices < 30; slices++)
            try (Scene scene = new Scene()) {
                // The clock stands still, so no progress is logged.
                for (int i = 0; i < slices; i++) scene.rig.leader.slice();
                scene.rewriteWideObject(new long[] {scene.stray});
                scene.rig.collects = true;
                while (!scene.rig.poll().passive()) scene.acknowledged.addAll(scene.rig.acknowledgeMarks());
                scene.receiveMark(scene.keep(scene.stray));
                scene.failOver();
                scene.finishMark();
                scene.finishSweep();
            }
    }

    @Test
    void andBeforeALeaderThatComesAfterTheVerdictLogsItsResult() {
        try (Scene scene = new Scene()) {
            // The clock stands still, so no progress is logged.
            scene.rig.collects = true;
            while (!scene.rig.poll().passive()) scene.rig.acknowledgeMarks();
            scene.rig.collects = false;
            scene.failOver();
            scene.rig.command(new GcCommand.Sweep(1));
            scene.emptyWideObject();
            for (int i = 0; i < 100; i++) scene.rig.leader.slice();
            scene.finishSweep();
        }
    }

    @Test
    void everyLeaderCanTellWhetherMarksHaveArrived() {
        try (Scene scene = new Scene()) {
            scene.finishMark();
            int stamp = scene.rig.poll().arrivalStamp();
            scene.failOver();
            assertEquals(stamp, scene.rig.poll().arrivalStamp());
            scene.receiveMark(scene.wide);
            int next = scene.rig.poll().arrivalStamp();
            assertNotEquals(stamp, next, "G18: even one for an object that is marked");
            scene.rig.restartFollower();
            scene.failOver();
            assertEquals(next, scene.rig.poll().arrivalStamp());
        }
    }

    @Test
    void aCutIsTrimmedOnceItIsAcknowledgedAndNoSooner() {
        try (Scene scene = new Scene()) {
            scene.rig.barrierOn(2);
            scene.rig.setRef(scene.wide, 1, Refs.of(Rig.OTHER_SHARD, WIDTH, 1));
            scene.rig.setRef(scene.wide, 1, Refs.NULL);
            scene.remote.add(Refs.of(Rig.OTHER_SHARD, WIDTH, 1));
            scene.rig.trace(2);
            for (int i = 0; i < 30; i++) scene.slice();
            scene.failOver();
            scene.finishMark();
            for (int i = 0; i < 3; i++) scene.slice();
            scene.failOver();
            scene.rig.settle();
            assertEquals(List.of(), scene.rig.acknowledgeMarks(), "the next leader has nothing to send");
        }
    }

    @Test
    void itScansNothingThatTheLastOneHadFinished() {
        try (Scene scene = new Scene()) {
            scene.finishMark();
            scene.slice();
            scene.failOver();
            scene.rig.settle();
            assertTrue(scene.rig.poll().passive());
            assertEquals(List.of(), scene.rig.acknowledgeMarks());
        }
    }

    @Test
    void itEndsTheCycleAloneOnceTheVerdictHasBeenGiven() {
        boolean isOver = false;
        for (int slices = 0; !isOver; slices++) {
            try (Scene scene = new Scene()) {
                scene.finishMark();
                scene.rig.collects = false;
                scene.rig.command(new GcCommand.Sweep(1));
                for (int i = 0; i < slices; i++) scene.slice();
                isOver = scene.rig.poll().phase().isOver();
                scene.failOver();
                scene.finishSweep();
            }
        }
    }
}
