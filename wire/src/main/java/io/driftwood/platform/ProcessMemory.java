package io.driftwood.platform;

import org.jspecify.annotations.Nullable;

/** Who frees a process's memory off the Java heap. There is one for all its nodes, as there is one C allocator. */
public final class ProcessMemory {
    private static volatile @Nullable MemoryHelper helper;

    private ProcessMemory() {}

    /** Only on Linux. With none, whoever has finished with a block just frees it. */
    public static void leaveTo(@Nullable MemoryHelper appointed) {
        helper = appointed;
    }

    public static @Nullable MemoryHelper helper() {
        return helper;
    }
}
