package io.driftwood.admin;

import io.driftwood.client.BadArgumentException;
import io.driftwood.wire.AdminCommand;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A coordinator that has just begun judges no recovery until the nodes have reported. It does nothing, so a command asks again. */
public final class NewCoordinator {
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final int POLL_MS = 50;

    private NewCoordinator() {}

    /** The command that lets the directory go on returns before that has elected a leader. */
    public static boolean appears(BooleanSupplier answers) throws InterruptedException {
        for (long deadlineNs = System.nanoTime() + PATIENCE.toNanos(); !answers.getAsBoolean(); Thread.sleep(POLL_MS))
            if (System.nanoTime() - deadlineNs > 0) return false;
        return true;
    }

    public static <T> T waitFor(Supplier<T> question) throws InterruptedException {
        for (long deadlineNs = System.nanoTime() + PATIENCE.toNanos(); ; Thread.sleep(POLL_MS)) {
            try {
                return question.get();
            } catch (BadArgumentException refusal) {
                if (!String.valueOf(refusal.getMessage()).contains(AdminCommand.TOO_SOON)
                        || System.nanoTime() - deadlineNs > 0) throw refusal;
            }
        }
    }
}
