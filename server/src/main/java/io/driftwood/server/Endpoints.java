package io.driftwood.server;

import io.driftwood.node.NodeHealth;
import io.driftwood.server.PageServer.Page;
import io.driftwood.transport.Address;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** {@code /health}, {@code /ready} and {@code /metrics}. Each asks the loop, so a node that is stuck fails them. */
final class Endpoints implements AutoCloseable {
    private static final int LOOP_SECONDS = 2;

    private final PageServer http;
    private final Supplier<CompletableFuture<NodeHealth>> health;
    private final Supplier<CompletableFuture<Metrics.Observation>> observation;

    Endpoints(
            Address address,
            Supplier<CompletableFuture<NodeHealth>> health,
            Supplier<CompletableFuture<Metrics.Observation>> observation) {
        this.health = health;
        this.observation = observation;
        try {
            http = new PageServer(address.resolve(), this::page);
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot serve HTTP on " + address + ": " + e.getMessage(), e);
        }
    }

    private Page page(String path) {
        try {
            return switch (path) {
                case "/health" -> check(NodeHealth::healthy, "healthy");
                case "/ready" -> check(NodeHealth::ready, "ready");
                case "/metrics" -> new Page(200, scrape(await(observation)));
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

    private Page check(Predicate<NodeHealth> test, String word) {
        NodeHealth now = await(health);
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
