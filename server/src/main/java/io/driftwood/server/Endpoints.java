package io.driftwood.server;

import io.driftwood.node.NodeHealth;
import io.driftwood.server.PageServer.Page;
import io.driftwood.transport.Address;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * {@code /health}, {@code /ready} and {@code /metrics}. Each asks the loop, so a node that is stuck fails them. They open
 * before the node reads its disk: that can take minutes, and a supervisor that got no answer would restart it for ever.
 */
public final class Endpoints implements AutoCloseable {
    private static final int LOOP_SECONDS = 2;
    private static final NodeHealth STARTING =
            new NodeHealth(0, true, false, List.of("This node is starting, and reading its disk."));

    private record Started(
            Supplier<CompletableFuture<NodeHealth>> health,
            Supplier<CompletableFuture<Metrics.Observation>> observation) {}

    private final PageServer http;
    private volatile @Nullable Started node;

    public Endpoints(Address address) {
        try {
            http = new PageServer(address.resolve(), this::page);
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot serve HTTP on " + address + ": " + e.getMessage(), e);
        }
    }

    int port() {
        return http.port();
    }

    void starting() {
        node = null;
    }

    void started(
            Supplier<CompletableFuture<NodeHealth>> health,
            Supplier<CompletableFuture<Metrics.Observation>> observation) {
        node = new Started(health, observation);
    }

    private Page page(String path) {
        Started started = node;
        try {
            return switch (path) {
                case "/health" -> check(started, NodeHealth::healthy, "healthy");
                case "/ready" -> check(started, NodeHealth::ready, "ready");
                case "/metrics" ->
                    new Page(
                            200,
                            started == null ? Metrics.scrapeStarting(STARTING) : scrape(await(started.observation)));
                default -> new Page(404, "try /health, /ready or /metrics\n");
            };
        } catch (CompletionException e) {
            return new Page(503, "the node does not answer: " + e.getCause() + "\n");
        }
    }

    /** One at a time, since each holds a status of the whole cluster. */
    private synchronized String scrape(Metrics.Observation seen) {
        return Metrics.scrape(seen);
    }

    private static Page check(@Nullable Started started, Predicate<NodeHealth> test, String word) {
        NodeHealth now = started == null ? STARTING : await(started.health);
        boolean passes = test.test(now);
        var text = new StringBuilder(passes ? "" : "not ").append(word).append('\n');
        for (String problem : now.problems()) text.append(problem).append('\n');
        return new Page(passes ? 200 : 503, text.toString());
    }

    private static <T> T await(Supplier<CompletableFuture<T>> question) {
        return question.get().orTimeout(LOOP_SECONDS, TimeUnit.SECONDS).join();
    }

    @Override
    public void close() {
        http.close();
    }
}
