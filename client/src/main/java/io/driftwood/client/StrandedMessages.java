package io.driftwood.client;

import io.driftwood.client.UnreturnedMessagesException.Unreturned;
import io.driftwood.client.internal.channels.StrandedMessage;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** T2: tells the program of the messages that its client was left with when it had closed. Their handles are void. */
final class StrandedMessages {
    private static final Logger LOG = LoggerFactory.getLogger("io.driftwood.client.Driftwood");

    private @Nullable UnreturnedMessagesException untold;
    private boolean isHeard;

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

    /** Whether any of the program's code would be given them. If not, they would only be printed. */
    synchronized boolean canBeHandedOver() {
        return isHeard || Thread.getDefaultUncaughtExceptionHandler() != null;
    }

    synchronized void throwOnce() {
        UnreturnedMessagesException failure = untold;
        untold = null;
        if (failure != null) throw failure.inThisThread();
    }

    /** For a close with nobody to throw to. They stay here too, since the program's own shutdown hook may have yet to call. */
    synchronized void reportAsUncaught() {
        if (untold == null || isHeard) return;
        isHeard = true;
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, untold);
    }
}
