package io.driftwood.client.typed;

/**
 * How a record that was read stands to the value that it replaces. See {@link Placing}. It never changes what is stored, and only decides
 * whether the write is refused. So a wrong guess gives no record another's data.
 */
enum Arrival {
    /** It is another thing, and replaces that whole. */
    MOVED,

    /** It goes where it was read. It is refused if the newer data there is no longer what it was read with. */
    PUT_BACK,

    /** It may be either. It counts as put back if it looks just like that value. */
    UNSURE
}
