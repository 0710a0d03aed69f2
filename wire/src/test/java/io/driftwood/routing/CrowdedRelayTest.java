package io.driftwood.routing;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.driftwood.platform.Grouping;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.platform.Network;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.PingMessage;
import io.driftwood.wire.message.RelayMessage;
import io.driftwood.wire.message.RelayedMessage;
import io.driftwood.wire.message.UnreachableMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** N7: a program that fills a relay's links shuts nobody else out. The links are full, and their pings still get through. */
class CrowdedRelayTest implements Loop {
    private static final long MS = 1_000_000;
    /** The groups are 1 and 2, and 3 and 4. This program, like node 1, enters the second at node 3. */
    private static final int PROGRAM = -2;

    private static final int RELAY = 3;
    private static final int DESTINATION = 4;

    private final Map<Integer, Party> parties = new HashMap<>();
    private final Set<List<Integer>> full = new HashSet<>();
    private final Set<List<Integer>> cut = new HashSet<>();
    private final ArrayDeque<Runnable> due = new ArrayDeque<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private Grouping grouping = Grouping.ALWAYS;
    private long nowNs;

    CrowdedRelayTest() {
        start(4);
    }

    private void start(int count) {
        List<NodeEntry> nodes = IntStream.rangeClosed(1, count)
                .mapToObj(node -> new NodeEntry(node, "" + node, "host" + node))
                .toList();
        for (int id : IntStream.concat(IntStream.of(PROGRAM), IntStream.rangeClosed(1, count))
                .toArray()) {
            parties.put(id, new Party(id));
            party(id).router.update(new ClusterMap(1, 1, nodes, new int[] {1}, List.of(), 0));
        }
    }

    @Test
    void aProgramWhoseAnswersFindNoRoomGoesDirect() {
        goThroughRelay(PROGRAM);
        full.add(List.of(DESTINATION, RELAY));
        ask(PROGRAM, 1);
        assertNull(route(PROGRAM).relay());
        assertEquals(100, ask(PROGRAM, 100));
    }

    @Test
    void aDetourIsKeptThoughAnAnswerFindsNoRoom() {
        cut.add(List.of(PROGRAM, DESTINATION));
        goThroughRelay(PROGRAM);
        full.add(List.of(DESTINATION, RELAY));
        ask(PROGRAM, 1);
        full.clear();
        assertEquals(1, ask(PROGRAM, 1));
    }

    @Test
    void soItIsThoughARequestFindsNone() {
        cut.add(List.of(PROGRAM, DESTINATION));
        goThroughRelay(PROGRAM);
        full.add(List.of(RELAY, DESTINATION));
        ask(PROGRAM, 1);
        full.clear();
        assertEquals(1, ask(PROGRAM, 1), "answers once the relay has room again");
    }

    @Test
    void renewalsTakeADetour() {
        assertEquals(5, renewOnADetour(false));
    }

    @Test
    void evenOneThatWritesKeepFull() {
        assertEquals(5, renewOnADetour(true), "renewals that arrive in 5 s");
    }

    @Test
    void largeRequestsWaitForACrowdedLinkAndRenewalsPassThem() {
        crowdADetour();
        for (int i = 0; i < 6; i++) route(PROGRAM).send(megabyte(MessageType.WRITE, i));
        route(PROGRAM).send(new Writer().begin(MessageType.WRITE, 6));
        route(PROGRAM).send(new Writer().begin(MessageType.RENEW, 0));
        ask(PROGRAM, 10);
        assertEquals(1, party(DESTINATION).renewals);
        assertEquals(List.of(), party(DESTINATION).written);
        full.clear();
        ask(PROGRAM, 1);
        assertEquals(List.of(0, 1, 2, 3, 4, 5, 6), party(DESTINATION).written);
    }

    @Test
    void butNotForEver() {
        crowdADetour();
        for (int i = 0; i < 3; i++)
            route(PROGRAM).send(new Writer().begin(MessageType.WRITE, i).bytes(new byte[10_000]));
        ask(PROGRAM, 100);
        assertEquals(List.of(0, 1, 2), party(DESTINATION).written);
    }

    @Test
    void soDoLargeAnswers() {
        crowdADetour();
        for (int i = 0; i < 6; i++) route(PROGRAM).send(new Writer().begin(MessageType.READ, i));
        ask(PROGRAM, 10);
        assertEquals(List.of(), party(PROGRAM).replied);
        full.clear();
        ask(PROGRAM, 1);
        assertEquals(List.of(0, 1, 2, 3, 4, 5), party(PROGRAM).replied);
    }

    @Test
    void aRelayHoldsOnlySoMuchAndOnlySoLong() {
        crowdADetour();
        for (int i = 0; i < 30; i++) route(PROGRAM).send(megabyte(MessageType.WRITE, i));
        route(PROGRAM).send(new Writer().begin(MessageType.RENEW, 0));
        ask(PROGRAM, 1);
        assertEquals(1, party(DESTINATION).renewals);
        assertEquals(8, heldBytes(RELAY) / 1_000_000);
        ask(1, 210);
        assertEquals(0, heldBytes(RELAY));
    }

    @Test
    void aDetourOutlastsALatePingToItsRelayButNotACut() {
        takeADetourWithoutGroups();
        int relay = requireNonNull(route(PROGRAM).relay()).node;
        cut.add(List.of(PROGRAM, relay));
        ask(PROGRAM, 10);
        assertEquals(relay, requireNonNull(route(PROGRAM).relay()).node);
        ask(PROGRAM, 30);
        assertEquals(10, ask(PROGRAM, 10));
    }

    @Test
    void aLostDetourIsReplacedAtOnceHoweverOldTheCut() {
        takeADetourWithoutGroups();
        for (int i = 0; i < 10; i++) {
            int relay = requireNonNull(route(PROGRAM).relay()).node;
            party(PROGRAM).router.unreachable(new UnreachableMessage(relay, DESTINATION));
            ask(PROGRAM, 6);
            assertEquals(1, ask(PROGRAM, 1));
        }
    }

    /** N4. To go direct even for a round trip would open a link for each. */
    @Test
    void aSilentRelaysRoutesGoStraightToTheNextRelay() {
        start(16);
        Router router = party(PROGRAM).router;
        List<RoutedLink> routes = IntStream.rangeClosed(1, 16)
                .mapToObj(node -> requireNonNull(router.routes.to(node)))
                .toList();
        for (int round = 0; round < 10; round++) routes.forEach(route -> ask(PROGRAM, route, 1));
        Neighbor silent = routes.stream()
                .flatMap(route -> Stream.ofNullable(route.relay()))
                .findFirst()
                .orElseThrow();
        List<RoutedLink> moved =
                routes.stream().filter(route -> route.relay() == silent).toList();
        cut.add(List.of(PROGRAM, silent.node));
        long changes = router.meter().routeChanges();
        for (int round = 0; round < 100 && moved.stream().anyMatch(route -> route.relay() == silent); round++)
            ask(PROGRAM, moved.get(0), 1);
        ask(PROGRAM, moved.get(0), 1);
        assertEquals(
                2,
                moved.stream()
                        .filter(route -> route.relay() != null && route.relay() != silent)
                        .count(),
                "all but the new relay's own");
        assertEquals(moved.size(), router.meter().routeChanges() - changes);
    }

    /** A4. */
    @Test
    void aRenewalIsKnownInsideItsEnvelope() {
        Reader renewal = Reader.of(new Writer().begin(MessageType.RENEW, 0).toArray());
        byte[] frame = new RelayMessage(PROGRAM, DESTINATION, 0, 0, renewal)
                .frame(new Writer(), 0)
                .toArray();
        assertEquals(MessageType.RENEW.code(), RelayMessage.innermostType(Reader.of(frame)));
        Reader empty = Reader.of(Arrays.copyOf(frame, frame.length - 3));
        assertEquals(MessageType.RELAY.code(), RelayMessage.innermostType(empty));
    }

    private void takeADetourWithoutGroups() {
        grouping = Grouping.NEVER;
        start(4);
        cut.add(List.of(PROGRAM, DESTINATION));
        ask(PROGRAM, 1000);
    }

    private void crowdADetour() {
        cut.add(List.of(PROGRAM, DESTINATION));
        goThroughRelay(PROGRAM);
        full.addAll(List.of(List.of(RELAY, DESTINATION), List.of(DESTINATION, RELAY)));
    }

    private static Writer megabyte(MessageType type, int group) {
        return new Writer().begin(type, group).bytes(new byte[1_000_000]);
    }

    private long heldBytes(int node) {
        return party(node).memory.usage().stream()
                .mapToLong(MemoryBudget.Usage::bytes)
                .sum();
    }

    /** Renews once a second, beside other requests, and returns how many renewals arrive. */
    private int renewOnADetour(boolean isFull) {
        cut.add(List.of(PROGRAM, DESTINATION));
        goThroughRelay(PROGRAM);
        // The writes would fill whichever relay the program turned to.
        for (int relay = 1; isFull && relay < DESTINATION; relay++) full.add(List.of(relay, DESTINATION));
        for (int second = 0; second < 5; second++) {
            route(PROGRAM).send(new Writer().begin(MessageType.RENEW, 0));
            ask(PROGRAM, 100);
        }
        return party(DESTINATION).renewals;
    }

    @Test
    void framesBetweenNodesAreNotHeldToTheLimitForPrograms() {
        goThroughRelay(1);
        full.addAll(List.of(List.of(DESTINATION, RELAY), List.of(RELAY, 1)));
        assertEquals(100, ask(1, 100));
    }

    @Test
    void programsOnDetoursDoNotHideACutBetweenNodes() {
        NodeRouter destination = (NodeRouter) party(DESTINATION).router;
        for (int party = -100; party <= 1; party++) {
            Writer ping = new PingMessage(-1, 0, true).frame(new Writer(), 0);
            Writer relayed = new RelayedMessage(party, 0, RELAY, "", Reader.of(ping.toArray())).frame(new Writer(), 0);
            if (party != 0) party(DESTINATION).receive(party(DESTINATION).to(RELAY), Reader.of(relayed.toArray()));
        }
        assertEquals(new Detour(1, RELAY), destination.detours().get(15));
        assertEquals(16, destination.detours().size());
    }

    @Test
    void aNodeReportsNoCutBetweenItselfAndItself() {
        Writer ping = new PingMessage(-1, 0, true).frame(new Writer(), 0);
        Writer relayed =
                new RelayedMessage(DESTINATION, 0, RELAY, "", Reader.of(ping.toArray())).frame(new Writer(), 0);
        party(DESTINATION).receive(party(DESTINATION).to(RELAY), Reader.of(relayed.toArray()));
        assertEquals(List.of(), ((NodeRouter) party(DESTINATION).router).detours());
    }

    /** N6. The program's pings don't get through, as when they wait behind its own requests. */
    @Test
    void aLinkThatBringsAnswersIsNotTakenForCut() {
        Party program = party(PROGRAM);
        RoutedLink crowded = requireNonNull(program.router.routes.to(RELAY));
        cut.add(List.of(PROGRAM, RELAY));
        for (int i = 0; i < 20; i++) {
            program.receive(
                    program.to(RELAY),
                    Reader.of(new Writer().begin(MessageType.REPLY, 1).toArray()));
            ask(PROGRAM, crowded, 5);
            assertNull(crowded.relay());
        }
        ask(PROGRAM, crowded, 30);
        assertNotNull(crowded.relay());
    }

    private void goThroughRelay(int id) {
        ask(id, 200);
        assertNotNull(route(id).relay());
        assertEquals(RELAY, requireNonNull(route(id).relay()).node);
    }

    private int ask(int id, int times) {
        return ask(id, route(id), times);
    }

    /** Asks every 10 ms, and returns how many answers came. */
    private int ask(int id, RoutedLink route, int times) {
        party(id).answers = 0;
        for (int turn = 0; turn < 10 * times; turn++, nowNs += MS) {
            if (turn % 10 == 0) route.send(new Writer().begin(MessageType.GET_MAP, 0));
            for (int left = due.size(); left > 0; left--) due.remove().run();
            for (Party party : parties.values()) party.router.flush();
        }
        return party(id).answers;
    }

    private Party party(int id) {
        return requireNonNull(parties.get(id));
    }

    private RoutedLink route(int id) {
        return requireNonNull(party(id).router.routes.to(DESTINATION));
    }

    @Override
    public long nanoTime() {
        return nowNs;
    }

    @Override
    public void schedule(long delayNs, Runnable task) {
        due.add(task);
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    private final class Party implements Network {
        final int id;
        final Router router;
        final Map<Integer, Link> links = new HashMap<>();
        final MemoryBudget memory = new MemoryBudget();
        final List<Integer> written = new ArrayList<>();
        final List<Integer> replied = new ArrayList<>();
        int answers;
        int renewals;

        Party(int id) {
            this.id = id;
            if (id < 0) {
                var program = new ProgramRouter(CrowdedRelayTest.this, this, this::handle, link -> {});
                program.identify(-id, 0, 0);
                router = program;
            } else {
                var node = new NodeRouter(CrowdedRelayTest.this, this, memory, (program, key) -> true, this::handle);
                node.identify(id);
                router = node;
            }
        }

        void receive(Link from, Reader frame) {
            if (router instanceof ProgramRouter program) {
                program.receive(from, frame);
                return;
            }
            MessageType type = MessageType.read(frame);
            int group = frame.u16();
            if (Router.takes(type)) ((NodeRouter) router).receive(type, from, frame);
            else handle(type, group, from, frame);
        }

        void handle(MessageType type, int group, Link from, Reader body) {
            if (type == MessageType.GET_MAP) from.send(new Writer().begin(MessageType.MAP, group));
            else if (type == MessageType.RENEW) renewals++;
            else if (type == MessageType.WRITE) written.add(group);
            else if (type == MessageType.READ) from.send(megabyte(MessageType.REPLY, group));
            else if (type == MessageType.REPLY) replied.add(group);
            else answers++;
        }

        Link to(int peer) {
            return links.computeIfAbsent(peer, any -> new Pipe(id, peer));
        }

        @Override
        public Link link(String address) {
            return to(Integer.parseInt(address));
        }

        @Override
        public Grouping grouping() {
            return grouping;
        }
    }

    private final class Pipe implements Link {
        final int from;
        final int to;

        Pipe(int from, int to) {
            this.from = from;
            this.to = to;
        }

        @Override
        public boolean send(byte[] frame, int offset, int length) {
            Reader copy = Reader.of(Arrays.copyOfRange(frame, offset, offset + length));
            if (!cut.contains(List.of(from, to)))
                due.add(() -> party(to).receive(party(to).to(from), copy));
            return true;
        }

        @Override
        public Role role() {
            return to < 0 ? Role.PROGRAM : Role.NODE;
        }

        @Override
        public boolean isConnected() {
            return true;
        }

        @Override
        public int queuedBytes() {
            return full.contains(List.of(from, to)) ? 2 << 20 : 0;
        }
    }
}
