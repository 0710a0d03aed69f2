package io.driftwood.server;

import static io.driftwood.platform.Link.Role.NODE;
import static io.driftwood.platform.Link.Role.OPERATOR;
import static io.driftwood.platform.Link.Role.PROGRAM;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.transport.Address;
import io.driftwood.transport.Credentials;
import io.driftwood.transport.EventLoop;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Who gets in, and as what, over real TLS. */
class AdmissionTest {
    private final Path ours;
    private final Path theirs;

    record Peer(BiConsumer<Link, Reader> onFrame) implements Actor {
        @Override
        public void receive(Link from, Reader frame) {
            onFrame.accept(from, frame);
        }

        @Override
        public void disconnected(Link link) {}

        @Override
        public boolean endTurn() {
            return false;
        }
    }

    AdmissionTest(@TempDir Path directory) {
        ours = directory.resolve("ours");
        theirs = directory.resolve("theirs");
    }

    @BeforeEach
    void makeCredentials() throws IOException {
        Certificates.make(ours, Duration.ofDays(1));
        Certificates.make(theirs, Duration.ofDays(1));
    }

    /** The role that the node saw on a large frame, or else why it was refused. */
    static String attempt(Credentials nodes, Link.Role role, Credentials shown) {
        var outcome = new CompletableFuture<String>();
        try (var node = EventLoop.forNode(new Address("127.0.0.1", 0), "node:1", nodes);
                var caller = EventLoop.forClient("caller", role, shown)) {
            node.start(() -> new Peer((from, frame) ->
                    from.send(new Writer().string(from.role().name()).bytes(frame.bytes()))));
            caller.onRefused((_, reason) -> outcome.complete(reason));
            caller.start(() -> new Peer((_, frame) -> outcome.complete(frame.string())));
            caller.execute(() -> keepSending(caller, "127.0.0.1:" + node.port()));
            return outcome.orTimeout(20, TimeUnit.SECONDS).join();
        }
    }

    private static void keepSending(EventLoop caller, String address) {
        caller.link(address).send(new Writer().bytes(new byte[3 << 20]));
        caller.schedule(2_000_000_000L, () -> keepSending(caller, address));
    }

    private String attempt(Link.Role role, Credentials shown) {
        return attempt(Credentials.ofNode(ours.resolve("node")), role, shown);
    }

    private Credentials token(String whose) {
        return Credentials.ofToken(ours.resolve(whose));
    }

    @Test
    void eachCredentialGetsItsRole() {
        assertEquals("NODE", attempt(NODE, Credentials.ofNode(ours.resolve("node"))));
        assertEquals("PROGRAM", attempt(PROGRAM, token("program")));
        assertEquals("OPERATOR", attempt(OPERATOR, token("operator")));
        assertEquals("PROGRAM", attempt(PROGRAM, token("operator")));
    }

    @Test
    void aWrongTokenIsRefused() throws IOException {
        String authority = Files.readString(ours.resolve("program/ca.pem"));
        assertEquals("the token is wrong", attempt(PROGRAM, Credentials.ofToken(authority, "guess")));
        assertEquals("the token is wrong", attempt(PROGRAM, Credentials.ofToken(authority, "")));
    }

    @Test
    void aRunningProgramThatIsTurnedAwayReadsItsTokenAgain() throws IOException {
        Path file = ours.resolve("program/token");
        String current = Files.readString(file);
        Files.writeString(file, "withdrawn");
        var admitted = new CompletableFuture<Link.Role>();
        try (var node = EventLoop.forNode(
                        new Address("127.0.0.1", 0), "node:1", Credentials.ofNode(ours.resolve("node")));
                var caller = EventLoop.forClient("caller", PROGRAM, token("program"))) {
            Files.writeString(file, current);
            node.start(() -> new Peer((from, _) -> admitted.complete(from.role())));
            caller.start(() -> new Peer((_, _) -> {}));
            caller.execute(() -> keepSending(caller, "127.0.0.1:" + node.port()));
            assertEquals(PROGRAM, admitted.orTimeout(20, TimeUnit.SECONDS).join());
        }
    }

    @Test
    void aProgramCannotBeANodeOrAnOperator() {
        assertEquals("a node must show a certificate of this cluster", attempt(NODE, token("program")));
        assertEquals("a node must show a certificate of this cluster", attempt(NODE, token("operator")));
        assertEquals("the token is not an operator's", attempt(OPERATOR, token("program")));
    }

    @Test
    void aForeignCertificateIsRefused() throws IOException {
        // The intruder trusts our authority, whose certificate is no secret, so it is our node that must say no.
        Files.copy(ours.resolve("node/ca.pem"), theirs.resolve("node/ca.pem"), StandardCopyOption.REPLACE_EXISTING);
        String outcome = attempt(NODE, Credentials.ofNode(theirs.resolve("node")));
        assertTrue(outcome.contains("certificate"), outcome);
    }

    @Test
    void aTokenIsNeverShownToAForeignNode() {
        String outcome = attempt(Credentials.ofNode(theirs.resolve("node")), PROGRAM, token("program"));
        assertTrue(outcome.startsWith("TLS failed"), outcome);
    }

    @Test
    void tlsOnOneSideOnlyIsAClearError() {
        assertEquals("this cluster requires TLS and credentials", attempt(NODE, Credentials.NONE));
        assertEquals("the node does not use TLS", attempt(Credentials.NONE, PROGRAM, token("program")));
    }

    @Test
    void credentialsAreNeverOverwritten() {
        assertThrows(IllegalArgumentException.class, () -> Certificates.make(ours, Duration.ofDays(1)));
    }
}
