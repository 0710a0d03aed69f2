package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.PacketPrice;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliverAckMessage;
import io.driftwood.wire.message.DeliverMessage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** X2, N9: how a home's deliveries leave, and when they are repeated. */
class DeliverySenderTest {
    private static final long MS = 1_000_000;
    private static final long HEADER = ObjectLayout.header(0, 0, 1, 0) | ObjectLayout.IMMUTABLE;

    private final Rig rig = new Rig(1 << 30);
    private int posted;

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void wherePacketsAreScarceAnObjectIsDeferredThoughItIsAwaited() {
        rig.packetPrice = PacketPrice.SCARCE;
        deliverIn(20);
        deliverIn(20);
        assertEquals(2, rig.otherShard.deferred);
    }

    @Test
    void andIsNotRepeatedWhileAllAcknowledgementsAreAsSlow() {
        rig.packetPrice = PacketPrice.SCARCE;
        for (int i = 0; i < 200; i++) deliverIn(160);
        post();
        pass(400);
        assertEquals(1, rig.otherShard.frames.size());
        pass(400);
        assertTrue(rig.otherShard.frames.size() > 1);
    }

    @Test
    void elsewhereTheTimerIsFixed() {
        for (int i = 0; i < 200; i++) deliverIn(160);
        post();
        pass(220);
        assertEquals(2, rig.otherShard.frames.size());
    }

    /** N10. Each question is a packet to a node that is seldom sent one, and so is its answer. */
    @Test
    void whenManyAreLateOnlyAFewAreAskedWhoLeads() {
        rig.packetPrice = PacketPrice.SCARCE;
        int[] nodes = {1, 2};
        List<NodeEntry> entries = List.of(new NodeEntry(1, "a:1", "a"), new NodeEntry(2, "b:1", "b"));
        List<ShardEntry> shards = IntStream.rangeClosed(1, 41)
                .mapToObj(id -> new ShardEntry(id, nodes, true, 1 << 30))
                .toList();
        rig.context.routes().update(new ClusterMap(1, 2, entries, nodes, shards, Rig.SHARD));
        for (int shard = 2; shard <= 41; shard++) post(shard);
        rig.otherShard.frames.clear();
        pass(140);
        assertEquals(6, rig.otherShard.frames.size());
        for (byte[] frame : rig.otherShard.frames) assertEquals(MessageType.WHO_LEADS.code(), frame[0]);
    }

    /** The destination says that its readers have been waiting. */
    private void deliverIn(int ms) {
        post();
        pass(ms);
        Reader frame = Reader.of(rig.otherShard.frames.remove());
        assertEquals(MessageType.DELIVER, MessageType.read(frame));
        frame.u16();
        DeliverMessage head = DeliverMessage.read(frame);
        Writer ack = new Writer();
        new DeliverAckMessage(Rig.OTHER_SHARD, head.term(), head.position(), frame.remaining(), true).write(ack);
        rig.fromOtherShard(MessageType.FILLED, ack);
    }

    private void post() {
        post(Rig.OTHER_SHARD);
    }

    private void post(int shard) {
        Writer request = CommitRequests.commit();
        CommitWriter.beginPuts(request);
        CommitWriter.put(request, Refs.of(shard, ++posted, 1)).i64(HEADER).i64(0);
        rig.results(request);
    }

    private void pass(int ms) {
        for (int passed = 0; passed < ms; passed += 20) {
            rig.nowNs += 20 * MS;
            rig.settle();
        }
    }
}
