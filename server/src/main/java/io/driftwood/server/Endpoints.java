package io.driftwood.server;

import io.driftwood.directory.NodeSelector;
import io.driftwood.node.NodeHealth;
import io.driftwood.server.PageServer.Page;
import io.driftwood.transport.Address;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * {@code /live}, {@code /health}, {@code /ready}, {@code /safe-to-stop} and {@code /metrics}. Each asks the loop, so a node that is stuck fails them. They open
 * before the node reads its disk: that can take minutes, and a supervisor that got no answer would restart it for ever.
 */
public final class Endpoints implements AutoCloseable {
    private static final int LOOP_SECONDS = 2;
    private static final int COORDINATOR_SECONDS = 30;
    private static final NodeHealth STARTING =
            new NodeHealth(0, true, false, List.of("This node is starting, and reading its disk."));

    private record Started(
            Supplier<CompletableFuture<NodeHealth>> health,
            Supplier<CompletableFuture<Metrics.Observation>> observation,
            Function<@Nullable NodeSelector, CompletableFuture<String>> whyNotStop) {}

    private final PageServer http;
    private volatile @Nullable Started node;

    public Endpoints(Address address) {
        http = PageServer.serve(address, this::page);
    }

    int port() {
        return http.port();
    }

    void starting() {
        node = null;
    }

    void started(
            Supplier<CompletableFuture<NodeHealth>> health,
            Supplier<CompletableFuture<Metrics.Observation>> observation,
            Function<@Nullable NodeSelector, CompletableFuture<String>> whyNotStop) {
        node = new Started(health, observation, whyNotStop);
    }

    private Page page(String path, String query) {
        Started started = node;
        try {
            return switch (path) {
                case "/live" -> check(started, _ -> true, "live");
                case "/safe-to-stop" -> checkStop(started, query);
                case "/health" -> check(started, NodeHealth::healthy, "healthy");
                case "/ready" -> check(started, NodeHealth::ready, "ready");
                case "/metrics" ->
                    new Page(
                            200,
                            started == null ? Metrics.scrapeStarting(STARTING) : scrape(await(started.observation)));
                default -> new Page(404, "try /live, /health, /ready, /safe-to-stop or /metrics\n");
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

    private static Page checkStop(@Nullable Started started, String query) {
        if (!query.matches("|(node|host|rack|zone)=([^&%]|%\\p{XDigit}{2}){1,256}"))
            return new Page(400, "ask about one of ?node=, ?host=, ?rack= or ?zone=, or about none for this node\n");
        String[] pair = query.split("=", 2);
        NodeSelector nodes =
                query.isEmpty() ? null : new NodeSelector(pair[0], URLDecoder.decode(pair[1], StandardCharsets.UTF_8));
        String obstacle = started == null
                ? STARTING.problems().getFirst()
                : started.whyNotStop
                        .apply(nodes)
                        .orTimeout(COORDINATOR_SECONDS, TimeUnit.SECONDS)
                        .join();
        return obstacle.isEmpty()
                ? new Page(200, "safe to stop\n")
                : new Page(503, "not safe to stop\n" + obstacle + "\n");
    }

    private static <T> T await(Supplier<CompletableFuture<T>> question) {
        return question.get().orTimeout(LOOP_SECONDS, TimeUnit.SECONDS).join();
    }

    @Override
    public void close() {
        http.close();
    }
}
