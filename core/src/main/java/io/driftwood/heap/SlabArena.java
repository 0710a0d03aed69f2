package io.driftwood.heap;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * {@link Slab}s for blocks of every size. A freed block can be used again at once. When too many lie idle, the helper
 * gives their pages to the kernel, a run at a time. It holds no lock while it does, so the loop never waits for that.
 */
final class SlabArena {
    /** So much is kept, or a queue that stays short would fault its pages in again and again. */
    static final int MAX_IDLE_BYTES = 1 << 20;

    /** The slabs of one size of cell. */
    private static final class SizeClass {
        final SequencedSet<Slab> withRoom = new LinkedHashSet<>();

        /** The one of those that is being filled. */
        @Nullable
        Slab current;
    }

    private final Int2ObjectHashMap<SizeClass> classes = new Int2ObjectHashMap<>();

    /** Every slab with idle cells, and some whose idle cells have been taken again. */
    private final SequencedSet<Slab> withIdle = new LinkedHashSet<>();

    private long idleBytes;
    private boolean isDiscarding;

    /** A multiple of 16, and beyond 1 KiB at most a sixty-fourth more. */
    private static int cellBytes(int bytes) {
        int step = Math.max(16, Integer.highestOneBit(bytes - 1) / 64);
        return (bytes + step - 1) & -step;
    }

    private SizeClass classOf(int cellBytes) {
        return classes.computeIfAbsent(cellBytes, (int _) -> new SizeClass());
    }

    synchronized long allocate(int bytes) {
        int cellBytes = cellBytes(bytes);
        SizeClass sized = classOf(cellBytes);
        Slab slab = sized.current;
        if (slab == null) {
            if (sized.withRoom.isEmpty()) sized.withRoom.add(Slab.open(this, cellBytes));
            slab = sized.withRoom.getFirst();
            sized.current = slab;
        }
        idleBytes -= slab.idleBytes();
        long cell = slab.take();
        idleBytes += slab.idleBytes();
        if (!slab.hasRoom()) unlist(slab);
        return cell;
    }

    void free(Slab slab, long cell) {
        if (give(slab, cell)) Blocks.leaveToHelper(this::discardSome);
    }

    /** Returns whether the helper must be called. */
    private synchronized boolean give(Slab slab, long cell) {
        if (!slab.hasRoom()) list(slab);
        if (slab.idleBytes() == 0) withIdle.add(slab);
        slab.give(cell);
        idleBytes += slab.cellBytes;
        if (isDiscarding || idleBytes <= MAX_IDLE_BYTES) return false;
        isDiscarding = true;
        return true;
    }

    /** It goes to the back of the helper's queue now and then, since heaps may be waiting for huge pages. */
    private void discardSome() {
        for (int runs = 0; runs < 64; runs++) {
            Slab.Run run = takeIdleRun();
            if (run == null) return;
            run.discard();
            release(run);
        }
        Blocks.leaveToHelper(this::discardSome);
    }

    private synchronized Slab.@Nullable Run takeIdleRun() {
        while (!withIdle.isEmpty() && withIdle.getFirst().idleBytes() == 0) withIdle.removeFirst();
        // It stops short of the last, which a busy loop would replace as fast as they went.
        isDiscarding = idleBytes > MAX_IDLE_BYTES / 2;
        if (!isDiscarding) return null;
        Slab slab = withIdle.getFirst();
        idleBytes -= slab.idleBytes();
        Slab.Run run = slab.takeIdleRun();
        idleBytes += slab.idleBytes();
        if (!slab.hasRoom()) unlist(slab);
        return run;
    }

    private synchronized void release(Slab.Run run) {
        Slab slab = run.slab();
        slab.release(run.from(), run.to());
        if (slab.isUnused()) {
            unlist(slab);
            withIdle.remove(slab);
            Slab.close(slab);
        } else {
            list(slab);
        }
    }

    private void list(Slab slab) {
        classOf(slab.cellBytes).withRoom.add(slab);
    }

    private void unlist(Slab slab) {
        SizeClass sized = classOf(slab.cellBytes);
        sized.withRoom.remove(slab);
        if (sized.current == slab) sized.current = null;
    }
}
