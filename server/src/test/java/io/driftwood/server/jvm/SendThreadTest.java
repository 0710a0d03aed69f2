package io.driftwood.server.jvm;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.server.Certificates;
import io.driftwood.transport.Address;
import io.driftwood.transport.Credentials;
import io.driftwood.transport.EventLoop;
import io.driftwood.wire.Reader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A loop whose writes another thread makes, with real sockets. It is here because only a node can duplicate a descriptor. */
@EnabledOnOs(OS.LINUX)
@Timeout(120)
class SendThreadTest {
    private final List<Peer> peers = new ArrayList<>();
    private final List<Link> links = new ArrayList<>();
    private final Map<Integer, String> duplicates = new ConcurrentHashMap<>();
    private final Random random = new Random(1);

    private record Peer(EventLoop loop, BlockingQueue<byte[]> frames, BlockingQueue<Link> senders) implements Actor {
        @Override
        public void receive(Link from, Reader frame) {
            frames.add(frame.rest());
            senders.add(from);
        }

        @Override
        public void disconnected(Link link) {}

        @Override
        public boolean endTurn() {
            return false;
        }
    }

    @AfterEach
    void close() {
        for (Peer peer : peers) peer.loop.close();
    }

    @Test
    void framesArriveWholeAndInOrderWhicheverThreadWritesThem() throws InterruptedException {
        connect(Credentials.NONE, Credentials.NONE);
        exchange(20);
    }

    @Test
    void theyDoUnderTlsToo(@TempDir Path directory) throws IOException, InterruptedException {
        Certificates.make(directory, Duration.ofDays(1));
        connect(
                Credentials.ofNode(directory.resolve(Certificates.NODE)),
                Credentials.ofToken(directory.resolve(Certificates.PROGRAM)));
        exchange(10);
    }

    @Test
    void aConnectionsSecondDescriptorGoesWithIt() throws InterruptedException {
        connect(Credentials.NONE, Credentials.NONE);
        exchange(1);
        for (Peer program : programs()) program.loop.close();
        while (duplicates.entrySet().stream()
                .anyMatch(each -> nameOf(each.getKey()).equals(each.getValue()))) Thread.sleep(5);
    }

    private void connect(Credentials ofNode, Credentials ofProgram) throws InterruptedException {
        Descriptors descriptors = new Descriptors();
        Peer node = start(
                EventLoop.forNode(new Address("127.0.0.1", 0), "node:1", ofNode).sendAside(socket -> {
                    int duplicate = descriptors.duplicate(socket);
                    duplicates.put(duplicate, nameOf(duplicate));
                    return duplicate;
                }));
        for (int i = 0; i < 3; i++) {
            EventLoop program = start(EventLoop.forClient("test", Link.Role.PROGRAM, ofProgram)).loop;
            Link link = null;
            for (; link == null || links.contains(link); link = node.senders.poll(1, TimeUnit.SECONDS))
                program.execute(
                        () -> program.link("127.0.0.1:" + node.loop.port()).send(new byte[1], 0, 1));
            links.add(link);
        }
    }

    private Peer start(EventLoop loop) {
        Peer peer = new Peer(loop, new LinkedBlockingQueue<>(), new LinkedBlockingQueue<>());
        peers.add(peer);
        loop.start(() -> peer);
        return peer;
    }

    private List<Peer> programs() {
        return peers.subList(1, peers.size());
    }

    /** In every other round the programs read late, so that their sockets fill and writes come out short. */
    private void exchange(int rounds) throws InterruptedException {
        for (int round = 0; round < rounds; round++) {
            boolean fills = round % 2 == 0;
            if (fills) for (Peer program : programs()) program.loop.execute(() -> keepBusy(100_000_000));
            List<byte[]> frames = new ArrayList<>();
            for (int i = 0; i < 30; i++)
                frames.add(new byte[1 + random.nextInt(fills ? 400_000 : 1 << random.nextInt(17))]);
            frames.forEach(random::nextBytes);
            for (byte[] frame : frames)
                CompletableFuture.runAsync(() -> sendInALongTurn(frame), peers.getFirst().loop)
                        .join();
            for (Peer program : programs()) for (byte[] frame : frames) assertArrayEquals(frame, program.frames.take());
        }
        assertTrue(duplicates.size() >= links.size(), "every connection has lent a write");
    }

    private void sendInALongTurn(byte[] frame) {
        for (Link link : links) assertTrue(link.send(frame, 0, frame.length));
        keepBusy(210_000);
    }

    private static void keepBusy(long ns) {
        for (long endNs = System.nanoTime() + ns; System.nanoTime() - endNs < 0; )
            LockSupport.parkNanos(endNs - System.nanoTime());
    }

    private static String nameOf(int descriptor) {
        try {
            return Files.readSymbolicLink(Path.of("/proc/self/fd/" + descriptor))
                    .toString();
        } catch (IOException closed) {
            return "";
        }
    }
}
