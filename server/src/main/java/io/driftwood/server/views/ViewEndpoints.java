package io.driftwood.server.views;

import io.driftwood.server.PageServer;
import io.driftwood.server.PageServer.Page;
import io.driftwood.transport.Address;
import io.driftwood.wire.views.ViewServerStatus;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** A view server's {@code /live} and {@code /metrics}. Both ask its loop. */
public final class ViewEndpoints implements AutoCloseable {
    private static final int LOOP_SECONDS = 5;
    private static final String PREFIX = "driftwood.views.";

    private final ViewServer server;
    private final PageServer http;

    public ViewEndpoints(Address address, ViewServer server) {
        this.server = server;
        http = PageServer.serve(address, (path, _) -> page(path));
    }

    private Page page(String path) {
        if (!path.equals("/live") && !path.equals("/metrics")) return new Page(404, "try /live or /metrics\n");
        try {
            ViewServerStatus status =
                    server.status().orTimeout(LOOP_SECONDS, TimeUnit.SECONDS).join();
            return new Page(200, path.equals("/live") ? "live\n" : metrics(status));
        } catch (CompletionException e) {
            return new Page(503, "the server does not answer: " + e.getCause() + "\n");
        }
    }

    private static String metrics(ViewServerStatus status) {
        var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        List<ViewServerStatus.Listed> views = status.views();
        gauge(registry, "stored", views.size(), "How many views the server has");
        gauge(
                registry,
                "readers",
                views.stream().mapToInt(ViewServerStatus.Listed::readers).sum(),
                "Of all the views");
        gauge(registry, "disk.bytes", status.bytes(), "What the views take");
        gauge(registry, "disk.limit.bytes", status.diskLimitBytes(), "What they may take");
        gauge(registry, "failing", status.trouble().isEmpty() ? 0 : 1, "1 if the latest view could not be taken");
        if (!views.isEmpty()) {
            gauge(
                    registry,
                    "latest.age.seconds",
                    (status.nowMs() - views.getLast().instantMs()) / 1e3,
                    "Since its cut");
            gauge(
                    registry,
                    "oldest.age.seconds",
                    (status.nowMs() - views.getFirst().instantMs()) / 1e3,
                    "Since its cut");
        }
        FunctionCounter.builder(PREFIX + "taken", registry, _ -> (double) status.taken())
                .register(registry);
        FunctionCounter.builder(PREFIX + "failed", registry, _ -> (double) status.failed())
                .register(registry);
        String text = registry.scrape();
        registry.close();
        return text;
    }

    private static void gauge(PrometheusMeterRegistry registry, String name, Number value, String help) {
        Gauge.builder(PREFIX + name, () -> value).description(help).register(registry);
    }

    @Override
    public void close() {
        http.close();
    }
}
