package io.driftwood.storage;

/** Gets an entry that was read back. Callbacks come in the order of the calls, and never within them. */
public interface EntryCallback {
    /** The bytes are lent until this returns. */
    void read(Packed entry);

    /** The bytes were read, and fail their checksum. A read that itself fails is tried again, and is not told of (S6). */
    void damaged(String why);

    /** The entry was released, or written again elsewhere, and its segment has gone. */
    void trimmed();

    /** A read that is no longer wanted is skipped, and then no method is called. */
    default boolean isWanted() {
        return true;
    }
}
