package io.driftwood.node;

import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Reader;

/** The first byte of a {@link MembershipMessage}. */
enum MembershipMessageType implements Coded {
    INTRODUCTION(0),
    UNFORMED(1),
    MAP_UPDATE(2),
    WRONG_CLUSTER(3),
    HEARTBEAT(4),
    HEARTBEAT_ACK(5),
    ANNOUNCEMENT(6),
    REPORT_REQUEST(7),
    REPORT_REPLY(8),
    WELCOME(9),
    VOTERS_REQUEST(10),
    VOTERS_REPLY(11),
    STOP_QUERY(12),
    STOP_VERDICT(13),
    REPLACED(20),
    ABSENCE_NEWS(30),
    LINK_PROBE(31),
    SIZED_HEARTBEAT(36),
    STRAINED_HEARTBEAT(47);

    private static final Codes<MembershipMessageType> CODES = Codes.of(MembershipMessageType.class);

    private final int code;

    MembershipMessageType(int code) {
        this.code = code;
    }

    static MembershipMessageType read(Reader in) {
        return CODES.read(in);
    }

    @Override
    public int code() {
        return code;
    }
}
