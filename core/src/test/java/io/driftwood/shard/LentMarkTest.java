package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.GcCommand;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** G15: something happens at every possible moment of a mark whose second thread takes one step for each of the loop's turns. */
class LentMarkTest {
    private static final long PROGRESS_NS = 1_000_000;
    private static final int CHAINS = 20;

    /** Chains of three that end on another shard, with garbage in between, and one chain that only another shard points to. */
    private static final class Scene implements AutoCloseable {
        final Rig rig = new Rig(
                1 << 30,
                new CollectorSettings(8, 1L << 40, 1L << 40, 1L << 40, 42, 1 << 20, 1 << 12, 64, 24, 64, PROGRESS_NS));
        final Set<Long> live = new HashSet<>();
        final Set<Long> remote = new HashSet<>();
        final Set<Long> acknowledged = new HashSet<>();
        final List<Long> heads = new ArrayList<>();
        final long stray;
        long cycle;

        Scene() {
            for (int i = 0; i < CHAINS; i++) {
                long far = Refs.of(Rig.OTHER_SHARD, i, 1);
                remote.add(far);
                heads.add(keep(rig.allocate(keep(rig.allocate(keep(rig.allocate(far)))))));
                rig.allocate();
            }
            stray = keep(rig.allocate(keep(rig.allocate())));
            rig.setRoot(keep(rig.allocate(heads.stream().mapToLong(head -> head).toArray())));
            rig.collects = false;
            rig.holdsOffloaded = true;
            beginCycle();
        }

        private long keep(long ref) {
            live.add(ref);
            return ref;
        }

        void beginCycle() {
            rig.otherShard.frames.clear();
            acknowledged.clear();
            rig.barrierOn(++cycle);
            rig.trace(cycle);
        }

        void markStray() {
            Writer marks = new Writer().u16(Rig.OTHER_SHARD).i64(cycle).i64(1).u8(0);
            rig.fromOtherShard(MessageType.SHARD_MARK, marks.longs(new long[] {stray}));
        }

        void turn() {
            rig.nowNs += PROGRESS_NS;
            rig.leader.slice();
            rig.settle();
            acknowledged.addAll(rig.acknowledgeMarks());
        }

        void step() {
            if (!rig.offloaded.isEmpty()) rig.offloaded.remove().run();
            turn();
        }

        void finishCycle() {
            while (!rig.poll().passive()) step();
            assertEquals(remote, acknowledged);
            rig.command(new GcCommand.Sweep(cycle));
            while (!rig.poll().phase().isOver()) step();
            assertEquals(live, Arrays.stream(rig.follower.objects()).boxed().collect(Collectors.toSet()));
        }

        @Override
        public void close() {
            rig.close();
        }
    }

    /** The event must mark the stray chain. */
    private static void atEveryMoment(Consumer<Scene> event) {
        int duringLoans = 0;
        boolean isOver = false;
        for (int steps = 0; !isOver; steps++) {
            try (Scene scene = new Scene()) {
                for (int i = 0; i < steps; i++) scene.step();
                isOver = scene.rig.poll().passive();
                if (!scene.rig.offloaded.isEmpty()) duringLoans++;
                event.accept(scene);
                scene.finishCycle();
            }
        }
        assertTrue(duringLoans > CHAINS, "the mark is lent");
    }

    @Test
    void aShardIsNotPassiveForAsLongAsTheOtherThreadStandsStill() {
        atEveryMoment(scene -> {
            scene.markStray();
            if (scene.rig.offloaded.isEmpty()) return;
            for (int i = 0; i < 10; i++) scene.turn();
            assertFalse(scene.rig.poll().passive());
        });
    }

    @Test
    void aMarkThatArrivesIsFollowed() {
        atEveryMoment(Scene::markStray);
    }

    @Test
    void soIsAnEdgeThatMovesToANewObject() {
        atEveryMoment(scene -> {
            scene.markStray();
            for (long head : scene.heads) {
                // Each chain was allocated from its end.
                long second = scene.rig.follower.objects()[Refs.slot(head) - 1];
                scene.rig.setRef(head, 0, scene.keep(scene.rig.allocate(second)));
            }
        });
    }

    @Test
    void anEdgeThatIsCutBeforeALoanScansItsHolderIsWaitedFor() {
        boolean isOver = false;
        for (int steps = 0; !isOver; steps++) {
            try (Scene scene = new Scene()) {
                scene.markStray();
                for (int i = 0; i < steps; i++) scene.step();
                isOver = scene.rig.poll().passive();
                long[] objects = scene.rig.follower.objects();
                for (long head : scene.heads) scene.rig.setRef(objects[Refs.slot(head) - 2], 0, Refs.NULL);
                scene.finishCycle();
            }
        }
    }

    @Test
    void aNewLeaderMissesNothingThatWasLent() {
        atEveryMoment(scene -> {
            scene.markStray();
            scene.rig.failOver();
        });
    }

    @Test
    void aLoanOfAnEarlierCycleDoesNotTouchTheNext() {
        atEveryMoment(scene -> {
            scene.beginCycle();
            scene.markStray();
        });
    }

    @Test
    void howeverLateItGoesOn() {
        boolean isOver = false;
        for (int steps = 0; !isOver; steps++) {
            try (Scene scene = new Scene()) {
                while (scene.rig.offloaded.isEmpty()) scene.turn();
                Runnable late = scene.rig.offloaded.remove();
                scene.beginCycle();
                scene.markStray();
                for (int i = 0; i < steps; i++) scene.step();
                isOver = scene.rig.poll().passive();
                late.run();
                while (!scene.rig.offloaded.isEmpty())
                    scene.rig.offloaded.remove().run();
                scene.finishCycle();
            }
        }
    }
}
