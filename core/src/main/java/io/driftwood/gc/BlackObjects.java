package io.driftwood.gc;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.heap.Bitmap;

/** G10: the objects that a trace had scanned at one instant. Its bitmap also has its latest batch, which is taken out in pieces. */
public final class BlackObjects {
    private static final int MAX_PIECE = 4096;

    public static final BlackObjects NONE = new BlackObjects(new Bitmap(), new int[0]);

    private final Bitmap black;
    private final int[] unscanned;
    private int removed;

    BlackObjects(Bitmap scannedOrPicked, int[] unscanned) {
        this.black = scannedOrPicked;
        this.unscanned = unscanned;
        workOutMore();
    }

    /** Does a piece, and returns false if there was none left. */
    public boolean workOutMore() {
        int from = removed;
        for (int end = Math.min(unscanned.length, from + MAX_PIECE); removed < end; removed++)
            black.clear(unscanned[removed]);
        return removed > from;
    }

    public Bitmap bits() {
        check(removed == unscanned.length, "G10: what has only been picked is not finished");
        return black;
    }
}
