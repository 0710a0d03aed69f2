package io.driftwood.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.platform.Link.Role;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.platform.MemoryBudget.Usage;
import io.driftwood.platform.MemoryBudget.Use;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** M1: no peer takes a node's sockets past their shares of the budget, or keeps a share from the others. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SocketBudgetTest {
    private static final int MIB = 1 << 20;
    private static final int SLOW_ANSWER_BYTES = 77;

    private final List<Socket> sockets = new ArrayList<>();
    private final AtomicReference<String> overrun = new AtomicReference<>("");
    private MemoryBudget budget = new MemoryBudget();
    private EventLoop node = EventLoop.forNode(new Address("127.0.0.1", 0), "node:1", Credentials.NONE);

    /** Answers each frame with as many bytes as its first four ask for. */
    private static final class Responder implements Actor {
        @Override
        public void receive(Link from, Reader frame) {
            int bytes = frame.i32();
            if (bytes == SLOW_ANSWER_BYTES) LockSupport.parkNanos(2_000_000);
            byte[] answer = new byte[bytes];
            from.send(answer, 0, answer.length);
        }

        @Override
        public void disconnected(Link link) {}

        @Override
        public boolean endTurn() {
            return false;
        }
    }

    private void start(int budgetDivisor, int maxConnections) {
        node.close();
        budget = new MemoryBudget(MemoryBudget.DEFAULT_BYTES / budgetDivisor);
        node = EventLoop.forNode(new Address("127.0.0.1", 0), "node:1", Credentials.NONE, budget)
                .limitConnections(maxConnections)
                .afterEachTurn(nowNs -> {
                    for (Usage usage : budget.usage()) if (usage.bytes() > usage.limitBytes()) overrun.set("" + usage);
                });
        node.start(Responder::new);
    }

    @AfterEach
    void allIsGivenBack() throws Exception {
        try {
            for (Socket socket : sockets) socket.close();
            for (Use use : Use.values()) await(() -> usage(use).bytes() == 0);
            assertEquals("", overrun.get());
        } finally {
            node.close();
        }
    }

    @Test
    void unfinishedFramesAreDroppedAndOthersGetThrough() throws Exception {
        start(4, 1000);
        List<Socket> stalled = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            stalled.add(greeted(Role.PROGRAM));
            stalled.get(i).getOutputStream().write(Arrays.copyOf(frame(7, 2 * MIB), 2 * MIB - 100));
        }
        assertTrue(usage(Use.CLIENT_INPUT).refusals() > 0);
        assertEquals(1, ask(greeted(Role.PROGRAM), 1, 100_000));
        assertEquals(2, ask(greeted(Role.NODE), 2, 4 * MIB));

        await(() -> usage(Use.CLIENT_INPUT).bytes() <= usage(Use.CLIENT_INPUT).limitBytes() / 2);
        assertEquals(3, ask(greeted(Role.PROGRAM), 3, 2 * MIB));
        for (Socket socket : stalled) {
            // Whether or not its frame was dropped, the stream is still in step.
            socket.getOutputStream().write(new byte[104]);
            int answer = ask(socket, 5, 4);
            assertEquals(5, answer == 7 ? read(socket).length : answer);
        }
    }

    @Test
    void peersThatDoNotReadAreClosedAndOthersAreAnswered() throws Exception {
        start(4, 1000);
        for (int i = 0; i < 30; i++) {
            Socket deaf = greeted(Role.PROGRAM);
            for (int ask = 0; ask < 8; ask++) deaf.getOutputStream().write(frame(2 * MIB, 4));
        }
        await(() -> usage(Use.CLIENT_OUTPUT).refusals() > 0);
        assertEquals(100_000, ask(greeted(Role.PROGRAM), 100_000, 4));
        assertEquals(4 * MIB, ask(greeted(Role.NODE), 4 * MIB, 4));

        await(() -> usage(Use.CLIENT_OUTPUT).bytes() <= usage(Use.CLIENT_OUTPUT).limitBytes() / 2);
        assertEquals(2 * MIB, ask(greeted(Role.PROGRAM), 2 * MIB, 4));
    }

    @Test
    void strangersWaitTheirTurnAndDisplaceNobody() throws Exception {
        start(256, 1000);
        Socket early = greeted(Role.PROGRAM);
        for (int i = 0; i < 100; i++) connect().getOutputStream().write(1);
        assertEquals(1, ask(greeted(Role.PROGRAM), 1, 4));
        assertEquals(1, ask(early, 1, 4));
    }

    @Test
    void theLastConnectionsAreForNodesAndOperators() throws Exception {
        start(1, 40);
        for (int i = 0; i < 30; i++) greeted(Role.PROGRAM);
        assertEquals("busy: the limit of 30 connections to a node has been reached", greet(connect(), Role.PROGRAM));
        assertEquals(1, ask(greeted(Role.NODE), 1, 4));
        assertEquals(1, ask(greeted(Role.OPERATOR), 1, 4));
    }

    @Test
    void framesThatAreSlowToHandleCannotTakeOverATurn() throws Exception {
        start(1, 1000);
        Writer burst = new Writer();
        for (int i = 0; i < 1000; i++) burst.raw(frame(SLOW_ANSWER_BYTES, 4), 0, 8);
        Socket greedy = greeted(Role.PROGRAM);
        greedy.getOutputStream().write(burst.toArray());
        assertEquals(SLOW_ANSWER_BYTES, read(greedy).length);
        assertEquals(1, ask(greeted(Role.PROGRAM), 1, 4));
        assertTrue(node.traffic().framesDropped() > 800);
    }

    @Test
    void aRenewalBehindSuchFramesIsNotDropped() throws Exception {
        start(1, 1000);
        int renewal = MessageType.RENEW.code();
        Writer burst = new Writer();
        for (int i = 0; i < 1000; i++) burst.raw(frame(SLOW_ANSWER_BYTES, 4), 0, 8);
        Socket greedy = greeted(Role.PROGRAM);
        greedy.getOutputStream().write(burst.raw(frame(renewal, 4), 0, 8).toArray());
        for (int length = 0; length != renewal; ) length = read(greedy).length;
        assertTrue(node.traffic().framesDropped() > 0);
    }

    private Socket connect() throws IOException {
        Socket socket = new Socket();
        sockets.add(socket);
        socket.setReceiveBufferSize(64 << 10);
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), node.port()));
        return socket;
    }

    private Socket greeted(Role role) throws IOException {
        Socket socket = connect();
        assertEquals("", greet(socket, role));
        return socket;
    }

    private static String greet(Socket socket, Role role) throws IOException {
        Writer hello = new Hello(role, "", "", 0).write();
        socket.getOutputStream().write(new Writer().bytes(hello.toArray()).toArray());
        return Hello.readRefusal(Reader.of(read(socket)));
    }

    private static byte[] frame(int answerBytes, int bytes) {
        return Arrays.copyOf(new Writer().i32(bytes).i32(answerBytes).toArray(), 4 + bytes);
    }

    private static int ask(Socket socket, int answerBytes, int frameBytes) throws IOException {
        socket.getOutputStream().write(frame(answerBytes, frameBytes));
        return read(socket).length;
    }

    private static byte[] read(Socket socket) throws IOException {
        InputStream in = socket.getInputStream();
        int length = 0;
        while (length == 0) length = Reader.of(in.readNBytes(4)).i32();
        return in.readNBytes(length);
    }

    private Usage usage(Use use) {
        return CompletableFuture.supplyAsync(() -> budget.usage().get(use.ordinal()), node)
                .join();
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) Thread.sleep(10);
    }
}
