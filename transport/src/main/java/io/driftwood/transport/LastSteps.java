package io.driftwood.transport;

import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** For the steps that end calls, which must be taken even if the Java heap is full. Those who wait for them may be what fills it. */
public final class LastSteps {
    private static final long PAUSE_NS = 50_000_000;
    /** At least one of G1's regions, since it allocates only in those that are wholly free. */
    private static final int RESERVE_BYTES =
            (int) Math.max(2 << 20, Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 1024));

    private static final AtomicReference<byte @Nullable []> RESERVE = new AtomicReference<>();

    private static final BiConsumer<Runnable, Runnable> RUN = LastSteps::run;

    private LastSteps() {}

    /** Takes the step again and again, until there has been memory for it. */
    public static void insist(Runnable step) {
        insist(RUN, step, step);
    }

    private static void run(Runnable step, Runnable unused) {
        step.run();
    }

    /** The same, where even to make a lambda of the step and its arguments could fail. */
    static <A, B> void insist(BiConsumer<A, B> step, A first, B second) {
        while (true) {
            try {
                step.accept(first, second);
                return;
            } catch (OutOfMemoryError full) {
                RESERVE.set(null);
                LockSupport.parkNanos(PAUSE_NS);
            }
        }
    }

    /** Sets memory aside for them. A JVM's clients share it. */
    static void reserve() {
        if (RESERVE.get() == null) RESERVE.set(new byte[RESERVE_BYTES]);
    }
}
