package io.driftwood.heap;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.ByteOrder;
import java.util.Objects;
import org.agrona.BufferUtil;
import org.agrona.UnsafeApi;

/**
 * Raw memory from the C allocator. Nothing here checks bounds, so no address leaves this package, and {@link Heap} checks
 * all that comes in (H3).
 *
 * <p>A {@code MemorySegment} over all of memory would check nothing either, and is a dozen calls deep until the JIT's last
 * tier has compiled it, which on a busy node takes tens of seconds (journal/shard-cost.md).
 */
final class Memory {
    private static final boolean BIG_ENDIAN = false;
    /** Without a node's options, as in a program's own JVM, there is only the slower way. */
    private static final boolean IS_DIRECT =
            Object.class.getModule().isExported("jdk.internal.misc", Memory.class.getModule());

    private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final MethodHandle MALLOC =
            link("malloc", FunctionDescriptor.of(ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG));
    private static final MethodHandle FREE = link("free", FunctionDescriptor.ofVoid(ValueLayout.JAVA_LONG));

    static {
        free(0); // The first call links it, which takes milliseconds.
    }

    private Memory() {}

    // Not an Arena: a confined one cannot be closed by another thread, and closing a shared one stops every thread.
    private static MethodHandle link(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }

    static long allocate(long bytes) {
        long address;
        try {
            address = (long) MALLOC.invokeExact(bytes);
        } catch (Throwable e) {
            throw new IllegalStateException("malloc failed", e);
        }
        if (address == 0) throw new OutOfMemoryError("the machine has less memory than this node's limit");
        return address;
    }

    static void zero(long address, int bytes) {
        if (IS_DIRECT) UnsafeApi.setMemory(address, bytes, (byte) 0);
        else ALL.asSlice(address, bytes).fill((byte) 0);
    }

    /** Whole pages, for ever. The kernel makes no huge ones there, which would fill in what had been discarded. Only on Linux. */
    static long reserveSmallPages(long bytes) {
        long start = (allocate(bytes + Linux.PAGE_BYTES) + Linux.PAGE_BYTES - 1) & -Linux.PAGE_BYTES;
        advise(start, bytes, Linux.MADV_NOHUGEPAGE);
        return start;
    }

    /** Only on Linux. */
    static int pageBytes() {
        return (int) Linux.PAGE_BYTES;
    }

    /** For {@link Blocks} alone. */
    static void free(long address) {
        try {
            FREE.invokeExact(address);
        } catch (Throwable e) {
            throw new IllegalStateException("free failed", e);
        }
    }

    /** Gives the kernel the pages that lie wholly in a block, which is still the caller's. Only on Linux. */
    static void discard(long address, long bytes) {
        long start = (address + Linux.PAGE_BYTES - 1) & -Linux.PAGE_BYTES;
        long end = (address + bytes) & -Linux.PAGE_BYTES;
        if (start < end) advise(start, end - start, Linux.MADV_DONTNEED);
    }

    /** Gives memory to an unused stretch, as huge pages if the kernel has any. Only on Linux. */
    static void faultInHuge(long address, long bytes) {
        advise(address, bytes, Linux.MADV_HUGEPAGE);
        for (long page = address; page < address + bytes; page += Linux.PAGE_BYTES) putLong(page, 0);
        // The huge pages stay. But the kernel must not make new ones here by itself, which would fill in what had been
        // discarded.
        advise(address, bytes, Linux.MADV_NOHUGEPAGE);
    }

    /** If it fails, the pages only stay as they are. */
    private static void advise(long address, long bytes, int advice) {
        try {
            Linux.MADVISE.invokeExact(address, bytes, advice);
        } catch (Throwable e) {
            throw new IllegalStateException("madvise failed", e);
        }
    }

    /** Linked when it is first used. */
    private static final class Linux {
        static final int MADV_DONTNEED = 4;
        static final int MADV_HUGEPAGE = 14;
        static final int MADV_NOHUGEPAGE = 15;
        static final MethodHandle MADVISE = link(
                "madvise",
                FunctionDescriptor.ofVoid(ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT));
        static final long PAGE_BYTES = pageBytes();

        private static int pageBytes() {
            try {
                return (int) link("getpagesize", FunctionDescriptor.of(ValueLayout.JAVA_INT))
                        .invokeExact();
            } catch (Throwable e) {
                throw new IllegalStateException("getpagesize failed", e);
            }
        }
    }

    static long getLong(long address) {
        return IS_DIRECT ? UnsafeApi.getLongUnaligned(null, address, BIG_ENDIAN) : ALL.get(LONG, address);
    }

    static int getInt(long address) {
        return IS_DIRECT ? UnsafeApi.getIntUnaligned(null, address, BIG_ENDIAN) : ALL.get(INT, address);
    }

    static void putLong(long address, long value) {
        if (IS_DIRECT) UnsafeApi.putLongUnaligned(null, address, value, BIG_ENDIAN);
        else ALL.set(LONG, address, value);
    }

    static void putInt(long address, int value) {
        if (IS_DIRECT) UnsafeApi.putIntUnaligned(null, address, value, BIG_ENDIAN);
        else ALL.set(INT, address, value);
    }

    static void copyIn(byte[] from, int at, long address, int bytes) {
        if (IS_DIRECT) UnsafeApi.copyMemory(from, offset(from, at, bytes), null, address, bytes);
        else MemorySegment.copy(from, at, ALL, ValueLayout.JAVA_BYTE, address, bytes);
    }

    static void copyOut(long address, byte[] to, int at, int bytes) {
        if (IS_DIRECT) UnsafeApi.copyMemory(null, address, to, offset(to, at, bytes), bytes);
        else MemorySegment.copy(ALL, ValueLayout.JAVA_BYTE, address, to, at, bytes);
    }

    private static long offset(byte[] array, int at, int bytes) {
        return BufferUtil.ARRAY_BASE_OFFSET + (long) Objects.checkFromIndexSize(at, bytes, array.length);
    }

    static void copy(long from, long to, int bytes) {
        if (IS_DIRECT) UnsafeApi.copyMemory(from, to, bytes);
        else MemorySegment.copy(ALL, from, ALL, to, bytes);
    }
}
