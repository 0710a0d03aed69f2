package io.driftwood.server.jvm;

import io.driftwood.transport.EventLoop;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** What a node does to a JVM that is its own, for as long as that lives. One that shares a JVM does none of it. */
public final class JvmTuning {
    private static volatile boolean hasSpareCore;

    private JvmTuning() {}

    /** @param loopCore a core for the loops alone, if any */
    public static void begin(long neededHeapBytes, @Nullable Integer loopCore, int loops) {
        if (Runtime.getRuntime().maxMemory() < neededHeapBytes)
            LoggerFactory.getLogger(JvmTuning.class)
                    .warn(
                            "with this --memory, --loops and --shards-per-node, the Java heap could run out. Start the node with `driftwood node`, or give its JVM {}",
                            MaxHeapSize.option(neededHeapBytes));
        // First, since afterwards each thread sees only its own cores.
        hasSpareCore = LinuxThreads.areVisible() && Runtime.getRuntime().availableProcessors() > loops;
        var _ = new ThreadPriorities(loopCore, loops);
        var _ = new SoftHeapLimit();
        MemoryReturner.start();
        HugeJavaHeap.start();
        Preloader.start();
    }

    /** Gives the main loop a thread for its writes, if the JVM is the node's own, and has a core that no loop needs. */
    public static void relieve(EventLoop loop) {
        if (hasSpareCore) loop.sendAside(new Descriptors()::duplicate);
    }
}
