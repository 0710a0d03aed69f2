package io.driftwood.simulator.world;

import io.driftwood.platform.Link;
import io.driftwood.routing.Router;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.message.ConvoyMessage;
import io.driftwood.wire.message.ConvoyReplyMessage;
import io.driftwood.wire.message.DeferredMessage;
import io.driftwood.wire.message.PassedReplyMessage;
import io.driftwood.wire.message.ProvisionalReplyMessage;
import io.driftwood.wire.message.RelayMessage;
import io.driftwood.wire.message.RelayedMessage;
import io.driftwood.wire.message.ReplyHeader;
import io.driftwood.wire.message.ReplyMessage;
import io.driftwood.wire.message.RequestList;
import java.util.HexFormat;

/** A frame on one hop of its way. Its type, group and body are those inside any envelope. Do not change the bytes. */
public record FrameInFlight(SimulatedHost from, SimulatedHost to, byte[] bytes) {

    private static final int HEADER_BYTES = 3;

    public boolean isRelayed() {
        return start() != 0;
    }

    /** Whether it only tests or reports on a route, and so is of no group. */
    public boolean isRouting() {
        return Router.takes(type());
    }

    private int start() {
        MessageType outer = MessageType.of(bytes[0]);
        return switch (outer) {
            case RELAY -> RelayMessage.read(bodyOf(bytes)).inner().position();
            case RELAYED -> RelayedMessage.read(bodyOf(bytes)).inner().position();
            case DEFERRED -> DeferredMessage.read(bodyOf(bytes)).inner().position();
            default -> 0;
        };
    }

    private static Reader bodyOf(byte[] frame) {
        return new Reader().wrap(frame, HEADER_BYTES, frame.length - HEADER_BYTES);
    }

    public MessageType type() {
        return MessageType.of(bytes[start()]);
    }

    /** For a fault that aims at frames of one type. A program's marks are of two, and so are a shard's. */
    public boolean isOfKind(MessageType kind) {
        return type() == kind
                || (kind == MessageType.MARK && type() == MessageType.GATHER)
                || (kind == MessageType.SHARD_MARK && type() == MessageType.PACKED_MARK);
    }

    public int group() {
        return Bytes.u16(bytes, start() + 1);
    }

    public Reader body() {
        int at = start() + HEADER_BYTES;
        int clusterIdBytes = from.role == Link.Role.NODE && to.role == Link.Role.NODE ? Long.BYTES : 0;
        return new Reader().wrap(bytes, at, bytes.length - at - clusterIdBytes);
    }

    /** How many of a program's requests it answers, if this is its first hop. */
    int requestsAnswered() {
        if (MessageType.of(bytes[0]) == MessageType.RELAYED) return 0;
        return switch (type()) {
            case CONVOY -> answeredLast(ConvoyMessage.read(body()).gathered());
            case CONVOY_REPLY -> answeredLast(ConvoyReplyMessage.read(body()));
            default -> type().isReply() ? countOutcomes(type(), body()) : 0;
        };
    }

    /** A convoy's other replies were paid for where they were made. */
    private static int answeredLast(ConvoyReplyMessage gathered) {
        byte[] reply = gathered.passedReplies().isEmpty()
                ? gathered.firstReply()
                : gathered.passedReplies().getLast();
        return countOutcomes(MessageType.of(reply[0]), bodyOf(reply));
    }

    private static int countOutcomes(MessageType type, Reader in) {
        in.skip(ReplyHeader.BYTES);
        if (type == MessageType.REPLY) new ReplyMessage().read(in);
        else if (type == MessageType.PASSED_REPLY) PassedReplyMessage.read(in);
        else new ProvisionalReplyMessage().read(in);
        int count = 0;
        for (; in.hasMore(); RequestList.checkOutcomes(in, 1)) count++;
        return count;
    }

    @Override
    public String toString() {
        String body = HexFormat.of().formatHex(bytes, HEADER_BYTES, Math.min(bytes.length, 64));
        return from + " -> " + to + (isRelayed() ? " relayed " : " ") + type() + " group " + group() + ", "
                + bytes.length + " bytes: " + body;
    }
}
