package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.GcCommand;
import io.driftwood.gc.Phase;
import io.driftwood.raft.StateMachine;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliveryKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * G5, G8, G10 and G11 together, on objects wider than the simulator's. A cycle keeps all that could be reached when it began,
 * though edges are cut in every phase, leaders change, and members are loaded from checkpoints.
 */
class SnapshotAtTheBeginningTest {
    private static final long STEP_NS = 1_000_000;
    private static final int HOLDERS = 6;

    private final Rig rig = new Rig(
            1 << 30,
            new CollectorSettings(64, 1L << 40, 1L << 40, 1L << 40, 42, 1 << 20, 1 << 16, 4, 24, 64, 5 * STEP_NS));
    private final List<Long> holders = new ArrayList<>();
    private final List<Long> local = new ArrayList<>();
    private final Set<Long> unmarkedRemote = new HashSet<>();
    /** The other shard's objects that point back to this one. */
    private final Map<Long, Long> waysBack = new HashMap<>();

    private final Random random = new Random();
    private int lastNumber;

    @AfterEach
    void close() {
        rig.close();
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 100));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aCycleKeepsAllThatCouldBeReachedWhenItBegan(int seed) {
        random.setSeed(seed);
        long garbage = rig.allocate();
        long top = Refs.NULL;
        for (int i = 0; i < HOLDERS; i++) top = holderOf(top);
        rig.setRoot(top);
        rig.collects = false;
        rig.barrierOn(1);
        for (int left = random.nextInt(20); left > 0; left--) step();
        rig.trace(1);
        while (!rig.poll().passive()) step();
        assertEquals(0, unmarkedRemote.size(), "objects that the other shard would free");
        for (int left = random.nextInt(40); left > 0; left--) step();
        while (!rig.command(new GcCommand.Sweep(1)).phase().isOver()) step();

        assertEquals(Phase.SWEPT, rig.poll().phase());
        for (long ref : local) assertTrue(rig.follower.contains(ref), Refs.format(ref));
        assertFalse(rig.follower.contains(garbage));
    }

    /** Makes a wide object that leads to the one below, perhaps only by way of the other shard. */
    private long holderOf(long below) {
        List<Long> fields = new ArrayList<>(List.of(random.nextBoolean() ? below : remote(below)));
        int localPercent = 50 * random.nextInt(3);
        for (int left = 200 + random.nextInt(500); left > 0; left--)
            fields.add(random.nextInt(100) < localPercent ? allocate(List.of(remote(Refs.NULL))) : remote(Refs.NULL));
        Collections.shuffle(fields, random);
        holders.add(allocate(fields));
        return holders.getLast();
    }

    private long remote(long pointsTo) {
        long ref = Refs.of(Rig.OTHER_SHARD, ++lastNumber, 1);
        unmarkedRemote.add(ref);
        if (pointsTo != Refs.NULL) waysBack.put(ref, pointsTo);
        return ref;
    }

    private long allocate(List<Long> fields) {
        local.add(rig.allocate(fields.stream().mapToLong(ref -> ref).toArray()));
        return local.getLast();
    }

    private void step() {
        switch (random.nextInt(100)) {
            case 0 -> failOver();
            case 1 -> reloadFollower();
            case 2 -> cut(new Writer(), anyHolder());
            case 3 -> cutInATransaction();
            default -> {
                slice();
                if (random.nextInt(3) == 0) answerMarks();
            }
        }
    }

    private void slice() {
        rig.nowNs += STEP_NS;
        // Several may pass before what the first has proposed is applied.
        for (int left = random.nextInt(1, 4); left > 0; left--) rig.leader.slice();
        rig.settle();
    }

    private void failOver() {
        rig.otherShard.frames.clear();
        rig.failOver();
    }

    private void reloadFollower() {
        rig.follower.close();
        rig.follower = rig.newMember();
        StateMachine.Checkpoint checkpoint = rig.leader.beginCheckpoint();
        for (boolean hasMore = true; hasMore; ) {
            Writer chunk = new Writer();
            hasMore = checkpoint.writeChunk(chunk, 4096);
            rig.follower.restore(Reader.of(chunk.toArray()));
        }
    }

    private long anyHolder() {
        return holders.get(random.nextInt(HOLDERS));
    }

    private void cut(Writer request, long holder) {
        List<Long> fields =
                new ArrayList<>(LongStream.of(rig.leader.edges(holder)).boxed().toList());
        Collections.shuffle(fields, random);
        int kept = random.nextBoolean() ? 0 : fields.size() * 3 / 4;
        request.code(Op.SET_IMAGE).i64(holder).i64(ObjectLayout.header(0, kept, 0, 0));
        fields.subList(0, kept).forEach(request::i64);
        rig.results(request);
    }

    private void cutInATransaction() {
        cut(CommitRequests.prepare(++lastNumber), anyHolder());
        slice();
        rig.fromOtherShard(MessageType.DELIVER, CommitRequests.decision(DeliveryKind.COMMIT, lastNumber));
    }

    private void answerMarks() {
        for (long ref : rig.acknowledgeMarks()) {
            Long back = unmarkedRemote.remove(ref) ? waysBack.get(ref) : null;
            if (back == null) continue;
            // The worst moment for a cut is just before its holder is scanned.
            if (random.nextBoolean()) cut(new Writer(), back);
            Writer mark = new Writer().u16(Rig.OTHER_SHARD).i64(1).i64(ref).u8(0);
            rig.fromOtherShard(MessageType.SHARD_MARK, mark.longs(new long[] {back}));
        }
    }
}
