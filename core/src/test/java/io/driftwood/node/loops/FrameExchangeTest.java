package io.driftwood.node.loops;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FrameExchangeTest {
    private final Mailbox main = new Mailbox();
    private final Mailbox other = new Mailbox();
    private final List<String> heard = new ArrayList<>();
    private final FrameExchange exchange = new FrameExchange(main, other, this::handle, _ -> heard.add("lost"));
    private final Peer node = new Peer(Link.Role.NODE);
    private final Peer program = new Peer(Link.Role.PROGRAM);

    private void handle(MessageType type, int group, Link from, Reader body) {
        int number = body.i32();
        heard.add(type + " " + group + " " + number);
        from.send(new Writer().i32(number));
    }

    private void pass(MessageType type, Peer from, int number, int bytes) {
        exchange.main.pass(
                type, 7, from, Reader.of(Arrays.copyOf(new Writer().i32(number).toArray(), bytes)));
    }

    private void runBoth() {
        exchange.main.flush();
        other.run();
        while (exchange.other.takeFromClients()) {}
        exchange.other.flush();
        main.run();
    }

    @Test
    void aTurnsFramesTakeOneMessageEachWayAndKeepTheirOrder() {
        for (int round = 0; round < 5; round++) {
            program.sent.clear();
            for (int number = 0; number < 100; number++) pass(MessageType.READ, program, number, 40);
            exchange.main.flush();
            assertEquals(1, other.messages.size());
            runBoth();
            assertEquals(IntStream.range(0, 100).boxed().toList(), program.sent);
        }
    }

    @Test
    void aStalledLoopIsLeftABoundedQueueInWhichAFloodCrowdsNobodyOut() {
        for (int number = 0; number < 1000; number++) {
            pass(MessageType.WRITE, program, number, 100 << 10);
            exchange.main.flush();
        }
        Peer modest = new Peer(Link.Role.PROGRAM);
        pass(MessageType.WRITE, modest, 1, 100 << 10);
        pass(MessageType.REPLICATION, node, 2, 4 << 20);
        runBoth();

        assertTrue(program.sent.size() > 50 && program.sent.size() < 120, program.sent.size() + " were kept");
        assertEquals(List.of(1), modest.sent);
        assertEquals(List.of(2), node.sent);
        pass(MessageType.WRITE, program, -1, 100 << 10);
        runBoth();
        assertEquals(-1, program.sent.getLast());
    }

    @Test
    void programsThatComeAndGoLeaveAStalledLoopABoundedNumberOfMessages() {
        for (int number = 0; number < 10_000; number++) {
            Peer passing = new Peer(Link.Role.PROGRAM);
            pass(MessageType.READ, passing, number, 4);
            exchange.main.disconnected(passing);
        }
        assertTrue(other.messages.size() < 2 * LoopMail.MAX_UNREAD, other.messages.size() + " messages");
    }

    @Test
    void malformedFramesLeaveAStalledMainLoopABoundedNumberOfMessages() {
        for (int number = 0; number < 10_000; number++) pass(MessageType.READ, program, number, 2);
        exchange.main.flush();
        other.run();
        while (exchange.other.takeFromClients()) {}
        assertEquals(LoopMail.MAX_UNREAD, main.messages.size());
    }

    @Test
    void aLoopThatWasStalledHearsTheLatestNewsBeforeAnyLaterOrder() {
        LoopMail mail = exchange.main.mail;
        for (int i = 0; i < LoopMail.MAX_UNREAD; i++) mail.post(() -> {});
        for (String news : List.of("a1", "b1", "a2")) mail.postNews(news.charAt(0), () -> heard.add(news));
        mail.post(() -> heard.add("order"));
        mail.postNews('a', () -> heard.add("a3"));
        runBoth();
        runBoth();
        assertEquals(List.of("a2", "b1", "order", "a3"), heard);
    }

    @Test
    void aLeadersLastFrameIsHeardBeforeTheLossOfItsConnection() {
        pass(MessageType.REPLICATION, node, 1, 4);
        exchange.main.disconnected(node);
        runBoth();
        assertEquals(List.of("REPLICATION 7 1", "lost"), heard);
    }

    @Test
    void aMalformedFrameIsRejectedOnItsOwnLink() {
        Peer honest = new Peer(Link.Role.PROGRAM);
        pass(MessageType.READ, program, 1, 2);
        pass(MessageType.READ, honest, 2, 4);
        runBoth();
        assertTrue(program.isRejected);
        assertFalse(honest.isRejected);
        assertEquals(List.of(2), honest.sent);
    }

    @Test
    void aBulkSenderSeesWhatWaitsInTheQueueAndOnTheRealLink() {
        Link shared = exchange.other.share(_ -> node).link("n2");
        shared.send(new byte[1000], 0, 1000);
        assertEquals(1000, shared.queuedBytes());
        runBoth();
        for (int waiting : new int[] {600, 0}) {
            node.queuedBytes = waiting;
            exchange.main.measureBacklogs();
            assertEquals(waiting, shared.queuedBytes());
        }
    }

    private static final class Mailbox implements Loop {
        final ArrayDeque<Runnable> messages = new ArrayDeque<>();

        void run() {
            while (!messages.isEmpty()) messages.remove().run();
        }

        @Override
        public long nanoTime() {
            return 0;
        }

        @Override
        public void schedule(long delayNs, Runnable task) {
            messages.add(task);
        }

        @Override
        public RandomGenerator random() {
            return new SplittableRandom(1);
        }
    }

    private static final class Peer implements Link {
        final Link.Role role;
        final List<Integer> sent = new ArrayList<>();
        int queuedBytes;
        boolean isRejected;

        Peer(Link.Role role) {
            this.role = role;
        }

        @Override
        public Link.Role role() {
            return role;
        }

        @Override
        public boolean send(byte[] frame, int offset, int length) {
            return sent.add(Bytes.i32(frame, offset));
        }

        @Override
        public boolean isConnected() {
            return true;
        }

        @Override
        public int queuedBytes() {
            return queuedBytes;
        }

        @Override
        public void reject(MalformedException why) {
            isRejected = true;
        }
    }
}
