package io.driftwood.platform;

/** Frees memory, and makes it ready, on one thread of its own. Both a node's loop and its second thread call it. */
public interface MemoryHelper {
    /** Takes the freeing of one block, unless it is far behind. */
    boolean offer(long bytes, Runnable work);

    /** Takes any other work, whatever it has to do already. */
    void add(Runnable work);
}
