package io.driftwood.simulator.timing;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static io.driftwood.simulator.world.World.US;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.simulator.world.CostModel;
import io.driftwood.simulator.world.FrameInFlight;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.testing.Slow;
import io.driftwood.wire.MessageType;
import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** N8: processes that are left to measure save packets in a wide cluster, and only there. */
@Slow
class PacketCountTest {
    private static final int WIDE = 24;
    private static final int REPLANS_PER_S = 6000;

    @Test
    void aSmallClusterDefersNothingAndPassesNothingOn() {
        try (var timed = new TimedCluster(8, 2, 512, CostModel.ORDINARY, 1)) {
            timed.offer(REPLANS_PER_S);
            timed.run(SECOND);
            Map<MessageType, Double> frames = framesForEachReplan(timed);
            for (MessageType type :
                    new MessageType[] {MessageType.CONVOY, MessageType.DEFERRED, MessageType.PASSED_READ})
                assertEquals(0, count(frames, type), type.name());
        }
    }

    /** Two thirds of its links are slow, which once had each process ration its packets and take to relay groups. */
    @Test
    void aWideClusterInThreeZonesSavesPacketsAndGoesDirect() {
        CostModel zones = CostModel.ORDINARY.with(new CostModel.Delays(200 * US, MS, 0));
        try (var timed = new TimedCluster(WIDE, 2, 512, zones, 1)) {
            timed.offer(REPLANS_PER_S);
            timed.run(SECOND);
            Map<MessageType, Double> frames = framesForEachReplan(timed);
            assertSavesPackets(frames);
            assertEquals(0, count(frames, MessageType.RELAY));
        }
    }

    /** No link is near, and jitter alone must not be taken for a shortage of packets. */
    @ParameterizedTest(name = "a round trip of {0} ms")
    @ValueSource(ints = {1, 3})
    void soDoesOneWhoseEveryRoundTripIsLong(int roundTripMs) {
        CostModel far = CostModel.ORDINARY.with(new CostModel.Delays(roundTripMs * MS, 0, 0));
        try (var timed = new TimedCluster(WIDE, 2, 512, far, 1)) {
            timed.offer(REPLANS_PER_S);
            timed.run(SECOND);
            Map<MessageType, Double> frames = framesForEachReplan(timed);
            assertSavesPackets(frames);
            assertEquals(0, count(frames, MessageType.RELAY));
        }
    }

    /** A fault has readers meet blanks, and programs stop passing reads on. Neither state may keep itself going. */
    @Test
    void aWideClusterSavesPacketsAgainAfterAPause() {
        try (var timed = new TimedCluster(WIDE, 2, 512, CostModel.ORDINARY, 1)) {
            timed.offer(REPLANS_PER_S);
            timed.run(SECOND);
            SimulatedProcess paused =
                    requireNonNull(timed.cluster.machines().getLast().process());
            paused.pause();
            ReplanTimes during = timed.run(2 * SECOND);
            assertEquals(0, during.failed() + during.refused());
            assertTrue(during.doneMs(100) < 1000, "the longest took " + during.doneMs(100));
            paused.resume();
            timed.run(5500 * MS);
            // Only some fifty reads leave their shard in half a second by now, which is too few for a ratio of twenty.
            Map<MessageType, Double> frames = new EnumMap<>(MessageType.class);
            for (int earlier = 0; earlier < 3; earlier++)
                framesForEachReplan(timed).forEach((type, count) -> frames.merge(type, count, Double::sum));
            Map<MessageType, Double> last = framesForEachReplan(timed);
            assertDefersDeliveries(last);
            last.forEach((type, count) -> frames.merge(type, count, Double::sum));
            assertReadsGoByConvoy(frames);
        }
    }

    private static void assertSavesPackets(Map<MessageType, Double> frames) {
        assertReadsGoByConvoy(frames);
        assertDefersDeliveries(frames);
    }

    /** X15: many reads never leave the order's shard. Nearly all of the others go by convoy. */
    private static void assertReadsGoByConvoy(Map<MessageType, Double> frames) {
        double convoys = count(frames, MessageType.CONVOY_REPLY);
        double apart = count(frames, MessageType.PASSED_READ) + count(frames, MessageType.IMMUTABLE_READ);
        assertTrue(count(frames, MessageType.CONVOY) > convoys && convoys > 20 * apart, frames.toString());
    }

    private static void assertDefersDeliveries(Map<MessageType, Double> frames) {
        assertTrue(count(frames, MessageType.DEFERRED) > 2, frames.toString());
        assertTrue(count(frames, MessageType.DELIVER) < 0.01, frames.toString());
        assertTrue(count(frames, MessageType.IMMUTABLE_READ) < 0.01, frames.toString());
    }

    private static double count(Map<MessageType, Double> frames, MessageType type) {
        return frames.getOrDefault(type, 0.0);
    }

    /** By their outermost type, over half a second. */
    private static Map<MessageType, Double> framesForEachReplan(TimedCluster timed) {
        Map<MessageType, Double> frames = new EnumMap<>(MessageType.class);
        timed.net.tapPackets(packet -> {
            for (FrameInFlight frame : packet) frames.merge(MessageType.of(frame.bytes()[0]), 1.0, Double::sum);
        });
        long replans = timed.run(500 * MS).done();
        frames.replaceAll((_, count) -> count / replans);
        return frames;
    }
}
