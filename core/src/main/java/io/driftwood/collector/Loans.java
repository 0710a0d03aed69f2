package io.driftwood.collector;

import io.driftwood.heap.Bitmap;
import io.driftwood.heap.Heap;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Message;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.util.Arrays;

/** L2: the unexported objects that a leader has handed to one program, and that the program may still hold. */
public final class Loans {
    /** Beyond this they become exported, which is always safe, and the global mark deals with them. */
    private static final int MAX_LOANS = 1 << 16;

    private static final int SLOT_BITS = 26;

    private final Heap heap;
    private final Bitmap unexported;
    private final Tracer tracer;

    /** {@code number << 26 | slot}, where the number is that of the frame whose reply made the loan. */
    private long[] lent = new long[16];

    private int count;

    /** What the program's latest notice said that it still held. */
    private long[] held = {};

    private long latestNotice = Long.MIN_VALUE;

    /** How many of them, counting {@link #held} first, a local collection has yet to take as roots. */
    private int unshaded;

    Loans(Heap heap, Bitmap unexported, Tracer tracer) {
        this.heap = heap;
        this.unexported = unexported;
        this.tracer = tracer;
    }

    public void lend(long ref, long number) {
        int slot = Refs.slot(ref);
        if (!heap.isLocal(ref) || !unexported.get(slot)) return;
        if (count == MAX_LOANS) exportAll();
        if (count == lent.length) lent = Arrays.copyOf(lent, 2 * count);
        lent[count++] = number << SLOT_BITS | slot;
    }

    /** Takes the body of a NOTICE. Returns whether it exported anything, and so wants an acknowledgement. */
    public boolean notice(long sequence, Reader in) {
        long resolved = in.i64();
        boolean exportAll = in.bool();
        long[] stillHeld = in.longs();
        long[] sent = in.longs();
        if (stillHeld.length > Message.MAX_REFS) throw new MalformedException("a notice holds too much");
        // Exports first. Once the loan ends, nothing else here knows that another shard points to the object.
        if (exportAll) exportAll();
        for (long ref : sent) export(ref);
        if (sequence > latestNotice) {
            // The program may have stored an object in a newborn, which is never scanned, and then let go of it.
            shade(unshaded);
            latestNotice = sequence;
            held = stillHeld;
            // A later reply may have lent the object again, after the program wrote this notice.
            int kept = 0;
            // By the difference, since only the low bits of the number are kept, and a busy program outgrows them.
            for (int i = 0; i < count; i++)
                if (lent[i] - (resolved << SLOT_BITS) >> SLOT_BITS > 0) lent[kept++] = lent[i];
            count = kept;
        }
        return exportAll || sent.length > 0;
    }

    private void export(long ref) {
        if (heap.contains(ref)) unexported.clear(Refs.slot(ref));
    }

    void exportAll() {
        for (int i = 0; i < count; i++) unexported.clear(lentSlot(i));
        for (long ref : held) export(ref);
        count = 0;
        held = new long[0];
        unshaded = 0;
    }

    private int lentSlot(int index) {
        return (int) lent[index] & Refs.MAX_SLOTS - 1;
    }

    /** A local collection begins. Returns whether there is anything here for it. */
    boolean beginShading() {
        unshaded = held.length + count;
        return unshaded > 0;
    }

    /** Gives it so many roots at most, and returns what is left of that budget. */
    int shade(int budget) {
        for (; budget > 0 && unshaded > 0; budget--) {
            unshaded--;
            if (unshaded >= held.length) tracer.shade(lentSlot(unshaded - held.length));
            else if (heap.contains(held[unshaded])) tracer.shade(Refs.slot(held[unshaded]));
        }
        return budget;
    }
}
