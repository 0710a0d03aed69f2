package io.driftwood.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.server.PageServer.Page;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PageServerTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    @Test
    void idleConnectionsKeepNobodyOut() throws IOException {
        List<Socket> idle = new ArrayList<>();
        try (PageServer server = start()) {
            for (int i = 0; i < PageServer.MAX_CONNECTIONS; i++) idle.add(new Socket(LOOPBACK, server.port()));
            URI health = URI.create("http://localhost:" + server.port() + "/health?verbose");
            try (var in = health.toURL().openStream()) {
                assertEquals("/health", new String(in.readAllBytes(), UTF_8));
            }
            assertEquals(-1, idle.getFirst().getInputStream().read());
        } finally {
            for (Socket socket : idle) socket.close();
        }
    }

    @Test
    void headHasNoBodyAndNonsenseIsAnError() throws IOException {
        try (PageServer server = start()) {
            assertTrue(ask(server, "HEAD /a HTTP/1.0\r\n\r\n").endsWith("Length: 2\r\nConnection: close\r\n\r\n"));
            assertTrue(ask(server, "hello\n\n").startsWith("HTTP/1.1 400"));
        }
    }

    @Test
    void aProbeForWhichNoThreadCanBeStartedIsOnlyDropped() throws IOException {
        var made = new AtomicInteger();
        ThreadFactory threads = work -> {
            if (made.incrementAndGet() == 2) throw new OutOfMemoryError("unable to create native thread");
            return Thread.ofPlatform().daemon().unstarted(work);
        };
        try (var server =
                        new PageServer(new InetSocketAddress(LOOPBACK, 0), (path, _) -> new Page(200, path), threads);
                var unlucky = new Socket(LOOPBACK, server.port())) {
            unlucky.setSoTimeout(20_000);
            assertEquals(-1, unlucky.getInputStream().read());
            assertTrue(ask(server, "GET /a HTTP/1.0\r\n\r\n").startsWith("HTTP/1.1 200"));
        }
    }

    private static PageServer start() throws IOException {
        return new PageServer(new InetSocketAddress(LOOPBACK, 0), (path, _) -> new Page(200, path));
    }

    private static String ask(PageServer server, String request) throws IOException {
        try (Socket socket = new Socket(LOOPBACK, server.port())) {
            socket.getOutputStream().write(request.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
