package io.driftwood.platform;

/** Frees memory on a thread of its own. Both a node's loop and its second thread call it. */
public interface MemoryHelper {
    /** Takes the freeing of one block, unless it is far behind. */
    boolean offer(long bytes, Runnable work);

    /** Takes the freeing of very many, whatever it has to do already. */
    void add(Runnable work);
}
