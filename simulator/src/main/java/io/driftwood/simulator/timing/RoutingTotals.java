package io.driftwood.simulator.timing;

import io.driftwood.client.RouteStats;
import io.driftwood.platform.TimeHistogram;
import io.driftwood.routing.RoutingMeter;
import java.util.List;
import java.util.function.Function;

/** The routing metrics of all nodes and all planners at one instant, as each would publish them. */
record RoutingTotals(Routes ofNodes, Routes ofPlanners, Line urgent, Line background, Line planners) {
    record Routes(long all, long relayed, long changes) {
        Routes plus(Routes other) {
            return new Routes(all + other.all, relayed + other.relayed, changes + other.changes);
        }

        String since(Routes earlier) {
            return "%.0f%% relayed, %,d changes"
                    .formatted(100.0 * relayed / Math.max(1, all), changes - earlier.changes);
        }
    }

    record Line(long waits, long longWaits, double seconds) {
        static Line of(TimeHistogram waits) {
            return new Line(waits.count(), waits.countOver(RoutingMeter.LONG_WAIT_NS), waits.sumSeconds());
        }

        Line plus(Line other) {
            return new Line(waits + other.waits, longWaits + other.longWaits, seconds + other.seconds);
        }

        String since(Line earlier) {
            long count = Math.max(1, waits - earlier.waits);
            return "%.2f ms (%.1f%%)"
                    .formatted(
                            1e3 * (seconds - earlier.seconds) / count, 100.0 * (longWaits - earlier.longWaits) / count);
        }
    }

    static RoutingTotals of(TimedCluster timed) {
        List<RoutingMeter> nodes =
                timed.runningNodes().map(node -> node.routing()).toList();
        List<RouteStats> planners =
                timed.planners.stream().map(TimedPlanner::routeStats).toList();
        return new RoutingTotals(
                routes(nodes, node -> new Routes(node.routes(), node.relayedRoutes(), node.routeChanges())),
                routes(planners, each -> new Routes(each.routes(), each.relayedRoutes(), each.routeChanges())),
                line(nodes, node -> Line.of(node.urgentWaits)),
                line(nodes, node -> Line.of(node.backgroundWaits)),
                line(
                        planners,
                        each -> new Line(
                                each.waits(),
                                each.longWaits(),
                                each.timeInLine().toNanos() / 1e9)));
    }

    private static <T> Routes routes(List<T> processes, Function<T, Routes> ofOne) {
        return processes.stream().map(ofOne).reduce(new Routes(0, 0, 0), Routes::plus);
    }

    private static <T> Line line(List<T> processes, Function<T, Line> ofOne) {
        return processes.stream().map(ofOne).reduce(new Line(0, 0, 0), Line::plus);
    }

    String since(RoutingTotals earlier) {
        return "nodes: %s, in line %s if urgent and %s if not; planners: %s, in line %s"
                .formatted(
                        ofNodes.since(earlier.ofNodes),
                        urgent.since(earlier.urgent),
                        background.since(earlier.background),
                        ofPlanners.since(earlier.ofPlanners),
                        planners.since(earlier.planners));
    }
}
