package io.driftwood.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.Network;
import io.driftwood.wire.Bottleneck;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Milestone;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RefWord;
import io.driftwood.wire.Refs;
import io.driftwood.wire.RequestKind;
import io.driftwood.wire.VersionRange;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.PingMessage;
import io.driftwood.wire.message.PongMessage;
import io.driftwood.wire.message.ProgramHeader;
import io.driftwood.wire.message.RelayMessage;
import io.driftwood.wire.message.RelayedMessage;
import io.driftwood.wire.message.ReplyHeader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The real client against a cluster that the test plays by hand. There are three nodes, and node N leads shard N. The
 * stage itself answers only renewals, and pings unless the node is down.
 */
final class Stage implements Loop {
    static final long MS = 1_000_000;
    static final int PROGRAM = 7;
    static final long TERM = 5;
    static final int CREDIT_BYTES = 128 << 10;

    /** The slot of the first blank that the stage grants. The rest follow it, whatever their shards. */
    static final int FIRST_BLANK = 1000;

    final Driftwood heap;
    final StagedCallers callers = new StagedCallers();
    final Set<Integer> down = new HashSet<>();
    /** Those that are down only to the client itself. What it sends them directly is lost, and the test never sees it. */
    final Set<Integer> reachableByRelay = new HashSet<>();

    /** The version that renewals name. */
    long latestMap = 1;

    /** The version of the protocol that its next map names. */
    int protocol = VersionRange.SPOKEN.oldest();

    /** What the answers to pings say of the writes that a leader has (A5). */
    long lastRun;

    long lastTaken;

    final int[] leaders = {1, 1, 2, 3};
    /** The client's loops that get no turns. */
    final Set<Integer> heldLoops = new HashSet<>();

    private final List<Actor> loops = new ArrayList<>();
    private final Map<List<Integer>, Wire> wires = new HashMap<>();
    private boolean isWoken;
    private final List<Sent> sent = new ArrayList<>();
    private final PriorityQueue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::atNs).thenComparingLong(Timer::order));
    private final SplittableRandom random = new SplittableRandom(1);
    private long nowNs;
    private long timersMade;
    private int blanksGranted;

    private record Timer(long atNs, long order, Runnable task) {}

    /** A frame from the client. The body is past the program and its key. */
    record Sent(
            int node,
            MessageType type,
            int group,
            byte[] body,
            int loop,
            @Nullable Milestone seen) {
        Reader in() {
            return Reader.of(body);
        }

        long number() {
            return in().i64();
        }

        List<byte[]> requests() {
            Reader in = in();
            in.skip(type == MessageType.WRITE ? 24 : 16);
            List<byte[]> requests = new ArrayList<>();
            while (in.hasMore()) requests.add(in.bytes());
            return requests;
        }
    }

    Stage() {
        this(new byte[0]);
    }

    /** @param fence what the program is given when it joins */
    Stage(byte[] fence) {
        this(fence, Options.seeds("n:1"));
    }

    Stage(byte[] fence, Options options) {
        var embedded = Driftwood.embed(options, this, networkOf(0), () -> isWoken = true, callers::block);
        loops.add(embedded.actor());
        turn();
        one(MessageType.GET_MAP);
        openShards(3);
        Writer joined = frame(MessageType.JOINED, 0).i64(one(MessageType.JOIN).number());
        OutageBoundary.NONE.write(joined.i32(PROGRAM).i64(1234).i64(600_000));
        Milestone.NONE.write(joined.bytes(fence));
        deliver(1, joined);
        heap = result(embedded.connected());
    }

    /** New scopes go to the loops in turn. */
    Stage addLoop() {
        loops.add(heap.embedLoop(this, networkOf(loops.size()), () -> isWoken = true));
        return this;
    }

    private Network networkOf(int loop) {
        return address -> wire(loop, address.charAt(2) - '0');
    }

    private Wire wire(int loop, int node) {
        return wires.computeIfAbsent(List.of(loop, node), none -> new Wire(loop, node));
    }

    void openShards(int count) {
        List<ClusterMap.NodeEntry> entries = new ArrayList<>();
        List<ClusterMap.ShardEntry> shards = new ArrayList<>();
        for (int n = 1; n <= 3; n++) entries.add(new ClusterMap.NodeEntry(n, "n:" + n, "host" + n));
        for (int n = 1; n <= count; n++) {
            int[] members = {(n - 1) % 3 + 1, n % 3 + 1, (n + 1) % 3 + 1};
            shards.add(new ClusterMap.ShardEntry(n, members, true, 1 << 20));
        }
        Writer map = frame(MessageType.MAP, 0);
        new ClusterMap(99, count, entries, new int[] {1, 2, 3}, shards, 1)
                .withProtocol(protocol)
                .write(map);
        deliver(1, map);
    }

    Engine engine() {
        return (Engine) loops.get(0);
    }

    static long id(int shard, int slot) {
        return Refs.of(shard, slot, 1);
    }

    static Writer frame(MessageType type, int group) {
        Writer frame = new Writer().begin(type, group);
        if (type.isReply())
            new ReplyHeader()
                    .set(TERM, Milestone.NONE)
                    .granting(CREDIT_BYTES, Bottleneck.NONE)
                    .write(frame);
        return frame;
    }

    static Writer image(long... refs) {
        Writer image = new Writer().i64(ObjectLayout.header(0, refs.length, 0, 1));
        for (long ref : refs) image.i64(ref);
        return image.i32(0);
    }

    /** The result of FOLLOW. */
    static Writer found(long ref, Writer image) {
        return new Writer().i64(ref).bool(true).raw(image.array(), 0, image.length());
    }

    static Writer absent(long ref) {
        return new Writer().i64(ref).bool(false);
    }

    static Writer ok(Writer... results) {
        Writer all = new Writer();
        for (Writer result : results) all.raw(result.array(), 0, result.length());
        return new Writer().code(Outcome.OK).bytes(all.toArray());
    }

    static Writer outcome(Outcome outcome, long... detail) {
        Writer out = new Writer().code(outcome).i32(8 * detail.length);
        for (long value : detail) out.i64(value);
        return out;
    }

    static <T> T result(CompletableFuture<T> future) {
        assertTrue(future.isDone(), "the call has ended");
        return future.join();
    }

    static <E extends Throwable> E failure(Class<E> type, CompletableFuture<?> future) {
        return assertInstanceOf(
                type,
                assertThrows(CompletionException.class, () -> result(future)).getCause());
    }

    /** Has the object's own shard lend it to the scope. */
    Ref lend(Scope scope, long id) {
        var future = scope.async().allocate(Place.onShard(Refs.shard(id)), Draft.of());
        turn();
        reply(one(MessageType.WRITE), outcome(Outcome.OK, id));
        return result(future);
    }

    /** Answers the writes that have left, which must all be leases, with the most that each asks for. Returns how many that is. */
    int grantBlanks() {
        int before = blanksGranted;
        for (Sent write : take(MessageType.WRITE))
            reply(write, write.requests().stream().map(this::grant).toArray(Writer[]::new));
        return blanksGranted - before;
    }

    static boolean isLease(byte[] request) {
        return RequestKind.read(Reader.of(request)) == RequestKind.LEASE_REFS;
    }

    Writer grant(byte[] lease) {
        assertTrue(isLease(lease), "the request is for blanks");
        Writer words = new Writer();
        for (int left = Bytes.u16(lease, 4); left > 0; left--) {
            int slot = FIRST_BLANK + blanksGranted++;
            new RefWord(slot / 64, 1, 1L << (slot % 64)).write(words);
        }
        return ok(words);
    }

    void reply(Sent request, Writer... outcomes) {
        Writer reply = frame(MessageType.REPLY, request.group).i64(request.number());
        for (Writer outcome : outcomes) reply.raw(outcome.array(), 0, outcome.length());
        deliver(request, reply);
    }

    /** To the loop that sent the request, from the node that got it. */
    void deliver(Sent request, Writer answer) {
        wire(request.loop, request.node).bring(answer);
        turn();
    }

    void deliver(int node, Writer frame) {
        receive(node, frame);
        turn();
    }

    void receive(int node, Writer frame) {
        wire(0, node).bring(frame);
    }

    void disconnect(int node) {
        engine().disconnected(wire(0, node));
    }

    /** True if the client wants another. */
    boolean oneTurn() {
        boolean more = false;
        isWoken = false;
        for (int loop = 0; loop < loops.size(); loop++)
            if (!heldLoops.contains(loop)) more |= loops.get(loop).endTurn();
        return more || isWoken;
    }

    void turn() {
        for (boolean more = true; more; ) more = oneTurn() || callers.runOne();
    }

    /** Time passes, and the loop gets no turn. */
    void stall(long ms) {
        nowNs += ms * MS;
    }

    /** The same, and then the timers that have come due meanwhile run late. */
    void pause(long ms) {
        stall(ms);
        while (!timers.isEmpty() && timers.element().atNs <= nowNs)
            timers.remove().task.run();
        turn();
    }

    void pass(long ms) {
        long endNs = nowNs + ms * MS;
        turn();
        while (!timers.isEmpty() && timers.element().atNs <= endNs) {
            Timer timer = timers.remove();
            nowNs = timer.atNs;
            timer.task.run();
            turn();
        }
        nowNs = endNs;
    }

    /** Removes and returns the frames of this type that the client has sent. */
    List<Sent> take(MessageType type) {
        turn();
        List<Sent> found = sent.stream().filter(frame -> frame.type == type).toList();
        sent.removeIf(frame -> frame.type == type);
        return found;
    }

    Sent one(MessageType type) {
        List<Sent> found = take(type);
        assertEquals(1, found.size(), "frames of type " + type);
        return found.get(0);
    }

    Sent last(MessageType type) {
        List<Sent> found = take(type);
        return found.get(found.size() - 1);
    }

    void none(MessageType type) {
        assertEquals(0, take(type).size(), "frames of type " + type);
    }

    @Override
    public long nanoTime() {
        return nowNs;
    }

    @Override
    public void schedule(long delayNs, Runnable task) {
        timers.add(new Timer(nowNs + Math.max(0, delayNs), timersMade++, task));
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    private final class Wire implements Link {
        final int loop;
        final int node;

        Wire(int loop, int node) {
            this.loop = loop;
            this.node = node;
        }

        void bring(Writer frame) {
            loops.get(loop).receive(this, Reader.of(frame.toArray()));
        }

        @Override
        public boolean send(byte[] bytes, int offset, int length) {
            Reader in = new Reader().wrap(bytes, offset, length);
            MessageType type = MessageType.read(in);
            int group = in.u16();
            if (type != MessageType.RELAY)
                return reachableByRelay.contains(node) || arrive(node, type, group, in, !down.contains(node));
            int to = RelayMessage.read(in).to();
            if (down.contains(node) || !reachableByRelay.contains(to)) return true;
            return arrive(to, MessageType.read(in), in.u16(), in, true);
        }

        private boolean arrive(int at, MessageType type, int group, Reader in, boolean isAnswered) {
            if (type == MessageType.PING) {
                PingMessage ping = PingMessage.read(in);
                if (isAnswered) answer(at, new PongMessage(ping.link(), ping.sentNs(), 0).frame(new Writer(), 0));
                return true;
            }
            Milestone seen = type.sender() == MessageType.Sender.PROGRAM
                    ? new ProgramHeader().read(in).seen()
                    : null;
            Sent frame = new Sent(at, type, group, in.rest(), loop, seen);
            boolean isPing = type == MessageType.READ && frame.requests().isEmpty();
            if (!isPing && type != MessageType.RENEW) return sent.add(frame);
            if (!isAnswered || group >= leaders.length) return true;
            Writer answer = leaders[group] != at
                    ? frame(MessageType.REDIRECT, group)
                            .i64(leaders[group] == group ? 1 : 2)
                            .i32(leaders[group])
                    : frame(isPing ? MessageType.REPLY : MessageType.RENEWED, group)
                            .i64(isPing ? frame.number() : latestMap);
            if (!isPing && leaders[group] == at) Milestone.NONE.write(answer.i32(0)); // no shortages
            if (isPing && leaders[group] == at)
                new ReplyHeader()
                        .set(TERM, Milestone.NONE)
                        .writing(lastRun, lastTaken)
                        .stamp(answer);
            answer(at, answer);
            return true;
        }

        private void answer(int from, Writer frame) {
            Writer whole = from == node
                    ? frame
                    : new RelayedMessage(from, 0, node, "", Reader.of(frame.toArray())).frame(new Writer(), 0);
            schedule(MS, () -> bring(whole));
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
