package io.driftwood.backup;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.driftwood.platform.Loop;
import io.driftwood.wire.AdminCommand;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Takes backups, one at a time, each in as many attempts as it needs and may have. Everything runs on one loop. */
public final class BackupRun {
    private static final int MAX_ATTEMPTS = 8;
    private static final long FIRST_HOLD_MS = 20;
    private static final long MAX_HOLD_MS = 320;
    private static final long PAUSE_NS = 500_000_000;

    /** For so long an attempt that meets another backup does not count. A view server may be taking one at any time. */
    private static final long MAX_QUEUED_NS = 30 * 60_000_000_000L;

    /** Nor, for so long, does one that fails before it has cut. As a node stops or comes back, some shard is often between leaders. */
    private static final long MAX_UNSETTLED_NS = 30_000_000_000L;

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

        /** This is the instant, unless the attempt fails: every leader stands still. It must return at once. */
        default void cut() {}

        void append(int shard, byte[] bytes);

        /** An attempt has failed, and another follows. */
        void retrying(String why);
    }

    private final Loop loop;
    private final Nodes nodes;
    private final Map<String, Integer> failedCopies = new HashMap<>();

    /** It lasts from one backup to the next, since each attempt costs every shard a checkpoint. */
    private long holdMs = FIRST_HOLD_MS;

    private long beganNs;

    /** When the latest attempt that cut or met another backup was over, or else when the backup began. */
    private long settledNs;

    public BackupRun(Loop loop, Nodes nodes) {
        this.loop = loop;
        this.nodes = nodes;
    }

    /** It fails with a {@link BackupException}, or with what the destination has thrown. */
    public CompletableFuture<Manifest> take(Destination destination) {
        failedCopies.clear();
        beganNs = loop.nanoTime();
        settledNs = beganNs;
        return attempt(destination, MAX_ATTEMPTS);
    }

    private CompletableFuture<Manifest> attempt(Destination destination, int left) {
        var attempt = new BackupAttempt(loop, nodes, destination, holdMs, failedCopies);
        return attempt.run()
                .thenCompose(manifest -> attempt.end().thenApply(_ -> manifest))
                .exceptionallyCompose(
                        failure -> attempt.end().thenCompose(_ -> retry(attempt, destination, causeOf(failure), left)));
    }

    private CompletableFuture<Manifest> retry(BackupAttempt failed, Destination destination, Throwable cause, int had) {
        if (!(cause instanceof BackupException)) return failedFuture(cause);
        String why = String.valueOf(cause.getMessage());
        boolean isQueued = why.endsWith(BackupSource.BUSY) && loop.nanoTime() - beganNs < MAX_QUEUED_NS;
        if (failed.hasCut() || isQueued) settledNs = loop.nanoTime();
        boolean isFree = failed.hasCut() ? failed.wasTooSlow() && holdMs < MAX_HOLD_MS : isQueued || isUnsettled();
        int left = isFree ? had : had - 1;
        if (left == 0) return failedFuture(cause);
        if (failed.wasTooSlow()) holdMs = Math.min(MAX_HOLD_MS, 2 * holdMs);
        destination.retrying(why);
        var paused = new CompletableFuture<Boolean>();
        // Two that each got some of the members would otherwise meet again.
        loop.schedule(PAUSE_NS + (isQueued ? loop.random().nextLong(PAUSE_NS) : 0), () -> paused.complete(true));
        return paused.thenCompose(_ -> attempt(destination, left));
    }

    private boolean isUnsettled() {
        return loop.nanoTime() - settledNs < MAX_UNSETTLED_NS;
    }

    static Throwable causeOf(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }
}
