package io.driftwood.client.internal.threads;

import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The one queue from every thread to the loop. Its order is the order in which calls, copies and closes take effect,
 * which is what makes "all that the program holds at this instant" exact while its threads run on (G2, L2).
 *
 * <p>Posting is one compare-and-set onto a stack, which the loop takes whole and reverses. The loop leaves a marker
 * when it goes to sleep, and only the thread that replaces the marker pays to wake it.
 *
 * @param <C> a call that a piece of work begins
 */
public final class Mailbox<C> {
    private static final Letter ASLEEP = new Letter(() -> {}, null);

    private final AtomicReference<@Nullable Letter> top = new AtomicReference<>(ASLEEP);
    private final Runnable wake;
    private final Consumer<C> onCall;
    private @Nullable Letter taken;
    private int takenLeft;

    private static final class Letter {
        final Runnable work;
        final @Nullable Object call;
        int depth;

        @Nullable
        Letter next;

        Letter(Runnable work, @Nullable Object call) {
            this.work = work;
            this.call = call;
        }
    }

    /** @param onCall is shown each call on the loop, just before its work runs */
    public Mailbox(Runnable wake, Consumer<C> onCall) {
        this.wake = wake;
        this.onCall = onCall;
    }

    /** From any thread. False if the loop has fallen behind by the limit. */
    public boolean post(Runnable work, @Nullable C call, int limit) {
        Letter letter = new Letter(work, call);
        Letter below;
        do {
            below = top.get();
            letter.next = below == ASLEEP ? null : below;
            letter.depth = below == null ? 1 : below.depth + 1;
            if (letter.depth > limit) return false;
        } while (!top.compareAndSet(below, letter));
        if (below == ASLEEP) wake.run();
        return true;
    }

    /** The loop is in a turn, and will {@link #drain} before it sleeps. */
    public void awake() {
        if (top.get() == ASLEEP) top.compareAndSet(ASLEEP, null);
    }

    /** Runs up to so many pieces of work, in order. */
    public void drain(int most) {
        awake();
        for (int left = most; left > 0; left--) {
            Letter letter = taken == null ? takeAll() : taken;
            if (letter == null) return;
            taken = letter.next;
            takenLeft--;
            letter.next = null;
            if (letter.call != null) onCall.accept((C) letter.call);
            letter.work.run();
        }
    }

    /** How many pieces of work are waiting. */
    public int size() {
        Letter newest = top.get();
        return takenLeft + (newest == null ? 0 : newest.depth);
    }

    /** False if there is work left, so that the loop must take another turn. */
    public boolean sleep() {
        return taken == null && top.compareAndSet(null, ASLEEP);
    }

    private @Nullable Letter takeAll() {
        if (top.get() == null) return null;
        Letter first = null;
        for (Letter letter = top.getAndSet(null); letter != null; ) {
            Letter below = letter.next;
            letter.next = first;
            first = letter;
            takenLeft++;
            letter = below;
        }
        return first;
    }
}
