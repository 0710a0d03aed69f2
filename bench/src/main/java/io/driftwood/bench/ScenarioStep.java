package io.driftwood.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.driftwood.admin.CommandException;
import io.driftwood.bench.scenario.ClosedLoop;
import io.driftwood.bench.scenario.HoldMoves;
import io.driftwood.bench.scenario.LongRoutes;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Scope;
import io.driftwood.freight.OrderBook;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A {@code --step} that the bench runs itself, in a {@link ClosedLoop}, while the planners rest.
 *
 * @param legs of each long route, or 0 to move holds
 * @param signal what {@link Victims} are sent, or "" for no victims
 */
record ScenarioStep(String text, int legs, int callers, int warmUpS, int seconds, String signal) {
    private static final int WARM_UP_CALLERS = 16;

    static boolean isOne(String text) {
        return text.matches("(long-route|move-holds)(,.*)?");
    }

    /** Takes words such as {@code move-holds,callers=64}. */
    static ScenarioStep parse(String text) {
        boolean movesHolds = text.startsWith("move-holds");
        int legs = movesHolds ? 0 : 32;
        int callers = 1;
        int warmUpS = 2;
        int seconds = 20;
        String signal = "";
        for (String word : List.of(text.split(",", -1)).subList(1, text.split(",", -1).length)) {
            String[] parts = word.split("=", 2);
            switch (parts[0]) {
                case "callers" -> callers = Math.max(1, BenchStep.number(parts));
                case "seconds" -> seconds = Math.max(1, BenchStep.number(parts));
                case "warm-up" -> warmUpS = BenchStep.number(parts);
                case String key when key.equals("legs") && !movesHolds -> legs = Math.max(1, BenchStep.number(parts));
                case String key when key.equals("kill") && movesHolds -> signal = "KILL";
                case String key when key.equals("pause") && movesHolds -> signal = "STOP";
                default -> throw new CommandException("this step can't have '" + word + "': see bench/README.md");
            }
        }
        return new ScenarioStep(text, legs, callers, warmUpS, seconds, signal);
    }

    /** On a connection of its own, so that nothing of it is held afterwards. A wrong answer is thrown. */
    ObjectNode run(List<String> seeds, @Nullable Path credentials, String bookName) throws InterruptedException {
        try (Driftwood heap = Driftwood.connect(
                        PlannerProcesses.connection(seeds, credentials).name("scenario"));
                OrderBook book = OrderBook.open(heap, bookName)) {
            if (legs > 0) {
                try (LongRoutes routes = new LongRoutes(book, legs)) {
                    return measure(book, routes::replanOne, null);
                }
            }
            String root = bookName + "/holds";
            try (Scope scope = heap.scope();
                    HoldMoves moves = HoldMoves.create(heap, root)) {
                try {
                    Victims victims = signal.isEmpty() ? null : new Victims(seeds, credentials, root);
                    ObjectNode json = measure(book, moves::moveOne, victims);
                    moves.audit();
                    return json;
                } finally {
                    scope.removeRoot(root);
                }
            }
        }
    }

    private ObjectNode measure(OrderBook book, Consumer<RandomGenerator> call, @Nullable Victims victims)
            throws InterruptedException {
        ClosedLoop.run(book, WARM_UP_CALLERS, Duration.ofSeconds(warmUpS), call);
        CompletableFuture<ClosedLoop.Figures> loop = CompletableFuture.supplyAsync(
                () -> ClosedLoop.run(book, callers, Duration.ofSeconds(seconds), call), Thread::startVirtualThread);
        int struck = 0;
        while (victims != null && !loop.isDone()) {
            victims.strikeOne(signal);
            if (!loop.isDone()) struck++;
        }
        ClosedLoop.Figures figures = book.heap().await(loop);
        ObjectNode json = TrialFigures.MAPPER.createObjectNode().put("step", text);
        json.setAll((ObjectNode) TrialFigures.MAPPER.valueToTree(figures));
        return json.put("p50_round_trips", TrialFigures.ratio(figures.p50Ms(), figures.roundTripMs()))
                .put("victims", struck);
    }
}
