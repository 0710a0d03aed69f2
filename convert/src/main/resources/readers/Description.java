package io.driftwood.shard;

import io.driftwood.wire.Writer;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** Writes a shard's state in the form that {@code DescriptionLoader} documents and reads. */
final class Description {
    private static final int FRAME_BYTES = 1 << 20;

    private static final int HEAD = 0;
    private static final int OBJECT = 1;
    private static final int UNDECIDED = 2;
    private static final int UNUSED = 3;
    private static final int CHANNEL = 4;
    private static final int ROOT = 5;
    private static final int TICKET = 6;
    private static final int END = 7;

    private final OutputStream to;
    private final Writer out = new Writer();
    private int firstUnused;
    private int unusedCount;
    private int unusedGeneration;

    Description(OutputStream to) {
        this.to = to;
    }

    static void writeFrame(Writer body, OutputStream to) {
        try {
            to.write(new Writer().i32(body.length()).toArray());
            to.write(body.array(), 0, body.length());
            to.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Writer next(int kind) {
        if (out.length() >= FRAME_BYTES) flush();
        return out.u8(kind);
    }

    private void flush() {
        writeFrame(out, to);
        out.truncate(0);
    }

    void head(int shard, long lastIndex, int slots, int baseGeneration) {
        next(HEAD).i32(shard).i64(lastIndex).i32(slots).i32(baseGeneration);
    }

    void object(long ref, byte[] image) {
        next(OBJECT).i64(ref).bytes(image);
    }

    void undecided(long ref, int program, long transaction, byte[] ifCommitted, byte[] ifAborted) {
        next(UNDECIDED)
                .i64(ref)
                .i32(program)
                .i64(transaction)
                .bytes(ifCommitted)
                .bytes(ifAborted);
    }

    /** Call it in the order of the slots. Neighbours mostly have the same generation, and share a record. */
    void unused(int slot, int generation) {
        if (slot != firstUnused + unusedCount || generation != unusedGeneration) {
            endUnused();
            firstUnused = slot;
            unusedGeneration = generation;
        }
        unusedCount++;
    }

    private void endUnused() {
        if (unusedCount > 0) next(UNUSED).i32(firstUnused).i32(unusedCount).i32(unusedGeneration);
        unusedCount = 0;
    }

    void channel(long ref, int capacity, long[] messages) {
        next(CHANNEL).i64(ref).i32(capacity).longs(messages);
    }

    void root(String name, long ref) {
        next(ROOT).string(name).i64(ref);
    }

    void ticket(long number, long ref, long lifeMs, int token) {
        next(TICKET).i64(number).i64(ref).i64(lifeMs).i32(token);
    }

    void end() {
        endUnused();
        next(END);
        flush();
    }
}
