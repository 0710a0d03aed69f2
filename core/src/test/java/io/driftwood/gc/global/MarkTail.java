package io.driftwood.gc.global;

import static io.driftwood.gc.global.SlowMachines.MS;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.GcCommand;
import io.driftwood.gc.GcContext;
import io.driftwood.gc.GcCounters;
import io.driftwood.gc.Phase;
import io.driftwood.gc.ShardGcStatus;
import io.driftwood.gc.TurnBudget;
import io.driftwood.gc.coordinator.BroadcastTree;
import io.driftwood.gc.coordinator.DirectoryView;
import io.driftwood.gc.coordinator.GcCoordinator;
import io.driftwood.platform.Link;
import io.driftwood.platform.Network;
import io.driftwood.platform.PacketPrice;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import io.driftwood.wire.VersionRange;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.ShardMarkMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayQueue;
import org.agrona.collections.LongHashSet;

/**
 * A model of one mark of the benchmark's graph at full size, with all its billion marks. The outboxes, their frames and the
 * coordinator are the real ones. The heaps, tracers, logs and machines are only counted and timed. It is a measurement, not a test:
 * journal/the-marks-tail.md says how to run it.
 */
final class MarkTail implements DirectoryView {
    private static final int SHARDS = 400;
    private static final int ORDERS = 714_286;

    /** One reference stands for so many objects of a kind, and the others that are sent with it for nothing. */
    private static final int BUNDLE = 16;

    // The kinds. An edge back, or one that the barrier caught, leads to what is marked already.
    private static final int MARKED = 0;
    private static final int ORDER = 1;
    private static final int SHIPMENT = 2;
    private static final int ROUTE = 3;
    private static final int LEAF = 4;

    private static final int LOAN_OBJECTS = Integer.getInteger("loan", 131_072);
    private static final int MAX_QUEUED_SHADES = Integer.getInteger("shades", 1 << 20);
    private static final int MAX_INBOX_BYTES = 4 << 20;
    private static final long PACE_NS_PER_OBJECT = 900;
    private static final long LOAN_NS_PER_OBJECT = 400;
    private static final long NS_PER_MARK = 100;
    private static final long NS_PER_FRAME = 5_000;
    private static final long PROGRESS_NS = 2_200 * MS;
    private static final long NS_PER_CUT = Integer.getInteger("cutNs", 2_300_000);

    private final SlowMachines world;
    private final int lostPerMillion;
    private final int movedShards;
    private final List<Node> nodes = new ArrayList<>();
    private final int[] ids = IntStream.rangeClosed(1, SHARDS).toArray();
    private final ShardMarkMessage marks = new ShardMarkMessage();
    private long frames;
    private long bytes;
    private long dropped;
    private boolean isOver;

    /** Slow machines, a tunnel's MB a second while it runs, frames of marks lost in a million, shards that others seek in the wrong place, seed. */
    public static void main(String[] arguments) {
        new MarkTail(Stream.of(arguments).mapToInt(Integer::parseInt).toArray()).run();
    }

    private MarkTail(int[] arguments) {
        world = new SlowMachines(SHARDS, arguments[0], arguments[1], arguments[4]);
        lostPerMillion = arguments[2];
        movedShards = arguments[3];
        var entries = IntStream.of(ids).mapToObj(id -> new ClusterMap.NodeEntry(id, "" + id, "a"));
        var shards = IntStream.of(ids).mapToObj(id -> new ClusterMap.ShardEntry(id, members(id), true, 1L << 32));
        var map = new ClusterMap(1, 1, entries.toList(), new int[] {1}, shards.toList(), 1)
                .withProtocol(Integer.getInteger("protocol", protocol()));
        for (int id : ids) nodes.add(new Node(id, map));
    }

    private int[] members(int shard) {
        int next = 1 + (shard + 132) % SHARDS;
        int last = 1 + (shard + 265) % SHARDS;
        return shard > SHARDS - movedShards ? new int[] {next, shard, last} : new int[] {shard, next, last};
    }

    private void run() {
        Node first = nodes.getFirst();
        for (int id : ids) first.routes.redirect(id, 1, id);
        var _ = new GcCoordinator(this, first.tree, world, CollectorSettings.DEFAULT);
        while (!isOver) world.step();
        long[] received = nodes.stream()
                .mapToLong(node -> node.counters.marksReceived)
                .sorted()
                .toArray();
        System.out.printf(
                Locale.ROOT,
                "For each shard %d frames, %.1f MB. Dropped: %d. Most received over the median: %.2f. Last scan at %d ms%n",
                frames / SHARDS,
                bytes / 1e6 / SHARDS,
                dropped,
                (double) received[SHARDS - 1] / received[SHARDS / 2],
                nodes.stream().mapToLong(node -> node.scannedNs).max().orElseThrow() / MS);
    }

    /** It leads the shard of its own number. */
    private final class Node implements Network {
        final int id;
        final Routes routes;
        final BroadcastTree tree;
        final GcCounters counters = new GcCounters(new TurnBudget());
        final MarkOutbox outbox;
        final ArrayDeque<byte[]> inbox = new ArrayDeque<>();
        final LongHashSet takenTokens = new LongHashSet();

        /** A kind, the first of its plan's few shards above that, and then the shard that it was reached from. */
        final IntArrayQueue grey = new IntArrayQueue();

        Phase phase = Phase.SWEPT;
        long cycle;
        int inboxBytes;
        int queuedShades;
        int lent;
        int ordersLeft = ORDERS / BUNDLE;
        boolean flushHasAllOrders;
        long loanBackNs;
        long paidToNs;
        long cutToNs;
        long flushedNs;
        long scannedNs;
        long activity;

        Node(int id, ClusterMap map) {
            this.id = id;
            routes = new Routes(this);
            routes.update(map);
            tree = new BroadcastTree(
                    id, world, routes, CollectorSettings.DEFAULT, shard -> shard == id ? this::obey : null);
            var context = new GcContext(world, routes, CollectorSettings.DEFAULT, new TurnBudget());
            outbox = new MarkOutbox(id, 1, context, counters, new ArrayDeque<>(), 0);
        }

        @Override
        public Link link(String address) {
            return new Way(this, nodes.get(Integer.parseInt(address) - 1));
        }

        @Override
        public PacketPrice packetPrice() {
            return PacketPrice.valueOf(System.getProperty("price", "DEAR"));
        }

        void obey(GcCommand command, Consumer<ShardGcStatus> reply) {
            afterCommit(() -> {
                if (command instanceof GcCommand.BarrierOn && cycle == 0) {
                    cycle = 1;
                    phase = Phase.BARRIER_ON;
                }
                if (command instanceof GcCommand.Trace && phase == Phase.BARRIER_ON) begin();
                if (command instanceof GcCommand.Sweep) phase = Phase.SWEPT;
                boolean isPassive = grey.isEmpty() && outbox.isEmpty();
                reply.accept(new ShardGcStatus(id, 1, cycle, phase, activity, isPassive, 0, 0, 0, 0, 1L << 32, 0));
            });
        }

        void afterCommit(Runnable task) {
            world.at(world.afterRunning(id, world.nanoTime(), (world.isSlow(id) ? 45 : 15) * MS), task);
        }

        /** Two plans in five have been replaced since their page was loaded. */
        void begin() {
            phase = Phase.TRACING;
            paidToNs = cutToNs = flushedNs = world.nanoTime();
            for (int i = 0, few = 0; i < ordersLeft; i++) {
                if (i % (4096 / BUNDLE) == 0) few = world.random().nextInt(SHARDS);
                grey.addInt(
                        ORDER | ((world.random().nextInt(5) < 2 ? world.random().nextInt(SHARDS) : few) << 3));
            }
            turn();
        }

        void receive(Node from, byte[] frame) {
            Reader body = Reader.of(frame);
            MessageType type = MessageType.read(body);
            int group = body.u16();
            if (type == MessageType.CYCLE) {
                tree.receive(new Way(this, from), body);
            } else if (group != id) {
                world.send(id, from.id, 20, () -> from.routes.redirect(group, 1, group));
            } else if (world.random().nextInt(1_000_000) < lostPerMillion
                    || inboxBytes + frame.length > MAX_INBOX_BYTES) {
                dropped++;
            } else {
                inboxBytes += frame.length;
                inbox.add(frame);
            }
        }

        /** A slow machine's loop is full, so its turns are long, and a quarter of each is the collector's. */
        void turn() {
            if (phase != Phase.TRACING) return;
            long nowNs = world.nanoTime();
            long turnNs = world.isSlow(id) ? 10 * MS : 2 * MS;
            for (long leftNs = turnNs / 4; leftNs > 0 && !inbox.isEmpty(); ) leftNs -= take(inbox.remove());
            if (lent > 0 && nowNs >= loanBackNs) takeBack(nowNs);
            paidToNs = Math.max(paidToNs, nowNs - (grey.isEmpty() ? 0 : 100 * MS));
            if (lent == 0 && !grey.isEmpty() && paidToNs <= nowNs && !outbox.isFull()) lend(nowNs);
            if (!outbox.isFlushing() && !flushHasAllOrders && nowNs - flushedNs > PROGRESS_NS) {
                flushHasAllOrders = ordersLeft == 0;
                flushedNs = nowNs;
                outbox.flush();
            }
            if (!outbox.isEmpty()) outbox.send(lent == 0 && (grey.isEmpty() || outbox.isFull()), nowNs);
            world.at(world.afterRunning(id, nowNs, turnNs), this::turn);
        }

        void lend(long nowNs) {
            lent = Math.min(
                    grey.size(), Math.clamp((nowNs - paidToNs) / PACE_NS_PER_OBJECT, 8192, LOAN_OBJECTS) / BUNDLE);
            paidToNs += PACE_NS_PER_OBJECT * lent * BUNDLE;
            loanBackNs = world.afterRunning(id, nowNs, LOAN_NS_PER_OBJECT * lent * BUNDLE);
            queuedShades = 0;
            if (lent * BUNDLE < 700) takeBack(nowNs);
        }

        long take(byte[] frame) {
            inboxBytes -= frame.length;
            Reader body = Reader.of(frame);
            MessageType type = MessageType.read(body);
            marks.read(type, body.u16(), body);
            if (queuedShades >= MAX_QUEUED_SHADES) {
                dropped++;
                return NS_PER_FRAME;
            }
            int source = marks.source();
            long token = marks.token();
            if (!grey.isEmpty()) queuedShades += marks.count();
            counters.marksReceived += marks.count();
            for (int left = takenTokens.add(token) ? marks.count() : 0; left > 0; left--) {
                int slot = Refs.slot(marks.refs()[left - 1]);
                if ((slot & 7) != MARKED) grey.addInt((slot & 4095) | (source << 12));
            }
            Runnable acknowledged = () -> nodes.get(source - 1).outbox.acknowledge(id, token, world.nanoTime());
            // The log goes to two followers, and as much comes from two leaders.
            world.at(
                    world.passTunnel(id, 4 * Integer.BYTES * marks.count()),
                    () -> afterCommit(() -> world.send(id, source, 30, acknowledged)));
            return NS_PER_FRAME + NS_PER_MARK * marks.count();
        }

        void takeBack(long nowNs) {
            activity++;
            scannedNs = nowNs;
            for (; lent > 0; lent--) scan(grey.pollInt());
            if (grey.isEmpty()) queuedShades = 0;
            // The barrier's trickle, until the orders have been logged as finished.
            for (; cutToNs < nowNs && (!flushHasAllOrders || outbox.isFlushing()); cutToNs += NS_PER_CUT) {
                int to = 1 + world.random().nextInt(SHARDS);
                if (to != id) outbox.add(Refs.of(to, 1 << 22, 7), 0);
            }
        }

        void scan(int object) {
            int few = (object >> 3) & 511;
            if (object >> 12 != 0) mark(object >> 12, MARKED);
            switch (object & 7) {
                case ORDER -> {
                    ordersLeft--;
                    reach(SHIPMENT, few);
                }
                case SHIPMENT -> {
                    reach(ROUTE, few);
                    reach(LEAF, few);
                }
                case ROUTE -> {
                    for (int leg = 0; leg < 3; leg++) reach(LEAF, few);
                }
                default -> {}
            }
        }

        void reach(int kind, int few) {
            int shard = world.random().nextInt(10) < 7
                    ? id
                    : 1 + (few + world.random().nextInt(4)) % SHARDS;
            if (shard == id) grey.addInt(kind | (few << 3));
            else mark(shard, kind | (few << 3));
        }

        void mark(int shard, int meaning) {
            for (int i = 0; i < BUNDLE; i++) outbox.add(Refs.of(shard, (1 << 22) | (i == 0 ? meaning : 0), 7), 0);
        }
    }

    private final class Way implements Link {
        final Node from;
        final Node to;

        Way(Node from, Node to) {
            this.from = from;
            this.to = to;
        }

        @Override
        public boolean send(byte[] frame, int offset, int length) {
            byte[] copy = Arrays.copyOfRange(frame, offset, offset + length);
            frames++;
            bytes += length;
            world.send(from.id, to.id, length, () -> to.receive(from, copy));
            return true;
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
            return 0;
        }
    }

    @Override
    public int protocol() {
        return VersionRange.SPOKEN.newest();
    }

    @Override
    public int[] openShards() {
        return ids;
    }

    @Override
    public int[] openingShards() {
        return new int[0];
    }

    @Override
    public void skipPrograms(int highestSeen) {}

    @Override
    public ExpiredPrograms programs() {
        return ExpiredPrograms.NONE;
    }

    @Override
    public void confirm(Runnable task) {
        world.schedule(15 * MS, task);
    }

    @Override
    public void open(int[] shards, Runnable done) {}

    @Override
    public void beginCycle(long highestSeen, OutageBoundary boundary, LongConsumer begun) {
        confirm(() -> begun.accept(1));
    }

    @Override
    public boolean departuresKeptBoundary() {
        return true;
    }

    @Override
    public void forgetDepartures() {}

    @Override
    public OutageBoundary inheritedBoundary() {
        return OutageBoundary.NONE;
    }

    @Override
    public long latestCycle() {
        return 0;
    }

    @Override
    public int[] awaitedReports() {
        return new int[0];
    }

    @Override
    public void awaitReports(int[] programs, Runnable done) {}

    @Override
    public void completeCycle(long cycle, boolean full, long tookMs) {
        isOver = true;
    }

    @Override
    public void sendToProgram(int program, Writer frame) {}

    @Override
    public long silenceNs(int program) {
        return 0;
    }
}
