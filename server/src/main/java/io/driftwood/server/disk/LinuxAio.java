package io.driftwood.server.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A context of Linux's asynchronous I/O on x86-64, with an eventfd that announces completions. One thread submits and reaps.
 * It is not io_uring, since containers forbid that by default.
 */
final class LinuxAio implements AutoCloseable {
    static final int NO_FILE = -1;

    // The numbers of system calls. The C library has no functions for those of asynchronous I/O.
    private static final long OPEN = 2;
    private static final long CLOSE = 3;
    private static final long IO_SETUP = 206;
    private static final long IO_DESTROY = 207;
    private static final long IO_SUBMIT = 209;
    private static final long EVENTFD2 = 290;

    private static final long O_WRONLY = 0x1;
    private static final long O_DSYNC = 0x1000;
    private static final long O_DIRECT = 0x4000;
    private static final long O_CLOEXEC = 0x80000;
    private static final int RWF_NOWAIT = 8;
    private static final short IOCB_CMD_PWRITE = 1;
    private static final int IOCB_FLAG_RESFD = 1;

    /** {@code data i64 | key i32 | rw flags i32 | opcode i16 | priority i16 | fd i32 | buffer, length, offset, 0 i64 | flags, eventfd i32} */
    private static final int IOCB_BYTES = 64;

    /** {@code id, length, head, tail, magic, compatible features, incompatible features, header's length i32} */
    private static final int RING_HEADER_BYTES = 32;

    private static final int RING_MAGIC = 0xa10a10a1;
    private static final long RING_HEAD = 8;
    private static final long RING_TAIL = 12;

    /** {@code data, iocb, result, 0 i64} */
    private static final long EVENT_BYTES = 32;

    interface Completions {
        /** @param result how many bytes were written, or a negative error number */
        void completed(int tag, long result);
    }

    /** It is linked at its first use, which other systems never come to. */
    private static final class Libc {
        static final MethodHandle SYSCALL = Linker.nativeLinker()
                .downcallHandle(
                        find("syscall"),
                        FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                        Linker.Option.firstVariadicArg(1));

        /** The linker's own lookup goes straight to the C library, past any preloaded one that sees all of the JDK's other I/O. */
        private static MemorySegment find(String name) {
            Linker linker = Linker.nativeLinker();
            MethodHandle dlsym = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("dlsym"), FunctionDescriptor.of(ADDRESS, ADDRESS, ADDRESS));
            try (Arena arena = Arena.ofConfined()) {
                return (MemorySegment) dlsym.invokeExact(MemorySegment.NULL, arena.allocateFrom(name));
            } catch (Throwable e) {
                throw new IllegalStateException(e);
            }
        }
    }

    private final int eventFd;

    /** The kernel maps its ring of completions at the context's address, so to look at it takes no system call. */
    private final MemorySegment ring;

    private final int ringEvents;

    /** One request, which the kernel copies as it takes it, and then the list of just that one. */
    private final MemorySegment iocb = Arena.ofAuto().allocate(IOCB_BYTES + Long.BYTES, Long.BYTES);

    /** Null where the system has no such thing, or allows no more contexts. */
    static @Nullable LinuxAio open(int maxInFlight) {
        if (!System.getProperty("os.name").equals("Linux")
                || !System.getProperty("os.arch").equals("amd64")) return null;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment context = arena.allocate(ADDRESS);
            if (call(IO_SETUP, maxInFlight, context.address(), 0) != 0) return null;
            MemorySegment header = context.get(ADDRESS, 0).reinterpret(RING_HEADER_BYTES);
            boolean isKnown = header.get(JAVA_INT, 16) == RING_MAGIC && header.get(JAVA_INT, 24) == 0;
            int eventFd = isKnown ? (int) call(EVENTFD2, 0, O_CLOEXEC, 0) : NO_FILE;
            if (eventFd != NO_FILE) return new LinuxAio(header, eventFd);
            call(IO_DESTROY, header.address(), 0, 0);
            return null;
        }
    }

    private LinuxAio(MemorySegment header, int eventFd) {
        this.eventFd = eventFd;
        ringEvents = header.get(JAVA_INT, 4);
        ring = header.reinterpret(RING_HEADER_BYTES + ringEvents * EVENT_BYTES);
        iocb.set(JAVA_INT, 12, RWF_NOWAIT);
        iocb.set(JAVA_SHORT, 16, IOCB_CMD_PWRITE);
        iocb.set(JAVA_INT, 56, IOCB_FLAG_RESFD);
        iocb.set(JAVA_INT, 60, eventFd);
        iocb.set(JAVA_LONG, IOCB_BYTES, iocb.address());
    }

    int eventFd() {
        return eventFd;
    }

    /** Opens a file that exists, for writes that complete only once they are durable; or gives {@link #NO_FILE}. It blocks. */
    static int openFile(Path file) {
        try (Arena arena = Arena.ofConfined()) {
            return (int) call(
                    OPEN, arena.allocateFrom(file.toString()).address(), O_WRONLY | O_DSYNC | O_DIRECT | O_CLOEXEC, 0);
        }
    }

    static void closeFile(int fd) {
        if (fd != NO_FILE) call(CLOSE, fd, 0, 0);
    }

    /**
     * Begins to write a direct buffer, from 0 to its limit, and says whether a completion will follow. The caller must keep the buffer
     * reachable until then. A write that could not begin without waiting, as one that grows its file, fails instead.
     */
    boolean submit(int tag, int fd, long offset, ByteBuffer from) {
        iocb.set(JAVA_LONG, 0, tag);
        iocb.set(JAVA_INT, 20, fd);
        iocb.set(JAVA_LONG, 24, MemorySegment.ofBuffer(from.position(0)).address());
        iocb.set(JAVA_LONG, 32, from.limit());
        iocb.set(JAVA_LONG, 40, offset);
        return call(IO_SUBMIT, ring.address(), 1, iocb.address() + IOCB_BYTES) == 1;
    }

    void reap(Completions completions) {
        for (int head; (head = ring.get(JAVA_INT, RING_HEAD)) != tail(); ) {
            long at = RING_HEADER_BYTES + head * EVENT_BYTES;
            int tag = (int) ring.get(JAVA_LONG, at);
            long result = ring.get(JAVA_LONG, at + 16);
            // The kernel may use the event's place again as soon as the head has passed it.
            VarHandle.releaseFence();
            ring.set(JAVA_INT, RING_HEAD, (head + 1) % ringEvents);
            completions.completed(tag, result);
        }
    }

    private int tail() {
        int tail = ring.get(JAVA_INT, RING_TAIL);
        VarHandle.acquireFence();
        return tail;
    }

    /** Waits for the writes that are under way. */
    @Override
    public void close() {
        call(IO_DESTROY, ring.address(), 0, 0);
        closeFile(eventFd);
    }

    private static long call(long number, long first, long second, long third) {
        try {
            return (long) Libc.SYSCALL.invokeExact(number, first, second, third);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
