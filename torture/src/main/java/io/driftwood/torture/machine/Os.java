package io.driftwood.torture.machine;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** System calls and ordinary commands. */
public final class Os {
    private static final int SIGCONT = 18;
    private static final int SIGSTOP = 19;
    private static final long EXT4_IOC_SHUTDOWN = 0x8004587DL;
    private static final int NO_LOG_FLUSH = 2;

    // A phase of a cycle can be over in the time that it takes to start /bin/kill.
    private static final MethodHandle KILL = function("kill", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    private static final MethodHandle OPEN = function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle CLOSE = function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle IOCTL = function(
            "ioctl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS), Linker.Option.firstVariadicArg(2));

    private static final FunctionDescriptor AFFINITY = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
    private static final MethodHandle GET_AFFINITY = function("sched_getaffinity", AFFINITY);
    private static final MethodHandle SET_AFFINITY = function("sched_setaffinity", AFFINITY);
    private static final MethodHandle SET_SCHEDULER =
            function("sched_setscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));
    private static final MethodHandle PRLIMIT =
            function("prlimit", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));
    private static final int RLIMIT_NOFILE = 7;
    private static final int SCHED_FIFO = 1;
    private static final long CORE_SET_BYTES = 1024;

    private Os() {}

    /** The cores that this thread may run on. */
    static BitSet cores() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment set = arena.allocate(CORE_SET_BYTES, Long.BYTES);
            if (call(GET_AFFINITY, 0, CORE_SET_BYTES, set) != 0) throw new IllegalStateException("no list of cores");
            return BitSet.valueOf(set.toArray(JAVA_LONG));
        }
    }

    static void tieThreadTo(int core) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment set = arena.allocate(CORE_SET_BYTES, Long.BYTES);
            set.setAtIndex(JAVA_LONG, core / Long.SIZE, 1L << core);
            if (call(SET_AFFINITY, 0, CORE_SET_BYTES, set) != 0)
                throw new IllegalStateException("could not tie a thread to core " + core);
        }
    }

    /** Puts this thread ahead of every ordinary one. False if that is not allowed. */
    static boolean makeThreadUrgent() {
        try (Arena arena = Arena.ofConfined()) {
            return call(SET_SCHEDULER, 0, SCHED_FIFO, arena.allocateFrom(JAVA_INT, 1)) == 0;
        }
    }

    static void pause(Process process) {
        if (process.isAlive()) call(KILL, (int) process.pid(), SIGSTOP);
    }

    static void resume(Process process) {
        if (process.isAlive()) call(KILL, (int) process.pid(), SIGCONT);
    }

    /** Sets the soft limit, and returns what it was. Does nothing to a process that has ended. */
    static long limitOpenFiles(Process process, long files) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment softAndHard = arena.allocate(JAVA_LONG, 2);
            int pid = (int) process.pid();
            if (!process.isAlive() || call(PRLIMIT, pid, RLIMIT_NOFILE, MemorySegment.NULL, softAndHard) != 0)
                return files;
            long before = softAndHard.get(JAVA_LONG, 0);
            softAndHard.set(JAVA_LONG, 0, files);
            if (call(PRLIMIT, pid, RLIMIT_NOFILE, softAndHard, MemorySegment.NULL) != 0 && process.isAlive())
                throw new IllegalStateException("could not limit the files of process " + pid);
            return before;
        }
    }

    /** Stops an ext4 file system dead. What it had not yet written to its device is lost, as in a power cut. */
    static void dropUnsyncedWrites(Path mountPoint) {
        try (Arena arena = Arena.ofConfined()) {
            int file = call(OPEN, arena.allocateFrom(mountPoint.toString()), 0);
            int result = call(IOCTL, file, EXT4_IOC_SHUTDOWN, arena.allocateFrom(JAVA_INT, NO_LOG_FLUSH));
            call(CLOSE, file);
            if (result != 0) throw new IllegalStateException("could not shut down " + mountPoint);
        }
    }

    /** The command that starts a class of this build in a JVM of its own. */
    static List<String> java(List<String> options, String mainClass) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(options);
        command.addAll(List.of("-cp", ManagementFactory.getRuntimeMXBean().getClassPath(), mainClass));
        return command;
    }

    static void run(Object... command) {
        List<String> words = Stream.of(command).map(Object::toString).toList();
        try {
            Process process =
                    new ProcessBuilder(words).redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.onExit().join().exitValue() != 0)
                throw new IllegalStateException(String.join(" ", words) + ": " + output.strip());
        } catch (IOException e) {
            throw new IllegalStateException(String.join(" ", words) + ": " + e.getMessage(), e);
        }
    }

    static boolean succeeds(Object... command) {
        try {
            run(command);
            return true;
        } catch (IllegalStateException e) {
            return false;
        }
    }

    public static void delete(Path tree) {
        if (!Files.exists(tree)) return;
        try (Stream<Path> paths = Files.walk(tree)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) Files.delete(path);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static Path makeDirectory(Path directory) {
        try {
            return Files.createDirectories(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static MethodHandle function(String name, FunctionDescriptor type, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type, options);
    }

    private static int call(MethodHandle function, Object... arguments) {
        try {
            return (int) function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
