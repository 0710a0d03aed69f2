package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.GcCommand;
import io.driftwood.platform.MemoryHelper;
import io.driftwood.platform.ProcessMemory;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Writer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.parallel.Isolated;

/** Promise 5: a member gives no memory back by itself, if its process has somebody to do that. */
@EnabledOnOs(OS.LINUX)
@Isolated // The helper is the whole process's: it would be handed other tests' pages, from their threads.
class FreedMemoryTest implements MemoryHelper {
    private static final int OBJECTS = 8000;
    private static final int LONGS = 2500;

    private final Queue<Runnable> left = new ArrayDeque<>();

    @Override
    public void add(Runnable work) {
        left.add(work);
    }

    @BeforeEach
    void appoint() {
        ProcessMemory.leaveTo(this);
    }

    @AfterEach
    void dismiss() {
        ProcessMemory.leaveTo(null);
        catchUp();
    }

    private void catchUp() {
        while (!left.isEmpty()) left.remove().run();
    }

    @Test
    void aSweepLeavesItsPagesToTheHelperWhichSparesTheirNeighbours() throws IOException {
        try (Rig rig = new Rig(1 << 30)) {
            long[] objects = fill(rig);
            catchUp();
            rig.setRoot(rig.allocate(LongStream.range(0, OBJECTS / 2)
                    .map(i -> objects[2 * (int) i])
                    .toArray()));
            rig.barrierOn(1);
            rig.trace(1);
            rig.command(new GcCommand.Sweep(1));
            for (int i = 0; i < OBJECTS; i++) {
                rig.nowNs += 1_000_000;
                rig.settle();
            }
            long digest = rig.leader.digest();
            long before = residentBytes();
            catchUp();
            long givenBack = before - residentBytes();
            // Each of two members has freed half. Live neighbours share some pages, and the JVM's own memory moves too.
            assertTrue(givenBack >= 0.75 * Long.BYTES * LONGS * OBJECTS, givenBack + " bytes, of two members");
            assertEquals(digest, rig.leader.digest());
        }
    }

    @Test
    void aMemberThatClosesHandsOverAllItsPagesAtOnce() {
        try (Rig rig = new Rig(1 << 30)) {
            fill(rig);
        }
        assertTrue(!left.isEmpty() && left.size() < 10, left.size() + " tasks");
    }

    private static long residentBytes() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/smaps_rollup")).stream()
                .filter(line -> line.startsWith("Anonymous:"))
                .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
    }

    private static long[] fill(Rig rig) {
        Writer request = new Writer().code(Op.ALLOCATE).i64(ObjectLayout.header(0, 0, LONGS, 0));
        for (int i = 0; i < LONGS; i++) request.i64(-1);
        return LongStream.range(0, OBJECTS).map(_ -> rig.results(request).i64()).toArray();
    }
}
