package io.driftwood.server.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** An exclusive {@code flock} on a directory itself, which the JDK can't take. */
final class Flock implements Closeable {
    private static final int LOCK_EX = 2;
    private static final int LOCK_NB = 4;
    private static final int LOCK_UN = 8;

    private final MemorySegment stream;

    private Flock(MemorySegment stream) {
        this.stream = stream;
    }

    /** Null if another has it. */
    static @Nullable Flock tryTake(Path directory) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            var stream = (MemorySegment)
                    call("opendir", FunctionDescriptor.of(ADDRESS, ADDRESS), arena.allocateFrom(directory.toString()));
            if (stream.address() == 0) throw new IOException("cannot open " + directory);
            var lock = new Flock(stream);
            if (lock.flock(LOCK_EX | LOCK_NB)) return lock;
            lock.close();
            return null;
        }
    }

    private boolean flock(int operation) {
        Object descriptor = call("dirfd", FunctionDescriptor.of(JAVA_INT, ADDRESS), stream);
        return (int) call("flock", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT), descriptor, operation) == 0;
    }

    /** Call it once. It unlocks first, since a child process that is starting has a copy of the descriptor. */
    @Override
    public void close() {
        flock(LOCK_UN);
        call("closedir", FunctionDescriptor.of(JAVA_INT, ADDRESS), stream);
    }

    private static Object call(String name, FunctionDescriptor signature, Object... arguments) {
        Linker linker = Linker.nativeLinker();
        try {
            return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature)
                    .invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
