package io.driftwood.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.server.Certificates;
import io.driftwood.transport.Address;
import io.driftwood.transport.Credentials;
import io.driftwood.transport.EventLoop;
import io.driftwood.wire.Reader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** It reads the log, which only this module has. */
@Isolated
@Timeout(60)
class QuietCloseTest {
    private static final class Idle implements Actor {
        @Override
        public void receive(Link from, Reader frame) {}

        @Override
        public void disconnected(Link link) {}

        @Override
        public boolean endTurn() {
            return false;
        }
    }

    @Test
    void aClientThatClosesDuringATlsHandshakeWarnsOfNothing(@TempDir Path directory) throws IOException {
        Path made = directory.resolve("credentials");
        Certificates.make(made, Duration.ofDays(1));
        Credentials token = Credentials.ofToken(made.resolve("program"));
        var log = new ByteArrayOutputStream();
        PrintStream usual = System.err;
        System.setErr(new PrintStream(log, true, UTF_8));
        try (var node =
                EventLoop.forNode(new Address("127.0.0.1", 0), "n:1", Credentials.ofNode(made.resolve("node")))) {
            node.start(Idle::new);
            for (int i = 0; i < 300; i++) dialAndClose("127.0.0.1:" + node.port(), token, i % 100 * 100_000L);
        } finally {
            System.setErr(usual);
        }
        assertFalse(log.toString(UTF_8).contains("RejectedExecution"), () -> log.toString(UTF_8));
    }

    private static void dialAndClose(String address, Credentials token, long afterNs) {
        try (var client = EventLoop.forClient("client", Link.Role.PROGRAM, token)) {
            client.start(Idle::new);
            client.execute(() -> client.link(address).send(new byte[1], 0, 1));
            LockSupport.parkNanos(afterNs);
        }
    }
}
