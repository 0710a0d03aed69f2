package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.ClosedException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Message;
import io.driftwood.client.Operator;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.wire.AdminCommand;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Promise 10, for a message that was leased for a receive that has been given up. */
@WithDriftwood
@Timeout(120)
class AbandonedReceivesTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private static Ref openChannel(Scope scope, String name) {
        Ref channel = scope.openChannel(Place.anywhere(), 16);
        scope.setRoot(name, channel);
        return channel;
    }

    private static Ref find(Scope scope, String name) {
        return requireNonNull(scope.getRoot(name));
    }

    /** Leaves the program with the channel's first message, by closing the receive's scope just as that arrives. */
    private static void abandonOne(Driftwood heap, String name) {
        Ref channel = find(heap.scope(PATIENCE), name);
        Scope brief = heap.scope(PATIENCE);
        assertThrows(
                ClosedException.class,
                () -> brief.receive(channel, PATIENCE, message -> {
                    brief.close();
                    return CompletableFuture.completedFuture(message);
                }));
    }

    /** The same, and waits until it has been released. */
    private static void abandonAndRelease(Driftwood heap, String name) throws InterruptedException {
        try (Scope scope = heap.scope(PATIENCE)) {
            Ref channel = find(scope, name);
            long length = scope.getLong(channel, 0);
            abandonOne(heap, name);
            for (int tries = 0; tries < 3000 && scope.getLong(channel, 0) < length; tries++) Thread.sleep(10);
        }
    }

    /** Leaves a receive waiting for the rest of the first message, which therefore stays leased. Returns what gives it up. */
    private static Runnable beginToReadOne(Driftwood heap, String name) throws Exception {
        Scope scope = heap.scope(PATIENCE);
        Ref channel = find(scope, name);
        CompletableFuture<Void> taken = new CompletableFuture<>();
        Thread.startVirtualThread(new FutureTask<>(() -> scope.receive(channel, PATIENCE, _ -> {
            taken.complete(null);
            return new CompletableFuture<Message>();
        })));
        taken.get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
        return scope::close;
    }

    private static void expireAndRejoin(EmbeddedCluster cluster, Driftwood heap) throws Exception {
        CompletableFuture<Void> rejoined = new CompletableFuture<>();
        heap.afterEachRejoin(() -> rejoined.complete(null));
        cluster.expire(heap);
        rejoined.get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
    }

    private static List<Long> drain(Driftwood heap, String name) throws InterruptedException {
        List<Long> arrived = new ArrayList<>();
        try (Scope scope = heap.scope(PATIENCE)) {
            Ref channel = find(scope, name);
            for (var next = scope.receive(channel, Duration.ZERO);
                    next.isPresent();
                    next = scope.receive(channel, Duration.ZERO)) arrived.add(number(next.get()));
        }
        return arrived;
    }

    private static long number(Message message) {
        return message.view().getLong(0);
    }

    @Test
    void aRivalGetsItOnceAndMarkedAsARepeat(EmbeddedCluster cluster, Driftwood rival) throws Exception {
        try (Scope scope = rival.scope(PATIENCE);
                Driftwood consumer = cluster.connect()) {
            Ref channel = openChannel(scope, "kept");
            scope.send(channel, Draft.of().longs(1));
            abandonAndRelease(consumer, "kept");
            assertTrue(scope.receive(channel, Duration.ZERO).orElseThrow().isRepeat());
            assertEquals(List.of(), drain(consumer, "kept"));
        }
    }

    @Test
    void aConsumerThatFallsIdleNeitherStopsItsChannelNorReordersIt(EmbeddedCluster cluster, Driftwood next)
            throws Exception {
        try (Scope scope = next.scope(PATIENCE);
                Driftwood idle = cluster.connect()) {
            Ref channel = scope.openChannel(Place.anywhere(), 1);
            scope.setRoot("small", channel);
            scope.send(channel, Draft.of().longs(1));
            abandonAndRelease(idle, "small");
            assertEquals(List.of(1L), drain(next, "small"));
            scope.send(channel, Draft.of().longs(2));
            assertEquals(List.of(2L), drain(next, "small"));
        }
    }

    @Test
    void itOutlivesItsProgramWithWhatItPointsTo(EmbeddedCluster cluster, Driftwood heir) throws Exception {
        try (Scope scope = heir.scope(PATIENCE);
                Driftwood consumer = cluster.connect()) {
            Ref channel = openChannel(scope, "outliving");
            try (Scope brief = heir.scope(PATIENCE)) {
                brief.send(channel, Draft.of().refs(brief.allocate(Draft.of().longs(7))));
            }
            abandonAndRelease(consumer, "outliving");
            expireAndRejoin(cluster, consumer);
            cluster.awaitCollection();

            Message message = scope.receive(channel, Duration.ZERO).orElseThrow();
            assertEquals(7, scope.getLong(requireNonNull(message.ref(0)), 0));
            assertEquals(List.of(), drain(consumer, "outliving"));
        }
    }

    @Test
    void oneThatWasInHandAtAnExpiryGoesToTheNextReceiveAndOnlyOnce(EmbeddedCluster cluster, Driftwood sender)
            throws Exception {
        try (Scope scope = sender.scope(PATIENCE);
                Driftwood consumer = cluster.connect()) {
            Ref channel = openChannel(scope, "expiring");
            scope.send(channel, Draft.of().longs(1));
            scope.send(channel, Draft.of().longs(2));
            beginToReadOne(consumer, "expiring");
            expireAndRejoin(cluster, consumer);
            expireAndRejoin(cluster, consumer);
            assertEquals(List.of(1L, 2L), drain(consumer, "expiring"));
            expireAndRejoin(cluster, consumer);
            assertEquals(List.of(), drain(consumer, "expiring"));
        }
    }

    @Test
    void soDoesOneThatPointsToObjectsIfTheClientJoinsAgainAtOnce(EmbeddedCluster cluster, Driftwood sender)
            throws Exception {
        try (Scope scope = sender.scope(PATIENCE);
                Driftwood consumer = cluster.connect()) {
            Ref channel = openChannel(scope, "whole");
            try (Scope brief = sender.scope(PATIENCE)) {
                brief.send(channel, Draft.of().refs(brief.allocate(Draft.of().longs(7))));
            }
            beginToReadOne(consumer, "whole");
            expireAndRejoin(cluster, consumer);
            cluster.awaitCollection();

            Message message = scope.receive(channel, PATIENCE).orElseThrow();
            assertEquals(7, scope.getLong(requireNonNull(message.ref(0)), 0));
            assertEquals(List.of(), drain(consumer, "whole"));
        }
    }

    @Test
    void andIfItJoinsAgainLateTheyStillComeWholeAndBeforeAnyLaterMessage(EmbeddedCluster cluster, Driftwood sender)
            throws Exception {
        try (Driftwood consumer = cluster.connect()) {
            try (Scope brief = sender.scope(PATIENCE)) {
                Ref channel = openChannel(brief, "in turn");
                brief.send(channel, Draft.of().refs(brief.allocate(Draft.of().longs(7))));
                brief.send(channel, Draft.of().longs(2));
                brief.send(channel, Draft.of().longs(3));
            }
            beginToReadOne(consumer, "in turn");
            beginToReadOne(consumer, "in turn");
            LateExpiry.expire(consumer, cluster);

            Scope scope = consumer.scope(PATIENCE);
            Message first = scope.receive(find(scope, "in turn"), Duration.ZERO).orElseThrow();
            assertEquals(7, scope.getLong(requireNonNull(first.ref(0)), 0));
            assertEquals(List.of(2L, 3L), drain(consumer, "in turn"));
        }
    }

    @Test
    void itIsStillInItsChannelThoughItsShardIsAwayUntilTheJvmHasGone() throws Exception {
        assertEquals(List.of(1L), leftByAnExitInAnOutage());
    }

    private static List<Long> leftByAnExitInAnOutage() throws Exception {
        try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
            Driftwood sender = cluster.connect();
            Scope scope = sender.scope(PATIENCE);
            scope.send(openChannel(scope, "exiting"), Draft.of().longs(1));
            String java =
                    Path.of(System.getProperty("java.home"), "bin", "java").toString();
            Process consumer = new ProcessBuilder(
                            java,
                            "-cp",
                            System.getProperty("java.class.path"),
                            Exiting.class.getName(),
                            String.join(",", cluster.seeds()))
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            String program;
            try {
                program = consumer.inputReader()
                        .lines()
                        .filter(line -> line.startsWith("kept by "))
                        .findFirst()
                        .orElseThrow()
                        .substring("kept by ".length());
                cluster.nodes().forEach(EmbeddedNode::kill);
                consumer.getOutputStream().close();
                assertTrue(consumer.waitFor(PATIENCE.toSeconds(), TimeUnit.SECONDS), "the exit waits for the cluster");
                cluster.nodes().forEach(EmbeddedNode::start);
                assertEquals(0, consumer.waitFor());
            } finally {
                consumer.destroyForcibly();
            }
            // It could not leave, so its message is leased until it expires.
            cluster.awaitSettled();
            try (Operator operator = Operator.connect(cluster.options())) {
                operator.ask(AdminCommand.EVICT, program);
            }
            return drain(cluster.connect(), "exiting");
        }
    }

    static final class Exiting {
        private Exiting() {}

        static void main(String[] seeds) throws Exception {
            Driftwood heap = Driftwood.connect(seeds);
            Runnable giveUp = beginToReadOne(heap, "exiting");
            System.out.println("kept by " + heap.programId());
            System.in.transferTo(OutputStream.nullOutputStream());
            giveUp.run(); // Only now, or the message would be back before its shard went away.
        }
    }

    @Test
    void aRivalIsNotStalledByItAndThenGetsItAheadOfTheRestMarkedAsARepeat(EmbeddedCluster cluster, Driftwood rival)
            throws Exception {
        try (Scope scope = rival.scope(PATIENCE)) {
            Ref channel = openChannel(scope, "shared");
            for (long number = 1; number <= 3; number++)
                scope.send(channel, Draft.of().longs(number));
            List<Message> arrived = new ArrayList<>();
            try (Driftwood leaving = cluster.connect()) {
                Runnable giveUp = beginToReadOne(leaving, "shared");
                arrived.add(scope.receive(channel, Duration.ZERO).orElseThrow());
                giveUp.run();
            }
            for (int i = 0; i < 2; i++)
                arrived.add(scope.receive(channel, Duration.ZERO).orElseThrow());
            assertEquals(
                    List.of("2 false", "1 true", "3 false"),
                    arrived.stream()
                            .map(each -> number(each) + " " + each.isRepeat())
                            .toList());
            assertEquals(List.of(), drain(rival, "shared"));
        }
    }
}
