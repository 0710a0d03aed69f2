package io.driftwood.server.jvm;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Asks Linux to put the Java heap, as large as it starts, in huge pages. The collector's bitmaps and the log's cache are there.
 * ZGC's heap is shared memory, for which {@code UseTransparentHugePages} does nothing on most systems (journal/cheaper-turns.md).
 * Before Linux 6.1, or with no huge page to be had, the kernel declines, which costs only speed.
 */
final class HugeJavaHeap {
    private static final int MADV_COLLAPSE = 25;

    private HugeJavaHeap() {}

    /** The kernel copies each page, which takes too long for a start to wait for. */
    static void start() {
        if (LinuxThreads.areVisible())
            Thread.ofPlatform().name("huge-pages").daemon().start(HugeJavaHeap::collapse);
    }

    private static void collapse() {
        MethodHandle madvise =
                LinuxThreads.link("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        for (String mapping : mappings()) {
            if (!mapping.contains("/memfd:java_heap")) continue;
            String[] ends = mapping.split("[- ]", 3);
            long from = Long.parseUnsignedLong(ends[0], 16);
            LinuxThreads.call(madvise, from, Long.parseUnsignedLong(ends[1], 16) - from, MADV_COLLAPSE);
        }
    }

    private static List<String> mappings() {
        try {
            return Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1);
        } catch (IOException e) {
            return List.of();
        }
    }
}
