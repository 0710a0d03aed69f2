package io.driftwood.server;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Link;
import io.driftwood.server.AdmissionTest.Peer;
import io.driftwood.testing.Slow;
import io.driftwood.transport.Address;
import io.driftwood.transport.Credentials;
import io.driftwood.transport.EventLoop;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Writer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node and a program that run on while their files are changed. */
@Slow
@Timeout(120)
class CredentialReloadTest {
    private static final String DIGESTS = "node/program-tokens.sha256";

    private final Path inUse;
    private final Path fresh;
    private final Credentials ofNode;
    private final Credentials ofProgram;
    private final EventLoop node;
    private final EventLoop program;
    private final BlockingQueue<Link> callers = new LinkedBlockingQueue<>();

    CredentialReloadTest(@TempDir Path directory) throws IOException {
        inUse = directory.resolve("in-use");
        fresh = directory.resolve("fresh");
        Certificates.make(inUse, Duration.ofDays(1));
        Certificates.make(fresh, Duration.ofDays(2));
        ofNode = Credentials.ofNode(inUse.resolve("node"));
        ofProgram = Credentials.ofToken(inUse.resolve("program"));
        node = EventLoop.forNode(new Address("127.0.0.1", 0), "node:1", ofNode);
        node.start(() -> new Peer((from, _) -> callers.add(from)));
        program = EventLoop.forClient("program", Link.Role.PROGRAM, ofProgram);
        program.start(() -> new Peer((_, _) -> {}));
    }

    @AfterEach
    void close() {
        program.close();
        node.close();
    }

    @Test
    void aHalfWrittenOrMismatchedFileOfANodeChangesNothing() throws Exception {
        String authority = Files.readString(inUse.resolve("node/ca.pem"));
        assertKept(ofNode, "node/ca.pem", authority + fresh("node/ca.pem").substring(0, 200), "ca.pem is cut short");
        assertKept(ofNode, "node/ca.pem", fresh("node/ca.pem"), "signed by an authority in ca.pem");
        assertKept(ofNode, "node/node.pem", fresh("node/node.pem"), "node.key");
        assertKept(ofNode, "node/node.key", "", "node.key is empty");
        assertKept(ofNode, DIGESTS, fresh(DIGESTS).substring(0, 40), "line 1 of");
    }

    @Test
    void aHalfWrittenFileOfAProgramChangesNothing() throws Exception {
        assertKept(ofProgram, "program/ca.pem", fresh("program/ca.pem").substring(0, 200), "ca.pem is cut short");
        assertKept(ofProgram, "program/token", "\n", "token is empty");
    }

    @Test
    void aProgramWhoseNewTokenIsWrongGoesOnWithTheLastGoodOne() throws Exception {
        String good = call().token();
        assertKept(ofProgram, "program/token", "", "is empty", "0123abcd");
        assertEquals(good, reconnect().token());
    }

    @Test
    void threadsThatShareIdleCredentialsAllDialWithTheNewOnes() throws Exception {
        Credentials idle = Credentials.ofNode(inUse.resolve("node"));
        for (String file : new String[] {"node/ca.pem", "node/node.pem", "node/node.key"})
            Files.writeString(inUse.resolve(file), fresh(file));
        Callable<Object> dial = () -> {
            try (var loop = EventLoop.forClient("dialler", Link.Role.NODE, idle)) {
                Object inForce = idle.expiries();
                loop.start(() -> new Peer((_, _) -> {}));
                return inForce;
            }
        };
        Object wanted = Credentials.ofNode(fresh.resolve("node")).expiries();
        assertNotEquals(wanted, idle.expiries());
        try (var threads = Executors.newFixedThreadPool(4)) {
            for (var each : threads.invokeAll(Collections.nCopies(4, dial))) assertEquals(wanted, each.get());
        }
    }

    @Test
    void aWithdrawnTokenLosesItsConnectionAndItsSuccessorGetsOne() throws Exception {
        Link first = call();
        Files.writeString(inUse.resolve(DIGESTS), fresh(DIGESTS));
        await(() -> !isOpen(first));
        Files.writeString(inUse.resolve("program/token"), fresh("program/token"));
        assertEquals(fresh(DIGESTS).strip(), call().token());
    }

    @Test
    void aProgramLeavesANodeWhoseAuthorityItNoLongerTrusts() throws Exception {
        Link first = call();
        Files.writeString(inUse.resolve("program/ca.pem"), fresh("program/ca.pem"));
        await(() -> !isOpen(first));
        for (String file : new String[] {"node/ca.pem", "node/node.pem", "node/node.key"})
            Files.writeString(inUse.resolve(file), fresh(file));
        call();
        assertEquals(Credentials.ofNode(fresh.resolve("node")).expiries(), ofNode.expiries());
    }

    @Test
    void aNodeDropsAPeerThatShowedARevokedCertificate() throws Exception {
        // The peer goes on trusting both authorities, so only the node can end their connection.
        Path peers = Files.createDirectory(inUse.resolve("peer"));
        try (var files = Files.list(inUse.resolve("node"))) {
            for (Path file : files.toList()) Files.copy(file, peers.resolve(file.getFileName()));
        }
        Files.writeString(peers.resolve("ca.pem"), fresh("node/ca.pem"), APPEND);
        try (var peer = EventLoop.forClient("peer", Link.Role.NODE, Credentials.ofNode(peers))) {
            peer.start(() -> new Peer((_, _) -> {}));
            Link first = callFrom(peer);
            for (String file : new String[] {"node/ca.pem", "node/node.pem", "node/node.key"})
                Files.writeString(inUse.resolve(file), fresh(file));
            await(() -> !isOpen(first));
        }
        String outcome = AdmissionTest.attempt(ofNode, Link.Role.NODE, Credentials.ofNode(peers));
        assertTrue(outcome.contains("certificate"), outcome);
    }

    @Test
    void nodesMakeTheirConnectionsAgainBeforeTheOldAuthorityIsWithdrawn() throws Exception {
        Files.writeString(inUse.resolve("node/ca.pem"), fresh("node/ca.pem"), APPEND);
        Files.writeString(fresh.resolve("node/ca.pem"), Files.readString(inUse.resolve("node/ca.pem")));
        Credentials ofPeer = Credentials.ofNode(fresh.resolve("node"));
        try (var peer = EventLoop.forClient("peer", Link.Role.NODE, ofPeer)) {
            peer.start(() -> new Peer((_, _) -> {}));
            Link first = callFrom(peer);
            for (String file : new String[] {"node/node.pem", "node/node.key"})
                Files.writeString(inUse.resolve(file), fresh(file));
            await(() -> !isOpen(first));
            Link second = callFrom(peer);
            Thread.sleep(11_000);
            assertTrue(isOpen(second));
        }
    }

    @Test
    void aCertificateThatIsWithdrawnBetweenTheHandshakeAndTheHelloAdmitsNobody() throws Exception {
        Path files = inUse.resolve("node");
        var tls = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(files.resolve("ca.pem").toFile())
                .keyManager(
                        files.resolve("node.pem").toFile(),
                        files.resolve("node.key").toFile())
                .build();
        byte[] hello = helloOfANode();
        var renewed = Credentials.ofNode(fresh.resolve("node")).expiries();
        try (var socket = (SSLSocket)
                tls.context().getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), node.port())) {
            socket.startHandshake();
            for (String file : new String[] {"node/ca.pem", "node/node.pem", "node/node.key"})
                Files.writeString(inUse.resolve(file), fresh(file));
            await(() -> ofNode.expiries().equals(renewed));
            socket.getOutputStream().write(new Writer().bytes(hello).toArray());
            String answer = new String(nextFrame(socket), StandardCharsets.ISO_8859_1);
            assertTrue(answer.contains("has been withdrawn"), answer);
        }
    }

    private static byte[] helloOfANode() throws IOException {
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var peer = EventLoop.forClient("peer", Link.Role.NODE, Credentials.NONE)) {
            peer.start(() -> new Peer((_, _) -> {}));
            peer.execute(() -> peer.link("127.0.0.1:" + listener.getLocalPort()).send(new Writer().u8(1)));
            try (Socket socket = listener.accept()) {
                return nextFrame(socket);
            }
        }
    }

    private static byte[] nextFrame(Socket socket) throws IOException {
        var in = socket.getInputStream();
        return in.readNBytes(
                ByteBuffer.wrap(in.readNBytes(4)).order(ByteOrder.LITTLE_ENDIAN).getInt());
    }

    @Test
    void aNodeWhoseCertificateHasExpiredStillTakesEachStepOfAChange() throws Exception {
        Path expired = inUse.resolveSibling("expired");
        Certificates.make(expired, Duration.ofDays(-1));
        Credentials credentials = Credentials.ofNode(expired.resolve("node"));
        try (var late = EventLoop.forNode(new Address("127.0.0.1", 0), "node:2", credentials)) {
            late.start(() -> new Peer((_, _) -> {}));
            for (String file : new String[] {DIGESTS, "node/ca.pem"}) {
                String both = Files.readString(expired.resolve(file)) + fresh(file);
                // A complaint ends only when the files are in force, so one is provoked first.
                Files.writeString(expired.resolve(file), "");
                await(() -> credentials.trouble().contains("is empty"));
                Files.writeString(expired.resolve(file), both);
                await(() -> credentials.trouble().isEmpty());
            }
            for (String file : new String[] {"node/node.pem", "node/node.key"})
                Files.writeString(expired.resolve(file), fresh(file));
            var renewed = Credentials.ofNode(fresh.resolve("node")).expiries();
            await(() -> credentials.expiries().equals(renewed));
        }
    }

    @Test
    void anExpiredCertificateNeverReplacesAGoodOne() throws Exception {
        var before = ofNode.expiries();
        Path expired = inUse.resolveSibling("expired");
        Certificates.make(expired, Duration.ofDays(-1));
        // All the files change at once, so the complaint can be of nothing but the date.
        Files.move(inUse.resolve("node"), inUse.resolve("former"));
        await(() -> ofNode.trouble().contains("cannot read"));
        Files.move(expired.resolve("node"), inUse.resolve("node"));
        await(() -> ofNode.trouble().contains("not have expired"));
        assertEquals(before, ofNode.expiries());
    }

    private void assertKept(Credentials whose, String file, String bad, String complaint) throws Exception {
        assertKept(whose, file, bad, complaint, Files.readString(inUse.resolve(file)));
    }

    private void assertKept(Credentials whose, String file, String bad, String complaint, String afterwards)
            throws Exception {
        Link before = call();
        Files.writeString(inUse.resolve(file), bad);
        await(() -> whose.trouble().contains(complaint));
        assertTrue(isOpen(before), complaint);
        assertEquals(before.token(), reconnect().token(), complaint);
        Files.writeString(inUse.resolve(file), afterwards);
        await(() -> whose.trouble().isEmpty());
    }

    private String fresh(String file) throws IOException {
        return Files.readString(fresh.resolve(file));
    }

    private Link reconnect() throws InterruptedException {
        Link old = call();
        node.execute(() -> old.reject(new MalformedException("the test hangs up")));
        return call();
    }

    private Link call() throws InterruptedException {
        return callFrom(program);
    }

    /** Sends frames until one arrives, and returns the open link that it came on. */
    private Link callFrom(EventLoop caller) throws InterruptedException {
        while (true) {
            caller.execute(() -> caller.link("127.0.0.1:" + node.port()).send(new Writer().u8(1)));
            Link link = callers.poll(200, MILLISECONDS);
            if (link != null && isOpen(link)) return link;
        }
    }

    private boolean isOpen(Link link) {
        return CompletableFuture.supplyAsync(link::isConnected, node).join();
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) Thread.sleep(20);
    }
}
