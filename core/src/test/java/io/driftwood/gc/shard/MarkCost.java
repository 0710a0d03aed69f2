package io.driftwood.gc.shard;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.GcCommand;
import io.driftwood.gc.GcContext;
import io.driftwood.gc.GcLog;
import io.driftwood.gc.RootProvider;
import io.driftwood.gc.TurnBudget;
import io.driftwood.heap.Heap;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.storage.SteppedLoop;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RefWord;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import io.driftwood.wire.SizeClasses;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.ShardMarkMessage;
import java.lang.management.ManagementFactory;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * What the global mark alone costs, on the benchmark's graph: four shards of three members take turns on one thread, with no
 * network or disk. It is a measurement, not a test: journal/cheap-marks.md says how to run it.
 */
final class MarkCost {
    private static final int SHARDS = 4;
    private static final int PAGE_ORDERS = 4096;
    private static final int ORDERS = 256 * PAGE_ORDERS;

    /** Of the order, its shipment, the route, three legs and the hold. */
    private static final int[] PARENT = {-1, 0, 1, 2, 2, 2, 1};

    private final SplittableRandom random = new SplittableRandom(1);
    private final SteppedLoop loop = new SteppedLoop(1);
    private final TimedLoop timed = new TimedLoop();
    private final List<Leader> leaders = new ArrayList<>();
    private final Routes routes = new Routes(address -> leader(Integer.parseInt(address)));
    private final int[] shards = IntStream.rangeClosed(1, SHARDS).toArray();
    private final long[] pages = new long[ORDERS / PAGE_ORDERS];
    private final long[] terminals = new long[1000];
    private final Writer image = new Writer();

    public static void main(String[] arguments) {
        MarkCost cost = new MarkCost();
        cost.load();
        for (int cycle = 1; cycle <= 12; cycle++) cost.mark(cycle);
        System.out.println("ns an object, in all and lent");
    }

    private void load() {
        var nodes = IntStream.of(shards).mapToObj(id -> new ClusterMap.NodeEntry(id, "" + id, "a"));
        var placed = IntStream.of(shards).mapToObj(id -> new ClusterMap.ShardEntry(id, new int[] {id}, true, 1L << 32));
        routes.update(new ClusterMap(1, 1, nodes.toList(), new int[] {1}, placed.toList(), 1));
        for (int shard : shards) leaders.add(new Leader(shard));
        Arrays.setAll(terminals, i -> fill(leader(1 + i % SHARDS).blank()));
        long[] orders = new long[ORDERS];
        Arrays.setAll(orders, i -> leader(1 + i / PAGE_ORDERS % SHARDS).blank());
        for (long i = 0; i < ORDERS; i++) plan(orders[(int) (i * 2654435761L % ORDERS)]);
        Arrays.setAll(
                pages,
                i -> fill(
                        leader(1 + i % SHARDS).heap.create(),
                        Arrays.copyOfRange(orders, i * PAGE_ORDERS, (i + 1) * PAGE_ORDERS)));
    }

    private void plan(long order) {
        long[] part = new long[PARENT.length];
        part[0] = order;
        for (int i = 1; i < part.length; i++) {
            int near = Refs.shard(part[PARENT[i]]);
            part[i] = leader(random.nextInt(10) < 3 ? 1 + (near + random.nextInt(SHARDS - 1)) % SHARDS : near)
                    .blank();
        }
        fill(order, part[1]);
        fill(part[1], order, part[2], part[6]);
        fill(part[2], part[1], part[3], part[4], part[5]);
        for (int leg = 3; leg < 6; leg++)
            fill(part[leg], part[2], terminals[(int) Math.pow(terminals.length + 1, random.nextDouble()) - 1]);
        fill(part[6], part[1]);
    }

    private long fill(long blank, long... refs) {
        int longs = Math.max(0, 7 - refs.length);
        image.truncate(0).i64(ObjectLayout.header(0, refs.length, longs, 0));
        for (long field : Arrays.copyOf(refs, refs.length + longs)) image.i64(field);
        leader(Refs.shard(blank)).heap.replace(Refs.slot(blank), image.array(), 0, image.length());
        return blank;
    }

    private void mark(long cycle) {
        timed.lentNs = 0;
        long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        command(new GcCommand.BarrierOn(cycle, OutageBoundary.NONE, shards));
        for (long page : pages)
            leader(Refs.shard(page)).collector.receiveMarks(cycle, new long[] {page}, 1, 0, () -> {});
        command(new GcCommand.Trace(cycle, ExpiredPrograms.NONE));
        while (!leaders.stream().allMatch(leader -> leader.collector.marker.isPassive())) turn();
        long tookNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
        command(new GcCommand.Sweep(cycle));
        for (int i = 0; i < 2000; i++) turn();
        int live = ORDERS * PARENT.length + pages.length + terminals.length;
        check(
                leaders.stream().mapToInt(leader -> leader.heap.objects()).sum() == live,
                "just the live objects are left");
        System.out.printf(Locale.ROOT, "%.1f/%.1f ", (double) tookNs / live, (double) timed.lentNs / live);
    }

    private void command(GcCommand command) {
        for (Leader leader : leaders) leader.collector.command(command, _ -> {});
        turn();
    }

    private void turn() {
        loop.run(1_000_000, () -> {});
        leaders.forEach(Leader::turn);
    }

    private Leader leader(int shard) {
        return leaders.get(shard - 1);
    }

    /** It does what is lent at once, and times that. */
    private final class TimedLoop implements Loop {
        long lentNs;

        @Override
        public long nanoTime() {
            return loop.nanoTime();
        }

        @Override
        public void schedule(long delayNs, Runnable task) {
            loop.schedule(delayNs, task);
        }

        @Override
        public RandomGenerator random() {
            return random;
        }

        @Override
        public void offloadSteps(BooleanSupplier step, Runnable then) {
            long startNs = System.nanoTime();
            loop.offloadSteps(step, then);
            lentNs += System.nanoTime() - startNs;
        }
    }

    /** A shard's leader, with its log and the link that reaches it. Its followers share its heap. */
    private final class Leader implements GcLog, Link, RootProvider {
        final Heap heap;
        final LeaderCollector collector;
        final List<ShardCollector> members = new ArrayList<>();
        final Writer records = new Writer();
        final Writer inbox = new Writer();
        final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
        final ShardMarkMessage marks = new ShardMarkMessage();
        int recordAt;

        Leader(int shard) {
            heap = new Heap(shard);
            var context = new GcContext(timed, routes, CollectorSettings.DEFAULT, new TurnBudget());
            for (int i = 0; i < 3; i++) members.add(new ShardCollector(heap, this, context));
            collector = members.getFirst().startLeading(this, new MemoryBudget().open(MemoryBudget.Use.CLIENT_ROOTS));
        }

        /** A quarter of the heap is garbage. */
        long blank() {
            RefWord leased = heap.lease(SizeClasses.of(64), 1);
            return random.nextInt(4) == 0
                    ? blank()
                    : leased.ref(heap.shard(), Long.numberOfTrailingZeros(leased.mask()));
        }

        void turn() {
            for (Reader frames = new Reader().wrap(inbox.array(), 0, inbox.length()); frames.hasMore(); ) {
                marks.read(MessageType.read(frames), frames.u16(), frames);
                LeaderCollector source = leader(marks.source()).collector;
                long cycle = marks.cycle();
                long token = marks.token();
                collector.receiveMarks(
                        cycle,
                        marks.refs(),
                        marks.count(),
                        0,
                        () -> source.marksAcknowledged(heap.shard(), cycle, token));
            }
            inbox.truncate(0);
            for (Reader all = new Reader().wrap(records.array(), 0, records.length()); all.hasMore(); ) {
                int length = all.i32();
                int at = all.skip(length);
                for (ShardCollector member : members) member.apply(new Reader().wrap(records.array(), at, length));
            }
            records.truncate(0);
            while (!waiting.isEmpty()) waiting.remove().run();
            collector.slice();
        }

        @Override
        public long term() {
            return 1;
        }

        @Override
        public long limitBytes() {
            return routes.limitBytes(heap.shard());
        }

        @Override
        public Writer beginRecord(int bytes) {
            recordAt = records.beginLength();
            return records;
        }

        @Override
        public void endRecord() {
            records.endLength(recordAt);
        }

        @Override
        public void afterApply(Runnable task) {
            waiting.add(task);
        }

        @Override
        public void confirm(Runnable task) {
            waiting.add(task);
        }

        @Override
        public Role role() {
            return Role.NODE;
        }

        @Override
        public boolean send(byte[] frame, int offset, int length) {
            inbox.raw(frame, offset, length);
            return true;
        }

        @Override
        public boolean isConnected() {
            return true;
        }

        @Override
        public int queuedBytes() {
            return 0;
        }

        @Override
        public TransitWalk walkTransitPins(LongConsumer pin, Consumer<LongBuffer> unread) {
            return () -> false;
        }

        @Override
        public void forEachUnexportedTransitPin(LongConsumer pin, Consumer<LongBuffer> unread) {}

        @Override
        public PinWalk walkPins() {
            return (_, _) -> 0;
        }

        @Override
        public void fenced(ExpiredPrograms fence) {}

        @Override
        public void freeing(int word, long bits, boolean locally) {}
    }
}
