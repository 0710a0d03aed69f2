package io.driftwood.wire;

/**
 * An enum that reaches a frame or a file. Each constant states its code, so that the constants can be renamed and
 * reordered freely. A code is never changed or reused: logs that were written with it are still to be replayed.
 */
public interface Coded {
    /** From 0 to 255. */
    int code();
}
