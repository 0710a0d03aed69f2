package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Message;
import io.driftwood.client.Operator;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.UnreturnedMessagesException;
import io.driftwood.testing.KnownBug;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Refs;
import java.io.BufferedReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** Promise 10, for the messages that a program has taken for nobody when it expires. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class InheritedMessagesTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /** Five, so that a shard can stop while the directory goes on. */
    private final EmbeddedCluster cluster = EmbeddedCluster.start(5, 64);

    private final Driftwood sender = cluster.connect();
    private final Scope scope = sender.scope(PATIENCE);

    @BeforeAll
    void settle() {
        cluster.awaitSettled();
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    private Ref openChannel(String name) {
        Ref channel = scope.openChannel(Place.anywhere(), 16);
        scope.setRoot(name, channel);
        return channel;
    }

    private List<Long> drain(Ref channel) throws InterruptedException {
        List<Long> arrived = new ArrayList<>();
        for (var next = scope.receive(channel, Duration.ZERO);
                next.isPresent();
                next = scope.receive(channel, Duration.ZERO)) arrived.add(number(next.get()));
        return arrived;
    }

    private static long number(Message message) {
        return message.view().getLong(0);
    }

    private static CompletableFuture<Void> nextRejoin(Driftwood heap) {
        CompletableFuture<Void> rejoined = new CompletableFuture<>();
        heap.afterEachRejoin(() -> rejoined.complete(null));
        return rejoined;
    }

    /** Leaves the take in the log of the shard's leader, which can't commit it until the nodes that are returned resume. */
    private List<EmbeddedNode> abandonUnansweredTake(Driftwood consumer, String name) throws InterruptedException {
        cluster.awaitSettled();
        Scope theirs = consumer.scope(PATIENCE);
        Ref channel = requireNonNull(theirs.getRoot(name));
        theirs.send(channel, Draft.of().longs(1));
        theirs.send(channel, Draft.of().longs(2));
        var shard = cluster.status().shards().stream()
                .filter(group -> group.id() == Refs.shard(channel.id()))
                .findAny()
                .orElseThrow();
        List<EmbeddedNode> followers = IntStream.of(shard.nodes())
                .filter(node -> node != shard.leader())
                .limit(2)
                .mapToObj(cluster::node)
                .toList();
        followers.forEach(EmbeddedNode::pause);
        var receive = theirs.async().receive(channel, PATIENCE);
        // By the second of these, a turn has ended since the call, and so the take has left.
        for (int turns = 0; turns < 2; turns++)
            consumer.after(Duration.ofMillis(1)).join();
        assertTrue(receive.cancel(false));
        return followers;
    }

    @Test
    void aSuccessorPutsBackWhatAnUnansweredTakeTook() throws Exception {
        Ref channel = openChannel("unanswered");
        try (Driftwood consumer = cluster.connect()) {
            var followers = abandonUnansweredTake(consumer, "unanswered");
            var rejoined = nextRejoin(consumer);
            cluster.expire(consumer);
            rejoined.join();
            followers.forEach(EmbeddedNode::resume);
        }
        assertEquals(List.of(1L, 2L), drain(channel));
    }

    @Test
    void aClientThatExpiresWhileItIsClosingJoinsAgainForThat() throws Exception {
        Ref channel = openChannel("closing");
        Driftwood consumer = cluster.connect();
        var followers = abandonUnansweredTake(consumer, "closing");
        int first = consumer.programId();
        var closed = consumer.closeAsync();
        cluster.expire(consumer);
        while (consumer.programId() == first && !closed.isDone()) Thread.sleep(10);
        followers.forEach(EmbeddedNode::resume);
        closed.join();
        assertEquals(List.of(1L, 2L), drain(channel));
    }

    @Test
    void whatWasInHandGoesBackBeforeTheJvmExits() throws Exception {
        Ref channel = openChannel("plain");
        scope.send(channel, Draft.of().longs(1));
        scope.send(channel, Draft.of().longs(2));
        assertEquals(List.of(), expireAndExit("plain"));
        assertEquals(List.of(1L, 2L), drain(channel));
    }

    @Test
    void orIfItPointsToObjectsThatAreNoLongerKeptItGoesToTheHandlerOfUncaughtExceptions() throws Exception {
        Ref channel = openChannel("pointing" + Heir.LATE);
        scope.send(channel, Draft.of().refs(scope.allocate(Draft.of())).longs(1));
        assertEquals(List.of("unreturned 1"), expireAndExit("pointing" + Heir.LATE));
        assertEquals(List.of(), drain(channel));
    }

    @Test
    void andIfThereIsNoHandlerItGoesBackAllTheSame() throws Exception {
        Ref channel = openChannel(Heir.UNHANDLED);
        scope.send(channel, Draft.of().refs(scope.allocate(Draft.of())).longs(1));
        expireAndExit(Heir.UNHANDLED);
        assertEquals(List.of(1L), drain(channel));
    }

    @Test
    @KnownBug("tester-out4-1")
    void evenIfTheClientJoinsAgainLate() throws Exception {
        Ref channel = openChannel(Heir.UNHANDLED + Heir.LATE);
        scope.send(channel, Draft.of().refs(scope.allocate(Draft.of())).longs(1));
        expireAndExit(Heir.UNHANDLED + Heir.LATE);
        assertEquals(List.of(1L), drain(channel));
    }

    /** Returns what the consumer's handler printed. */
    private List<String> expireAndExit(String name) throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        List<String> command = new ArrayList<>(
                List.of(java, "-cp", System.getProperty("java.class.path"), Heir.class.getName(), name));
        command.addAll(cluster.seeds());
        Process consumer = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try (BufferedReader out = consumer.inputReader()) {
            List<String> lines =
                    out.lines().filter(line -> line.startsWith("unreturned")).toList();
            assertEquals(0, consumer.waitFor());
            return lines;
        } finally {
            consumer.destroyForcibly();
        }
    }

    /** Is evicted while it reads the channel's first message, joins again, and leaves closing to the exit. */
    static final class Heir {
        /** How a channel's name ends if it is to hear of the eviction late. */
        static final String LATE = ", late";

        /** How the name begins if it is to have no handler. */
        static final String UNHANDLED = "unhandled";

        private Heir() {}

        static void main(String[] arguments) {
            Thread.setDefaultUncaughtExceptionHandler((_, e) -> {
                if (e instanceof UnreturnedMessagesException unreturned)
                    unreturned.messages().forEach(each -> System.out.println("unreturned " + number(each.message())));
            });
            if (arguments[0].startsWith(UNHANDLED)) Thread.setDefaultUncaughtExceptionHandler(null);
            String[] seeds = List.of(arguments).subList(1, arguments.length).toArray(String[]::new);
            Driftwood heap = Driftwood.connect(seeds);
            Scope scope = heap.scope(PATIENCE);
            Ref channel = requireNonNull(scope.getRoot(arguments[0]));
            CompletableFuture<Void> taken = new CompletableFuture<>();
            Thread.startVirtualThread(new FutureTask<>(() -> scope.receive(channel, PATIENCE, _ -> {
                taken.complete(null);
                return new CompletableFuture<Message>();
            })));
            taken.join();
            var rejoined = nextRejoin(heap);
            try (Operator operator = Operator.connect(Options.seeds(seeds))) {
                if (arguments[0].endsWith(LATE)) LateSuccessor.expire(heap, operator);
                else operator.ask(AdminCommand.EVICT, String.valueOf(heap.programId()));
            }
            rejoined.join();
        }
    }
}
