package io.driftwood.shard;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.GcCommand;
import io.driftwood.gc.Phase;
import io.driftwood.gc.ShardGcStatus;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.raft.Group;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.PathLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import io.driftwood.wire.SizeClasses;
import io.driftwood.wire.VersionRange;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.ReplyHeader;
import io.driftwood.wire.message.RequestList;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.agrona.collections.LongArrayList;

/**
 * What a replan costs the shards alone, with no network, log or client: four shards of two members take turns on one
 * thread, under the benchmark's requests and cycles. It is a measurement, not a test: journal/shard-cost.md says how to
 * run it.
 */
final class ReplanCost implements Loop {
    private static final int SHARDS = 4;
    private static final int PAGES = 256;
    private static final int PAGE_ORDERS = 4096;
    private static final int ORDERS = PAGES * PAGE_ORDERS;
    private static final int OBJECT_BYTES = 72;
    private static final long NS_PER_REPLAN = 5_000;

    /** The order, its shipment, the route, three legs and the hold, depth first. */
    private static final int[] PARENT = {-1, 0, 1, 2, 2, 2, 1};

    private static final int[] FIELD_IN_PARENT = {-1, 0, 1, 1, 2, 3, 2};
    private static final int[] BELOW = {6, 5, 3, 0, 0, 0, 0};
    private static final int[] REFS = {1, 3, 4, 2, 2, 2, 1};
    private static final int PARTS = PARENT.length;

    private enum Work {
        READ,
        LEADER_APPLY,
        FOLLOWER_APPLY,
        MARK,
        OTHER
    }

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Node> nodes = new ArrayList<>();
    private final Routes routes = new Routes(address -> node(Integer.parseInt(address)));
    private final long[] spentNs = new long[Work.values().length];
    private final long[] pages = new long[PAGES];
    private final long[] terminals = new long[1000];

    /** For each part of each plan, its shard, and its reference. */
    private final byte[] shards = new byte[ORDERS * PARTS];

    private final long[] refs = new long[ORDERS * PARTS];
    // For each order, its shipment now and before its latest turn.
    private final long[] plans = new long[ORDERS];
    private final long[] planRead = new long[ORDERS];
    private final long[] wonInTurn = new long[ORDERS];

    private final Reader in = new Reader();
    private final ArrayDeque<Runnable> due = new ArrayDeque<>();
    private final CRC32C allSent = new CRC32C();
    private final boolean hasColdEdges;
    private long chargedToNs;
    private long replans;
    private long readRequests;
    private long cycle;

    private ReplanCost(boolean hasColdEdges) {
        this.hasColdEdges = hasColdEdges;
        for (int id = 1; id <= SHARDS; id++) nodes.add(new Node(id));
        routes.update(new ClusterMap(
                        1,
                        1,
                        nodes.stream()
                                .map(node -> new ClusterMap.NodeEntry(node.id, "" + node.id, "a"))
                                .toList(),
                        new int[] {1},
                        nodes.stream()
                                .map(node -> new ClusterMap.ShardEntry(node.id, new int[] {node.id}, true, 1L << 32))
                                .toList(),
                        1)
                .withProtocol(VersionRange.SPOKEN.newest()));
        for (Node node : nodes) node.leader.startLeading();
    }

    /** The argument is how many replans a shard gets in a turn. If "cold" follows, each leg points to any order, not to a terminal. */
    public static void main(String[] arguments) {
        int batch = SHARDS * Integer.parseInt(arguments[0]);
        ReplanCost cost = new ReplanCost(List.of(arguments).contains("cold"));
        cost.load();
        System.out.println("ns for each replan: " + Arrays.toString(Work.values()));
        cost.print("load", ORDERS);
        cost.runTwoCycles(batch);
        cost.measure(batch);
        // A run is deterministic, so two builds that behave alike print the same.
        System.out.println("all that was sent: " + cost.allSent.getValue() + ", digests: "
                + cost.nodes.stream().map(node -> node.follower.digest()).toList());
    }

    /** A method of its own, so that a profile can leave out the warming up. */
    private void measure(int batch) {
        runTwoCycles(batch);
    }

    private void runTwoCycles(int batch) {
        long before = replans;
        for (int i = 0; i < 2; i++) runCycle(batch);
        print("2 cycles", replans - before);
    }

    private void print(String what, long count) {
        System.out.println(what + " "
                + Arrays.stream(spentNs).map(ns -> ns / count).boxed().toList() + ", read requests: "
                + (float) readRequests / count);
        readRequests = 0;
        Arrays.fill(spentNs, 0);
    }

    private void load() {
        turn();
        for (int i = 0; i < terminals.length; i++) terminals[i] = table(1 + i % SHARDS, new long[0]);
        for (int page = 0; page < PAGES; page++) {
            long[] orders = new long[PAGE_ORDERS];
            for (int i = 0; i < PAGE_ORDERS; i++) {
                int at = PARTS * (page * PAGE_ORDERS + i);
                shards[at] = (byte) (1 + page % SHARDS);
                orders[i] = node(shards[at]).blanks.popLong();
                refs[at] = orders[i];
                Writer out = node(shards[at]).writes;
                beginOnePut(out, orders[i], OBJECT_BYTES).i64(ObjectLayout.header(0, 1, 7, 0));
                for (int field = 0; field < 8; field++) out.i64(0);
                write(at);
                if (i % 32 == 0) turn();
            }
            pages[page] = table(1 + page % SHARDS, orders);
        }
    }

    private long table(int shard, long[] fields) {
        long ref = node(shard).blanks.popLong();
        Writer out = node(shard).writes;
        beginOnePut(out, ref, ObjectLayout.refOffset(fields.length)).i64(ObjectLayout.header(0, fields.length, 0, 0));
        for (long field : fields) out.i64(field);
        turn();
        return ref;
    }

    private static Writer beginOnePut(Writer out, long blank, int imageBytes) {
        CommitWriter.commit(out.i32(3 + Long.BYTES + imageBytes), false);
        CommitWriter.beginPuts(out);
        return CommitWriter.put(out, blank);
    }

    private void runCycle(int batch) {
        long endAt = replans + ORDERS * 36L / 100;
        int[] all = IntStream.rangeClosed(1, SHARDS).toArray();
        command(new GcCommand.BarrierOn(++cycle, OutageBoundary.NONE, all));
        for (Node node : nodes) {
            node.report(pages);
            node.report(terminals);
            node.report(node.blanks.toLongArray());
        }
        command(new GcCommand.Trace(cycle, ExpiredPrograms.NONE));
        for (int waves = 0; waves < 2; replan(batch, 20))
            waves = command(new GcCommand.Poll()).stream().allMatch(ShardGcStatus::passive) ? waves + 1 : 0;
        command(new GcCommand.Sweep(cycle));
        while (replans < endAt || command(new GcCommand.Poll()).stream().anyMatch(s -> s.phase() != Phase.SWEPT))
            replan(batch, 20);
    }

    private List<ShardGcStatus> command(GcCommand command) {
        List<ShardGcStatus> answers = new ArrayList<>();
        for (Node node : nodes) node.leader.gcCommandHandler().command(command, answers::add);
        while (answers.size() < SHARDS) turn();
        return answers;
    }

    private void replan(int batch, int turns) {
        for (int turn = 0; turn < turns; turn++) {
            for (int i = 0; i < batch; i++) {
                int order = (int) (zipf(ORDERS) * 2654435761L % ORDERS);
                read(order);
                write(PARTS * order);
                replans++;
            }
            turn();
        }
    }

    private int zipf(int count) {
        return (int) Math.pow(count, random.nextDouble()) - 1;
    }

    /** The reply says what else is to be asked. */
    private void read(int order) {
        Node home = node(shards[PARTS * order]);
        int lengthAt = home.reads.beginLength();
        home.reads.code(Op.FOLLOW).i64(pages[order / PAGE_ORDERS]).u8(0).u16(PARTS);
        PathLayout.writeEdge(home.reads, order % PAGE_ORDERS, 1, BELOW[0]);
        endRead(home, 0, lengthAt);
    }

    private void readFrom(long ref, int part) {
        Node owner = node(Refs.shard(ref));
        int lengthAt = owner.reads.beginLength();
        owner.reads.code(Op.FOLLOW).i64(ref).u8(PathLayout.SHOW_TARGET).u16(BELOW[part]);
        endRead(owner, part, lengthAt);
    }

    private void endRead(Node node, int part, int lengthAt) {
        for (int below = part + 1; below <= part + BELOW[part]; below++)
            PathLayout.writeEdge(node.reads, FIELD_IN_PARENT[below], 1 | PathLayout.IMMUTABLE, BELOW[below]);
        node.reads.endLength(lengthAt);
        node.partsAsked.add(part);
        readRequests++;
    }

    private void takeReadReply(Node node, Reader outcomes) {
        for (Reader results = new Reader(); outcomes.hasMore(); ) {
            int first = node.partsAsked.remove();
            if (RequestList.nextOutcome(outcomes, results) != Outcome.OK) continue;
            if (first > 0) ObjectLayout.skip(results);
            for (int part = first == 0 ? 0 : first + 1; part <= first + BELOW[first]; part++) {
                long ref = results.i64();
                if (results.bool()) {
                    ObjectLayout.skip(results);
                } else {
                    readFrom(ref, part);
                    part += BELOW[part];
                }
            }
        }
    }

    /** One commit, at the order's shard. */
    private void write(int at) {
        int order = at / PARTS;
        long turn = nodes.getFirst().turns;
        // Those that read an order in one turn all saw the same plan, so only the first wins.
        boolean wins = wonInTurn[order] != turn;
        if (wins) planRead[order] = plans[order];
        wonInTurn[order] = turn;
        for (int part = 1; part < PARTS; part++) {
            int near = shards[at + PARENT[part]];
            boolean isRemote = random.nextInt(10) < 3;
            shards[at + part] = (byte) (isRemote ? 1 + (near + random.nextInt(SHARDS - 1)) % SHARDS : near);
            refs[at + part] = node(shards[at + part]).blanks.popLong();
        }
        Writer out = node(shards[at]).writes;
        int lengthAt = out.beginLength();
        CommitWriter.commit(out, false);
        CommitWriter.expectRef(out, refs[at], 0, planRead[order]);
        if (wins) plans[order] = refs[at + 1];
        CommitWriter.setRef(out, refs[at], 0, refs[at + 1]);
        CommitWriter.beginPuts(out);
        long[] ascending = Arrays.copyOfRange(refs, at + 1, at + PARTS);
        Arrays.sort(ascending);
        for (long blank : ascending)
            for (int part = 1; part < PARTS; part++) if (refs[at + part] == blank) create(at, part, out);
        out.endLength(lengthAt);
    }

    private void create(int at, int part, Writer out) {
        CommitWriter.put(out, refs[at + part]);
        out.i64(ObjectLayout.header(0, REFS[part], 8 - REFS[part], 0) | ObjectLayout.IMMUTABLE);
        out.i64(refs[at + PARENT[part]]);
        for (int child = 1; child < PARTS; child++) if (PARENT[child] == part) out.i64(refs[at + child]);
        if (REFS[part] == 2)
            out.i64(
                    hasColdEdges && replans > 0
                            ? refs[PARTS * random.nextInt(ORDERS)]
                            : terminals[zipf(terminals.length)]);
        for (int field = REFS[part]; field < 8; field++) out.i64(0);
    }

    private void turn() {
        for (Node node : nodes) node.turn();
    }

    private void charge(Work work) {
        long nowNs = threads.getCurrentThreadCpuTime();
        spentNs[work.ordinal()] += nowNs - chargedToNs;
        chargedToNs = nowNs;
    }

    private Node node(int shard) {
        return nodes.get(shard - 1);
    }

    @Override
    public long nanoTime() {
        return replans * NS_PER_REPLAN + nodes.getFirst().turns * 1000;
    }

    @Override
    public void schedule(long delayNs, Runnable task) {
        if (delayNs == 0) due.add(task);
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    /** A shard's log, and the link that reaches its leader. Its replies to the program come by that link too. */
    private final class Node implements Group, Link {
        final int id;
        final Shard leader;
        final Shard follower;
        final Writer reads = new Writer();
        final Writer writes = new Writer();
        final LongArrayList blanks = new LongArrayList();
        final Writer frame = new Writer();
        final Writer entries = new Writer();
        final ArrayDeque<byte[]> inbox = new ArrayDeque<>();
        final ArrayDeque<Runnable> confirmed = new ArrayDeque<>();
        long turns;
        long number;
        long lastWrite;
        long reserving;
        long reading;
        final ArrayDeque<Integer> partsAsked = new ArrayDeque<>();
        final Writer readReply = new Writer();

        Node(int id) {
            this.id = id;
            var context = new ShardContext(
                    ReplanCost.this, routes, CollectorSettings.DEFAULT, ShardObserver.NONE, new MemoryBudget());
            leader = new Shard(this, context);
            follower = new Shard(this, context);
        }

        void report(long[] held) {
            long[] here =
                    Arrays.stream(held).filter(ref -> Refs.shard(ref) == id).toArray();
            hand(MessageType.MARK, frame.truncate(0).i64(cycle).i64(0).longs(here));
        }

        void turn() {
            turns++;
            charge(Work.OTHER);
            if (reads.length() > 0) reading = number + 1;
            submit(MessageType.READ, reads);
            submit(MessageType.WRITE, writes);
            if (blanks.size() < 2048) {
                CommitWriter.leaseRefs(writes.i32(6), SizeClasses.of(OBJECT_BYTES), 1024, 1024);
                submit(MessageType.WRITE, writes);
                reserving = number;
            }
            leader.endTurn();
            while (!confirmed.isEmpty()) confirmed.remove().run();
            charge(Work.READ);
            takeReadReply(this, in.wrap(readReply.array(), 0, readReply.length()));
            readReply.truncate(0);
            charge(Work.OTHER);
            applyTo(leader);
            charge(Work.LEADER_APPLY);
            applyTo(follower);
            entries.truncate(0);
            charge(Work.FOLLOWER_APPLY);
            while (!inbox.isEmpty()) {
                Reader body = Reader.of(inbox.remove());
                MessageType type = MessageType.read(body);
                body.u16();
                leader.fromNode(type, this, body);
            }
            leader.slice();
            while (!due.isEmpty()) due.remove().run();
            charge(Work.MARK);
        }

        private void submit(MessageType type, Writer requests) {
            if (requests.length() == 0) return;
            frame.truncate(0).i64(++number).i64(number - 3);
            if (type == MessageType.WRITE) {
                frame.i64(lastWrite);
                lastWrite = number;
            }
            hand(type, frame.raw(requests.array(), 0, requests.length()));
            requests.truncate(0);
        }

        private void hand(MessageType type, Writer body) {
            leader.fromProgram(type, 1, this, in.wrap(body.array(), 0, body.length()));
        }

        private void applyTo(Shard member) {
            for (Reader all = new Reader().wrap(entries.array(), 0, entries.length()); all.hasMore(); )
                member.apply(in.slice(all, all.i32()));
        }

        @Override
        public boolean send(byte[] bytes, int offset, int length) {
            allSent.update(bytes, offset, length);
            Reader sent = new Reader().wrap(bytes, offset, length);
            MessageType type = MessageType.read(sent);
            int group = sent.u16();
            if (type.sender() == MessageType.Sender.NODE && type != MessageType.REPLY && type != MessageType.MARK_ACK)
                node(group).inbox.add(Arrays.copyOfRange(bytes, offset, offset + length));
            if (type.isReply()) sent.skip(ReplyHeader.BYTES);
            long answered = type == MessageType.REPLY ? sent.i64() : -1;
            if (answered == reading) readReply.raw(bytes, sent.position(), sent.remaining());
            if (answered == reserving) {
                Reader results = new Reader();
                RequestList.nextOutcome(sent, results);
                for (long blank : CommitRequests.blanks(id, results)) blanks.addLong(blank);
            }
            return true;
        }

        @Override
        public void propose(byte[] entry, int length) {
            entries.i32(length).raw(entry, 0, length);
        }

        @Override
        public void confirm(Runnable task) {
            confirmed.add(task);
        }

        @Override
        public int id() {
            return id;
        }

        @Override
        public boolean isLeading() {
            return true;
        }

        @Override
        public long term() {
            return 1;
        }

        @Override
        public int leaderNode() {
            return id;
        }

        @Override
        public boolean canPropose() {
            return true;
        }

        @Override
        public long[] quorumPeers() {
            return new long[0];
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
}
