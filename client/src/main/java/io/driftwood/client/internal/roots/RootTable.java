package io.driftwood.client.internal.roots;

import io.driftwood.wire.Invariants;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the program holds: its scopes' root sets and its requests (T1), in a list from newest to oldest.
 *
 * <p>A scan is a snapshot at the beginning (Yuasa): it shows all that was held at the instant it began, though it runs
 * in slices while the program goes on. What is added later goes in behind it. What is released ahead of it stays in the
 * list until it has passed: otherwise a handle copied to a scope that it has seen, from one that then closes, would be
 * missed.
 */
final class RootTable {
    private static final int SLICE = 2048;

    /** A program that is behind has few, long turns and holds much, so a slice grows with what the turn has added. */
    private static final int WORK_PER_HOLDER = 16;

    private @Nullable RootHolder newest;
    private long handles;
    private long releases;

    private int scan;
    private @Nullable Scanner scanner;
    private @Nullable RootHolder cursor;
    private int index;
    private long addedSinceSlice;

    interface Scanner {
        /** It may be shown a reference more than once, or one that was acquired after the scan began. */
        void visit(long ref);

        void finished();

        /** While it is, the scan waits. That keeps no more than was held when it began. */
        default boolean isBehind() {
            return false;
        }

        /** Another scan has taken its place. */
        default void abandoned() {}
    }

    void add(RootHolder holder) {
        Invariants.check(!holder.listed && !holder.released, "a holder is listed once");
        addedSinceSlice++;
        holder.listed = true;
        holder.passedBy = scan;
        holder.older = newest;
        if (newest != null) newest.newer = holder;
        newest = holder;
    }

    void hold(RootSet rootSet, long ref) {
        if (!rootSet.listed) add(rootSet);
        if (rootSet.add(ref)) handles++;
    }

    /** The same for the references that lie in these bytes, in one step. False if the set needs them one by one. */
    boolean holdIfRoom(RootSet rootSet, byte[] bytes, int from, int to) {
        if (!rootSet.listed || !rootSet.hasRoomFor((to - from) / Long.BYTES)) return false;
        handles += rootSet.addAll(bytes, from, to);
        return true;
    }

    /** The holder no longer has this reference, which a scan that is under way must still be shown. */
    void removed(RootHolder holder, long ref) {
        if (scanner != null && holder.passedBy != scan) scanner.visit(ref);
    }

    void release(RootHolder holder) {
        if (holder.released) return;
        holder.released = true;
        if (!holder.listed) return;
        releases++;
        if (holder instanceof RootSet) handles -= holder.size();
        if (scanner != null && holder.passedBy != scan) holder.releasedIn = scan;
        else unlist(holder);
    }

    private void unlist(RootHolder holder) {
        if (holder.newer == null) newest = holder.older;
        else holder.newer.older = holder.older;
        if (holder.older != null) holder.older.newer = holder.newer;
        holder.newer = null;
        holder.older = null;
    }

    long handles() {
        return handles;
    }

    /** Changes whenever something is let go. */
    long releases() {
        return releases;
    }

    boolean isScanning() {
        return scanner != null;
    }

    void beginScan(Scanner next) {
        if (scanner != null) scanner.abandoned();
        scanner = next;
        scan++;
        cursor = newest;
        index = 0;
    }

    /** Does a slice of the scan, if there is one. True if more can be done at once. */
    boolean step() {
        Scanner visitor = scanner;
        long left = Math.max(SLICE, WORK_PER_HOLDER * addedSinceSlice);
        addedSinceSlice = 0;
        if (visitor == null || visitor.isBehind()) return false;
        for (RootHolder holder = cursor; holder != null; holder = cursor) {
            boolean wasHeld = !holder.released || holder.releasedIn == scan;
            for (; wasHeld && index < holder.size(); index++) {
                if (--left < 0) return true;
                long ref = holder.get(index);
                if (ref != Refs.NULL) visitor.visit(ref);
            }
            cursor = holder.older;
            index = 0;
            holder.passedBy = scan;
            if (holder.released) unlist(holder);
            left -= 4;
            if (left < 0) return true;
        }
        scanner = null;
        visitor.finished();
        return false;
    }

    /** All that has not been released, from newest to oldest. */
    List<RootHolder> holders() {
        List<RootHolder> holders = new ArrayList<>();
        for (RootHolder holder = newest; holder != null; holder = holder.older)
            if (!holder.released) holders.add(holder);
        return holders;
    }
}
