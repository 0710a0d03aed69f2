package io.driftwood.routing;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.platform.Network;
import io.driftwood.platform.PacketPrice;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeferredMessage;
import io.driftwood.wire.message.PongMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** N2 and N4, in one node that has hundreds of links and the least budget: four packets a millisecond. */
class LinesTest implements Loop, Network {
    private static final long MS = 1_000_000;

    private record Timer(long dueNs, Runnable task) {}

    private final PriorityQueue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::dueNs));
    private final Map<String, Link> links = new HashMap<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private long nowNs;
    private final NodeRouter router =
            new NodeRouter(this, this, new MemoryBudget(), (program, key) -> true, (type, group, from, body) -> {});

    LinesTest() {
        for (int i = 0; i < 15; i++) router.neighbors.budget.measured(5 * MS, MS, nowNs);
    }

    @Test
    void urgentLinksDoNotInheritTheWaitOfALongBackgroundLine() {
        List<Neighbor> urgent = neighbors("urgent", 20);
        keepBusy(urgent, neighbors("background", 400), 500);
        assertTrue(router.meter().urgentWaits.count() > 1000);
        assertEquals(0, router.meter().urgentWaits.countOver(RoutingMeter.LONG_WAIT_NS));
    }

    @Test
    void backgroundLinksKeepTheirShareHoweverManyAreUrgent() {
        keepBusy(neighbors("urgent", 400), neighbors("background", 4), 500);
        assertTrue(router.meter().backgroundWaits.count() > 450);
        assertEquals(0, router.meter().backgroundWaits.countOver(RoutingMeter.LONG_WAIT_NS));
    }

    @Test
    void aLoopThatTakesFewTurnsHasItsWholeBudgetAndNoMore() {
        List<Neighbor> background = neighbors("background", 400);
        for (int turn = 0; turn < 40; turn++, nowNs += 24 * MS) keepBusy(List.of(), background, 1);
        assertEquals(4000.0, (double) router.meter().backgroundWaits.count(), 200.0);
    }

    @Test
    void aLinkThatWaitedForNoTurnIsSoonSilent() {
        Neighbor link = pingedAfter(0);
        run(55);
        assertTrue(link.isSilent());
    }

    @Test
    void oneThatWaitedLongExpectsItsPongToWaitToo() {
        Neighbor link = pingedAfter(400);
        run(200);
        assertFalse(link.isSilent());
        run(300);
        assertTrue(link.isSilent());
    }

    @Test
    void aStallOfOurOwnSilencesNoLink() {
        router.meter().routeChanged(false, true); // A process that has a relay looks for silence more often.
        long pingedNs = nowNs;
        Neighbor answering = pingedAfter(0);
        Neighbor dead = neighbors("dead", 1).get(0);
        send(dead);
        run(2);
        nowNs += 100 * MS;
        run(1);
        assertFalse(answering.isSilent());
        router.neighbors.ponged(new PongMessage(answering.number, pingedNs, 0), nowNs);
        run(6);
        assertFalse(answering.isSilent());
        assertTrue(dead.isSilent());
    }

    /** N10. Its round trips are 100 ms longer than its least, and the others' 4. */
    @Test
    void aLinkToASwampedNodeRestsBetweenItsPackets() {
        Neighbor swamped = neighbors("swamped", 1).get(0);
        List<Neighbor> others = neighbors("other", 20);
        answerAfter(swamped, 1);
        for (int i = 0; i < 40; i++) answerAfter(swamped, 101);
        keepCongested(others, 600);
        assertEquals(PacketPrice.SCARCE, router.packetPrice());
        int before = ((Unanswered) swamped.link).packets;
        keepCongested(Stream.concat(others.stream(), Stream.of(swamped)).toList(), 1000);
        assertEquals(40, ((Unanswered) swamped.link).packets - before, 8);
    }

    @Test
    void wherePacketsAreScarceFewLinksArePinged() {
        List<Neighbor> links = neighbors("link", 200);
        keepCongested(links.subList(0, 20), 600);
        keepCongested(links.subList(20, 200), 100);
        long pinged = links.stream().skip(20).filter(Neighbor::needsWatching).count();
        assertEquals(10, (double) pinged, 2);
    }

    /** N10. The sender would leave its relay, as would hundreds of others. */
    @Test
    void aDeferredFrameForAStalledNodeIsKeptWithoutAWord() {
        List<NodeEntry> nodes = IntStream.rangeClosed(1, 400)
                .mapToObj(id -> new NodeEntry(id, "n" + id, "n" + id))
                .toList();
        router.identify(1);
        router.update(new ClusterMap(1, 1, nodes, new int[] {1}, List.of(), 0));
        Neighbor stalled = router.routes.to("n2").direct;
        var sender = new Unanswered();
        for (int i = 0; i < 10; i++) {
            Reader mark =
                    Reader.of(new Writer().begin(MessageType.SHARD_MARK, 2).toArray());
            var body = new Writer();
            new DeferredMessage(21, 2, false, mark).write(body);
            router.receive(MessageType.DEFERRED, sender, Reader.of(body.toArray()));
            run(100);
        }
        assertTrue(stalled.isSilent());
        assertEquals(0, sender.packets);
    }

    @Test
    void aNodeWhoseHostHasFourMoreHasItsShareOfTheBudget() {
        List<NodeEntry> nodes = IntStream.rangeClosed(1, 100)
                .mapToObj(id -> new NodeEntry(id, "n" + id, "host" + id % 20))
                .toList();
        router.identify(1);
        router.update(new ClusterMap(1, 1, nodes, new int[] {1}, List.of(), 0));
        keepCongested(neighbors("link", 20), 300);
        assertEquals(1200, 1e9 / router.neighbors.budget.packetNs(nowNs), 1);
    }

    @Test
    void wherePacketsAreScarceARelayIsPingedEveryTwoRoundTrips() {
        PingBudget pings = router.neighbors.pings;
        pings.review(PacketPrice.SCARCE, 20 * MS);
        assertEquals(40 * MS, pings.relayGapNs(false));
        assertEquals(80 * MS, pings.relayGapNs(true));
        pings.review(PacketPrice.DEAR, 20 * MS);
        assertEquals(10 * MS, pings.relayGapNs(true));
    }

    @Test
    void turnsAreSpacedAmongManyFarLinksThoughThereIsNoQueue() {
        List<Neighbor> links = neighbors("link", 20);
        keepSending(links, 3000, MS, MS);
        assertEquals(PacketPrice.DEAR, router.packetPrice());
        assertEquals(0, router.turnSpacingNs());
        keepSending(links, 20, 2 * MS, 2 * MS);
        assertEquals(PacketPrice.DEAR, router.packetPrice());
        assertEquals(MS / 2, router.turnSpacingNs());
    }

    private void answerAfter(Neighbor link, int ms) {
        long sentNs = nowNs - 1000 * MS;
        link.ponged(new PongMessage(link.number, sentNs, 0), new PacketBudget(nowNs), sentNs + ms * MS);
    }

    /** The routes are busy, and round trips show a queue. */
    private void keepCongested(List<Neighbor> links, int ms) {
        keepSending(links, ms, 5 * MS, MS);
    }

    private void keepSending(List<Neighbor> links, int ms, long roundTripNs, long floorNs) {
        for (int i = 0; i < ms; i++) {
            router.neighbors.budget.measured(roundTripNs, floorNs, nowNs);
            for (Neighbor link : links)
                requireNonNull(router.routes.find(link.link)).send(new Writer().begin(MessageType.MARK, 0));
            run(1);
        }
    }

    /** A link that has just had its first turn, behind so many others. */
    private Neighbor pingedAfter(int others) {
        neighbors("other", others).forEach(LinesTest::send);
        Neighbor link = neighbors("last", 1).get(0);
        send(link);
        while (link.isInLine) run(1);
        return link;
    }

    private void keepBusy(List<Neighbor> urgent, List<Neighbor> background, int ms) {
        for (int i = 0; i < ms; i++) {
            background.forEach(LinesTest::send);
            urgent.forEach(Neighbor::hurry);
            urgent.forEach(LinesTest::send);
            run(1);
        }
    }

    private List<Neighbor> neighbors(String name, int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> router.routes.to(name + i).direct)
                .toList();
    }

    private static void send(Neighbor to) {
        to.send(new Writer().begin(MessageType.MARK, 0));
    }

    /** A turn of the loop in each millisecond. */
    private void run(int ms) {
        for (int i = 0; i < ms; i++, nowNs += MS) {
            List<Timer> due = new ArrayList<>();
            while (!timers.isEmpty() && timers.element().dueNs <= nowNs) due.add(timers.remove());
            due.forEach(timer -> timer.task.run());
            router.flush();
        }
    }

    @Override
    public long nanoTime() {
        return nowNs;
    }

    @Override
    public void schedule(long delayNs, Runnable task) {
        timers.add(new Timer(nowNs + delayNs, task));
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public Link link(String address) {
        return links.computeIfAbsent(address, any -> new Unanswered());
    }

    private static final class Unanswered implements Link {
        int packets;
        private int queuedBytes;

        @Override
        public boolean send(byte[] frame, int offset, int length) {
            queuedBytes += length;
            return true;
        }

        @Override
        public void flush() {
            if (queuedBytes > 0) packets++;
            queuedBytes = 0;
        }

        @Override
        public Role role() {
            return Role.NODE;
        }

        @Override
        public boolean isConnected() {
            return true;
        }

        @Override
        public int queuedBytes() {
            return queuedBytes;
        }
    }
}
