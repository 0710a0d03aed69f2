package io.driftwood.heap;

import io.driftwood.wire.Writer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A fixed number of bytes off the Java heap, which begin as zeros and on a cache line. Every access is checked (H3). */
public final class NativeBlock {
    /** Blocks of this size can be cut from huge pages. */
    public static final int BEST_BYTES = HugePages.BLOCK_BYTES;

    private static final int LINE_BYTES = 64;

    private final @Nullable HugePages source;
    private final long allocated;
    private final long address;

    /** 0 once it is freed. */
    private int bytes;

    /** @param isOneOfMany whether it is part of so much that the processor's table of pages would often miss it */
    public NativeBlock(int bytes, boolean isOneOfMany) {
        HugePages huge = isOneOfMany && bytes == BEST_BYTES ? HugePages.ofProcess() : null;
        long block = huge == null ? HugePages.NONE : huge.take();
        this.source = block == HugePages.NONE ? null : huge;
        this.allocated = source != null ? block : Blocks.allocateZeroed(bytes + LINE_BYTES);
        this.address = (allocated + LINE_BYTES - 1) & -LINE_BYTES;
        this.bytes = bytes;
    }

    public NativeBlock copy(boolean isOneOfMany) {
        NativeBlock copy = new NativeBlock(bytes, isOneOfMany);
        Memory.copy(address, copy.address, bytes);
        return copy;
    }

    /** The JIT knows this check by heart. A negative length fails the check of the array that is copied. */
    private long at(int offset, int length) {
        return address + Objects.checkIndex(offset, bytes - length + 1);
    }

    public long getLong(int offset) {
        return Memory.getLong(at(offset, Long.BYTES));
    }

    public void putLong(int offset, long value) {
        Memory.putLong(at(offset, Long.BYTES), value);
    }

    public void copyIn(int offset, byte[] from, int fromAt, int length) {
        Memory.copyIn(from, fromAt, at(offset, length), length);
    }

    public void copyOut(int offset, int length, Writer out) {
        long from = at(offset, length);
        int to = out.reserve(length);
        Memory.copyOut(from, out.array(), to, length);
    }

    public void free() {
        if (bytes == 0) return;
        if (source != null) source.free(allocated);
        else Blocks.free(allocated);
        bytes = 0;
    }
}
