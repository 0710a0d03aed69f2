package io.driftwood.client.internal.threads;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Which blocking call a thread is working for. Each step of a call is marked with that, so its caller can find and run those that are stuck
 * behind the application's blocked callbacks.
 */
public final class BlockingCalls {
    /** A call is a plain object, so one that is left here keeps no class loader. */
    private static final ThreadLocal<@Nullable Object> CURRENT = new ThreadLocal<>();

    /** The calls that a transaction's body makes are part of it, and so are a collection's. */
    private static final class Enclosing {}

    private BlockingCalls() {}

    public static @Nullable Object current() {
        return CURRENT.get();
    }

    public static void begin() {
        if (!(CURRENT.get() instanceof Enclosing)) CURRENT.set(new Object());
    }

    /** Its caller has started it, and will only wait from now on. */
    public static @Nullable Object started() {
        Object call = CURRENT.get();
        if (!(call instanceof Enclosing)) CURRENT.set(null);
        return call;
    }

    /** Makes a call of several steps, all of which get its mark. */
    public static <T extends @Nullable Object> T enclose(Supplier<T> steps) {
        Object outer = started();
        CURRENT.set(new Enclosing());
        try {
            return steps.get();
        } finally {
            CURRENT.set(outer instanceof Enclosing ? outer : null);
        }
    }

    /** Returns the one that it was working for, which must be put back. */
    public static @Nullable Object workFor(@Nullable Object call) {
        Object before = CURRENT.get();
        CURRENT.set(call);
        return before;
    }
}
