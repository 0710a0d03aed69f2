package io.driftwood.heap;

/**
 * The headers that small objects share. Most programs have few types, so an object's slot can name its header in four
 * bits, and its cell hold only its fields. Each size of cell has its own numbers, given to the headers that come first
 * and taken back when their last object goes. An object that finds none free keeps its header in its cell.
 */
final class Shapes {
    static final int BITS = 4;

    /** In place of a number: the header is in the cell. */
    static final int NONE = 0;

    /** Beyond this a header is too small a part of an object to matter. */
    private static final int LARGEST_CELL_BYTES = 248;

    private final long[] headers = new long[index(LARGEST_CELL_BYTES + 8, 0)];
    private final int[] objects = new int[headers.length];

    private static int index(int cellBytes, int shape) {
        return cellBytes / 8 << BITS | shape;
    }

    long header(int cellBytes, int shape) {
        return headers[index(cellBytes, shape)];
    }

    /** Counts one more object with this header in a cell of this size, and returns its number, or {@link #NONE}. */
    int take(int cellBytes, long header) {
        if (cellBytes > LARGEST_CELL_BYTES) return NONE;
        int free = NONE;
        for (int shape = NONE + 1; shape < 1 << BITS; shape++) {
            int index = index(cellBytes, shape);
            if (headers[index] == header) return use(cellBytes, shape);
            if (objects[index] == 0 && free == NONE) free = shape;
        }
        if (free == NONE) return NONE;
        headers[index(cellBytes, free)] = header;
        return use(cellBytes, free);
    }

    private int use(int cellBytes, int shape) {
        objects[index(cellBytes, shape)]++;
        return shape;
    }

    void give(int cellBytes, int shape) {
        if (shape != NONE) objects[index(cellBytes, shape)]--;
    }
}
