package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.GcCommand;
import io.driftwood.gc.ShardGcStatus;
import io.driftwood.gc.TurnBudget;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.platform.Network;
import io.driftwood.platform.PacketPrice;
import io.driftwood.raft.Group;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import io.driftwood.wire.VersionRange;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.MessageBody;
import io.driftwood.wire.message.ReplyHeader;
import io.driftwood.wire.message.ShardMarkMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One shard with two members and a perfect log, driven by hand. It plays the programs and the coordinator too. */
final class Rig implements AutoCloseable {
    static final int SHARD = 1;
    static final int OTHER_SHARD = 2;
    static final long REMOTE = Refs.of(OTHER_SHARD, 7, 1);

    final Wire program = new Wire();
    final Wire otherShard = new Wire();
    PacketPrice packetPrice = PacketPrice.CHEAP;
    private final Routes routes = new Routes(new Network() {
        @Override
        public Link link(String address) {
            return otherShard;
        }

        @Override
        public PacketPrice packetPrice() {
            return packetPrice;
        }
    });
    private final ArrayDeque<Runnable> pending = new ArrayDeque<>();
    private final SplittableRandom random = new SplittableRandom(1);
    long nowNs;
    /** How much later each look at the clock is than the last. */
    long clockStepNs;

    /** What its one node has for the tables of all its members. */
    long nodeTableBytes = Long.MAX_VALUE;

    long term = 1;
    boolean collects = true;
    boolean isLogStuck;

    /** Whether the steps of the second thread wait in {@link #offloaded} for the test to run them. */
    boolean holdsOffloaded;

    final ArrayDeque<Runnable> offloaded = new ArrayDeque<>();
    /** No timer fires by itself. */
    Consumer<Runnable> onSchedule = _ -> {};

    /** If there is one, the leader is always out of time as it applies an entry, and this is run whenever it stops. */
    @Nullable
    Runnable betweenPieces;

    ShardObserver leaderObserver = ShardObserver.NONE;
    private boolean isLeaderApplying;
    private long number;
    private long lastWrite;
    private int programId = 1;
    private long updates;
    final ShardContext context;
    Shard leader;
    Shard follower;

    Rig(long limitBytes) {
        this(limitBytes, CollectorSettings.DEFAULT);
    }

    Rig(long limitBytes, CollectorSettings settings) {
        this(limitBytes, settings, new MemoryBudget());
    }

    Rig(long limitBytes, CollectorSettings settings, MemoryBudget budget) {
        context = new ShardContext(
                new Clock(),
                routes,
                settings,
                new OnlyOfLeader(),
                budget,
                new TurnBudget(),
                new VersionRange(VersionRange.FIRST, VersionRange.SPOKEN.newest()),
                _ -> nodeTableBytes,
                () -> 7,
                0);
        leader = newMember();
        follower = newMember();
        int[] nodes = {1};
        routes.update(new ClusterMap(
                1,
                1,
                List.of(new ClusterMap.NodeEntry(1, "a:1", "a")),
                nodes,
                List.of(
                        new ClusterMap.ShardEntry(SHARD, nodes, true, limitBytes),
                        new ClusterMap.ShardEntry(OTHER_SHARD, nodes, true, limitBytes)),
                SHARD));
        leader.startLeading();
    }

    /** Makes the map list the shards from 1 to this one. All but the first are the other shard's link. */
    void openShards(int last) {
        ClusterMap map = routes.map();
        int[] nodes = {1};
        List<ClusterMap.ShardEntry> shards = new ArrayList<>();
        for (int id = 1; id <= last; id++)
            shards.add(new ClusterMap.ShardEntry(id, nodes, true, routes.limitBytes(SHARD)));
        routes.update(
                new ClusterMap(1, map.version() + 1, map.nodes(), nodes, shards, SHARD).withProtocol(map.protocol()));
        failOver();
    }

    /** Has it begin as the oldest logs do, which a founding replays. Call it first. */
    Rig onFirstProtocol() {
        ClusterMap map = routes.map();
        routes.update(map.withProtocol(VersionRange.FIRST).withVersion(map.version() + 1));
        return this;
    }

    /** Finishes an upgrade to that version. */
    void switchTo(int protocol) {
        routes.update(
                routes.map().withProtocol(protocol).withVersion(routes.map().version() + 1));
        settle();
    }

    void restartFollower() {
        var checkpoint = leader.beginCheckpoint();
        follower.close();
        follower = newMember();
        for (boolean more = true; more; ) {
            Writer chunk = new Writer();
            more = checkpoint.writeChunk(chunk, 128 << 10);
            follower.restore(Reader.of(chunk.toArray()));
        }
    }

    void setLimit(long bytes) {
        ClusterMap map = routes.map();
        List<ClusterMap.ShardEntry> shards = map.shards().stream()
                .map(shard -> new ClusterMap.ShardEntry(shard.id(), shard.nodes(), true, bytes))
                .toList();
        routes.update(new ClusterMap(1, map.version() + 1, map.nodes(), map.directory(), shards, SHARD)
                .withProtocol(map.protocol()));
    }

    Shard newMember() {
        return newMember(context);
    }

    Shard newMember(ShardContext ofItsNode) {
        return new Shard(new Log(), ofItsNode);
    }

    void settle() {
        for (boolean busy = true; busy; ) {
            leader.endTurn();
            busy = collects && leader.slice() || !pending.isEmpty();
            while (!pending.isEmpty()) pending.remove().run();
            context.turn().endTurn(nowNs, false);
        }
    }

    void failOver() {
        leader.stopLeading();
        Shard next = follower;
        follower = leader;
        leader = next;
        term++;
        leader.startLeading();
    }

    /** For when the last one has been fenced. */
    void startAnotherProgram() {
        programId++;
        number = 0;
        lastWrite = 0;
    }

    /** Sends one request in a new WRITE frame, and returns the reply from its outcome on. */
    Reader write(Writer request) {
        submit(MessageType.WRITE, List.of(request.toArray()));
        settle();
        return nextReply();
    }

    Reader send(MessageType type, Writer frame) {
        leader.fromProgram(type, programId, program, Reader.of(frame.toArray()));
        settle();
        return nextReply();
    }

    /** Hands the leader a new READ or WRITE frame, and lets nothing else happen yet. */
    void submit(MessageType type, List<byte[]> requests) {
        Writer frame = new Writer().i64(++number).i64(number - 1);
        if (type == MessageType.WRITE) {
            frame.i64(lastWrite);
            lastWrite = number;
        }
        requests.forEach(frame::bytes);
        leader.fromProgram(type, programId, program, Reader.of(frame.toArray()));
    }

    void fromOtherShard(MessageType type, Writer body) {
        leader.fromNode(type, otherShard, Reader.of(body.toArray()));
        settle();
    }

    void send(MessageBody message) {
        Writer body = new Writer();
        message.write(body);
        fromOtherShard(message.type(), body);
    }

    /** The bodies of the frames of this type that the other shard has been sent. It drops the rest. */
    List<Reader> sent(MessageType type) {
        List<Reader> bodies = new ArrayList<>();
        while (!otherShard.frames.isEmpty()) {
            Reader frame = Reader.of(otherShard.frames.remove());
            if (MessageType.read(frame) == type) bodies.add(frame);
            frame.u16();
        }
        return bodies;
    }

    /** X16: one comes unasked when a lock that the program has met goes. */
    void dropWakes() {
        program.frames.removeIf(frame -> MessageType.of(frame[0]) == MessageType.WAKE);
    }

    Reader nextReply() {
        dropWakes();
        Reader reply = Reader.of(program.frames.remove());
        assertEquals(MessageType.REPLY, MessageType.read(reply));
        reply.skip(10 + ReplyHeader.BYTES);
        return reply;
    }

    Reader results(Writer request) {
        Reader reply = write(request);
        assertEquals(Outcome.OK, Outcome.read(reply));
        reply.skip(4);
        return reply;
    }

    static Writer allocation(Writer request, long... refs) {
        request.code(Op.ALLOCATE).i64(ObjectLayout.header(0, refs.length, 1, 0));
        for (long ref : refs) request.i64(ref);
        return request.i64(0);
    }

    long allocate(long... refs) {
        return results(allocation(new Writer(), refs)).i64();
    }

    /** In ascending order. */
    long[] leaseUnsized(int count) {
        return CommitRequests.blanks(SHARD, results(CommitRequests.leaseUnsized(count)));
    }

    void setRef(long target, int field, long ref) {
        results(new Writer().code(Op.SET_REF).i64(target).i32(field).i64(ref));
    }

    void setRoot(long ref) {
        results(new Writer().code(Op.SWAP_ROOT).string("root").i64(ref));
    }

    /** Sends a root update that covers requests up to this many before the latest, then lets a local collection run. */
    void updateRoots(int unresolved, long[] held, long... sent) {
        Writer frame = new Writer()
                .i64(++updates)
                .i64(number - unresolved)
                .bool(false)
                .longs(held)
                .longs(sent);
        leader.fromProgram(MessageType.ROOT_UPDATE, 1, program, Reader.of(frame.toArray()));
        nowNs += 60_000_000_000L;
        settle();
        program.frames.clear();
    }

    ShardGcStatus command(GcCommand command) {
        List<ShardGcStatus> answers = new ArrayList<>();
        leader.gcCommandHandler().command(command, answers::add);
        settle();
        return answers.getFirst();
    }

    void barrierOn(long cycle) {
        command(new GcCommand.BarrierOn(cycle, OutageBoundary.NONE, new int[] {SHARD, OTHER_SHARD}));
    }

    void trace(long cycle) {
        command(new GcCommand.Trace(cycle, ExpiredPrograms.NONE));
    }

    ShardGcStatus poll() {
        return command(new GcCommand.Poll());
    }

    /** Answers for the other shard, and no third, until it is asked no more. Returns how many copies it saved. */
    int acknowledgeMoves() {
        int saved = 0;
        while (!otherShard.frames.isEmpty()) {
            Reader question = Reader.of(otherShard.frames.remove());
            if (MessageType.read(question) != MessageType.MOVE || question.u16() != OTHER_SHARD) continue;
            MoveMessage move = MoveMessage.read(question);
            if (move.stage() == Move.Stage.SAVE) saved++;
            Writer ack = new Writer();
            new MoveAckMessage(OTHER_SHARD, move.id(), move.stage(), REMOTE).write(ack);
            fromOtherShard(MessageType.MOVE_ACK, ack);
        }
        return saved;
    }

    /** Acknowledges the marks sent to the other shard, and returns them. */
    List<Long> acknowledgeMarks() {
        List<Long> marks = new ArrayList<>();
        while (!otherShard.frames.isEmpty()) {
            acknowledgeIfMarks(otherShard.frames.remove(), marks::add);
        }
        return marks;
    }

    /** Returns whether the frame had marks. */
    boolean acknowledgeIfMarks(byte[] bytes, LongConsumer each) {
        Reader frame = Reader.of(bytes);
        MessageType type = MessageType.read(frame);
        if (type != MessageType.SHARD_MARK && type != MessageType.PACKED_MARK) return false;
        ShardMarkMessage marks = new ShardMarkMessage().read(type, frame.u16(), frame);
        Arrays.stream(marks.refs(), 0, marks.count()).forEach(each);
        fromOtherShard(
                MessageType.SHARD_MARK_ACK,
                new Writer().u16(OTHER_SHARD).i64(marks.cycle()).i64(marks.token()));
        return true;
    }

    @Override
    public void close() {
        assertEquals(leader.digest(), follower.digest(), "the members agree");
        leader.close();
        follower.close();
    }

    static final class Wire implements Link {
        final ArrayDeque<byte[]> frames = new ArrayDeque<>();
        String token = "";
        int deferred;

        @Override
        public boolean defer(Writer frame) {
            deferred++;
            return send(frame);
        }

        @Override
        public String token() {
            return token;
        }

        @Override
        public Role role() {
            return Role.NODE;
        }

        @Override
        public boolean send(byte[] frame, int offset, int length) {
            return frames.add(Arrays.copyOfRange(frame, offset, offset + length));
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

    private final class OnlyOfLeader implements ShardObserver {
        @Override
        public void applying(int shard, long count, byte[] entry, int offset, int length) {
            if (isLeaderApplying) leaderObserver.applying(shard, count, entry, offset, length);
        }

        @Override
        public void freeing(long ref, boolean locally) {
            if (isLeaderApplying) leaderObserver.freeing(ref, locally);
        }
    }

    private final class Clock implements Loop {
        @Override
        public long nanoTime() {
            nowNs += clockStepNs;
            return nowNs;
        }

        @Override
        public void schedule(long delayNs, Runnable task) {
            onSchedule.accept(task);
        }

        @Override
        public void offloadSteps(BooleanSupplier step, Runnable then) {
            offloaded.add(() -> {
                if (step.getAsBoolean()) offloadSteps(step, then);
                else then.run();
            });
            while (!holdsOffloaded && !offloaded.isEmpty()) offloaded.remove().run();
        }

        @Override
        public RandomGenerator random() {
            return random;
        }
    }

    private final class Log implements Group {
        @Override
        public int id() {
            return SHARD;
        }

        @Override
        public boolean isLeading() {
            return true;
        }

        @Override
        public long term() {
            return term;
        }

        @Override
        public int leaderNode() {
            return 1;
        }

        @Override
        public boolean canPropose() {
            return !isLogStuck;
        }

        @Override
        public void propose(byte[] entry, int length) {
            byte[] copy = Arrays.copyOf(entry, length);
            pending.add(() -> {
                follower.apply(Reader.of(copy));
                isLeaderApplying = true;
                Shard applier = leader;
                if (betweenPieces == null) applier.apply(Reader.of(copy));
                else while (!applier.applyUntil(Reader.of(copy), nowNs - 1)) betweenPieces.run();
                isLeaderApplying = false;
            });
        }

        @Override
        public long[] quorumPeers() {
            return new long[0];
        }

        @Override
        public void confirm(Runnable task) {
            pending.add(task);
        }
    }
}
