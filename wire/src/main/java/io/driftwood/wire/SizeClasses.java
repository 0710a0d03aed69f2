package io.driftwood.wire;

/**
 * The sizes of cell that a reference can be leased with. They rise in steps of 8 bytes from 16 to 256, and then of 16 up
 * to 512. An image may also go in a cell of a larger class than its own, and then takes that much of its shard.
 */
public final class SizeClasses {
    /** The class with no cell, for an object that is too large for any other. It is given one when it is filled. */
    public static final int UNSIZED = 0;

    /** Classes are numbered from 0 to one less than this. */
    public static final int COUNT = 48;

    public static final int MAX_CELL_BYTES = ObjectLayout.BLANK_BYTES;

    private SizeClasses() {}

    public static boolean isValid(int sizeClass) {
        return sizeClass >= 0 && sizeClass < COUNT;
    }

    /** The smallest class whose cell holds an image of this size, or {@link #UNSIZED} if none does. */
    public static int of(int imageBytes) {
        if (imageBytes <= 256) return Math.max(1, (imageBytes - 1) >> 3);
        return imageBytes <= MAX_CELL_BYTES ? 16 + ((imageBytes - 1) >> 4) : UNSIZED;
    }

    /** The largest image that a cell of this class holds, which is 0 for {@link #UNSIZED}. */
    public static int cellBytes(int sizeClass) {
        if (sizeClass == UNSIZED) return 0;
        return sizeClass < 32 ? (sizeClass + 1) << 3 : (sizeClass - 15) << 4;
    }
}
