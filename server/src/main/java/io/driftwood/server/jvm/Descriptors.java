package io.driftwood.server.jvm;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;

/** The C library's {@code dup}, which neither the JDK nor Netty offers. */
final class Descriptors {
    private final MethodHandle dup = LinuxThreads.link("dup", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    Descriptors() {
        var _ = duplicate(-1); // links it now, and not on the loop
    }

    /** Or -1. */
    int duplicate(int descriptor) {
        try {
            return (int) dup.invokeExact(descriptor);
        } catch (Throwable e) {
            throw new IllegalStateException("dup failed", e);
        }
    }
}
