package io.driftwood.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.node.NodeHealth;
import io.driftwood.transport.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EndpointsTest {
    @Test
    void aNodeThatIsStillReadingItsDiskIsAliveAndNotReady() throws IOException {
        try (var endpoints = new Endpoints(new Address("127.0.0.1", 0))) {
            expect(endpoints, "/health", 200, "This node is starting");
            expect(endpoints, "/ready", 503, "This node is starting");
            expect(endpoints, "/metrics", 200, "driftwood_ready 0");
            endpoints.started(
                    () -> CompletableFuture.completedFuture(new NodeHealth(1, true, true, List.of())),
                    CompletableFuture::new,
                    _ -> new CompletableFuture<>());
            expect(endpoints, "/ready", 200, "ready");
        }
    }

    @Test
    void aNodeThatNeedsAnOperatorIsStillLive() throws IOException {
        try (var endpoints = started(new NodeHealth(1, false, false, List.of("Shard 2 is stuck.")))) {
            expect(endpoints, "/health", 503, "Shard 2 is stuck.");
            expect(endpoints, "/live", 200, "live");
        }
    }

    @Test
    void itSaysWhetherThisNodeOrOthersAreSafeToStop() throws IOException {
        try (var endpoints = started(new NodeHealth(1, true, true, List.of()))) {
            expect(endpoints, "/safe-to-stop", 200, "safe to stop");
            expect(endpoints, "/safe-to-stop?zone=eu%20west", 503, "Not zone eu west.");
            for (String query : List.of("zone", "zone=", "region=a", "zone=a&zone=b", "zone=%"))
                expect(endpoints, "/safe-to-stop?" + query, 400, "?zone=");
        }
    }

    private static Endpoints started(NodeHealth health) {
        var endpoints = new Endpoints(new Address("127.0.0.1", 0));
        endpoints.started(
                () -> CompletableFuture.completedFuture(health),
                CompletableFuture::new,
                nodes -> CompletableFuture.completedFuture(nodes == null ? "" : "Not " + nodes + "."));
        return endpoints;
    }

    private static void expect(Endpoints endpoints, String path, int code, String text) throws IOException {
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), endpoints.port())) {
            socket.getOutputStream().write(("GET " + path + " HTTP/1.1\r\n\r\n").getBytes(UTF_8));
            String page = new String(socket.getInputStream().readAllBytes(), UTF_8);
            assertTrue(page.startsWith("HTTP/1.1 " + code) && page.contains(text), page);
        }
    }
}
