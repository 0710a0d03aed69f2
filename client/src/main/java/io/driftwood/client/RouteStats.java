package io.driftwood.client;

import io.driftwood.platform.TimeHistogram;
import io.driftwood.routing.RoutingMeter;
import java.time.Duration;
import java.util.List;

/**
 * How a program's frames have reached the nodes since it last joined, summed over its loops. Where packets are scarce, a program
 * reaches most nodes through relays, and its links wait in line for their turns to send.
 *
 * @param routes one for each node that a loop has had a reason to reach
 * @param relayedRoutes those that now lead through another node
 * @param routeChanges how often a route has taken a relay, left one, or gone from one to another
 * @param waits how many turns its links have had, with those that came at once
 * @param longWaits those that came after more than 10 ms
 * @param timeInLine all the waits together
 */
public record RouteStats(
        int routes, int relayedRoutes, long routeChanges, long waits, long longWaits, Duration timeInLine) {
    static RouteStats of(List<RoutingMeter> loops) {
        List<TimeHistogram> lines = loops.stream()
                .flatMap(loop -> List.of(loop.urgentWaits, loop.backgroundWaits).stream())
                .toList();
        return new RouteStats(
                loops.stream().mapToInt(RoutingMeter::routes).sum(),
                loops.stream().mapToInt(RoutingMeter::relayedRoutes).sum(),
                loops.stream().mapToLong(RoutingMeter::routeChanges).sum(),
                lines.stream().mapToLong(TimeHistogram::count).sum(),
                lines.stream()
                        .mapToLong(line -> line.countOver(RoutingMeter.LONG_WAIT_NS))
                        .sum(),
                Duration.ofNanos(Math.round(
                        lines.stream().mapToDouble(TimeHistogram::sumSeconds).sum() * 1e9)));
    }
}
