package io.driftwood.wire.message;

import io.driftwood.wire.Demand;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Milestone;
import io.driftwood.wire.Reader;
import io.driftwood.wire.SessionId;
import io.driftwood.wire.Writer;
import org.jspecify.annotations.Nullable;

/** What a frame {@link MessageType.Sender#PROGRAM from a program} has before its body. A flyweight. */
public final class ProgramHeader {
    /** In the program's id, it says that a loop, a milestone and a demand follow the key. */
    private static final int IS_WITNESS = 1 << 31;

    private int program;
    private long key;
    private int loop;
    private Demand demand = Demand.NONE;
    private @Nullable Milestone seen;

    public ProgramHeader set(int program, long key, int loop) {
        this.program = program;
        this.key = key;
        this.loop = loop;
        return this;
    }

    public ProgramHeader read(Reader in) {
        int id = in.i32();
        if ((id & IS_WITNESS) == 0) return set(id, in.i64(), 0).having(null).wanting(Demand.NONE);
        set(id & ~IS_WITNESS, in.i64(), in.u8());
        if (loop >= SessionId.MAX_LOOPS) throw new MalformedException("a program has no loop " + loop);
        return having(Milestone.read(in)).wanting(Demand.read(in));
    }

    public ProgramHeader having(@Nullable Milestone seen) {
        this.seen = seen;
        return this;
    }

    public ProgramHeader wanting(Demand demand) {
        this.demand = demand;
        return this;
    }

    public void write(Writer out) {
        out.i32(seen == null ? program : program | IS_WITNESS).i64(key);
        if (seen == null) return;
seen.write(out.u8(loop));
demand.write(out);
    }

    /** F7: the latest that the frame's group has told the program, or null if the program keeps no track. */
    public @Nullable Milestone seen() {
        return seen;
    }

    public Demand demand() {
        return demand;
    }

    public int program() {
        return program;
    }

    public long session() {
        return SessionId.of(program, loop);
    }

    /** The secret that the program was given when it joined. */
    public long key() {
        return key;
    }
}
