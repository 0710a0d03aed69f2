package io.driftwood.client;

import io.driftwood.client.UnreturnedMessagesException.Unreturned;
import io.driftwood.client.internal.channels.StrandedMessage;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** T2: tells the program of the messages that its client was left with when it had closed. Their handles are void. */
final class StrandedMessages {
    private static final Logger LOG = LoggerFactory.getLogger("io.driftwood.client.Driftwood");

    private static final long HANDLER_SECONDS = 30;

    private @Nullable UnreturnedMessagesException untold;
    private boolean isHeard;
    private @Nullable Thread reporter;
    private final CompletableFuture<Void> reported = new CompletableFuture<>();

    static UnreturnedMessagesException exception(Engine engine, List<StrandedMessage> all) {
        HandleOwner owner = HandleOwner.scoped(engine);
        owner.close();
        List<Unreturned> messages = new ArrayList<>();
        List<Long> takes = new ArrayList<>();
        for (StrandedMessage each : all) {
            byte[] image = each.image();
            if (image == null) {
                takes.add(each.channel());
            } else {
                Message message = new Message(new View(owner, Refs.NULL, 0, image, 0, ReadPath.NONE));
                messages.add(new Unreturned(each.channel(), message, each.unanswered() != null));
            }
        }
        return new UnreturnedMessagesException(messages, takes);
    }

    synchronized void leftWith(Engine engine, List<StrandedMessage> all) {
        List<StrandedMessage> news =
                all.stream().filter(each -> !each.isReported()).toList();
        if (news.isEmpty()) return;
        untold = exception(engine, news);
        LOG.warn("{}", untold.getMessage());
    }

    /** Somebody will call {@link #throwOnce} when the client has closed. */
    synchronized void expectCaller() {
        isHeard = true;
    }

    synchronized boolean isHeard() {
        return isHeard;
    }

    synchronized void throwOnce() {
        if (Thread.currentThread() == reporter) return; // A handler that calls close has them already.
        UnreturnedMessagesException failure = untold;
        untold = null;
        if (failure != null) throw failure.inThisThread();
    }

    /** For a close with nobody to throw to. They stay here too, since the program's own shutdown hook may have yet to call. */
    void reportAsUncaught() {
        UnreturnedMessagesException failure;
        synchronized (this) {
            if (untold == null || isHeard) return;
            isHeard = true;
            failure = untold;
        }
        // Outside the lock, since the handler may never return.
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
    }

    /**
     * The same on a thread of its own. The future completes when the handler has returned or has had long enough: one that calls
     * {@code System.exit} waits for the shutdown hooks, which may be waiting for this.
     */
    synchronized CompletableFuture<Void> reportAsUncaughtAside() {
        if (reporter != null) return reported;
        if (untold == null || isHeard) return CompletableFuture.completedFuture(null);
        reporter = new Thread(this::reportAndSaySo, "driftwood-unreturned");
        reporter.setDaemon(false);
        reporter.start();
        return reported.completeOnTimeout(null, HANDLER_SECONDS, TimeUnit.SECONDS);
    }

    private void reportAndSaySo() {
        try {
            reportAsUncaught();
        } catch (RuntimeException e) {
            LOG.error("the handler of uncaught exceptions failed", e);
        } finally {
            reported.complete(null);
        }
    }
}
