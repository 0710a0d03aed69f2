package io.driftwood.client.program;

import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the program holds: its scopes' hands and its requests (T1), in a list from newest to oldest.
 *
 * <p>A scan shows all that was held at the instant it began, though it runs in slices while the program goes on. What
 * is added later goes in behind it. What is released ahead of it stays in the list until it has passed: otherwise a
 * handle copied to a scope that it has seen, from one that then closes, would be missed.
 */
final class Roots {
    private static final int SLICE = 2048;

    /** A program that is behind has few, long turns and holds much, so a slice grows with what the turn has added. */
    private static final int WORK_PER_HOLDING = 16;

    private @Nullable Holding newest;
    private long handles;
    private long releases;

    private int scan;
    private @Nullable Scanner scanner;
    private @Nullable Holding cursor;
    private int index;
    private long addedSinceSlice;

    interface Scanner {
        /** It may be shown a reference more than once, or one that was acquired after the scan began. */
        void visit(long ref);

        void finished();

        /** Another scan has taken its place. */
        default void abandoned() {}
    }

    void add(Holding holding) {
        addedSinceSlice++;
        holding.listed = true;
        holding.passedBy = scan;
        holding.older = newest;
        if (newest != null) newest.newer = holding;
        newest = holding;
    }

    void hold(Hand hand, long ref) {
        if (!hand.listed) add(hand);
        if (hand.add(ref)) handles++;
    }

    /** Removes one reference from a hand. */
    long take(Hand hand, int at) {
        long ref = hand.get(at);
        hand.clear(at);
        if (scanner != null && hand.passedBy != scan) scanner.visit(ref);
        return ref;
    }

    void release(Holding holding) {
        if (holding.released) return;
        holding.released = true;
        if (!holding.listed) return;
        releases++;
        if (holding instanceof Hand) handles -= holding.size();
        if (scanner != null && holding.passedBy != scan) holding.releasedIn = scan;
        else unlist(holding);
    }

    private void unlist(Holding holding) {
        if (holding.newer == null) newest = holding.older;
        else holding.newer.older = holding.older;
        if (holding.older != null) holding.older.newer = holding.newer;
        holding.newer = null;
        holding.older = null;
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

    /** Does a slice of the scan, if there is one. True if more remains. */
    boolean step() {
        Scanner visitor = scanner;
        long left = Math.max(SLICE, WORK_PER_HOLDING * addedSinceSlice);
        addedSinceSlice = 0;
        if (visitor == null) return false;
        for (Holding holding = cursor; holding != null; holding = cursor) {
            boolean wasHeld = !holding.released || holding.releasedIn == scan;
            for (; wasHeld && index < holding.size(); index++) {
                if (--left < 0) return true;
                long ref = holding.get(index);
                if (ref != Refs.NULL) visitor.visit(ref);
            }
            cursor = holding.older;
            index = 0;
            holding.passedBy = scan;
            if (holding.released) unlist(holding);
            left -= 4;
            if (left < 0) return true;
        }
        scanner = null;
        visitor.finished();
        return false;
    }

    /** Every request that has not ended, wherever it is waiting. */
    List<Request> requests() {
        List<Request> requests = new ArrayList<>();
        for (Holding holding = newest; holding != null; holding = holding.older)
            if (holding instanceof Request request && !request.released) requests.add(request);
        return requests;
    }
}
