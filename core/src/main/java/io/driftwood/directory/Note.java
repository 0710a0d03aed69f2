package io.driftwood.directory;

import io.driftwood.wire.Message;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;

/** The kinds of {@link Message#MEMBERSHIP} frame. The body is {@code note:u8} and then what is shown. */
public enum Note {
    /** {@code node incarnation:i64 mapVersion:i64}, to a seed or a peer: who I am, and how new my map is. */
    HELLO,
    /** {@code asker:i64 node incarnation:i64 blank:bool term:i64 seeds:string[]}: I have no map either. */
    UNFORMED,
    /** {@code secret:bytes map}: to a node whose map is older. */
    WELCOME,
    /** {@code address:string}: I belong to another cluster than yours. */
    REFUSED,
    /** A {@link NodeReport}, to the coordinator. */
    HEARTBEAT,
    /** {@code term:i64 coordinator:i32}: the answer to a heartbeat. */
    HEARD,
    /** {@code term:i64 coordinator:i32 secret:bytes map}: a new map or a new coordinator, passed down a tree. */
    NEWS,
    /** {@code mapVersion:i64}: asks for a REPORT, when there is no coordinator to have collected them. */
    SURVEY,
    /** A {@link NodeReport}. */
    REPORT;

    private static final Note[] ALL = values();

    public Writer begin() {
        return new Writer().begin(Message.MEMBERSHIP, Refs.DIRECTORY).code(this);
    }

    public static Note read(Reader in) {
        return in.oneOf(ALL);
    }
}
