package io.driftwood.transport;

/** By reflection, since Java 17 has none. */
public final class VirtualThreads {
    /** Before Java 24, one that waits in a synchronized block keeps its carrier from all of the application's others. */
    static final boolean MAY_BLOCK_ANYWHERE = Runtime.version().feature() >= 24;

    private VirtualThreads() {}

    /** Only if the JVM is known to have them. */
    public static void start(Runnable task) {
        try {
            Thread.class.getMethod("startVirtualThread", Runnable.class).invoke(null, task);
        } catch (ReflectiveOperationException e) {
            if (e.getCause() instanceof Error error) throw error;
            throw new LinkageError("a virtual thread could not be started", e);
        }
    }
}
