package io.driftwood.backup;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.driftwood.platform.Loop;
import io.driftwood.wire.AdminCommand;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Takes a backup, in as many attempts as it needs and may have. Everything runs on one loop. */
public final class BackupRun {
    private static final int MAX_ATTEMPTS = 8;
    private static final long FIRST_HOLD_MS = 20;
    private static final long MAX_HOLD_MS = 320;
    private static final long PAUSE_NS = 500_000_000;

    /** The way to the cluster. */
    public interface Nodes {
        /**
         * Asks until it has an answer, and completes on the loop. It fails, with the reason as its message, if it is refused or gives up.
         *
         * @param address null for the coordinator
         */
        CompletableFuture<byte[]> ask(@Nullable String address, AdminCommand command, String words);
    }

    /** Where the backup goes. */
    public interface Destination {
        /** Forgets all that it has been given. What follows comes to about so many bytes. */
        void begin(long expectedBytes);

        void append(int shard, byte[] bytes);

        /** An attempt has failed, and another follows. */
        void retrying(String why);
    }

    private final Loop loop;
    private final Nodes nodes;
    private final Destination destination;
    private final Map<String, Integer> failedCopies = new HashMap<>();
    private long holdMs = FIRST_HOLD_MS;

    private BackupRun(Loop loop, Nodes nodes, Destination destination) {
        this.loop = loop;
        this.nodes = nodes;
        this.destination = destination;
    }

    /** It fails with a {@link BackupException}, or with what the destination has thrown. */
    public static CompletableFuture<Manifest> start(Loop loop, Nodes nodes, Destination destination) {
        return new BackupRun(loop, nodes, destination).attempt(MAX_ATTEMPTS);
    }

    private CompletableFuture<Manifest> attempt(int left) {
        var attempt = new BackupAttempt(loop, nodes, destination, holdMs, failedCopies);
        return attempt.run()
                .thenCompose(manifest -> attempt.end().thenApply(_ -> manifest))
                .exceptionallyCompose(
                        failure -> attempt.end().thenCompose(_ -> retry(attempt, causeOf(failure), left - 1)));
    }

    private CompletableFuture<Manifest> retry(BackupAttempt failed, Throwable cause, int left) {
        if (left == 0 || !(cause instanceof BackupException)) return failedFuture(cause);
        if (failed.wasTooSlow()) holdMs = Math.min(MAX_HOLD_MS, 2 * holdMs);
        destination.retrying(String.valueOf(cause.getMessage()));
        var paused = new CompletableFuture<Boolean>();
        loop.schedule(PAUSE_NS, () -> paused.complete(true));
        return paused.thenCompose(_ -> attempt(left));
    }

    static Throwable causeOf(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }
}
