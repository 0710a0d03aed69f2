package io.driftwood.server;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.driftwood.node.NodeHealth;
import io.driftwood.transport.Address;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** {@code /health}, {@code /ready} and {@code /metrics}. Each asks the loop, so a node that is stuck fails them. */
final class Endpoints implements AutoCloseable {
    private static final int LOOP_SECONDS = 2;

    private final HttpServer http;
    private final Supplier<CompletableFuture<NodeHealth>> health;
    private final Supplier<CompletableFuture<Metrics.Observation>> observation;

    private record Page(int code, String text) {}

    Endpoints(
            Address address,
            Supplier<CompletableFuture<NodeHealth>> health,
            Supplier<CompletableFuture<Metrics.Observation>> observation) {
        this.health = health;
        this.observation = observation;
        // M1: 64 connections, each with one small request and one page, for a bounded time.
        System.getProperties().putIfAbsent("sun.net.httpserver.maxReqHeaderSize", "16384");
        System.getProperties().putIfAbsent("sun.net.httpserver.maxRspTime", "10");
        System.getProperties().putIfAbsent("jdk.httpserver.maxConnections", "64");
        System.getProperties().putIfAbsent("sun.net.httpserver.maxReqTime", "10");
        try {
            http = HttpServer.create(address.resolve(), 64);
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot serve HTTP on " + address + ": " + e.getMessage(), e);
        }
        http.setExecutor(Executors.newCachedThreadPool(
                Thread.ofPlatform().name("driftwood-http").daemon().factory()));
        http.createContext("/", this::serve);
        http.start();
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            Page page = page(exchange.getRequestURI().getPath());
            byte[] body = page.text().getBytes(StandardCharsets.UTF_8);
            boolean head = exchange.getRequestMethod().equals("HEAD");
            exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
            exchange.sendResponseHeaders(page.code(), head ? -1 : body.length);
            if (!head) exchange.getResponseBody().write(body);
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
        http.stop(0);
    }
}
