package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** What a frame {@link MessageType.Sender#PROGRAM from a program} has before its body. A flyweight. */
public final class ProgramHeader {
    private int program;
    private long key;

    public ProgramHeader set(int program, long key) {
        this.program = program;
        this.key = key;
        return this;
    }

    public ProgramHeader read(Reader in) {
        return set(in.i32(), in.i64());
    }

    public void write(Writer out) {
        out.i32(program).i64(key);
    }

    public int program() {
        return program;
    }

    /** The secret that the program was given when it joined. */
    public long key() {
        return key;
    }
}
