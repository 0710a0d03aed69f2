package io.driftwood.directory;

import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Message;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;

/** The kinds of {@link Message#MEMBERSHIP} frame. The body is {@code note:u8} and then what is shown. */
public enum Note implements Coded {
    /** {@code node incarnation:i64 mapVersion:i64}, to a seed or a peer: who I am, and how new my map is. */
    HELLO(0),
    /** {@code asker:i64 node incarnation:i64 blank:bool term:i64 seeds:string[]}: I have no map either. */
    UNFORMED(1),
    /** {@code secret:bytes map}: to a node whose map is older. */
    WELCOME(2),
    /** {@code address:string}: I belong to another cluster than yours. */
    REFUSED(3),
    /** A {@link NodeReport}, to the coordinator. */
    HEARTBEAT(4),
    /** {@code term:i64 coordinator:i32}: the answer to a heartbeat. */
    HEARD(5),
    /** {@code term:i64 coordinator:i32 secret:bytes map}: a new map or a new coordinator, passed down a tree. */
    NEWS(6),
    /** {@code mapVersion:i64}: asks for a REPORT, when there is no coordinator to have collected them. */
    SURVEY(7),
    /** A {@link NodeReport}. */
    REPORT(8);

    private static final Codes<Note> CODES = Codes.of(Note.class);

    private final int code;

    Note(int code) {
        this.code = code;
    }

    public static Note read(Reader in) {
        return CODES.read(in);
    }

    @Override
    public int code() {
        return code;
    }

    public Writer begin() {
        return new Writer().begin(Message.MEMBERSHIP, Refs.DIRECTORY).code(this);
    }
}
