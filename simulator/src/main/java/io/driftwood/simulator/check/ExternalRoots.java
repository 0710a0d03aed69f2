package io.driftwood.simulator.check;

import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;

/** What keeps objects alive from outside the heap, by the workload's own books and never by the library's. */
public interface ExternalRoots {
    /** Gives each holder and what it holds: unexpired programs' handles, their calls' arguments, and tickets. */
    void forEachHeld(ObjLongConsumer<Object> holder);

    void onReceived(LongConsumer listener);
}
