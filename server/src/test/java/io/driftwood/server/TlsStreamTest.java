package io.driftwood.server;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.transport.Address;
import io.driftwood.transport.Credentials;
import io.driftwood.transport.EventLoop;
import io.driftwood.wire.Reader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Frames over real TLS, between a program's engine and a node's. */
class TlsStreamTest {
    private static final int FRAMES = 400;

    private record Peer(BiConsumer<Link, Reader> onFrame) implements Actor {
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

    private static byte[] frame(int caller, int number) {
        var random = new SplittableRandom(1000L * caller + number);
        byte[] bytes = new byte[1 + random.nextInt(1 << random.nextInt(19))];
        random.nextBytes(bytes);
        return bytes;
    }

    /** A node reads every connection into the same buffer, and most reads end within a record. */
    @Test
    void framesOfAnySizeComeBackUnchangedToEachOfSeveralPrograms(@TempDir Path directory) throws IOException {
        echoToSeveralPrograms(directory);
    }

    /** The JDK changes its keys after 137 GB, and reads that limit only once. So this takes a JVM of its own. */
    @ParameterizedTest(name = "the node without BoringSSL: {0}")
    @ValueSource(booleans = {false, true})
    void andWhileKeysKeepChanging(boolean hasNoBoringSsl, @TempDir Path directory) throws Exception {
        Path output = directory.resolve("output");
        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Dio.netty.handler.ssl.noOpenSsl=" + hasNoBoringSsl,
                        "-cp",
                        System.getProperty("java.class.path"),
                        TlsStreamTest.class.getName(),
                        directory.resolve("certificates").toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        assertEquals(0, process.waitFor(), Files.readString(output));
    }

    static void main(String[] arguments) throws IOException {
        Security.setProperty("jdk.tls.keyLimits", "AES/GCM/NoPadding KeyUpdate 2^20");
        echoToSeveralPrograms(Path.of(arguments[0]));
    }

    private static void echoToSeveralPrograms(Path directory) throws IOException {
        Certificates.make(directory, Duration.ofDays(1));
        try (var node = EventLoop.forNode(
                new Address("127.0.0.1", 0), "node:1", Credentials.ofNode(directory.resolve("node")))) {
            node.start(() -> new Peer((from, frame) -> from.send(frame.array(), frame.position(), frame.remaining())));
            Credentials token = Credentials.ofToken(directory.resolve("program"));
            IntStream.range(0, 3).parallel().forEach(caller -> echo(caller, "127.0.0.1:" + node.port(), token));
        }
    }

    private static void echo(int caller, String address, Credentials token) {
        List<byte[]> heard = new ArrayList<>();
        var done = new CompletableFuture<Boolean>();
        try (var loop = EventLoop.forClient("caller", Link.Role.PROGRAM, token)) {
            loop.start(() -> new Peer((_, frame) -> {
                heard.add(frame.rest());
                if (heard.size() == FRAMES) done.complete(true);
            }));
            loop.execute(() -> {
                for (int number = 0; number < FRAMES; number++) {
                    byte[] bytes = frame(caller, number);
                    loop.link(address).send(bytes, 0, bytes.length);
                }
            });
            done.orTimeout(60, TimeUnit.SECONDS).join();
        }
        for (int number = 0; number < FRAMES; number++) assertArrayEquals(frame(caller, number), heard.get(number));
    }
}
