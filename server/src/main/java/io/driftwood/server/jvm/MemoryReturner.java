package io.driftwood.server.jvm;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.driftwood.platform.MemoryHelper;
import io.driftwood.platform.ProcessMemory;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * Stops glibc from giving memory back to the kernel, and does that on a thread of its own. To call
 * {@code free} on that thread would not be enough: it would hold the allocator's lock, which the loop needs, for as long.
 */
final class MemoryReturner implements MemoryHelper {
    private static final int M_TRIM_THRESHOLD = -1;
    private static final int M_TOP_PAD = -2;
    private static final int M_MMAP_THRESHOLD = -3;
    /** A thread's arena is made of heaps of this size. An empty one is unmapped whatever the threshold, unless the pad is as large. */
    private static final int ARENA_HEAP_BYTES = 64 << 20;
    /** To set the others stops glibc from raising this by itself, and every large buffer would be a mapping of its own. */
    private static final int MAPPED_BYTES = 16 << 20;

    /** It looks for work, so that the loop never pays to wake it. */
    private static final long BUSY_REST_NS = 1_000_000;

    private static final long IDLE_REST_NS = 20_000_000;

    private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();

    /** With any other C library, it does nothing. */
    static void start() {
        if (!stopTrimming()) return;
        MemoryReturner returner = new MemoryReturner();
        Thread.ofPlatform().name("memory-return").daemon().start(returner::run);
        ProcessMemory.leaveTo(returner);
    }

    private static boolean stopTrimming() {
        Linker linker = Linker.nativeLinker();
        Optional<MemorySegment> function = linker.defaultLookup().find("mallopt");
        if (function.isEmpty() || !LinuxThreads.areVisible()) return false;
        MethodHandle mallopt =
                linker.downcallHandle(function.get(), FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
        try {
            return (int) mallopt.invokeExact(M_MMAP_THRESHOLD, MAPPED_BYTES) == 1
                    && (int) mallopt.invokeExact(M_TOP_PAD, ARENA_HEAP_BYTES) == 1
                    && (int) mallopt.invokeExact(M_TRIM_THRESHOLD, -1) == 1;
        } catch (Throwable e) {
            throw new IllegalStateException("mallopt failed", e);
        }
    }

    @Override
    public long callerId() {
        return Thread.currentThread().threadId();
    }

    @Override
    public void add(Runnable work) {
        waiting.add(work);
    }

    /** Does all that is waiting, and returns whether there was any. */
    private boolean catchUp() {
        boolean worked = false;
        for (Runnable work; (work = waiting.poll()) != null; worked = true) work.run();
        return worked;
    }

    private void run() {
        while (true) LockSupport.parkNanos(catchUp() ? BUSY_REST_NS : IDLE_REST_NS);
    }
}
