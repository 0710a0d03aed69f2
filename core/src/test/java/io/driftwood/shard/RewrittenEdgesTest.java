package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.GcCommand;
import io.driftwood.gc.Phase;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** L6: the barrier hears only of the edges that a new image cuts. One that merely moves must not slip past a scan. */
class RewrittenEdgesTest {
    private static final int TARGETS = 12;

    @Test
    void whateverAnObjectStillPointsToOutlivesAMarkDuringWhichItIsRewritten() {
        for (int seed = 1; seed <= 60; seed++) {
            try (Rig rig = new Rig(1 << 30)) {
                if (seed % 2 == 0) rig.switchTo(11);
                run(rig, new Random(seed), "seed " + seed);
            }
        }
    }

    private static void run(Rig rig, Random random, String seed) {
        List<Long> targets = new ArrayList<>();
        for (int i = 0; i < TARGETS; i++) targets.add(rig.allocate());
        List<Long> fields = new ArrayList<>(Collections.nCopies(3000, Refs.NULL));
        for (long target : targets) fields.add(random.nextInt(fields.size()), target);
        long holder = rig.results(image(new Writer().code(Op.ALLOCATE), fields)).i64();
        rig.setRoot(holder);

        rig.collects = false;
        rig.barrierOn(1);
        rig.trace(1);
        while (!rig.poll().passive()) {
            rig.leader.slice();
            rearrange(fields, random);
            rig.results(image(new Writer().code(Op.SET_IMAGE).i64(holder), fields));
        }
        rig.collects = true;
        rig.command(new GcCommand.Sweep(1));
        assertEquals(Phase.SWEPT, rig.poll().phase());
        for (long target : targets) assertTrue(rig.follower.contains(target), seed);
    }

    /** Keeps every target. */
    private static void rearrange(List<Long> fields, Random random) {
        switch (random.nextInt(6)) {
            case 0 -> Collections.rotate(fields, -random.nextInt(400));
            case 1 -> fields.addAll(random.nextInt(fields.size()), Collections.nCopies(random.nextInt(500), Refs.NULL));
            case 2 -> {
                for (int i = 0; i < 300; i++) fields.remove(Long.valueOf(Refs.NULL));
            }
            case 3 -> fields.removeIf(ref -> ref == Refs.NULL && random.nextInt(50) > 0);
            default -> {}
        }
    }

    private static Writer image(Writer request, List<Long> fields) {
        request.i64(ObjectLayout.header(0, fields.size(), 0, 0));
        fields.forEach(request::i64);
        return request;
    }
}
