package io.driftwood.routing;

import io.driftwood.platform.TimeHistogram;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** What one router has done. Its loop records, and any thread may read. Nothing here decides a route. */
public final class RoutingMeter {
    /** A call crosses several lines, so a longer wait in one is a sign that the process has more links than turns. */
    public static final long LONG_WAIT_NS = 10_000_000;

    /** N2: how long each link stood in the line of those that a program is waiting on. Only a node has that line. */
    public final TimeHistogram urgentWaits = new TimeHistogram();

    /** The same for the line of all other links. */
    public final TimeHistogram backgroundWaits = new TimeHistogram();

    private final AtomicInteger routes = new AtomicInteger();
    private final AtomicInteger relayedRoutes = new AtomicInteger();
    private final AtomicLong routeChanges = new AtomicLong();

    RoutingMeter() {}

    void routeAdded() {
        routes.incrementAndGet();
    }

    void routeChanged(boolean wasRelayed, boolean isRelayed) {
        relayedRoutes.addAndGet((isRelayed ? 1 : 0) - (wasRelayed ? 1 : 0));
        routeChanges.incrementAndGet();
    }

    void waited(boolean isUrgent, long ns) {
        (isUrgent ? urgentWaits : backgroundWaits).record(ns);
    }

    /** One for each address that it has had a reason to reach. */
    public int routes() {
        return routes.get();
    }

    /** Those that now lead through a relay. */
    public int relayedRoutes() {
        return relayedRoutes.get();
    }

    /** How often a route has taken a relay, left one, or gone from one to another. */
    public long routeChanges() {
        return routeChanges.get();
    }
}
