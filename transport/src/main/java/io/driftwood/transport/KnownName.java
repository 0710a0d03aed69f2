package io.driftwood.transport;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a loop knows of one host's name. Its addresses stay until a look-up gives others: one that fails, or is slow, takes
 * nothing away, and only the log hears of it. Only the loop's thread touches it.
 */
final class KnownName {
    private static final Logger LOG = LoggerFactory.getLogger(KnownName.class);

    /** Even while earlier look-ups have no outcome, since their questions may have been lost. */
    static final long LOOK_UP_EVERY_NS = 1_000_000_000;

    private static final long FRESH_NS = 2 * LOOK_UP_EVERY_NS;
    private static final long SLOW_NS = 2_000_000_000;
    private static final long WARN_EVERY_NS = 60_000_000_000L;

    private final String name;
    private final LoopCallbacks loop;
    private final AddressBook book;
    private final LookUp lookUp;
    private final List<Runnable> listeners = new ArrayList<>();

    /** Look-ups are numbered from 1. These are the latest that has begun, that has ended, and that has found something. */
    private long begun;

    private long ended;
    private long found;

    private long begunNs = System.nanoTime() - LOOK_UP_EVERY_NS;
    private long foundNs = System.nanoTime() - FRESH_NS;
    private long warnedNs = System.nanoTime() - WARN_EVERY_NS;
    private @Nullable String trouble;
    private boolean isTroubleLogged;

    /** As {@link NameService#lookUp}, but the outcome comes on the loop. */
    interface LookUp {
        void begin(String name, int unanswered, Consumer<NameService.Outcome> then);
    }

    KnownName(String name, LoopCallbacks loop, AddressBook book, LookUp lookUp) {
        this.name = name;
        this.loop = loop;
        this.book = book;
        this.lookUp = lookUp;
    }

    /** The listener runs after each look-up. */
    void listen(Runnable listener) {
        listeners.add(listener);
    }

    /** The last that were found, however long ago. */
    List<InetAddress> addresses() {
        return book.get(name);
    }

    boolean isFresh() {
        return System.nanoTime() - foundNs < FRESH_NS;
    }

    boolean isBeingLookedUp() {
        return ended < begun;
    }

    /** Why the latest look-up has given nothing, if it has not. */
    @Nullable
    String trouble() {
        return trouble;
    }

    /** Looks it up, unless that was begun a moment ago. */
    void refresh() {
        long nowNs = System.nanoTime();
        if (nowNs - begunNs < LOOK_UP_EVERY_NS) return;
        begunNs = nowNs;
        int unanswered = (int) Math.min(begun - ended, Integer.MAX_VALUE);
        long number = ++begun;
        lookUp.begin(name, unanswered, outcome -> ended(number, outcome));
        loop.schedule(SLOW_NS, () -> {
            if (ended < number && !isFresh()) failed("DNS has not answered for " + SLOW_NS / 1_000_000_000 + " s");
        });
    }

    private void ended(long number, NameService.Outcome outcome) {
        // An answer that a later one has overtaken may be from before the name moved.
        if (number < found) return;
        ended = Math.max(ended, number);
        if (outcome instanceof NameService.Found answer) found(number, answer.addresses());
        else if (outcome instanceof NameService.NotFound failure && number > found) failed(failure.why());
        listeners.forEach(Runnable::run);
    }

    private void found(long number, List<InetAddress> addresses) {
        List<InetAddress> before = addresses();
        boolean hasMoved = !before.isEmpty() && !Set.copyOf(before).equals(Set.copyOf(addresses));
        if (isTroubleLogged || (hasMoved && addresses.stream().noneMatch(before::contains)))
            LoopThread.callBack(() -> LOG.info("{} now resolves to {}", name, text(addresses)));
        book.put(name, addresses);
        found = number;
        foundNs = System.nanoTime();
        trouble = null;
        isTroubleLogged = false;
    }

    private void failed(String why) {
        String failure = "cannot resolve " + name + ": " + why;
        trouble = failure;
        long nowNs = System.nanoTime();
        if (nowNs - warnedNs < WARN_EVERY_NS) return;
        warnedNs = nowNs;
        isTroubleLogged = true;
        List<InetAddress> last = addresses();
        String meanwhile = last.isEmpty() ? "It has no known address" : "It is still sought at " + text(last);
        LoopThread.callBack(() -> LOG.warn("{}. {}", failure, meanwhile));
    }

    private static String text(List<InetAddress> addresses) {
        return addresses.stream().map(InetAddress::getHostAddress).collect(Collectors.joining(", "));
    }
}
