package io.driftwood.heap;

import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;

/**
 * G15: lets another thread read a heap between its changes, and never makes the heap's owner wait. It is a sequence lock.
 *
 * <ol>
 *   <li>The owner closes the gate before any change, and opens it when it has finished a run of them.
 *   <li>A reader takes a stamp, reads, and believes what it has read only if the stamp still holds. It must ask that before it follows any
 *       address or count that it has read.
 *   <li>An address that was right may be read late, so no memory is freed while a reader is inside.
 * </ol>
 */
public final class HeapGate {
    /** Odd while the gate is closed. Only the owner writes it. */
    private volatile long version = 1;

    private boolean isOpen;
    private boolean isForEver;
    // Guarded by this.
    private int readers;
    private final List<Runnable> deferred = new ArrayList<>();

    HeapGate() {}

    /** The heap does this by itself. Its owner need only for other state that readers look at. */
    public void close() {
        if (!isOpen) return;
        isOpen = false;
        advance();
        // No change may be seen before the version that disowns it.
        VarHandle.storeStoreFence();
    }

    /** No change is half made. */
    public void open() {
        if (isOpen || isForEver) return;
        isOpen = true;
        advance();
    }

    private void advance() {
        long next = version + 1;
        version = next;
    }

    void closeForEver() {
        close();
        isForEver = true;
    }

    /** Any thread may ask, and the answer may be out of date at once. */
    public boolean seemsOpen() {
        return (version & 1) == 0;
    }

    /** Returns a stamp, which never holds if the gate is closed. The reader must {@link #leave} in any case. */
    synchronized long enter() {
        readers++;
        return version & ~1L;
    }

    /** Whether nothing has changed since the stamp was taken. */
    boolean holds(long stamp) {
        VarHandle.acquireFence();
        return version == stamp;
    }

    void leave() {
        List<Runnable> due;
        synchronized (this) {
            if (--readers > 0 || deferred.isEmpty()) return;
            due = List.copyOf(deferred);
            deferred.clear();
        }
        due.forEach(Runnable::run);
    }

    /** Frees memory that the heap no longer leads to: now, or on the last reader's thread when that leaves. */
    void free(Runnable freeing) {
        synchronized (this) {
            if (readers > 0) {
                deferred.add(freeing);
                return;
            }
        }
        freeing.run();
    }
}
