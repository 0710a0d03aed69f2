package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Message;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** Promise 10. Two clients close, each with a message in hand, in an outage that outlasts the close. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CloseInAnOutageTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration LONGEST_CLOSE = Duration.ofSeconds(15);

    private final EmbeddedCluster cluster = EmbeddedCluster.start();
    private final Scope scope = cluster.connect().scope(PATIENCE);

    private final List<Driftwood> consumers = new ArrayList<>();

    /** By the name of each client's channel. */
    private final Map<String, Boolean> endedInTheOutage = new ConcurrentHashMap<>();

    @BeforeAll
    @Timeout(180)
    void closeThemAll() throws InterruptedException {
        List<Thread> closers = new ArrayList<>();
        try (Scope brief = cluster.connect().scope(PATIENCE)) {
            Draft pointing = Draft.of().refs(brief.allocate(Draft.of().longs(7)));
            closers.add(closer("pointing", brief, pointing));
            closers.add(closer("plain", brief, Draft.of().longs(1)));
        }
        cluster.awaitSettled();
        cluster.nodes().forEach(EmbeddedNode::pause);
        closers.forEach(Thread::start);
        for (Thread closer : closers) endedInTheOutage.put(closer.getName(), closer.join(LONGEST_CLOSE));
        cluster.awaitSettled();
        consumers.forEach(cluster::expire); // One that closed in the outage could not leave.
        cluster.awaitCollection();
    }

    /** Has a new client take the message, and gives the thread that will close it. */
    private Thread closer(String name, Scope sender, Draft message) {
        Ref channel = sender.openChannel(Place.anywhere(), 1);
        sender.setRoot(name, channel);
        sender.send(channel, message);
        Driftwood heap = Driftwood.connect(cluster.options().stayOpenAtExit());
        consumers.add(heap);
        Scope theirs = heap.scope(PATIENCE);
        Ref same = requireNonNull(theirs.getRoot(name));
        CompletableFuture<Void> taken = new CompletableFuture<>();
        Thread.startVirtualThread(new FutureTask<>(() -> theirs.receive(same, PATIENCE, _ -> {
            taken.complete(null);
            return new CompletableFuture<Message>();
        })));
        taken.join();
        return Thread.ofVirtual().name(name).unstarted(heap::close);
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    private List<Message> drain(String name) throws InterruptedException {
        Ref channel = requireNonNull(scope.getRoot(name));
        List<Message> arrived = new ArrayList<>();
        for (var next = scope.receive(channel, Duration.ZERO);
                next.isPresent();
                next = scope.receive(channel, Duration.ZERO)) arrived.add(next.get());
        return arrived;
    }

    @Test
    void neitherCloseWaitsForTheCluster() {
        assertEquals(Map.of("pointing", true, "plain", true), endedInTheOutage);
    }

    @Test
    void eachMessageIsInItsChannelOnceWithWhatItPointsTo() throws InterruptedException {
        List<Message> arrived = drain("pointing");
        assertEquals(1, arrived.size());
        assertEquals(7, scope.getLong(requireNonNull(arrived.getFirst().ref(0)), 0));
        assertEquals(1, drain("plain").size());
    }
}
