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
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Refs;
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

/** Promise 10, for the messages that a program has leased for nobody when it expires. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ExpiredReceiverTest {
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

    /** Leaves the request in the log of the shard's leader, which can't commit it until the nodes that are returned resume. */
    private List<EmbeddedNode> abandonUnansweredReceive(Driftwood consumer, String name) throws InterruptedException {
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
        // By the second of these, a turn has ended since the call, and so the request has left.
        for (int turns = 0; turns < 2; turns++)
            consumer.after(Duration.ofMillis(1)).join();
        assertTrue(receive.cancel(false));
        return followers;
    }

    @Test
    void whatAnUnansweredRequestLeasedComesBack() throws Exception {
        Ref channel = openChannel("unanswered");
        try (Driftwood consumer = cluster.connect()) {
            var followers = abandonUnansweredReceive(consumer, "unanswered");
            var rejoined = nextRejoin(consumer);
            cluster.expire(consumer);
            rejoined.join();
            followers.forEach(EmbeddedNode::resume);
        }
        cluster.awaitCollection();
        assertEquals(List.of(1L, 2L), drain(channel));
    }

    @Test
    void soItDoesIfTheClientExpiresWhileItIsClosing() throws Exception {
        Ref channel = openChannel("closing");
        Driftwood consumer = cluster.connect();
        var followers = abandonUnansweredReceive(consumer, "closing");
        var closed = consumer.closeAsync();
        cluster.expire(consumer);
        followers.forEach(EmbeddedNode::resume);
        closed.join();
        cluster.awaitCollection();
        assertEquals(List.of(1L, 2L), drain(channel));
    }

    @Test
    void whatWasInHandIsWholeAfterTheJvmHasExited() throws Exception {
        assertWholeAfterExpiryAndExit("prompt");
    }

    @Test
    void evenIfTheClientJoinsAgainLate() throws Exception {
        assertWholeAfterExpiryAndExit("paused" + Receiver.LATE);
    }

    /** The first message has the only reference to its enclosure. */
    private void assertWholeAfterExpiryAndExit(String name) throws Exception {
        Ref channel = openChannel(name);
        try (Scope brief = sender.scope(PATIENCE)) {
            brief.send(channel, Draft.of().refs(brief.allocate(Draft.of().longs(7))));
        }
        scope.send(channel, Draft.of().longs(2));
        expireAndExit(name);
        cluster.awaitCollection();
        Message first = scope.receive(channel, Duration.ZERO).orElseThrow();
        assertEquals(7, scope.getLong(requireNonNull(first.ref(0)), 0));
        assertEquals(List.of(2L), drain(channel));
    }

    private void expireAndExit(String name) throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        List<String> command = new ArrayList<>(
                List.of(java, "-cp", System.getProperty("java.class.path"), Receiver.class.getName(), name));
        command.addAll(cluster.seeds());
        Process consumer = new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            assertEquals(0, consumer.waitFor());
        } finally {
            consumer.destroyForcibly();
        }
    }

    /** Is evicted while it reads the channel's first message, joins again, and leaves closing to the exit. */
    static final class Receiver {
        /** How a channel's name ends if it is to hear of the eviction late. */
        static final String LATE = ", late";

        private Receiver() {}

        static void main(String[] arguments) {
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
                if (arguments[0].endsWith(LATE)) LateExpiry.expire(heap, operator);
                else operator.ask(AdminCommand.EVICT, String.valueOf(heap.programId()));
            }
            rejoined.join();
        }
    }
}
