package io.driftwood.client.typed;

/** How a record that was read stands to the value that it replaces. See {@link Placing}. */
enum Arrival {
    /** It is another thing, and has just what it was read with. */
    MOVED,

    /** It goes where it was read. What is stored there is the later news of whatever it has no place for. */
    PUT_BACK,

    /**
     * The same, but it was read by a handle that may have left the entry before that. So it is refused if what is there, which may be
     * another thing, has other newer data.
     */
    PUT_BACK_IF_SAME,

    /** It may be either. It counts as moved, unless it looks just like that value and has other newer data. Then it is refused. */
    UNSURE;

    boolean isPutBack() {
        return this == PUT_BACK || this == PUT_BACK_IF_SAME;
    }
}
