package io.driftwood.client.internal.channels;

import io.driftwood.client.internal.common.Caller;
import io.driftwood.client.internal.roots.RootSet;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A message that has left its channel. Until a caller has it, the program must keep it or put it back (T2). */
public final class TakenMessage {
    private final KeptMessages keeper;
    private final byte[] image;

    /** Its place in the order of taking. */
    final long number;

    /** What holds its references while it is kept. Most messages never are. */
    @Nullable
    RootSet rootSet;

    /** Whoever has {@link #borrow borrowed} it. */
    @Nullable
    Caller<?> borrower;

    TakenMessage(KeptMessages keeper, long number, byte[] image) {
        this.keeper = keeper;
        this.number = number;
        this.image = image;
    }

    /** From a take's results. Null if the channel was empty. */
    static byte @Nullable [] readImage(Reader in) {
        if (in.i64() == Refs.NULL) return null;
        if (!in.bool()) throw new MalformedException("a message has no body");
        int at = in.position();
        return Arrays.copyOfRange(in.array(), at, at + ObjectLayout.skip(in));
    }

    public byte[] image() {
        return image;
    }

    /** For a caller that is being given it, and cannot end just yet. It must then {@link #settle}, or give up, or be failed when the program ends. */
    public void borrow(Caller<?> caller) {
        keeper.lend(this, caller);
    }

    /** @param hasArrived if not, it goes to the next receive */
    public void settle(Caller<?> caller, boolean hasArrived) {
        // If it has given up, the message may have gone to another since.
        if (borrower == caller) keeper.settle(this, hasArrived);
    }
}
