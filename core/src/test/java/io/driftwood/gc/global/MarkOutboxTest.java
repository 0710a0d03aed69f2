package io.driftwood.gc.global;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.GcContext;
import io.driftwood.gc.GcCounters;
import io.driftwood.gc.TurnBudget;
import io.driftwood.platform.Link;
import io.driftwood.storage.SteppedLoop;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import io.driftwood.wire.message.ShardMarkMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Shard 1's outbox. The test plays one node, which leads all the others. */
class MarkOutboxTest implements Link {
    private static final long MS = 1_000_000;
    private static final int SHARDS = 400;

    private final Routes routes = new Routes(_ -> this);
    private final List<Frame> sent = new ArrayList<>();
    private final SteppedLoop loop = new SteppedLoop(1);
    private final MarkOutbox outbox;
    private int slots;
    private long nowNs;
    private long sendingNs;

    private record Frame(int shard, int bytes, ShardMarkMessage marks) {}

    MarkOutboxTest() {
        int[] nodes = {1};
        var shards =
                IntStream.rangeClosed(1, SHARDS).mapToObj(id -> new ClusterMap.ShardEntry(id, nodes, true, 1 << 30));
        routes.update(new ClusterMap(1, 1, List.of(new ClusterMap.NodeEntry(1, "a", "a")), nodes, shards.toList(), 1)
                .withProtocol(12));
        var context = new GcContext(loop, routes, CollectorSettings.DEFAULT, new TurnBudget());
        outbox = new MarkOutbox(1, 1, context, new GcCounters(context.turn()), new ArrayDeque<>(), 0);
    }

    @Test
    void batchesThatAreSlowToSendGoOverSeveralTurns() {
        sendingNs = MS / 4;
        for (int shard = 2; shard < 10; shard++) add(shard, 2 * 1024 + 1);
        assertEquals(0, outbox.send(true, nowNs));
        assertEquals(2, sent.size());
        acknowledge(sent.getFirst());
        assertEquals(3, sent.size());
        while (!outbox.isEmpty() && nowNs < 100 * MS) {
            take().forEach(this::acknowledge);
            run(1);
        }
        assertTrue(outbox.isEmpty());
    }

    @Test
    void aShardThatIsOnlySlowIsNotSentItsMarksAgain() {
        sendBatches(2, 5);
        run(10_000);
        assertEquals(5 * 1024, countMarks(sent));
        take().forEach(this::acknowledge);
        assertTrue(outbox.isEmpty());
        assertEquals(0, countMarks(sent));
    }

    @Test
    void anAnsweredProbeAcknowledgesNothingAndHasTheLostBatchesSentAgain() {
        sendBatches(2, 2);
        take();
        run(300);
        acknowledge(take().getFirst());
        assertFalse(outbox.isEmpty());
        assertEquals(2 * 1024, countMarks(sent));
        take().forEach(this::acknowledge);
        assertTrue(outbox.isEmpty());
    }

    @Test
    void aLostBatchIsSentAgainWhileLaterOnesAreStillAcknowledged() {
        sendBatches(2, 1);
        long lost = take().getFirst().marks.token();
        for (int i = 0; i < 3; i++) {
            sendBatches(2, 1);
            acknowledge(take().getLast());
            run(90);
        }
        assertEquals(
                List.of(lost), sent.stream().map(frame -> frame.marks.token()).toList());
    }

    @Test
    void amongManyShardsALostMarkWaitsForAFewRoundTripsOnly() {
        for (int shard = 2; shard <= SHARDS; shard++) add(shard, 1);
        while (!outbox.isEmpty()) {
            run(100);
            take().forEach(this::acknowledge);
        }
        add(2, 1);
        run(500);
        assertEquals(2, countMarks(sent));
    }

    @Test
    void marksArePackedOnlyOnceEveryNodeCanReadThat() {
        slots = 5_000_000;
        sendBatches(2, 1);
        assertTrue(take().getFirst().bytes < 1024 * 7 / 2);
        routes.update(routes.map().withProtocol(11).withVersion(2));
        sendBatches(2, 1);
        assertTrue(take().getFirst().bytes > 1024 * Long.BYTES);
    }

    @Test
    void itIsEmptyOnlyOnceEveryMarkHasArrivedWhateverIsLostLateOrRepeated() {
        for (int seed = 0; seed < 30; seed++) {
            var random = new SplittableRandom(seed);
            var arrived = new BitSet();
            slots = 0;
            for (int step = 0; step < 40 || !outbox.isEmpty(); step++) {
                assertTrue(step < 5000, "it does not end");
                if (step < 40) add(2 + random.nextInt(3), random.nextInt(1 << random.nextInt(14)));
                run(random.nextInt(1, 300));
                for (int left = random.nextInt(12); left > 0 && !sent.isEmpty(); left--) {
                    Frame frame = sent.remove(random.nextInt(sent.size()));
                    if (random.nextInt(4) == 0) continue;
                    for (int i = 0; i < frame.marks.count(); i++)
                        arrived.set(Refs.slot(frame.marks.refs()[i]));
                    if (random.nextInt(8) == 0) sent.add(frame);
                    if (random.nextInt(4) > 0) acknowledge(frame);
                }
            }
            assertEquals(slots, arrived.cardinality());
            take();
        }
    }

    private void add(int shard, int count) {
        for (int i = 0; i < count; i++) outbox.add(Refs.of(shard, slots++, 5), 0);
    }

    private void sendBatches(int shard, int batches) {
        for (int i = 0; i < batches; i++) {
            add(shard, 1024);
            outbox.send(false, nowNs);
        }
    }

    private void run(int ms) {
        for (int i = 0; i < ms; i++, nowNs += MS) outbox.send(true, nowNs);
    }

    private List<Frame> take() {
        List<Frame> frames = List.copyOf(sent);
        sent.clear();
        return frames;
    }

    private void acknowledge(Frame frame) {
        outbox.acknowledge(frame.shard, frame.marks.token(), nowNs);
    }

    private static int countMarks(List<Frame> frames) {
        return frames.stream().mapToInt(frame -> frame.marks.count()).sum();
    }

    @Override
    public boolean send(byte[] bytes, int offset, int length) {
        Reader frame = new Reader().wrap(bytes, offset, length);
        MessageType type = MessageType.read(frame);
        int shard = frame.u16();
        loop.run(sendingNs, () -> {});
        return sent.add(new Frame(shard, length, new ShardMarkMessage().read(type, shard, frame)));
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
