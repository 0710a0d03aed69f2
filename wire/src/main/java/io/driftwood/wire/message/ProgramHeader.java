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

    // The parts of a milestone and of a demand. As objects, they would be garbage that each frame left on a node.
    private boolean isWitness;
    private int seenPast;
    private long seenIndex;
    private int wantedBytes;
    private int roundTripUs;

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

    public ProgramHeader copy() {
        return new ProgramHeader().set(program, key, loop).having(seen()).wanting(new Demand(wantedBytes, roundTripUs));
    }

    public ProgramHeader having(@Nullable Milestone seen) {
        isWitness = seen != null;
        seenPast = seen == null ? 0 : seen.past();
        seenIndex = seen == null ? 0 : seen.index();
        return this;
    }

    public ProgramHeader wanting(Demand demand) {
        wantedBytes = demand.wantedBytes();
        roundTripUs = demand.roundTripUs();
        return this;
    }

    public void write(Writer out) {
        out.i32(isWitness ? program | IS_WITNESS : program).i64(key);
        if (!isWitness) return;
        new Milestone(seenPast, seenIndex).write(out.u8(loop));
        new Demand(wantedBytes, roundTripUs).write(out);
    }

    /** F7: the latest that the frame's group has told the program, or null if the program keeps no track. */
    public @Nullable Milestone seen() {
        return isWitness ? new Milestone(seenPast, seenIndex) : null;
    }

    public boolean isWitness() {
        return isWitness;
    }

    public int seenPast() {
        return seenPast;
    }

    public long seenIndex() {
        return seenIndex;
    }

    /** See {@link Demand}. */
    public int wantedBytes() {
        return wantedBytes;
    }

    public int roundTripUs() {
        return roundTripUs;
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
