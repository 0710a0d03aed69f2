package io.driftwood.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Gives the loop a core to itself, on Linux. Otherwise it now and then shares one with the JIT or the JVM's collector
 * until the scheduler's next tick, which may be 4 ms away, and every request waits.
 */
final class LoopCore {
    private static final Path THREADS = Path.of("/proc/self/task");
    private static final long LOOK_EVERY_NS = 500_000_000;
    private static final int MASK_BYTES = 512;

    private final MethodHandle setAffinity = link("sched_setaffinity");
    private final BitSet own = new BitSet();
    private final BitSet others;

    /** Throws {@link IllegalArgumentException} unless this process may use that core and at least one more. */
    LoopCore(int core) {
        others = allowedCores();
        if (core < 0 || !others.get(core) || others.cardinality() < 2)
            throw new IllegalArgumentException(
                    "the loop can't have core " + core + " to itself: this process may use " + others);
        others.clear(core);
        own.set(core);
    }

    private static MethodHandle link(String name) {
        Linker linker = Linker.nativeLinker();
        MemorySegment function = linker.defaultLookup()
                .find(name)
                .orElseThrow(() -> new IllegalArgumentException("only on Linux can the loop have a core to itself"));
        return linker.downcallHandle(function, FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));
    }

    private static BitSet allowedCores() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(MASK_BYTES, 8);
            call(link("sched_getaffinity"), 0, mask);
            return BitSet.valueOf(mask.toArray(JAVA_LONG));
        }
    }

    /** Called on the loop's thread. */
    void claim() {
        int loop = ownThreadId();
        Thread.ofPlatform().name("loop-core").daemon().start(() -> keepClear(loop));
    }

    private static int ownThreadId() {
        try {
            return Integer.parseInt(Files.readSymbolicLink(Path.of("/proc/thread-self"))
                    .getFileName()
                    .toString());
        } catch (IOException e) {
            throw new IllegalArgumentException("the loop can't have a core to itself without /proc", e);
        }
    }

    /** A thread that the loop starts begins on the loop's core, so this never ends. */
    private void keepClear(int loop) {
        for (Set<Integer> placed = Set.of(); ; LockSupport.parkNanos(LOOK_EVERY_NS)) {
            Set<Integer> threads = threadIds();
            for (int thread : threads) if (!placed.contains(thread)) confine(thread, thread == loop ? own : others);
            placed = threads;
        }
    }

    private static Set<Integer> threadIds() {
        Set<Integer> ids = new HashSet<>();
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREADS)) {
            for (Path thread : threads)
                ids.add(Integer.parseInt(thread.getFileName().toString()));
        } catch (IOException e) {
            return Set.of(); // out of file descriptors, perhaps; there will be another look
        }
        return ids;
    }

    private void confine(int thread, BitSet cores) {
        try (Arena arena = Arena.ofConfined()) {
            call(setAffinity, thread, arena.allocateFrom(JAVA_LONG, cores.toLongArray()));
        }
    }

    /** The result is ignored: a thread may have ended, and a failure costs only speed. */
    private static void call(MethodHandle function, int thread, MemorySegment mask) {
        try {
            int _ = (int) function.invokeExact(thread, mask.byteSize(), mask);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
