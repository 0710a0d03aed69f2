package io.driftwood.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.VersionRange;
import io.driftwood.wire.Writer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class EventLoopTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    private final List<EventLoop> loops = new ArrayList<>();
    private final BlockingQueue<byte[]> replies = new LinkedBlockingQueue<>();
    private final BlockingQueue<Link> lost = new LinkedBlockingQueue<>();
    private final EventLoop client = EventLoop.forClient("test", Link.Role.PROGRAM, Credentials.NONE);

    private record Peer(BiConsumer<Link, byte[]> onFrame, BlockingQueue<Link> lost) implements Actor {
        @Override
        public void receive(Link from, Reader frame) {
            onFrame.accept(
                    from, Arrays.copyOfRange(frame.array(), frame.position(), frame.position() + frame.remaining()));
        }

        @Override
        public void disconnected(Link link) {
            lost.add(link);
        }

        @Override
        public boolean endTurn() {
            return false;
        }
    }

    EventLoopTest() {
        client.start(() -> new Peer((from, frame) -> replies.add(frame), lost));
        loops.add(client);
    }

    @AfterEach
    void closeLoops() {
        loops.forEach(EventLoop::close);
    }

    @Test
    void aLinkSaysWhetherItIsOnLoopbackBeforeItIsDialled() {
        var links = new CompletableFuture<List<Boolean>>();
        client.execute(() -> links.complete(Stream.of("127.0.0.9:1", "[::1]:1", "192.0.2.1:1", "not-looked-up.test:1")
                .map(address -> client.link(address).isLoopback())
                .toList()));
        assertEquals(List.of(true, true, false, false), links.join());
    }

    private EventLoop node(int port, BiConsumer<Link, byte[]> onFrame) {
        var loop = EventLoop.forNode(new Address("127.0.0.1", port), "test:1", Credentials.NONE);
        loops.add(loop);
        loop.start(() -> new Peer(onFrame, new LinkedBlockingQueue<>()));
        return loop;
    }

    private EventLoop echo(int port) {
        return node(port, (from, frame) -> from.send(frame, 0, frame.length));
    }

    private void send(int port, byte... frame) {
        client.execute(() -> client.link("localhost:" + port).send(frame, 0, frame.length));
    }

    private static void write(Socket socket, Writer frame) throws IOException {
        socket.getOutputStream().write(new Writer().bytes(frame.toArray()).toArray());
    }

    @Test
    void framesOfEverySizeArriveWhole() throws Exception {
        int port = echo(0).port();
        var random = new Random(1);
        for (int round = 0; round < 20; round++) {
            List<byte[]> frames = new ArrayList<>();
            for (int i = 0; i < 50; i++) frames.add(new byte[1 + random.nextInt(1 << random.nextInt(19))]);
            if (round == 10) frames.add(new byte[Link.MAX_FRAME_BYTES]);
            frames.forEach(random::nextBytes);
            frames.forEach(frame -> send(port, frame));
            for (byte[] frame : frames) assertArrayEquals(frame, replies.take());
        }
    }

    @Test
    void aNodeThatHasStartedNeedsNoNewThreadToOffloadWork() throws Exception {
        EventLoop node = echo(0);
        Set<Thread> running = Thread.getAllStackTraces().keySet();
        var worker = new CompletableFuture<Thread>();
        node.execute(() -> node.offload(() -> worker.complete(Thread.currentThread()), () -> {}));
        assertTrue(running.contains(worker.get()));
    }

    @Test
    void theFramesOfATurnShareOnePacket() throws Exception {
        int port = echo(0).port();
        client.execute(() -> {
            for (int i = 0; i < 100; i++) client.link("127.0.0.1:" + port).send(new byte[100], 0, 100);
        });
        for (int i = 0; i < 100; i++) replies.take();
        assertTrue(client.traffic().packetsSent() <= 2, client.traffic().toString());
    }

    @Test
    void timersRunWhileHundredsOfAddressesAreDialled() throws Exception {
        int port = echo(0).port();
        int links = 256;
        var dialledByNextTurn = new CompletableFuture<Traffic>();
        client.execute(() -> {
            for (int i = 0; i < links; i++)
                client.link(spelling(i) + ":" + port).send(new byte[1], 0, 1);
            client.schedule(0, () -> client.schedule(0, () -> dialledByNextTurn.complete(client.traffic())));
        });
        assertTrue(dialledByNextTurn.get().connections() < links, "one turn dialled them all");
        for (int i = 0; i < links; i++) replies.take();
    }

    /** One of many ways to write 127.0.0.1, each of which gets a link of its own. */
    private static String spelling(int number) {
        var address = new StringBuilder("[");
        for (int group = 0; group < 5; group++)
            address.append("0".repeat(1 + (number >> 2 * group & 3))).append(':');
        return address + "ffff:7f00:1]";
    }

    @Test
    void aLinkReconnectsToARestartedNode() throws Exception {
        EventLoop first = echo(0);
        int port = first.port();
        send(port, (byte) 1);
        replies.take();
        first.close();
        lost.take();
        echo(port);
        send(port, (byte) 2);
        assertArrayEquals(new byte[] {2}, replies.take());
    }

    @Test
    void aSilentPeerIsDroppedAndItsQueueIsBounded() throws Exception {
        try (var server = new ServerSocket(0, 5, LOOPBACK)) {
            send(server.getLocalPort(), (byte) 1);
            try (Socket socket = server.accept()) {
                write(socket, new Hello(Link.Role.NODE, "", "", 1).answer(""));
                Thread.sleep(400);
                var accepted = new CompletableFuture<Integer>();
                client.execute(() -> {
                    int count = 0;
                    while (client.link("localhost:" + server.getLocalPort()).send(new byte[1 << 20], 0, 1 << 20))
                        count++;
                    accepted.complete(count);
                });
                assertTrue(accepted.get() < 20);
                assertNotNull(lost.poll(10, SECONDS));
            }
        }
    }

    @Test
    void aPeerWhoseWelcomeTakesSecondsToComeIsReached() throws Exception {
        try (var server = new ServerSocket(0, 5, LOOPBACK)) {
            boolean isReached = false;
            for (int dials = 0; dials < 3 && !isReached; dials++) {
                send(server.getLocalPort(), (byte) 1);
                try (Socket socket = server.accept()) {
                    isReached = staysOpenForSeconds(socket);
                }
                Thread.sleep(500);
            }
            assertTrue(isReached);
        }
    }

    @Test
    void andIsThenGivenAsLongForEachAnswer() throws Exception {
        try (var server = new ServerSocket(0, 50, LOOPBACK);
                Socket socket = welcomeLate(server)) {
            assertTrue(sendsUntilClosed(server, socket).toMillis() > 4000);
        }
    }

    @Test
    void unlessItsFirstAnswerShowsThatItWasOnlyPaused() throws Exception {
        try (var server = new ServerSocket(0, 50, LOOPBACK);
                Socket socket = welcomeLate(server)) {
            socket.getInputStream().skipNBytes(socket.getInputStream().available());
            send(server.getLocalPort(), (byte) 1);
            socket.getInputStream().skipNBytes(1);
            socket.getOutputStream().write(new byte[4]);
            assertTrue(sendsUntilClosed(server, socket).toMillis() < 6000);
        }
    }

    /** After the dial has counted as failed. */
    private Socket welcomeLate(ServerSocket server) throws Exception {
        send(server.getLocalPort(), (byte) 1);
        Socket socket = server.accept();
        Thread.sleep(4000);
        assertNotNull(lost.poll(10, SECONDS));
        write(socket, new Hello(Link.Role.NODE, "", "", 1).answer(""));
        Thread.sleep(400);
        return socket;
    }

    private Duration sendsUntilClosed(ServerSocket server, Socket socket) throws Exception {
        Thread.sleep(400);
        long beganNs = System.nanoTime();
        send(server.getLocalPort(), (byte) 1);
        socket.setSoTimeout(30_000);
        var unused = socket.getInputStream().readAllBytes();
        return Duration.ofNanos(System.nanoTime() - beganNs);
    }

    private static boolean staysOpenForSeconds(Socket socket) throws IOException {
        socket.setSoTimeout(7000);
        try {
            var unused = socket.getInputStream().readAllBytes();
            return false;
        } catch (SocketTimeoutException stillOpen) {
            return true;
        }
    }

    @Test
    void aPeerThatOnlyListensIsKept() throws Exception {
        int port = node(0, (from, frame) -> {}).port();
        for (int i = 0; i < 25; i++) {
            send(port, (byte) 1);
            Thread.sleep(100);
        }
        assertNull(lost.poll());
    }

    @Test
    void anotherVersionIsRefusedInWords() throws Exception {
        try (var socket = new Socket(LOOPBACK, echo(0).port())) {
            Writer hello = new Hello(Link.Role.PROGRAM, "", "", 0).write();
            hello.array()[4] = 99;
            write(socket, hello);
            Reader answer =
                    Reader.of(Reader.of(socket.getInputStream().readAllBytes()).bytes());
            assertEquals(
                    "this node speaks protocol version " + VersionRange.SPOKEN + ", not 99", Hello.readRefusal(answer));
        }
    }

    @Test
    void aNodeIsToldWhoseFrameIsSlowToArrive() throws Exception {
        BlockingQueue<String> senders = new LinkedBlockingQueue<>();
        var node = EventLoop.forNode(new Address("127.0.0.1", 0), "test:1", Credentials.NONE);
        loops.add(node);
        node.start(() -> new Actor() {
            @Override
            public void receive(Link from, Reader frame) {}

            @Override
            public void disconnected(Link link) {}

            @Override
            public void arriving(String address) {
                senders.add(address);
            }

            @Override
            public boolean endTurn() {
                return false;
            }
        });
        try (var socket = new Socket(LOOPBACK, node.port())) {
            write(socket, new Hello(Link.Role.NODE, "slow:2", "", 1).write());
            socket.getOutputStream().write(new Writer().i32(1 << 20).toArray());
            for (int i = 0; i < 2000 && senders.size() < 3; i++, Thread.sleep(10))
                socket.getOutputStream().write(0);
            assertEquals(
                    List.of("slow:2", "slow:2", "slow:2"),
                    senders.stream().limit(3).toList());
        }
    }

    @Test
    void aLoopThatIsHeldUpIsStarvedAndOneThatSleepsIsNot() {
        var time = new ThreadTime();
        time.cpuClock = now -> 0;
        time.turnEndedNs = 0;
        time.turnBegan(30_000_000, 50_000_000);
        assertEquals(0, time.starvedNs(30_000_000));
        time.turnEndedNs = 30_000_000;
        time.turnBegan(131_000_000, 50_000_000);
        assertEquals(50_000_000, time.starvedNs(131_000_000));
        time.cpuClock = now -> 4_000_000;
        assertEquals(56_000_000, time.starvedNs(141_000_000));
    }

    @Test
    void badInputClosesOnlyItsOwnLink() throws Exception {
        int port = node(0, (from, frame) -> {
                    if (frame[0] == 0) throw new MalformedException("bad");
                    from.send(frame, 0, frame.length);
                })
                .port();
        try (var socket = new Socket(LOOPBACK, port)) {
            write(socket, new Hello(Link.Role.PROGRAM, "", "", 0).write());
            socket.getOutputStream()
                    .write(new Writer().i32(Link.MAX_FRAME_BYTES + 1).toArray());
            assertTrue(socket.getInputStream().readAllBytes().length > 0);
        }
        send(port, (byte) 0);
        lost.take();
        send(port, (byte) 1);
        assertArrayEquals(new byte[] {1}, replies.take());
    }

    @Test
    void anyOtherExceptionStopsTheLoop() {
        EventLoop node = node(0, (from, frame) -> {
            throw new IllegalStateException("broken");
        });
        send(node.port(), (byte) 1);
        var thrown = assertThrows(ExecutionException.class, () -> node.stopped().get());
        assertTrue(thrown.getCause() instanceof IllegalStateException);
    }

    @Test
    void aPortInUseIsAClearError() {
        int port = echo(0).port();
        var thrown = assertThrows(IllegalArgumentException.class, () -> echo(port));
        assertTrue(String.valueOf(thrown.getMessage()).startsWith("cannot listen on 127.0.0.1:" + port));
    }

    @Test
    void timersAreNeverEarlyAndNoWakeUpIsLost() throws Exception {
        long[] lateNs = new long[2000];
        for (int i = 0; i < lateNs.length; i++) {
            var fired = new CompletableFuture<Long>();
            long dueNs = System.nanoTime() + 200_000;
            client.execute(() -> client.schedule(200_000, () -> fired.complete(System.nanoTime())));
            lateNs[i] = fired.get() - dueNs;
        }
        Arrays.sort(lateNs);
        assertTrue(lateNs[0] >= 0);
        assertTrue(lateNs[lateNs.length / 2] < Sockets.SWEEP_NS / 10, "the sweep, not the wake-up, ran the tasks");
    }
}
