package io.driftwood.transport;

/** An open connection, as its link sees it. */
interface LinkConnection {
    /** Takes as much as the socket will. */
    void write(SendBuffer frames);

    /** What it has taken, and the kernel has not. */
    int unwrittenBytes();

    void close();
}
