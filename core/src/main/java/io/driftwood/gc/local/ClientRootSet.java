package io.driftwood.gc.local;

import io.driftwood.gc.Tracer;
import io.driftwood.heap.Bitmap;
import io.driftwood.heap.Heap;
import io.driftwood.platform.MemoryBudget.Account;
import io.driftwood.platform.MemoryBudget.Priority;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Refs;
import io.driftwood.wire.message.RootUpdateMessage;
import java.util.Arrays;

/**
 * L2: the unexported objects that a leader has handed to one program, and that the program may still hold. This is
 * reference listing (Birrell's Network Objects), except that a reply adds its references without a call to say so, and
 * that the list is not replicated and may overflow: either way they count as exported.
 */
public final class ClientRootSet {
    /**
     * Beyond this, or the node's budget (M1), they become exported, and the global mark deals with them. It keeps the
     * array under 256 KiB, since a larger one takes ZGC a page of many megabytes (journal/peak-rate.md).
     */
    private static final int MAX_SIZE = 32_000;

    /** For a reply to no frame of the program's. It could never say that it had resolved it, so what is in it is exported. */
    public static final long UNNUMBERED = -1;

    private static final int MIN_CAPACITY = 16;
    private static final int SMALL_CAPACITY = 512;
    private static final int SLOT_BITS = 26;
    private static final long[] NONE = {};

    private final Heap heap;
    private final Bitmap unexported;
    private final Tracer tracer;
    private final Account account;

    /** {@code number << 26 | slot}, where the number is that of the frame whose reply handed it out. */
    private long[] handedOut = NONE;

    private int count;

    /** What the program's latest update said that it still held. */
    private long[] held = NONE;

    private int heldCount;

    private long latestUpdate = Long.MIN_VALUE;

    /** How many of them, counting {@link #held} first, a local collection has yet to take as roots. */
    private int unshaded;

    ClientRootSet(Heap heap, Bitmap unexported, Tracer tracer, Account account) {
        this.account = account;
        this.heap = heap;
        this.unexported = unexported;
        this.tracer = tracer;
    }

    /** The reply to this frame shows the first so many references, which may be of any shard. It overwrites the array. */
    public void addAll(long[] refs, int length, long number) {
        // Both tests are toss-ups, and a branch on either would stop the processor at each cache miss.
        int locals = 0;
        for (int i = 0; i < length; i++) {
            long ref = refs[i];
            refs[locals] = Refs.slot(ref);
            locals += heap.localBit(ref);
        }
        int kept = 0;
        for (int i = 0; i < locals; i++) {
            int slot = (int) refs[i];
            refs[kept] = slot;
            kept += unexported.bit(slot);
        }
        for (int i = 0; i < kept; i++) add((int) refs[i], number);
    }

    private void add(int slot, long number) {
        if (number == UNNUMBERED) {
            unexported.clear(slot);
        } else if (count < handedOut.length || grow()) {
            handedOut[count++] = number << SLOT_BITS | slot;
        } else {
            exportAll();
            unexported.clear(slot);
        }
    }

    /** The reply to this frame grants these leased references. */
    public void addLeased(int word, long mask, long number) {
        for (long bits = mask; bits != 0; bits &= bits - 1) add(64 * word + Long.numberOfTrailingZeros(bits), number);
    }

    private boolean grow() {
        int capacity = Math.clamp(2L * count, MIN_CAPACITY, MAX_SIZE);
        if (count == MAX_SIZE || !admits(capacity - count, capacity)) return false;
        resize(capacity);
        return true;
    }

    private boolean admits(int more, int capacity) {
        return account.admits((long) Long.BYTES * more, capacity <= SMALL_CAPACITY ? Priority.SMALL : Priority.BULK);
    }

    private void resize(int capacity) {
        account.take((long) Long.BYTES * (capacity - handedOut.length));
        handedOut = capacity == 0 ? NONE : Arrays.copyOf(handedOut, capacity);
    }

    private void resizeHeld(int capacity) {
        account.take((long) Long.BYTES * (capacity - held.length));
        held = capacity == 0 ? NONE : new long[capacity];
    }

    /** Keeps the last array if it will do, since there is an update for every few hundred requests. */
    private void hold(RootUpdateMessage update) {
        heldCount = update.heldCount();
        if (heldCount > held.length || (heldCount < held.length && account.isScarce())) resizeHeld(heldCount);
        for (int i = 0; i < heldCount; i++) held[i] = update.held(i);
    }

    /** Returns whether it exported anything, and so wants an acknowledgement. */
    public boolean update(RootUpdateMessage update) {
        if (update.heldCount() > MessageType.MAX_REFS) throw new MalformedException("a root update holds too much");
        // Exports first. Once it has left this set, nothing else here knows that another shard points to the object.
        if (update.exportAll()) exportAll();
        for (int i = 0; i < update.sentCount(); i++) export(update.sent(i));
        if (update.sequence() > latestUpdate) {
            // The program may have stored an object in a new one, which is never scanned, and then let go of it.
            shade(unshaded);
            latestUpdate = update.sequence();
            boolean fits =
                    update.heldCount() <= held.length || admits(update.heldCount() - held.length, update.heldCount());
            hold(update);
            // A later reply may have handed the object out again, after the program wrote this update.
            int kept = 0;
            // By the difference, since only the low bits of the number are kept, and a busy program outgrows them.
            for (int i = 0; i < count; i++)
                if (handedOut[i] - (update.resolved() << SLOT_BITS) >> SLOT_BITS > 0) handedOut[kept++] = handedOut[i];
            count = kept;
            if (!fits) clear();
            else if (account.isScarce() && count < handedOut.length / 4) resize(2 * count);
        }
        return update.exportAll() || update.sentCount() > 0;
    }

    /** As {@link LocalCollector#export}. */
    private void export(long ref) {
        if (heap.isLocal(ref)) unexported.clear(Refs.slot(ref));
    }

    private void exportAll() {
        for (int i = 0; i < count; i++) unexported.clear(handedOutSlot(i));
        for (int i = 0; i < heldCount; i++) export(held[i]);
        count = 0;
        heldCount = 0;
        unshaded = 0;
        // A program that overflows them once will soon do so again.
        if (account.isScarce()) release();
    }

    int size() {
        return heldCount + count;
    }

    /** Exports all, and gives back its memory. */
    void clear() {
        exportAll();
        release();
    }

    private void release() {
        resize(0);
        resizeHeld(0);
    }

    private int handedOutSlot(int index) {
        return (int) handedOut[index] & Refs.MAX_SLOTS - 1;
    }

    /** A local collection begins. Returns whether there is anything here for it. */
    boolean beginShading() {
        unshaded = heldCount + count;
        return unshaded > 0;
    }

    /** Gives it so many roots at most, and returns what is left of that budget. */
    int shade(int budget) {
        for (; budget > 0 && unshaded > 0; budget--) {
            unshaded--;
            if (unshaded >= heldCount) tracer.shade(handedOutSlot(unshaded - heldCount));
            else if (heap.contains(held[unshaded])) tracer.shade(Refs.slot(held[unshaded]));
        }
        return budget;
    }
}
