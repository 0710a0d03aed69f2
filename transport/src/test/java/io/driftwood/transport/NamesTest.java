package io.driftwood.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Links to names, with a DNS server of the test's own. Node n listens on 127.0.0.n, and answers each frame with n. */
@Timeout(60)
class NamesTest {
    private static final byte QUESTION = 0;

    private final LoopbackDns dns = new LoopbackDns();
    private final List<AutoCloseable> toClose = new ArrayList<>(List.of(dns));
    private final BlockingQueue<Integer> answers = new LinkedBlockingQueue<>();
    private final BlockingQueue<String> complaints = new LinkedBlockingQueue<>();
    private final AddressBook book = new AddressBook();
    private volatile Function<String, List<InetAddress>> jvm = name -> List.of();
    private Path hosts = Path.of("");
    private Path resolvConf = Path.of("");
    private int port;

    private record Peer(int number, Queue<Integer> answers) implements Actor {
        @Override
        public void receive(Link from, Reader frame) {
            int said = frame.u8();
            if (said == QUESTION) from.send(new byte[] {(byte) number}, 0, 1);
            else answers.add(said);
        }

        @Override
        public void disconnected(Link link) {}

        @Override
        public boolean endTurn() {
            return false;
        }
    }

    @BeforeEach
    void writeFiles(@TempDir Path directory) throws IOException {
        hosts = Files.writeString(directory.resolve("hosts"), "");
        resolvConf = Files.writeString(directory.resolve("resolv.conf"), dns.line());
    }

    @AfterEach
    void closeAll() throws Exception {
        for (AutoCloseable each : toClose) each.close();
    }

    private EventLoop start(EventLoop loop, int number) {
        toClose.add(0, loop);
        loop.lookUpIn(new NameSources(hosts, resolvConf, name -> jvm.apply(name)))
                .onUnresolved((address, why) -> complaints.add(why))
                .onRefused((address, why) -> complaints.add(why))
                .start(() -> new Peer(number, answers));
        return loop;
    }

    private EventLoop client() {
        return start(
                EventLoop.forClient("test", Link.Role.PROGRAM, Credentials.NONE).rememberIn(book), 0);
    }

    /** All have one port, which the first chooses. It is below those that the system gives to connections. */
    private EventLoop node(int number, String name) {
        if (port == 0) port = freePort();
        return start(
                EventLoop.forNode(new Address("127.0.0." + number, port), name + ":" + port, Credentials.NONE), number);
    }

    private static int freePort() {
        while (true) {
            try (var socket = new ServerSocket(9000 + (int) (Math.random() * 1000))) {
                return socket.getLocalPort();
            } catch (IOException inUse) {
                Thread.onSpinWait();
            }
        }
    }

    private static InetAddress ip(int number) {
        return NetUtil.createInetAddressFromIpAddressString("127.0.0." + number);
    }

    private void send(EventLoop from, String name) {
        from.execute(() -> from.link(name + ":" + port).send(new byte[] {QUESTION}, 0, 1));
    }

    /** Asks again and again, as every actor does, and gives the first answer. */
    private int ask(EventLoop from, String name) throws InterruptedException {
        answers.clear();
        while (true) {
            send(from, name);
            Integer answer = answers.poll(100, MILLISECONDS);
            if (answer != null) return answer;
        }
    }

    private void awaitAnswerOf(int node, EventLoop from, String name) throws InterruptedException {
        while (ask(from, name) != node) Thread.sleep(50);
    }

    private String awaitComplaint(EventLoop from, String name) throws InterruptedException {
        while (true) {
            send(from, name);
            String complaint = complaints.poll(100, MILLISECONDS);
            if (complaint != null) return complaint;
        }
    }

    @Test
    void aLinkComesBackAtItsLastAddressHoweverDnsIsOut() throws Exception {
        EventLoop client = client();
        EventLoop node = node(2, "a.test");
        dns.set("a.test", "127.0.0.2");
        assertEquals(2, ask(client, "a.test"));
        List<Runnable> outages = List.of(
                () -> dns.remove("a.test"),
                () -> dns.health = LoopbackDns.Health.FAILING,
                () -> dns.health = LoopbackDns.Health.SILENT);
        for (Runnable outage : outages) {
            outage.run();
            node.close();
            dns.asked.clear();
            while (dns.asked.isEmpty() || complaints.isEmpty()) {
                send(client, "a.test");
                Thread.sleep(100);
            }
            node = node(2, "a.test");
            assertEquals(2, ask(client, "a.test"));
        }
        assertTrue(complaints.take().startsWith("cannot resolve a.test: DNS at 127.0.0.1"));
    }

    @Test
    void aSilentServerIsSaidToBeSilent() throws Exception {
        node(2, "a.test");
        dns.health = LoopbackDns.Health.SILENT;
        assertEquals("cannot resolve a.test: DNS has not answered for 2 s", awaitComplaint(client(), "a.test"));
    }

    @Test
    void aClientsNextLoopBeginsWithWhatItsLastKnew() throws Exception {
        node(2, "a.test");
        dns.set("a.test", "127.0.0.2");
        assertEquals(2, ask(client(), "a.test"));
        dns.health = LoopbackDns.Health.SILENT;
        assertEquals(2, ask(client(), "a.test"));
    }

    @Test
    void aNameThatWasOnlyExpectedCanBeDialledWhenDnsIsOut() throws Exception {
        node(2, "a.test");
        dns.set("a.test", "127.0.0.2");
        EventLoop client = client();
        client.execute(() -> client.expect("a.test:" + port));
        while (book.get("a.test").isEmpty()) Thread.sleep(10);
        dns.health = LoopbackDns.Health.SILENT;
        assertEquals(2, ask(client, "a.test"));
    }

    /** Connections on loopback come from 127.0.0.1. */
    @Test
    void aNodeThatStartsWhileDnsIsOutFindsThoseThatCallIt() throws Exception {
        dns.health = LoopbackDns.Health.SILENT;
        EventLoop caller = node(1, "a.test");
        EventLoop restarted = node(2, "b.test");
        assertEquals(2, ask(caller, "127.0.0.2"));
        awaitAnswerOf(1, restarted, "a.test");
    }

    @Test
    void aNameThatMovesIsFollowedWhateverItsTtlAndTheJvmSay() throws Exception {
        jvm = name -> List.of(ip(2));
        EventLoop client = client();
        for (int number = 2; number <= 4; number++) {
            EventLoop node = node(number, "a.test");
            dns.set("a.test", "127.0.0." + number);
            awaitAnswerOf(number, client, "a.test");
            node.close();
        }
    }

    @Test
    void aNodeThatHasTakenAnothersOldAddressGetsNoneOfItsFrames() throws Exception {
        EventLoop client = client();
        EventLoop first = node(2, "a.test");
        dns.set("a.test", "127.0.0.2");
        assertEquals(2, ask(client, "a.test"));
        dns.health = LoopbackDns.Health.FAILING;
        Thread.sleep(2100);
        first.close();
        node(2, "b.test");
        node(3, "a.test");
        answers.clear();
        for (int i = 0; i < 10; i++) {
            send(client, "a.test");
            assertNull(answers.poll(100, MILLISECONDS));
        }
        dns.set("a.test", "127.0.0.3");
        dns.health = LoopbackDns.Health.WELL;
        assertEquals(3, ask(client, "a.test"));
    }

    /** While that node answered its pings, the link took no detour, and calls failed until DNS had caught up. */
    @Test
    void aNodeOfTheMapNeverStandsInForAnotherThoughDnsSaysSo() throws Exception {
        EventLoop client = client();
        node(2, "b.test");
        node(3, "a.test");
        dns.set("a.test", "127.0.0.2");
        assertEquals(2, ask(client, "a.test"));
        client.execute(() -> {
            client.expect("a.test:" + port);
            client.expect("b.test:" + port);
        });
        do {
            answers.clear();
            send(client, "a.test");
        } while (answers.poll(500, MILLISECONDS) != null);
        for (int i = 0; i < 15; i++) {
            send(client, "a.test");
            assertNull(answers.poll(100, MILLISECONDS));
        }
        dns.set("a.test", "127.0.0.3");
        assertEquals(3, ask(client, "a.test"));
    }

    /** Two nodes have changed places, and the first answer of DNS is an old one. */
    @Test
    void aLinkThatHasReachedAnotherNodeFollowsItsName() throws Exception {
        EventLoop client = client();
        node(2, "b.test");
        node(3, "a.test");
        dns.set("a.test", "127.0.0.2");
        assertEquals(2, ask(client, "a.test"));
        dns.set("a.test", "127.0.0.3");
        awaitAnswerOf(3, client, "a.test");
    }

    @Test
    void oneFrameGetsPastAddressesThatAreDeadSilentOrForeign() throws Exception {
        node(9, "a.test");
        List<ServerSocket> others = new ArrayList<>();
        for (int number = 3; number <= 6; number++) {
            var listener = new ServerSocket();
            toClose.add(listener);
            listener.bind(new InetSocketAddress(ip(number), port));
            others.add(listener);
        }
        dns.set("a.test", "127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5", "127.0.0.6", "127.0.0.9");
        EventLoop client = client();
        send(client, "a.test");
        try (Socket foreign = others.get(0).accept()) {
            byte[] refusal = new Hello(Link.Role.NODE, "", "", 1)
                    .answer("another version")
                    .toArray();
            foreign.getOutputStream().write(new Writer().bytes(refusal).toArray());
            // One after another, the three that are silent would take 2 s each.
            assertEquals(9, answers.poll(5000, MILLISECONDS));
        }
        assertNull(complaints.poll());
    }

    @Test
    void aNameThatIsMissingAtFirstIsFoundWhenItComes() throws Exception {
        node(2, "a.test");
        EventLoop client = client();
        assertEquals(
                "cannot resolve a.test: DNS at 127.0.0.1 gives no address for it", awaitComplaint(client, "a.test"));
        dns.set("a.test", "127.0.0.2");
        assertEquals(2, ask(client, "a.test"));
    }

    @Test
    void namesThatTakeTenSecondsAreFoundAndHoldUpNoOther() throws Exception {
        node(2, "slow0.test");
        node(3, "quick.test");
        dns.set("quick.test", "127.0.0.3");
        EventLoop client = client();
        for (int i = 0; i < 100; i++) {
            dns.set("slow" + i + ".test", "127.0.0.2");
            dns.delays.put("slow" + i + ".test", Duration.ofSeconds(10));
            send(client, "slow" + i + ".test");
        }
        assertEquals(3, ask(client, "quick.test"));
        assertEquals(List.of(), book.get("slow0.test"));
        awaitAnswerOf(2, client, "slow0.test");
    }

    @Test
    void namesThatOnlyTheJvmKnowsAreFoundThoughItBlocksOnOthers() throws Exception {
        node(2, "printer.local");
        CompletableFuture<List<InetAddress>> never = new CompletableFuture<>();
        toClose.add(() -> never.complete(List.of()));
        CountDownLatch blocked = new CountDownLatch(20);
        jvm = name -> {
            if (name.equals("printer.local")) return List.of(ip(2));
            blocked.countDown();
            return never.join();
        };
        EventLoop client = client();
        for (int i = 0; i < 20; i++) send(client, "slow" + i + ".local");
        blocked.await();
        assertEquals(2, ask(client, "printer.local"));
        dns.health = LoopbackDns.Health.SILENT;
        assertEquals(
                2, ask(start(EventLoop.forClient("new", Link.Role.PROGRAM, Credentials.NONE), 0), "printer.local"));
    }

    @Test
    void theHostsFileComesFirstAndIsReadAgain() throws Exception {
        dns.set("a.test", "127.0.0.9");
        EventLoop client = client();
        for (int number = 2; number <= 3; number++) {
            EventLoop node = node(number, "A.test");
            Files.writeString(hosts, "# Managed by the container\r\n127.0.0." + number + "\tpod a.TEST # its own\r\n");
            awaitAnswerOf(number, client, "A.test");
            node.close();
        }
        assertTrue(dns.asked.isEmpty());
    }

    @Test
    void aShortNameIsTriedInEachSearchDomain() throws Exception {
        Files.writeString(
                resolvConf, "search ns.svc.cluster.test svc.cluster.test\n" + dns.line() + "options ndots:5\n");
        node(2, "node-0.driftwood");
        dns.set("node-0.driftwood", "127.0.0.9");
        dns.set("node-0.driftwood.svc.cluster.test", "127.0.0.2");
        assertEquals(2, ask(client(), "node-0.driftwood"));
        assertEquals("node-0.driftwood.ns.svc.cluster.test", dns.asked.peek());
    }

    @Test
    void aDeadServerIsPassedOverAndANewOneIsNoticed() throws Exception {
        node(2, "a.test");
        dns.set("a.test", "127.0.0.2");
        LoopbackDns dead = new LoopbackDns();
        toClose.add(dead);
        dead.health = LoopbackDns.Health.SILENT;
        Files.writeString(resolvConf, dead.line());
        EventLoop client = client();
        awaitComplaint(client, "a.test");
        Files.writeString(resolvConf, dead.line() + dns.line());
        long beganNs = System.nanoTime();
        assertEquals(2, ask(client, "a.test"));
        assertTrue(System.nanoTime() - beganNs < 15_000_000_000L, "it waited for the dead server's time-out");
    }

    @Test
    void noServerIsAskedThatTheMachineDoesNotList() throws Exception {
        node(2, "a.test");
        Files.writeString(resolvConf, "; none\nnameserver not-a-number\noptions edns0\n");
        assertEquals(ResolvConf.NONE, ResolvConf.read(resolvConf));
        assertTrue(awaitComplaint(client(), "a.test").endsWith("there is no DNS server to ask"));
    }

    @Test
    void aLoopThatClosesInMidLookUpLeavesNoThread() throws Exception {
        port = freePort();
        dns.health = LoopbackDns.Health.SILENT;
        Queue<Thread> before =
                new ConcurrentLinkedQueue<>(Thread.getAllStackTraces().keySet());
        EventLoop client = client();
        awaitComplaint(client, "a.test");
        client.close();
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (before.contains(thread) || !thread.getName().matches("driftwood.*|test.*")) continue;
            thread.join(5000);
            assertFalse(thread.isAlive(), thread.getName());
        }
    }
}
