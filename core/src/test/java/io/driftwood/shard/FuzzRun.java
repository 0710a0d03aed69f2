package io.driftwood.shard;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.GcCommand;
import io.driftwood.gc.Phase;
import io.driftwood.gc.ShardGcStatus;
import io.driftwood.raft.StateMachine;
import io.driftwood.shard.access.RequestFailure;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.MoveOutcome;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.RequestKind;
import io.driftwood.wire.RequestPlace;
import io.driftwood.wire.TransactionId;
import io.driftwood.wire.Writer;
import io.driftwood.wire.activity.Culprit;
import io.driftwood.wire.message.DeliverMessage;
import io.driftwood.wire.message.DeliveryKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * One seed of {@link ShardFuzzTest}: frames of requests, among migrations, collections, checkpoints and failovers. Every
 * reply must be the model's, and after each step so must every object and pin, on both members.
 *
 * <p>Its program reports no roots, and goes on using garbage. So the model does not say what is freed. It only insists
 * that whatever is has been unreachable at some time.
 */
final class FuzzRun implements ShardObserver {
    /** What some seed must come to, or the test has stopped testing it. */
    enum Event {
        FREED_LOCALLY,
        SWEPT,
        CALLED_OFF,
        MOVED_OUT,
        MOVED_IN,
        DECIDED,
        DELIVERED,
        RESTORED,
        FAILED_OVER
    }

    private static final int ENTRY_HEADER_BYTES = 17;
    private static final Set<Outcome> IN_WORDS = Set.of(Outcome.BAD_ARGUMENT, Outcome.WRONG_TYPE, Outcome.BUSY);

    private final SplittableRandom random;
    private final Map<String, Long> counts;
    private final Rig rig;
    private final ShardModel model;
    private final HostileRequests requests;
    private final Set<Long> hasBeenGarbage = new HashSet<>();

    /** The frame that the model has yet to run. It does so when the shard has, to keep its place among the frees. */
    private List<byte[]> unanswered = List.of();

    /** The moves that the latest entry ends by calling off. The leader chooses when. */
    private final List<Long> calledOff = new ArrayList<>();

    private FrameKind kind = FrameKind.READ;
    private boolean sendsBehind;
    private long cycle;
    private long arrivals;
    private @Nullable Restore restore;

    /** A checkpoint that is written and loaded bit by bit, and the entries that have been applied since it began. */
    private record Restore(StateMachine.Checkpoint checkpoint, long digest, Shard copy, List<byte[]> entries) {}

    FuzzRun(int seed, Map<String, Long> counts) {
        this.random = new SplittableRandom(seed);
        this.counts = counts;
        long limitBytes = 2048L << random.nextInt(7);
        this.rig = new Rig(limitBytes).onFirstProtocol();
        this.model = new ShardModel(limitBytes);
        this.requests = new HostileRequests(random, model);
        rig.leaderObserver = this;
        rig.collects = false;
    }

    /** From now on it runs the version that has BEHIND, and sends some requests so. It sends no reads, for which the model lacks T7. */
    FuzzRun withRequestsBehindOthers() {
        rig.switchTo(RequestPlace.SINCE_PROTOCOL);
        sendsBehind = true;
        return this;
    }

    void run(int steps) {
        for (int step = 0; step < steps; step++) {
            rig.nowNs += random.nextLong(20_000_000);
            switch (random.nextInt(20)) {
                case 0, 1 -> advanceCycle();
                case 2 -> collectLocally();
                case 3 -> answerMove();
                case 4 -> askMove();
                case 5, 6 -> advanceCheckpoint();
                case 7 -> failOver();
                case 8 -> deliver();
                default -> sendFrame();
            }
            rig.settle();
            checkReply();
            callOffMoves();
            compare();
        }
        while (restore != null) advanceCheckpoint();
        rig.close();
    }

    private void count(Enum<?> what) {
        counts.merge(what.name(), 1L, Long::sum);
    }

    private void sendFrame() {
        kind = sendsBehind || random.nextInt(5) > 0
                ? FrameKind.WRITE
                : random.nextBoolean() ? FrameKind.READ : FrameKind.IMMUTABLE_READ;
        List<byte[]> frame = new ArrayList<>();
        for (int left = random.nextBoolean() ? 1 : random.nextInt(1, 5); left > 0; left--)
            frame.add(sendsBehind ? perhapsBehind(frame.size()) : requests.next(kind));
        unanswered = frame;
        // So the collector decides on one state, and its records are applied just before the frame or just after it.
        slices();
        rig.submit(MessageType.valueOf(kind.name()), frame);
        slices();
    }

    /** The model has recalls only as version 9 has them, so it leaves those out. */
    private byte[] perhapsBehind(int earlier) {
        byte[] request = requests.next(kind);
        while (request.length > 0 && request[0] >= RequestKind.DELEGATE_ROOT.code()) request = requests.next(kind);
        if (random.nextInt(earlier == 0 ? 20 : 2) > 0) return request;
        Writer behind = new Writer().code(RequestKind.BEHIND);
        new RequestPlace(RequestPlace.SAME_FRAME, random.nextInt(earlier + 1)).write(behind);
        return behind.raw(request, 0, request.length).toArray();
    }

    /** @param earlier how the requests before it in its frame have ended */
    private ShardModel.Reply expected(byte[] request, List<Outcome> earlier) {
        Reader in = Reader.of(request);
        if (!sendsBehind || !in.hasMore() || in.u8() != RequestKind.BEHIND.code()) return model.run(request, kind);
        int index = RequestPlace.read(in).index();
        Outcome ahead = index < earlier.size() ? earlier.get(index) : Outcome.BUSY;
        counts.merge("BEHIND " + ahead, 1L, Long::sum);
        if (ahead == Outcome.OK) return model.run(Arrays.copyOfRange(request, in.position(), request.length), kind);
        return new ShardModel.Reply(ahead == Outcome.CHANNEL_FULL ? ahead : Outcome.BUSY, new Writer());
    }

    private void slices() {
        for (int left = random.nextInt(3); left > 0; left--) rig.leader.slice();
    }

    /** The model has a lock's object, with which a culprit begins. {@link CulpritsTest} checks the rest. */
    private byte[] withoutCulprit(Outcome outcome, byte[] body) {
        if (!Culprits.hasOne(outcome) || rig.leader.protocol() < Culprit.SINCE_PROTOCOL) return body;
        int at = outcome == Outcome.LOCKED ? Long.BYTES : 0;
        assertEquals(at + Culprit.BYTES, body.length);
        return Arrays.copyOf(body, 2 * at);
    }

    private void checkReply() {
        rig.dropWakes();
        if (unanswered.isEmpty() || rig.program.frames.isEmpty()) return;
        Reader reply = rig.nextReply();
        model.workBytes = 0;
        List<Outcome> outcomes = new ArrayList<>();
        for (byte[] request : unanswered) {
            Outcome outcome = Outcome.read(reply);
            byte[] body = withoutCulprit(outcome, reply.bytes());
            count(outcome);
            outcomes.add(outcome);
            if (outcome == Outcome.BUSY && model.workBytes > 128 << 10) continue;
            ShardModel.Reply expected = expected(request, outcomes.subList(0, outcomes.size() - 1));
            String words = IN_WORDS.contains(outcome) && body.length > 0
                    ? Reader.of(body).string()
                    : "";
            assertFalse(words.startsWith("internal error"), words);
            assertEquals(
                    expected.outcome(),
                    outcome,
                    () -> words + " for " + HexFormat.of().formatHex(request));
            if (words.isEmpty())
                assertArrayEquals(
                        expected.body().toArray(), body, () -> HexFormat.of().formatHex(request));
            String in = model.requestKind == null ? "" : model.requestKind + " ";
            Outcome whole = model.requestKind == RequestKind.LIKELY_LOSER ? Outcome.BUSY : Outcome.OK;
            if (outcome == whole && model.requestKind != null) count(model.requestKind);
            for (Op op : model.completed)
                counts.merge((outcome == Outcome.OK ? "" : "undone ") + in + op, 1L, Long::sum);
            if (outcome == Outcome.OK && kind == FrameKind.WRITE) noteGarbage();
        }
        assertFalse(reply.hasMore());
        unanswered = List.of();
    }

    private void callOffMoves() {
        for (long id : calledOff) {
            ModelState before = model.state;
            model.state = before.copy();
            try {
                model.state.callOff(id);
                count(Event.CALLED_OFF);
            } catch (RequestFailure full) {
                model.state = before;
            }
            noteGarbage();
        }
        calledOff.clear();
    }

    private void noteGarbage() {
        hasBeenGarbage.addAll(model.state.unreachable());
    }

    @Override
    public void applying(int shard, long count, byte[] entry, int offset, int length) {
        checkReply();
        callOffMoves();
        Reader records = new Reader().wrap(entry, offset + ENTRY_HEADER_BYTES, length - ENTRY_HEADER_BYTES);
        while (records.hasMore()) {
            boolean callsOff = RecordKind.read(records) == RecordKind.CALL_OFF;
            byte[] record = records.bytes();
            if (callsOff) calledOff.add(Reader.of(record).i64());
        }
        if (restore != null) restore.entries.add(Arrays.copyOfRange(entry, offset, offset + length));
        long clockMs = Math.max(model.state.clockMs, Bytes.i64(entry, offset + 1));
        model.state.clockMs = clockMs;
        model.state.channels.endLeasesDueBy(clockMs);
        if (model.state.tickets.values().removeIf(ticket -> ticket.endMs() < clockMs)) noteGarbage();
    }

    @Override
    public void freeing(long ref, boolean locally) {
        checkReply();
        assertTrue(hasBeenGarbage.remove(ref), () -> Refs.format(ref) + " was always reachable, and is freed");
        model.state.free(ref);
        noteGarbage();
        count(locally ? Event.FREED_LOCALLY : Event.SWEPT);
    }

    private void compare() {
        assertTrue(unanswered.isEmpty(), "a frame was not answered");
        assertEquals(rig.leader.digest(), rig.follower.digest(), "the members agree");
        ModelState state = model.state;
        assertEquals(
                List.copyOf(state.objects.keySet()),
                Arrays.stream(rig.leader.objects()).boxed().toList(),
                "objects");
        comparePins();
        assertEquals(state.bytes(), rig.leader.sizeBytes(), "bytes");
        state.objects.forEach((ref, object) -> {
            // How a queue is linked is the shard's own business.
            if (object.type() == ObjectLayout.CHANNEL || object.type() == ObjectLayout.CELL) return;
            Writer image = new Writer();
            rig.leader.copyImage(ref, image);
            assertArrayEquals(object.write(new Writer()).toArray(), image.toArray(), () -> Refs.format(ref));
        });
        noteGarbage();
    }

    private void comparePins() {
        List<Long> pins =
                new ArrayList<>(Arrays.stream(rig.leader.pins()).boxed().toList());
        for (Long pin : model.state.pins()) assertTrue(pins.remove(pin), () -> Refs.format(pin) + " is not pinned");
        for (var prepared : model.state.transactions.prepared.values())
            prepared.sparePins().forEach(pins::remove);
        assertEquals(List.of(), pins, "pins that the model lacks");
    }

    private void advanceCycle() {
        slices();
        rig.acknowledgeMarks();
        ShardGcStatus answer = rig.poll();
        if (answer.phase().isOver()) rig.barrierOn(++cycle);
        else if (answer.phase() == Phase.BARRIER_ON) rig.trace(cycle);
        else if (answer.passive() || answer.phase() == Phase.SWEEPING) rig.command(new GcCommand.Sweep(cycle));
    }

    private void collectLocally() {
        rig.collects = random.nextBoolean();
        if (random.nextInt(3) == 0) rig.updateRoots(0, new long[0]);
        rig.settle();
        rig.collects = false;
    }

    /** Plays the destination of one of this shard's moves. */
    private void answerMove() {
        ModelState state = model.state;
        if (state.departing.isEmpty()) return;
        long id = random.nextBoolean() ? state.departing.firstKey() : state.departing.lastKey();
        ModelState.Departure move = requireNonNull(state.departing.remove(id));
        long copy = random.nextInt(5) == 0 ? Refs.NULL : Refs.of(Rig.OTHER_SHARD, (int) id, 1);
        Move.Stage next = move.stage() == Move.Stage.SHORTEN ? Move.Stage.UNPIN : null;
        if (move.stage() == Move.Stage.SAVE && copy != Refs.NULL) {
            state.put(
                    move.object(),
                    ModelObject.empty(ObjectLayout.FORWARDER, 1, 0).withRef(0, copy));
            next = Refs.shard(move.home()) == Rig.SHARD ? Move.Stage.UNPIN : Move.Stage.SHORTEN;
            count(Event.MOVED_OUT);
        }
        if (move.stage() == Move.Stage.SAVE && copy == Refs.NULL) state.failedMoves.put(id, MoveOutcome.NO_ROOM);
        if (next != null) state.departing.put(id, new ModelState.Departure(move.object(), move.home(), next));
        noteGarbage();
        rig.fromOtherShard(MessageType.MOVE_ACK, moveFrame(id, move.stage()).i64(copy));
    }

    /** Plays the source of a move to this shard. */
    private void askMove() {
        ModelState state = model.state;
        if (!state.arriving.isEmpty()) {
            long id = state.arriving.pollFirstEntry().getKey();
            rig.fromOtherShard(MessageType.MOVE, moveFrame(id, Move.Stage.UNPIN).i64(id));
            return;
        }
        var object = ModelObject.empty(0, 2, random.nextInt(40)).withRef(0, Rig.REMOTE);
        long id = ++arrivals;
        model.state = state.copy();
        try {
            model.state.arriving.put(id, model.state.put(model.state.create(), object));
            count(Event.MOVED_IN);
        } catch (RequestFailure full) {
            model.state = state;
        }
        rig.fromOtherShard(
                MessageType.MOVE, object.write(moveFrame(id, Move.Stage.SAVE).i64(id)));
    }

    /** Plays the home of transactions, which may repeat itself. */
    private void deliver() {
        ModelState state = model.state;
        Writer frame = new Writer();
        new DeliverMessage(Rig.OTHER_SHARD, 1, 0).write(frame);
        long transaction = random.nextInt(4);
        boolean commits = random.nextBoolean();
        new TransactionId(1, transaction).write(frame.code(commits ? DeliveryKind.COMMIT : DeliveryKind.ABORT));
        if (state.transactions.prepared.containsKey(transaction)) count(Event.DECIDED);
        state.transactions.decide(transaction, commits);
        if (!state.objects.isEmpty()) {
            long ref = state.objects.lastKey();
            var object = ModelObject.empty(0, 2, random.nextInt(40)).withRef(0, Rig.REMOTE);
            object.write(frame.code(DeliveryKind.OBJECT).i64(ref));
            if (state.get(ref).type() == ObjectLayout.BLANK && object.bytes() <= state.cell(ref)) {
                state.force(ref, object);
                count(Event.DELIVERED);
            }
        }
        noteGarbage();
        rig.fromOtherShard(MessageType.DELIVER, frame);
    }

    private static Writer moveFrame(long id, Move.Stage stage) {
        return new Writer().u16(Rig.OTHER_SHARD).i64(id).code(stage);
    }

    /** In the end the copy catches up and takes the follower's place, so that a later failover makes it lead. */
    private void advanceCheckpoint() {
        if (restore == null) {
            Shard from = random.nextBoolean() ? rig.leader : rig.follower;
            restore = new Restore(from.beginCheckpoint(), from.digest(), rig.newMember(), new ArrayList<>());
        }
        Writer chunk = new Writer();
        boolean hasMore = restore.checkpoint.writeChunk(chunk, 1 << random.nextInt(6, 13));
        restore.copy.restore(Reader.of(chunk.toArray()));
        if (hasMore) return;
        assertEquals(restore.digest, restore.copy.digest(), "the checkpoint is of its first instant");
        for (byte[] entry : restore.entries) restore.copy.apply(Reader.of(entry));
        rig.follower.close();
        rig.follower = restore.copy;
        restore = null;
        count(Event.RESTORED);
    }

    private void failOver() {
        if (random.nextInt(4) > 0) return;
        rig.failOver();
        count(Event.FAILED_OVER);
    }
}
