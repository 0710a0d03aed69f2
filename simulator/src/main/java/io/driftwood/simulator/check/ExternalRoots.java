package io.driftwood.simulator.check;

import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import org.agrona.collections.LongArrayList;

/** What keeps objects alive from outside the heap, by the workload's own books and never by the library's. */
public interface ExternalRoots {
    ExternalRoots NONE = new ExternalRoots() {
        @Override
        public void forEachHeld(ObjLongConsumer<Object> holder) {}

        @Override
        public LongArrayList heldByTransactions() {
            return new LongArrayList();
        }

        @Override
        public void onReceived(LongConsumer listener) {}
    };

    /** Gives each holder and what it holds: unexpired programs' handles, their calls' arguments, and tickets. */
    void forEachHeld(ObjLongConsumer<Object> holder);

    /**
     * What transactions under way may hold besides: all that their attempts have read or made. The books can't see an attempt
     * let go, so these are only excused from being garbage.
     */
    LongArrayList heldByTransactions();

    void onReceived(LongConsumer listener);
}
