package io.driftwood.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.message.Excuse;
import io.driftwood.raft.recovery.FullRestartRecovery;
import io.driftwood.raft.recovery.Outlook;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Site;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A few nodes with one group, on one thread and a made-up clock. */
final class Cluster {
    static final int GROUP = 1;

    private static final long OPERATOR_MS = 5000;

    private record Event(long atNs, long order, Runnable task) {}

    final SplittableRandom random;
    final ReplicationSettings settings;
    final History history = new History();
    final List<TestNode> nodes = new ArrayList<>();

    /** Pairs of (from, to) that can't be reached. */
    final Set<List<Integer>> cuts = new HashSet<>();

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atNs).thenComparingLong(Event::order));
    private long order;
    long nowNs;
    long frames;
    long bytes;
    double loss;
    long jitterNs = 1;
    boolean writing = true;
    GroupPlacement placement;
    IntFunction<@Nullable List<String>> sites = node -> Site.ofHost("h" + node).domains();

    /**
     * The nodes whose disks have been lost since the group was last whole. If it waits for one of them while it is
     * awaited, an operator helps it on, and it must lose nothing by that. In any other case it must go on by itself.
     */
    final Set<Integer> lostDisks = new HashSet<>();

    Cluster(long seed, int size, int members, ReplicationSettings settings) {
        random = new SplittableRandom(seed);
        this.settings = settings;
        for (int id = 1; id <= size; id++) nodes.add(new TestNode(this, id));
        List<Identity> founders =
                nodes.stream().limit(members).map(TestNode::process).toList();
        placement = new GroupPlacement(Configuration.nodes(founders), 0, founders);
        place(placement);
        settle();
        place(new GroupPlacement(placement.nodes(), 0, List.of()));
        work();
    }

    /** Every few milliseconds, whoever thinks that it leads writes and reads. */
    private void work() {
        if (writing) for (TestNode node : nodes) node.work();
        after(MILLISECONDS.toNanos(1 + random.nextInt(8)), this::work);
    }

    TestNode node(int id) {
        return nodes.get(id - 1);
    }

    void place(GroupPlacement next) {
        placement = next;
        for (TestNode node : nodes) node.place(next);
    }

    void place(int epoch, int... on) {
        place(new GroupPlacement(Arrays.stream(on).boxed().toList(), epoch, placement.heir(), List.of()));
    }

    void locate(IntFunction<@Nullable Site> next) {
        sites = node -> {
            Site site = next.apply(node);
            return site == null ? null : site.domains();
        };
        for (TestNode node : nodes) node.deliver(replication -> replication.locate(sites));
    }

    void isolate(int id) {
        for (int other = 1; other <= nodes.size(); other++)
            cuts.addAll(List.of(List.of(id, other), List.of(other, id)));
    }

    void after(long delayNs, Runnable task) {
        events.add(new Event(nowNs + delayNs, order++, task));
    }

    void send(int from, int to, byte[] frame) {
        frames++;
        bytes += frame.length;
        if (cuts.contains(List.of(from, to))) return;
        for (int copies = random.nextDouble() < loss ? 2 * random.nextInt(2) : 1; copies > 0; copies--) {
            after(
                    100_000 + random.nextLong(jitterNs),
                    () -> node(to).deliver(replication -> {
                        Reader body = Reader.of(Arrays.copyOf(frame, frame.length));
                        assertTrue(MessageType.read(body) == MessageType.REPLICATION);
                        replication.receive(body.u16(), body);
                    }));
        }
    }

    /** Runs until the condition holds, looking every millisecond, and returns how many that took, or -1. */
    long runUntil(long limitMs, BooleanSupplier condition) {
        for (long ms = 0; ms <= limitMs; ms++) {
            if (condition.getAsBoolean()) return ms;
            long endNs = nowNs + MILLISECONDS.toNanos(1);
            while (!events.isEmpty() && events.element().atNs <= endNs) {
                Event event = events.remove();
                nowNs = event.atNs;
                event.task.run();
            }
            nowNs = endNs;
        }
        return -1;
    }

    void run(long ms) {
        runUntil(ms - 1, () -> false);
    }

    long await(String what, BooleanSupplier condition) {
        long ms = -1;
        for (long waitedMs = 0; ms < 0 && waitedMs < 60_000; waitedMs += OPERATOR_MS) {
            if (waitedMs > 0 && waitsForALostDisk()) excuse();
            long foundMs = runUntil(OPERATOR_MS - 1, condition);
            if (foundMs >= 0) ms = waitedMs + foundMs;
        }
        assertTrue(
                ms >= 0,
                () -> "no " + what + ": " + nodes.stream().map(TestNode::status).toList());
        return ms;
    }

    boolean asksForOperator() {
        return leader() == null
                && nodes.stream()
                        .map(TestNode::status)
                        .anyMatch(status -> status != null && status.problem().contains("only an operator"));
    }

    private boolean waitsForALostDisk() {
        return leader() == null
                && nodes.stream()
                        .map(TestNode::status)
                        .filter(Objects::nonNull)
                        .flatMap(status -> FullRestartRecovery.nodesWithNoWholeCopy(status.problem()).stream())
                        .anyMatch(lostDisks::contains);
    }

    /** Gives every member an operator's word that no disk is old, and that these nodes are gone. */
    void excuse(Integer... gone) {
        var excuse = new Excuse(List.of(gone));
        for (TestNode node : nodes) {
            MemberStatus status = node.status();
            if (status != null)
                node.deliver(replication -> replication.excuse(GROUP, status.identity(node.id), excuse));
        }
    }

    /** One round of {@code recover --gone}, in which this stands for the directory too. */
    void recoverWithout(Integer... gone) {
        List<TestNode> left = nodes.stream()
                .filter(node -> node.isUp() && !List.of(gone).contains(node.id))
                .toList();
        for (TestNode node : left) {
            MemberStatus status = node.status();
            if (status == null || !status.whole() || status.outlook().verdict() != Outlook.Verdict.NEEDS_EPOCH)
                continue;
            if (status.epoch() != placement.epoch() || !List.of(gone).containsAll(status.waitingFor())) continue;
            List<Integer> placed = Stream.concat(Stream.of(node), left.stream())
                    .distinct()
                    .limit(3)
                    .map(each -> each.id)
                    .toList();
            place(new GroupPlacement(placed, placement.epoch() + 1, node.id, List.of()));
        }
        excuse(gone);
    }

    /** Repeats that until the group has a leader, and one that lasts. */
    void awaitLeaderWithout(Integer... gone) {
        assertTrue(
                goesOnWithout(gone),
                () -> "no leader: " + nodes.stream().map(TestNode::status).toList());
    }

    boolean goesOnWithout(Integer... gone) {
        for (int round = 0; round < 100 && runUntil(1000, () -> leader() == null) >= 0; round++) {
            run(100);
            recoverWithout(gone);
        }
        return leader() != null;
    }

    /** Whether every member that has data says that nothing proves it to have every write. */
    boolean mayHaveLostWrites() {
        return leader() == null
                && nodes.stream()
                        .map(TestNode::status)
                        .filter(Objects::nonNull)
                        .allMatch(status -> status.outlook().verdict() == Outlook.Verdict.MAY_LOSE);
    }

    /** Waits until something more is acknowledged, and returns how many milliseconds that took. */
    long awaitWrite() {
        long before = history.acknowledged;
        return await("write", () -> history.acknowledged > before);
    }

    boolean isSettled() {
        return nodes.stream().map(TestNode::status).anyMatch(status -> status != null && status.settled())
                && placement.nodes().stream().map(id -> node(id).status()).allMatch(s -> s != null && s.caughtUp());
    }

    void settle() {
        await("settling", this::isSettled);
        lostDisks.clear();
    }

    @Nullable
    TestNode leader() {
        return nodes.stream().filter(TestNode::isLeading).findFirst().orElse(null);
    }
}
