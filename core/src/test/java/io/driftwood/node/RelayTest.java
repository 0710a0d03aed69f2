package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.platform.Link.Role;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.Limit;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.AnswerMessage;
import io.driftwood.wire.message.JoinMessage;
import io.driftwood.wire.message.JoinedMessage;
import io.driftwood.wire.message.RelayMessage;
import io.driftwood.wire.message.RelayedMessage;
import io.driftwood.wire.message.ReplyHeader;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** N7: a relay gives a program no power that it lacks on a link of its own. */
class RelayTest {
    private final TestCluster cluster = TestCluster.of(3);
    private final int coordinator = cluster.status().coordinator();
    private final String relay = cluster.addressOf(coordinator % 3 + 1);
    private final JoinedMessage honest = join(1);
    private final JoinedMessage hostile = join(2);

    @AfterEach
    void close() {
        cluster.close();
    }

    private JoinedMessage join(long nonce) {
        Writer join = new JoinMessage(nonce, "program", -1, 0).frame(new Writer(), 0);
        return JoinedMessage.read(cluster.call(cluster.coordinator(), Role.PROGRAM, join, MessageType.JOINED));
    }

    private List<Reader> relay(int from, int to, long key, Writer inner) {
        Writer frame = new RelayMessage(from, to, 0, key, Reader.of(inner.toArray())).frame(new Writer(), 0);
        List<Reader> replies = cluster.send(relay, Role.PROGRAM, frame);
        cluster.run(100 * MS);
        return replies;
    }

    private List<Reader> asHostile(Writer inner) {
        return relay(-hostile.program(), coordinator, hostile.key(), inner);
    }

    private static Writer signed(MessageType type, int program, long key) {
        return new Writer().begin(type, 0).i32(program).i64(key).i64(0);
    }

    private static Reader inside(List<Reader> replies, MessageType expected) {
        assertEquals(1, replies.size());
        Reader reply = replies.getFirst();
        assertEquals(MessageType.RELAYED, MessageType.read(reply));
        reply.u16();
        Reader inner = RelayedMessage.read(reply).inner();
        assertEquals(expected, MessageType.read(inner));
        inner.u16();
        return inner;
    }

    @Test
    void aProgramsOwnFramesAreAnswered() {
        inside(asHostile(signed(MessageType.RENEW, hostile.program(), hostile.key())), MessageType.RENEWED);
    }

    /** M1. Replication waits while a link holds a mebibyte. */
    @Test
    void aRelayStopsBeforeItsLinkIsTooFullForReplication() {
        cluster.queuedBetweenNodes = 600 << 10;
        var answers = asHostile(write(1, 1, new Writer().bytes(new byte[8 << 10])));
        inside(answers, MessageType.UNREACHABLE);
        assertEquals(1, answers.size(), "the write has not arrived, or it would have been answered");
    }

    @Test
    void anEnvelopeInAnotherNameClosesTheSendersLink() {
        Writer renew = signed(MessageType.RENEW, hostile.program(), hostile.key());
        for (int from : new int[] {-honest.program(), coordinator, 0, Integer.MIN_VALUE})
            assertThrows(MalformedException.class, () -> relay(from, coordinator, hostile.key(), renew));
        assertThrows(
                MalformedException.class, () -> relay(-hostile.program(), -honest.program(), hostile.key(), renew));

        Writer vouched = new RelayedMessage(1, 0, 2, "", Reader.of(renew.toArray())).frame(new Writer(), 0);
        cluster.send(relay, Role.PROGRAM, vouched);
        assertThrows(MalformedException.class, () -> cluster.run(100 * MS));
    }

    /** Nothing is thrown, or the link between the two nodes would be closed. */
    @Test
    void aForgedFrameInsideIsDropped() {
        assertEquals(List.of(), asHostile(signed(MessageType.LEAVE, honest.program(), hostile.key())));
        assertEquals(List.of(), asHostile(new Writer().begin(MessageType.WHO_LEADS, 0)));
        assertEquals(List.of(), asHostile(new JoinMessage(3, "uncounted", -1, 0).frame(new Writer(), 0)));
        Writer renew = signed(MessageType.RENEW, hostile.program(), hostile.key());
        assertEquals(
                List.of(), asHostile(new RelayMessage(1, 2, 0, 0, Reader.of(renew.toArray())).frame(new Writer(), 0)));
        assertEquals(List.of(), asHostile(new Writer().u8(255)));
        assertEquals(2, cluster.status().programs().size());
    }

    /** Promise 15. */
    @Test
    void ticketsThatComeThroughARelayCountForTheirToken() {
        ClusterStatus.Group shard = cluster.awaitSettled(3).shards().getFirst();
        cluster.showToken("greedy");
        Writer all = new Writer().code(Op.ALLOCATE).i64(ObjectLayout.header(0, 0, 0, 0));
        for (int number = 1; number <= Limit.TICKETS.max(); number++) issue(all, number);
        Reader reply = cluster.call(
                cluster.addressOf(shard.leader()), Role.PROGRAM, write(shard.id(), 1, all), MessageType.REPLY);
        reply.skip(ReplyHeader.BYTES + Long.BYTES);
        assertEquals(Outcome.OK, Outcome.read(reply));

        Writer one = issue(new Writer().code(Op.ALLOCATE).i64(ObjectLayout.header(0, 0, 0, 0)), -1);
        Reader inner = Reader.of(write(shard.id(), 2, one).toArray());
        Writer frame =
                new RelayMessage(-hostile.program(), shard.leader(), 0, hostile.key(), inner).frame(new Writer(), 0);
        List<Reader> replies = cluster.send(cluster.addressOf(shard.leader() % 3 + 1), Role.PROGRAM, frame);
        cluster.run(100 * MS);
        reply = inside(replies, MessageType.REPLY);
        reply.skip(ReplyHeader.BYTES + Long.BYTES);
        assertEquals(Outcome.BUSY, Outcome.read(reply));
    }

    private static Writer issue(Writer request, long number) {
        return request.code(Op.ISSUE_TICKET).i64(Refs.name(0)).i64(number).i64(3_600_000);
    }

    private Writer write(int shard, long number, Writer request) {
        Writer frame = new Writer()
                .begin(MessageType.WRITE, shard)
                .i32(hostile.program())
                .i64(hostile.key());
        return frame.i64(number).i64(number - 1).i64(number - 1).bytes(request.toArray());
    }

    @Test
    void aRelayedProgramIsNoOperator() {
        Writer evict = new Writer()
                .begin(MessageType.ASK, 0)
                .i64(1)
                .i64(0)
                .string(AdminCommand.EVICT.word())
                .string(Integer.toString(honest.program()));
        assertEquals(
                false,
                AnswerMessage.read(inside(asHostile(evict), MessageType.ANSWER)).ok());
        assertEquals(2, cluster.status().programs().size());
    }
}
