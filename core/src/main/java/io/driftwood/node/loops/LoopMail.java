package io.driftwood.node.loops;

import io.driftwood.platform.Loop;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * One loop's messages to another, other than frames. Only the sender may call it.
 *
 * <p>M1. News keeps coming while the receiver is stalled. So once that is far behind, the sender holds the news back, and keeps only the
 * latest on each subject, in the place of the first.
 */
public final class LoopMail {
    static final int MAX_UNREAD = 256;

    private final Loop receiver;
    private final Map<Object, Runnable> heldBySubject = new LinkedHashMap<>();
    private long posted;

    /** The receiver's count. */
    private volatile long read;

    LoopMail(Loop receiver) {
        this.receiver = receiver;
    }

    /** For a message that is sent only once. It goes now, after all earlier ones. */
    public void post(Runnable message) {
        release();
        send(message);
    }

    /** For one that the next on the same subject makes needless. Frames may overtake it. */
    public void postNews(Object subject, Runnable message) {
        if (isFarBehind()) heldBySubject.put(subject, message);
        else post(message);
    }

    /** Call it in every turn. */
    void flush() {
        if (!isFarBehind()) release();
    }

    private boolean isFarBehind() {
        return posted - read >= MAX_UNREAD;
    }

    private void release() {
        if (heldBySubject.isEmpty()) return;
        heldBySubject.values().forEach(this::send);
        heldBySubject.clear();
    }

    private void send(Runnable message) {
        long number = ++posted;
        receiver.post(() -> {
            read = number;
            message.run();
        });
    }
}
