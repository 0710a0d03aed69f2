package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Founding;
import io.driftwood.client.Message;
import io.driftwood.client.Operator;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.node.NodeSettings;
import io.driftwood.server.ServerSettings;
import io.driftwood.transport.Address;
import io.driftwood.transport.Credentials;
import io.driftwood.wire.Writer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A close never waits long for a cluster that is not there, whatever messages its program has leased. */
@Timeout(120)
class CloseWithoutAClusterTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final String OTHER = "other";
    private static final int HELLO_MAGIC = 0x54465244;

    private final EmbeddedCluster cluster = EmbeddedCluster.start();
    private final Driftwood heap = Driftwood.connect(cluster.options().stayOpenAtExit());
    private final Scope scope = heap.scope(PATIENCE);
    private final Ref channel = scope.openChannel(Place.anywhere(), 1);
    private final List<EmbeddedNode> others = new ArrayList<>();
    private final List<ServerSocket> refusers = new ArrayList<>();

    @AfterEach
    void stop() throws IOException {
        for (ServerSocket listener : refusers) listener.close();
        others.forEach(EmbeddedNode::kill);
        cluster.close();
    }

    private void takeInHand(Draft message) {
        scope.send(channel, message);
        CompletableFuture<Void> taken = new CompletableFuture<>();
        Thread.startVirtualThread(new FutureTask<>(() -> scope.receive(channel, PATIENCE, _ -> {
            taken.complete(null);
            return new CompletableFuture<Message>();
        })));
        taken.join();
    }

    private void assertClosesWithin(Duration limit) throws InterruptedException {
        assertTrue(Thread.startVirtualThread(heap::close).join(limit), "it is still closing");
    }

    private void replaceNodes(Path directory) {
        cluster.nodes().forEach(EmbeddedNode::kill);
        for (EmbeddedNode old : cluster.nodes()) {
            String name = "node-" + old.id();
            var node = NodeSettings.of(OTHER, old.address(), name, cluster.seeds(), 64 << 20);
            var settings = new ServerSettings(
                    Address.parse(old.address()), directory.resolve(name), Credentials.NONE, false, node);
            others.add(new EmbeddedNode(old.id(), settings));
        }
        others.forEach(EmbeddedNode::start);
    }

    @Test
    void notForAReceiveThatHasNoAnswer() throws Exception {
        cluster.nodes().forEach(EmbeddedNode::pause);
        var receive = scope.async().receive(channel, PATIENCE);
        // By the second of these, a turn has ended since the call, and so the request has left.
        for (int turns = 0; turns < 2; turns++) heap.after(Duration.ofMillis(1)).join();
        assertTrue(receive.cancel(false));
        assertClosesWithin(Duration.ofSeconds(20));
    }

    @Test
    void norForAnEmbeddedClusterThatHasBeenDeleted() throws Exception {
        takeInHand(Draft.of().longs(1));
        cluster.close();
        assertClosesWithin(Duration.ofSeconds(20));
    }

    @Test
    void norForOneThatHasBeenReplaced(@TempDir Path directory) throws Exception {
        takeInHand(Draft.of().longs(1));
        replaceNodes(directory);
        try (Operator operator = Operator.connect(cluster.options())) {
            new Founding(operator, OTHER, PATIENCE, () -> {})
                    .found(cluster.seeds().getFirst());
        }
        assertClosesWithin(Duration.ofSeconds(20));
    }

    @Test
    void norIfEveryNodeRefusesItsCredentials() throws Exception {
        takeInHand(Draft.of().longs(1));
        cluster.nodes().forEach(EmbeddedNode::kill);
        for (String address : cluster.seeds()) {
            var listener = new ServerSocket(Address.parse(address).port(), 50, InetAddress.getLoopbackAddress());
            refusers.add(listener);
            Thread.startVirtualThread(() -> refuseAll(listener));
        }
        assertClosesWithin(Duration.ofSeconds(20));
    }

    /** Answers each hello as a node does that has had the token taken from its list. */
    private static void refuseAll(ServerSocket listener) {
        byte[] answer = new Writer()
                .i32(HELLO_MAGIC)
                .u16(0)
                .string("the token is wrong")
                .i64(1)
                .toArray();
        while (!listener.isClosed()) {
            try (Socket socket = listener.accept()) {
                socket.getOutputStream()
                        .write(new Writer()
                                .i32(answer.length)
                                .raw(answer, 0, answer.length)
                                .toArray());
                socket.getInputStream().transferTo(OutputStream.nullOutputStream());
            } catch (IOException hungUp) {
                // It will dial again.
            }
        }
    }
}
