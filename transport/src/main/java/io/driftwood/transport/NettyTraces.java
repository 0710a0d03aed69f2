package io.driftwood.transport;

import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.internal.InternalThreadLocalMap;
import io.netty.util.internal.PlatformDependent;
import java.util.function.Supplier;

/** Netty leaves two things in a JVM, each of which would keep an application's class loader for ever. */
final class NettyTraces {
    private static final String RECORDS_EVENTS = "io.netty.jfr.enabled";

    static {
        leaveFlightRecorderAlone();
    }

    private NettyTraces() {}

    /** Runs code that uses Netty on a thread that is not ours, and removes the thread-local that it makes there. */
    static <T> T without(Supplier<T> work) {
        boolean isNew = InternalThreadLocalMap.getIfSet() == null;
        try {
            return work.get();
        } finally {
            if (isNew) FastThreadLocal.removeAll();
        }
    }

    /** It would add a listener there that nobody can remove. It reads the property once, and in a released jar that has another name. */
    private static void leaveFlightRecorderAlone() {
        if (System.getProperty(RECORDS_EVENTS) != null) return;
        System.setProperty(RECORDS_EVENTS, "false");
        try {
            var unused = PlatformDependent.isJfrEnabled();
        } finally {
            System.clearProperty(RECORDS_EVENTS);
        }
    }
}
