package io.driftwood.platform;

/** A file that is read at any place, on the caller's thread. Only a loop that no writer waits for may use one. */
public interface ReadOnlyFile {
    /** Fills the first so many bytes of the array, or throws. */
    void read(long offset, byte[] into, int length);

    /** What to throw if its bytes are not as they should be. It names the file. */
    RuntimeException damaged();
}
