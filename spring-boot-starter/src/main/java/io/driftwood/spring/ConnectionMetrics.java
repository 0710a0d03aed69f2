package io.driftwood.spring;

import io.driftwood.client.Driftwood;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.FunctionTimer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.TimeGauge;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The meters {@code driftwood.connection.*}. Reading them asks nothing of the cluster. It needs nothing of Spring. */
public final class ConnectionMetrics implements MeterBinder {
    private final Driftwood heap;
    private final AtomicLong rejoins = new AtomicLong();

    public ConnectionMetrics(Driftwood heap) {
        this.heap = heap;
        heap.afterEachRejoin(rejoins::incrementAndGet);
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        TimeGauge.builder("driftwood.connection.silence", heap, TimeUnit.NANOSECONDS, it ->
                        (double) it.silence().toNanos())
                .description("Time since the cluster last renewed the lease")
                .register(registry);
        Gauge.builder("driftwood.connection.nodes", heap, it -> it.nodes().size())
                .description("The cluster's nodes, as last heard")
                .register(registry);
        FunctionCounter.builder("driftwood.connection.rejoins", rejoins, AtomicLong::doubleValue)
                .description("Times that the program has expired, and joined again")
                .register(registry);
        bindRoutes(registry);
    }

    private void bindRoutes(MeterRegistry registry) {
        Gauge.builder("driftwood.connection.routes", heap, it -> it.routeStats().routes())
                .description("Nodes that the program has had a reason to reach, for each of its loops")
                .register(registry);
        Gauge.builder(
                        "driftwood.connection.relayed.routes",
                        heap,
                        it -> it.routeStats().relayedRoutes())
                .description("Those that it now reaches through a relay")
                .register(registry);
        FunctionCounter.builder("driftwood.connection.route.changes", heap, it ->
                        (double) it.routeStats().routeChanges())
                .description("Times that a route took a relay, left one or took another")
                .register(registry);
        FunctionTimer.builder(
                        "driftwood.connection.line.wait",
                        heap,
                        it -> it.routeStats().waits(),
                        it -> (double) it.routeStats().timeInLine().toNanos(),
                        TimeUnit.NANOSECONDS)
                .description("How long a link stood in line for its turn to send")
                .register(registry);
        FunctionCounter.builder("driftwood.connection.long.waits", heap, it ->
                        (double) it.routeStats().longWaits())
                .description("Waits in line of over 10 ms")
                .register(registry);
    }
}
