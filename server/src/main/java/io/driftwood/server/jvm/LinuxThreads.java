package io.driftwood.server.jvm;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.driftwood.server.disk.FileChecks;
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
import java.util.Map;
import java.util.Set;

/** This process's threads, as Linux sees them. Changes to them may fail unnoticed, which costs only speed. */
final class LinuxThreads {
    private static final Path TASKS = Path.of("/proc/self/task");
    private static final int MASK_BYTES = 512;
    private static final int ATTRIBUTES_BYTES = 48;
    private static final int NICENESS_OFFSET = 16;
    private static final int RUNTIME_OFFSET = 24;

    /** The numbers of sched_setattr, which sched_getattr follows. Most C libraries have no function for them. */
    private static final Map<String, Long> SET_ATTRIBUTES = Map.of("amd64", 314L, "aarch64", 274L);

    private final MethodHandle syscall;
    private final MethodHandle getAffinity;
    private final MethodHandle setAffinity;

    static boolean areVisible() {
        return FileChecks.Unchecked.isDirectory(TASKS);
    }

    LinuxThreads() {
        var affinity = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
        getAffinity = link("sched_getaffinity", affinity);
        setAffinity = link("sched_setaffinity", affinity);
        var attributes = FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG);
        syscall = link("syscall", attributes, Linker.Option.firstVariadicArg(1));
    }

    static MethodHandle link(String name, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
    }

    Set<Integer> ids() {
        Set<Integer> ids = new HashSet<>();
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(TASKS)) {
            for (Path thread : threads)
                ids.add(Integer.parseInt(thread.getFileName().toString()));
        } catch (IOException e) {
            return Set.of(); // out of file descriptors, perhaps; there will be another look
        }
        return ids;
    }

    /** Its first 15 characters, or none if it has ended. */
    String name(int thread) {
        try {
            return Files.readString(TASKS.resolve(thread + "/comm")).strip();
        } catch (IOException e) {
            return "";
        }
    }

    BitSet allowedCores() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(MASK_BYTES, 8);
            call(getAffinity, 0, mask.byteSize(), mask);
            return BitSet.valueOf(mask.toArray(JAVA_LONG));
        }
    }

    void confine(int thread, BitSet cores) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocateFrom(JAVA_LONG, cores.toLongArray());
            call(setAffinity, thread, mask.byteSize(), mask);
        }
    }

    /**
     * Since Linux 6.12, a thread that asks for shorter slices takes the core when it wakes. It gets no more time.
     *
     * @param minNiceness a thread that is nicer already stays so
     */
    void schedule(int thread, long sliceNs, int minNiceness) {
        Long set = SET_ATTRIBUTES.get(System.getProperty("os.arch"));
        if (set == null) return;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, 8);
            boolean isNormal = call(syscall, set + 1, thread, attributes, ATTRIBUTES_BYTES, 0) == 0
                    && attributes.get(JAVA_INT, 4) == 0;
            attributes.set(JAVA_LONG, RUNTIME_OFFSET, sliceNs);
            if (minNiceness > 0)
                attributes.set(
                        JAVA_INT, NICENESS_OFFSET, Math.max(minNiceness, attributes.get(JAVA_INT, NICENESS_OFFSET)));
            if (isNormal) call(syscall, set, thread, attributes, 0, 0);
        }
    }

    static long call(MethodHandle function, Object... arguments) {
        try {
            return ((Number) function.invokeWithArguments(arguments)).longValue();
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
