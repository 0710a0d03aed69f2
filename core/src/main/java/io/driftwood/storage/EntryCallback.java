package io.driftwood.storage;

import io.driftwood.wire.Reader;

/** Gets an entry that was read back. Callbacks come in the order of the calls, and never within them. */
public interface EntryCallback {
    /** The bytes are lent until this returns. */
    void read(Reader entry);

    /** The entry has been released and trimmed, or is corrupt, or the disk failed. */
    void failed(String why);

    /** A read that is no longer wanted is skipped, and then neither method is called. */
    default boolean isWanted() {
        return true;
    }
}
