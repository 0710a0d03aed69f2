package io.driftwood.platform;

/** Frees memory, and makes it ready, on one thread of its own. Both a node's loop and its second thread call it. */
public interface MemoryHelper {
    /** Takes work, whatever it has to do already. Its own thread may add more. */
    void add(Runnable work);

    /** A number for the calling thread, from 0 up. Threads that have the same one wait for each other's allocations. */
    default long callerId() {
        return 0;
    }
}
